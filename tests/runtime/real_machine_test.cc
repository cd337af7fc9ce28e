#include <filesystem>
#include <set>

#include <fcntl.h>
#include <sched.h>
#include <sys/inotify.h>

#include "runtime/real/file_descriptor.h"
#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb {
namespace {

using test::FailsWith;

Task<> spin_until_stopped(std::stop_token stop) {
  while (!stop.stop_requested()) {
    co_await maybe_yield();
  }
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

std::set<int> list_inheritable_descriptors() {
  std::set<int> descriptors;
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) == 0) {
      descriptors.insert(descriptor);
    }
  }
  return descriptors;
}

class RealMachineTest : public testing::Test {
 protected:
  static Result<std::unique_ptr<RealMachine>> create_machine(const RealMachineOptions& options) {
    return RealMachine::create(options, Logger::create_synchronous(LogLevel::off));
  }

  std::set<int> initial_descriptors = list_inheritable_descriptors();
  std::unique_ptr<RealMachine> machine = test::create_real_machine(2);
  Runtime& runtime = *machine->get_runtimes()[0];
};

// A sync has no visible effect, so this observes that the directory is opened for it.
TEST_F(RealMachineTest, SyncsTheAncestorsOfADirectoryThatAnotherProgramCreated) {
  std::string root = std::filesystem::temp_directory_path() / "tabletdb-ancestors-XXXXXX";
  ASSERT_NE(mkdtemp(root.data()), nullptr);
  const std::string path = root + "/a/b/c";
  std::filesystem::create_directories(path);
  const real::FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get_number(), root.c_str(), IN_OPEN), 0);
  machine->run_blocking(
      0, [&]() -> Task<> { EXPECT_TRUE(co_await runtime.file_system.create_directories(path)); });
  Bytes buffer(kibibyte, '\0');
  EXPECT_GT(read(events.get_number(), buffer.data(), buffer.size()), 0);
  std::filesystem::remove_all(root);
}

TEST_F(RealMachineTest, RejectsInvalidOptions) {
  EXPECT_THAT(create_machine({0}), FailsWith(ErrorCode::invalid_argument, "shard_count"));
  EXPECT_THAT(create_machine({2, {0}}), FailsWith(ErrorCode::invalid_argument, "pinned_cpus has 1"));
  EXPECT_THAT(create_machine({2, {sched_getcpu(), 100'000}}),
              FailsWith(ErrorCode::invalid_argument, "CPU 100000"));
  EXPECT_THAT(runtime.transport.listen({"node-1", 0}), FailsWith(ErrorCode::invalid_argument, "'node-1'"));
}

TEST_F(RealMachineTest, PinsShard) {
  const int cpu = sched_getcpu();
  create_machine({1, {cpu}}).value()->run_blocking(0, [&]() -> Task<> {
    cpu_set_t cpus;
    EXPECT_EQ(sched_getaffinity(0, sizeof cpus, &cpus), 0);
    EXPECT_EQ(CPU_COUNT(&cpus), 1);
    EXPECT_EQ(sched_getcpu(), cpu);
    co_return;
  });
}

TEST_F(RealMachineTest, IdleShardUsesNoCpu) {
  machine->run_blocking(0, [&]() -> Task<> {
    co_await run_on(machine->get_runtimes()[1]->executor, [] { return sleep_for(1ms); });
    const Duration start_cpu_time = get_thread_cpu_time();
    co_await sleep_for(300ms);
    EXPECT_LT(get_thread_cpu_time() - start_cpu_time, 30ms);
  });
}

TEST_F(RealMachineTest, ShardRunsWhileTheControlThreadComputes) {
  machine->run_blocking(0, [&]() -> Task<> {
    std::atomic<bool> has_started = false;
    std::atomic<bool> has_shard_run = false;
    TaskGroup tasks(runtime.executor);
    tasks.spawn([&]() -> Task<> {
      while (!has_started) {
        co_await sleep_for(1ms);
      }
      has_shard_run = true;
    });
    const std::thread::id control_thread =
        co_await run_on(runtime.control_executor, [&]() -> Task<std::thread::id> {
          has_started = true;
          while (!has_shard_run) {
            std::this_thread::yield();
          }
          co_return std::this_thread::get_id();
        });
    EXPECT_NE(control_thread, std::this_thread::get_id());
    co_await tasks.close();
  });
}

TEST_F(RealMachineTest, PollingShardsGetTheirEventsAndThenSleep) {
  const auto polling_machine = create_machine({.shard_count = 2, .polls_when_idle = true}).value();
  polling_machine->run_blocking(0, [&]() -> Task<> {
    for (Duration delay = 0us; delay < 600us; delay += 20us) {
      co_await run_on(polling_machine->get_runtimes()[1]->executor, [delay] { return sleep_for(delay); });
    }
    const Duration start_cpu_time = get_thread_cpu_time();
    co_await sleep_for(300ms);
    EXPECT_LT(get_thread_cpu_time() - start_cpu_time, 30ms);
  });
}

TEST_F(RealMachineTest, EveryClassAndEventProgressesOnSaturatedShard) {
  machine->run_blocking(0, [&]() -> Task<> {
    TaskGroup spinning_tasks(runtime.executor);
    TaskGroup waiting_tasks(runtime.executor);
    const auto wait_for_events = [&]() -> Task<> {
      co_await sleep_for(1ms);
      EXPECT_TRUE(co_await runtime.file_system.get_file_status(testing::TempDir()));
      co_await run_on(machine->get_runtimes()[1]->executor, [] { return sleep_for(1ms); });
    };
    for (std::size_t index = 0; index < scheduling_class_count; ++index) {
      spinning_tasks.spawn(spin_until_stopped(spinning_tasks.get_stop_token()),
                           static_cast<SchedulingClass>(index));
      waiting_tasks.spawn(wait_for_events(), static_cast<SchedulingClass>(index));
    }
    co_await waiting_tasks.join();
    co_await spinning_tasks.close();
  });
}

TEST_F(RealMachineTest, LowPriorityTasksKeepTheirPriority) {
  machine->run_blocking(0, [&]() -> Task<> {
    std::vector<Priority> priorities;
    const auto record_priority = [&]() -> Task<> {
      priorities.push_back(runtime.executor.get_running_priority());
      co_await sleep_for(1ms);
      EXPECT_EQ(runtime.executor.get_running_priority(), (co_await get_task_context()).priority);
    };
    TaskGroup tasks(runtime.executor);
    tasks.spawn(record_priority(), Priority::low);
    tasks.spawn(record_priority());
    co_await tasks.join();
    EXPECT_EQ(std::ranges::count(priorities, Priority::low), 1);
    EXPECT_EQ(priorities.size(), 2);
  });
}

// The kernel hands over a limited number of completions in one system call.
TEST_F(RealMachineTest, BurstOfCompletionsReachesSaturatedShard) {
  const auto listener = runtime.transport.listen({"127.0.0.1", 0}).value();
  machine->run_blocking(0, [&]() -> Task<> {
    std::vector<std::unique_ptr<Connection>> connections;
    TaskGroup readers(runtime.executor);
    for (int index = 0; index < 200; ++index) {
      auto connection = co_await runtime.transport.connect(listener->get_local_endpoint(), no_deadline, {});
      readers.spawn([&connection = *connections.emplace_back(std::move(connection).value())]() -> Task<> {
        std::array<char, 1> buffer{};
        EXPECT_FALSE(co_await connection.read_some(buffer));
      });
    }
    co_await sleep_for(10ms);
    for (const auto& connection : connections) {
      connection->shut_down();
    }
    const TimePoint deadline = runtime.executor.get_deadline(5s);
    while (readers.get_task_count() > 0 && runtime.executor.get_time() < deadline) {
      co_await yield();
    }
    EXPECT_EQ(readers.get_task_count(), 0);
    co_await readers.join();
  });
}

TEST_F(RealMachineTest, DescriptorsAreNotInherited) {
  const auto listener = runtime.transport.listen({"127.0.0.1", 0}).value();
  machine->run_blocking(0, [&]() -> Task<> {
    const auto client = co_await runtime.transport.connect(listener->get_local_endpoint(), no_deadline, {});
    const auto server = co_await listener->accept();
    const auto file = co_await runtime.file_system.open_file(testing::TempDir(), OpenMode::read);
    EXPECT_TRUE(client && server && file);
    EXPECT_EQ(list_inheritable_descriptors(), initial_descriptors);
  });
}

TEST_F(RealMachineTest, ConnectsOverIpv6) {
  const auto listener = runtime.transport.listen({"::1", 0});
  if (!listener && listener.error().code == ErrorCode::io) {
    GTEST_SKIP() << listener.error().message;
  }
  machine->run_blocking(0, [&]() -> Task<> {
    const auto client =
        co_await runtime.transport.connect((*listener)->get_local_endpoint(), no_deadline, {});
    EXPECT_EQ((co_await (*listener)->accept()).value()->get_peer().host, "::1");
  });
}

}  // namespace
}  // namespace tabletdb
