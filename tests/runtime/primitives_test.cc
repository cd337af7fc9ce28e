// Task and the single-shard synchronization primitives, on the simulator.
#include "runtime/rate_limiter.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;
using testing::ElementsAre;

class PrimitivesTest : public testing::Test {
 protected:
  // Also waits for `tasks`.
  void run(const std::function<Task<>()>& function) {
    simulation.run(executor, function);
    simulation.run(executor, [&] { return tasks.join(); });
  }
  [[nodiscard]] Duration get_elapsed_time() const { return executor.get_time() - start_time; }

  simulation::Simulation simulation{1};
  Executor& executor = simulation.get_executor();
  TimePoint start_time = executor.get_time();
  TaskGroup tasks{executor};
  std::stop_source stop_source;
  std::stop_token stop = stop_source.get_token();
};

Task<int> return_after(Duration delay, int value) {
  if (delay > 0s) {
    co_await sleep_for(delay);
  }
  co_return value;
}

TEST_F(PrimitivesTest, LoopOverTasksThatNeverSuspendUsesConstantStack) {
  run([&]() -> Task<> {
    int sum = 0;
    for (int index = 0; index < 1'000'000; ++index) {
      sum += co_await return_after(0s, 1);
    }
    EXPECT_EQ(sum, 1'000'000);
  });
}

TEST_F(PrimitivesTest, ConditionReportsFirstCauseOfWakeUp) {
  Condition condition;
  std::vector<std::pair<WaitStatus, Duration>> wake_ups;
  const auto wait = [&](std::stop_token token, TimePoint deadline) -> Task<> {
    const WaitStatus status = co_await condition.wait(std::move(token), deadline);
    wake_ups.emplace_back(status, get_elapsed_time());
  };
  run([&]() -> Task<> {
    tasks.spawn(wait({}, start_time + 1s));
    tasks.spawn(wait(stop, start_time + 5s));
    tasks.spawn(wait(stop, start_time + 5s));
    co_await sleep_for(2s);
    condition.notify_one();
    stop_source.request_stop();
    EXPECT_EQ(wake_ups.size(), 1);
    co_await sleep_for(10s);
    co_await wait(stop, no_deadline);
  });
  EXPECT_THAT(wake_ups,
              ElementsAre(std::pair(WaitStatus::timed_out, 1s), std::pair(WaitStatus::ready, 2s),
                          std::pair(WaitStatus::cancelled, 2s), std::pair(WaitStatus::cancelled, 12s)));
}

TEST_F(PrimitivesTest, WaitUntilReachesDeadlineDespiteNotifications) {
  Condition condition;
  run([&]() -> Task<> {
    tasks.spawn([&]() -> Task<> {
      while (co_await sleep_for(100ms, stop)) {
        condition.notify_all();
      }
    });
    EXPECT_EQ(co_await condition.wait_until([] { return false; }, {}, start_time + 1s),
              WaitStatus::timed_out);
    EXPECT_EQ(get_elapsed_time(), 1s);
    stop_source.request_stop();
  });
}

TEST_F(PrimitivesTest, SleepForMaximumDurationDoesNotOverflow) {
  executor.add_timer(start_time + 1s, [&] { stop_source.request_stop(); });
  run([&]() -> Task<> { EXPECT_FALSE(co_await sleep_for(Duration::max(), stop)); });
  EXPECT_EQ(get_elapsed_time(), 1s);
}

TEST_F(PrimitivesTest, GateRefusesNewHoldersAndWaitsForExistingOnes) {
  Gate gate;
  std::optional<Gate::Holder> holder = gate.try_enter();
  executor.add_timer(start_time + 1s, [&] {
    EXPECT_FALSE(gate.try_enter());
    holder.reset();
  });
  run([&] { return gate.close(); });
  run([&] { return gate.close(); });
  EXPECT_EQ(get_elapsed_time(), 1s);
}

TEST_F(PrimitivesTest, TaskGroupCloseStopsTasksAndDestroysTheirCaptures) {
  const auto capture = std::make_shared<int>();
  run([&]() -> Task<> {
    tasks.spawn([&, capture]() -> Task<> {
      co_await sleep_until(no_deadline, tasks.get_stop_token());
      co_await sleep_for(1s);
    });
    co_await tasks.close();
    EXPECT_EQ(get_elapsed_time(), 1s);
    EXPECT_FALSE(tasks.spawn([capture]() -> Task<> { co_return; }));
    EXPECT_EQ(capture.use_count(), 1);
  });
}

TEST_F(PrimitivesTest, ForEachConcurrentlyStopsAtFirstErrorAndWaitsForRunningTasks) {
  const std::vector<int> delays_in_seconds{1, 5, 2, 1, 1};
  int start_count = 0;
  run([&]() -> Task<> {
    const Result<> result =
        co_await for_each_concurrently(delays_in_seconds, 2, [&](int delay) -> Task<Result<>> {
          ++start_count;
          co_await sleep_for(delay * 1s);
          co_return delay == 1 ? Result<>() : make_error(ErrorCode::io, "delay {}", delay);
        });
    EXPECT_THAT(result, FailsWith(ErrorCode::io, "delay 2"));
  });
  EXPECT_EQ(start_count, 3);
  EXPECT_EQ(get_elapsed_time(), 5s);
}

TEST_F(PrimitivesTest, ForEachConcurrentlyVisitsElementsWithZeroConcurrency) {
  const std::vector<int> values{1, 2};
  int sum = 0;
  run([&]() -> Task<> {
    EXPECT_TRUE(co_await for_each_concurrently(values, 0, [&](int value) -> Task<Result<>> {
      sum += value;
      co_return {};
    }));
  });
  EXPECT_EQ(sum, 3);
}

TEST_F(PrimitivesTest, WaitForAllKeepsOrder) {
  run([&]() -> Task<> {
    std::vector<Task<int>> calls;
    calls.push_back(return_after(2s, 1));
    calls.push_back(return_after(1s, 2));
    EXPECT_THAT(co_await wait_for_all(std::move(calls)), ElementsAre(1, 2));
    EXPECT_EQ(get_elapsed_time(), 2s);
  });
}

// Each yield() is one pass through the run queue, in which further requests arrive.
TEST_F(PrimitivesTest, SemaphoreWaitersDoNotAccumulateAfterAStall) {
  constexpr std::size_t arrival_count = 50;
  for (const std::size_t capacity : {1, 16}) {
    Semaphore semaphore(capacity);
    std::vector<std::size_t> grant_order;
    const auto use_semaphore = [&](std::size_t index) -> Task<> {
      const auto permit = co_await semaphore.acquire();
      grant_order.push_back(index);
    };
    run([&]() -> Task<> {
      std::optional<Semaphore::Permit> stall = semaphore.try_acquire(capacity);
      for (std::size_t pass = 0; pass < 40; ++pass) {
        for (std::size_t index = 0; index < arrival_count; ++index) {
          tasks.spawn(use_semaphore((pass * arrival_count) + index));
        }
        co_await yield();
        if (pass == 20) {
          EXPECT_GT(semaphore.get_waiter_count(), 20 * arrival_count);
          stall.reset();
        }
      }
      EXPECT_LE(semaphore.get_waiter_count(), 2 * arrival_count);
    });
    EXPECT_EQ(grant_order.size(), 40 * arrival_count);
    EXPECT_TRUE(std::ranges::is_sorted(grant_order));
  }
}

TEST_F(PrimitivesTest, SemaphoreKeepsFifoOrderAndCapacityUnderTimeoutsAndCancellation) {
  constexpr std::size_t capacity = 10;
  Semaphore semaphore(capacity);
  Random& random = simulation.get_random();
  std::size_t used_count = 0;
  std::vector<int> grant_order;
  std::map<ErrorCode, int> error_counts;
  const auto use_semaphore = [&](int index) -> Task<> {
    const std::size_t unit_count = 1 + random() % (capacity + 2);
    std::stop_source source;
    executor.add_timer(executor.get_time() + random() % 40 * 1ms,
                       [source]() mutable { source.request_stop(); });
    const auto permit =
        co_await semaphore.acquire(unit_count, source.get_token(), executor.get_time() + 10ms);
    if (!permit) {
      ++error_counts[permit.error().code];
      co_return;
    }
    grant_order.push_back(index);
    used_count += std::min(unit_count, capacity);
    EXPECT_LE(used_count, capacity);
    co_await sleep_for(random() % 5 * 1ms);
    used_count -= std::min(unit_count, capacity);
  };
  run([&]() -> Task<> {
    for (int index = 0; index < 5000; ++index) {
      tasks.spawn(use_semaphore(index));
      co_await sleep_for(random() % 3 * 1ms);
    }
  });
  EXPECT_TRUE(std::ranges::is_sorted(grant_order));
  EXPECT_GT(grant_order.size(), 2000);
  EXPECT_GT(error_counts[ErrorCode::timeout], 0);
  EXPECT_GT(error_counts[ErrorCode::cancelled], 0);
  EXPECT_EQ(semaphore.get_available(), capacity);
}

TEST_F(PrimitivesTest, RateLimiterPacesConcurrentCallersAndLimitsBurst) {
  RateLimiter limiter(executor);
  limiter.set_rate(1000);
  simulation.run_for(1min);
  run([&]() -> Task<> {
    for (int index = 0; index < 100; ++index) {
      tasks.spawn([&]() -> Task<> { EXPECT_TRUE(co_await limiter.acquire(100, {})); });
    }
    co_return;
  });
  EXPECT_NEAR((get_elapsed_time() - 1min) / 1ms, 9950, 1);
}

TEST_F(PrimitivesTest, RateLimiterWaitersSeeCancellationAndNewRate) {
  RateLimiter limiter(executor);
  limiter.set_rate(1);
  executor.add_timer(start_time + 1s, [&] { stop_source.request_stop(); });
  executor.add_timer(start_time + 2s, [&] { limiter.set_rate(0); });
  run([&]() -> Task<> {
    EXPECT_THAT(co_await limiter.acquire(1024 * gibibyte, stop), FailsWith(ErrorCode::cancelled));
    EXPECT_EQ(get_elapsed_time(), 1s);
    EXPECT_TRUE(co_await limiter.acquire(1024 * gibibyte, {}));
    EXPECT_EQ(get_elapsed_time(), 2s);
  });
}

TEST_F(PrimitivesTest, SyncPointsHoldTasksByModeAndCount) {
  SyncPoints points;
  points.mark("mark");
  EXPECT_EQ(points.get_hit_count("mark"), 0);
  points.hold("cancellable");
  points.hold("uncancellable", SyncPoints::HoldMode::uncancellable, 2);
  for (int index = 0; index < 3; ++index) {
    tasks.spawn(points.reach("cancellable", stop));
    tasks.spawn(points.reach("uncancellable", stop));
  }
  simulation.run_for(1s);
  EXPECT_EQ(points.get_held_count("cancellable"), 3);
  EXPECT_EQ(points.get_hit_count("uncancellable"), 3);
  stop_source.request_stop();
  simulation.run_for(1s);
  EXPECT_EQ(points.get_held_count("cancellable"), 0);
  EXPECT_EQ(points.get_held_count("uncancellable"), 2);
  points.release_all();
  run([&] { return points.reach("cancellable"); });
  EXPECT_EQ(points.get_held_count("uncancellable"), 0);
}

}  // namespace
}  // namespace tabletdb
