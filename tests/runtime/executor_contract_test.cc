#include <gmock/gmock.h>

#include "runtime/run_on.h"
#include "runtime/scoped_timer.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"

namespace tabletdb {
namespace {

using ExecutorContractTest = test::EnvironmentTest;

TEST_P(ExecutorContractTest, TimersFireInDeadlineOrderUnlessCancelled) {
  run([&]() -> Task<> {
    Executor& executor = runtime.executor;
    const TimePoint start_time = executor.get_time();
    std::string order;
    const auto add_timer = [&](Duration delay, char name) {
      return executor.add_timer(start_time + delay, [&, delay, name] {
        EXPECT_GE(executor.get_time(), start_time + delay);
        order += name;
      });
    };
    add_timer(3ms, 'c');
    add_timer(3ms, 'd');
    const TimerId fired_timer = add_timer(1ms, 'b');
    add_timer(-1ms, 'a');
    executor.cancel_timer(add_timer(2ms, 'x'));
    {
      const ScopedTimer timer(executor, start_time, [&] { order += 'y'; });
    }
    EXPECT_EQ(order, "");
    co_await sleep_until(start_time + 5ms);
    executor.cancel_timer(fired_timer);
    EXPECT_EQ(order, "abcd");
  });
}

TEST_P(ExecutorContractTest, YieldKeepsFifoOrder) {
  run([&]() -> Task<> {
    std::string order;
    TaskGroup tasks(runtime.executor);
    for (const char name : {'a', 'b', 'c'}) {
      tasks.spawn([&, name]() -> Task<> {
        order += name;
        co_await yield();
        order += name;
      });
    }
    EXPECT_EQ(order, "");
    co_await tasks.join();
    EXPECT_EQ(order, "abcabc");
  });
}

TEST_P(ExecutorContractTest, PostsFromEachThreadKeepTheirOrder) {
  constexpr int post_count = 50'000;
  std::vector<Runtime*> senders = add_machine();
  senders.append_range(runtimes);
  run([&]() -> Task<> {
    std::ignore =
        co_await for_each_concurrently(senders, senders.size(), [&](Runtime* sender) -> Task<Result<>> {
          int next_index = 0;
          co_await run_on(sender->executor, [&]() -> Task<> {
            for (int index = 0; index < post_count; ++index) {
              runtime.executor.post([&, index] { EXPECT_EQ(index, next_index++); });
              co_await maybe_yield();
            }
          });
          EXPECT_EQ(next_index, post_count);
          co_return {};
        });
  });
}

TEST_P(ExecutorContractTest, RunOnKeepsClassAndReturnsToCallerShard) {
  run([&]() -> Task<> {
    TaskGroup tasks(runtime.executor, SchedulingClass::compaction);
    tasks.spawn([&]() -> Task<> {
      // Each round trip has both threads fall asleep, so a lost wake-up hangs the test.
      for (int round = 0; round < 5000; ++round) {
        const auto remote =
            co_await run_on(runtimes[1]->executor, []() -> Task<std::unique_ptr<TaskContext>> {
              co_return std::make_unique<TaskContext>(co_await get_task_context());
            });
        EXPECT_EQ(remote->executor, &runtimes[1]->executor);
        EXPECT_EQ(remote->scheduling_class, SchedulingClass::compaction);
      }
      EXPECT_EQ((co_await get_task_context()).executor, &runtime.executor);
    });
    co_await tasks.join();
  });
}

TEST_P(ExecutorContractTest, ShardsHaveDistinctRandomSequences) {
  EXPECT_NE(runtimes[0]->random(), runtimes[1]->random());
}

INSTANTIATE_FOR_ALL_ENVIRONMENTS(ExecutorContractTest);

}  // namespace
}  // namespace tabletdb
