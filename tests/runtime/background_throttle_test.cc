#include "runtime/background_throttle.h"

#include <gtest/gtest.h>

#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"

namespace tabletdb {
namespace {

Task<> run_urgent_work(std::stop_token stop) {
  while (!stop.stop_requested()) {
    co_await yield();
  }
}

// One shard, whose simulated core other tasks can saturate.
class BackgroundThrottleTest : public testing::Test {
 protected:
  static constexpr Duration step_duration = 100us;

  BackgroundThrottleTest() { simulation.set_step_duration(step_duration); }
  ~BackgroundThrottleTest() override {
    simulation.run(runtime.executor, [this] { return tasks.close(); });
    simulation.run(simulation.get_executor(), [this] { return neighbor_tasks.close(); });
  }

  // Each request takes request_step_count steps, and is reported with request_latency.
  void start_requests(Duration interval = 5ms) {
    tasks.spawn([this, interval]() -> Task<> {
      while (co_await sleep_for(interval, tasks.get_stop_token())) {
        for (int step = 1; step < request_step_count; ++step) {
          co_await yield();
        }
        throttle.record_request(request_latency);
      }
    });
  }

  // Other processes then take about 90% of the core.
  void start_neighbors() {
    for (Runtime* neighbor : simulation.start_process("127.0.0.2", 10).get_runtimes()) {
      neighbor_tasks.spawn(run_on(neighbor->executor, [this]() -> Task<> {
        while (!neighbor_tasks.get_stop_token().stop_requested()) {
          co_await yield();
        }
      }));
    }
  }

  Task<> run_background_work() {
    while (co_await throttle.wait_for_cpu(tasks.get_stop_token())) {
      co_await yield();
    }
  }

  // The fraction of the next 20 s for which the class runs.
  double measure_cpu_share(SchedulingClass scheduling_class) {
    const Duration& busy_time =
        runtime.executor.get_cpu_usage().busy_times[std::to_underlying(scheduling_class)];
    const Duration initial_busy_time = busy_time;
    simulation.run_for(20s);
    return (busy_time - initial_busy_time) / 20.0s;
  }

  simulation::Simulation simulation{1};
  simulation::SimulatedProcess& process = simulation.start_process("127.0.0.1");
  Runtime& runtime = process.get_runtime();
  BackgroundThrottle& throttle = runtime.background_throttle;
  TaskGroup tasks{runtime.executor};
  TaskGroup neighbor_tasks{simulation.get_executor()};
  // Is late also if it does not fall at the floor.
  Duration request_latency = 1s;
  int request_step_count = 10;
};

TEST_F(BackgroundThrottleTest, IsInactiveWhileLateRequestsDoNotWaitForTheCpu) {
  start_requests();
  simulation.run_for(5s);
  EXPECT_TRUE(throttle.has_late_requests());
  EXPECT_EQ(throttle.get_level(), 0);
}

// A hypervisor's pauses delay the timers by over a millisecond on average, and less work would not end them.
TEST_F(BackgroundThrottleTest, IsInactiveWhileADelayedShardHasIdleTime) {
  start_requests();
  for (int pause_index = 0; pause_index < 80; ++pause_index) {
    simulation.run_for(80ms);
    process.set_paused(true);
    simulation.run_for(30ms);
    process.set_paused(false);
  }
  const CpuUsage& usage = runtime.executor.get_cpu_usage();
  ASSERT_GT(usage.total_delay / usage.delay_sample_count, 1500us);
  EXPECT_TRUE(throttle.has_late_requests());
  EXPECT_EQ(throttle.get_active_time(), 0s);
}

// The shard waits for the core for ten times as long as it runs, but is idle for most of the time.
TEST_F(BackgroundThrottleTest, IsInactiveWhileAShardOnASharedCoreIsMostlyIdle) {
  simulation.set_step_duration(150us);
  request_step_count = 1;
  start_requests(110ms);
  start_neighbors();
  simulation.run_for(10s);
  const CpuUsage& usage = runtime.executor.get_cpu_usage();
  ASSERT_GT(usage.total_delay / usage.delay_sample_count, 1ms);
  EXPECT_TRUE(throttle.has_late_requests());
  EXPECT_EQ(throttle.get_active_time(), 0s);
}

TEST_F(BackgroundThrottleTest, IsInactiveWhileRequestsAreOnTimeOnABusyCore) {
  request_latency = 20ms;
  start_requests();
  start_neighbors();
  simulation.run_for(5s);
  EXPECT_FALSE(throttle.has_late_requests());
  EXPECT_EQ(throttle.get_level(), 0);
}

TEST_F(BackgroundThrottleTest, ReachesTheFloorAndRecovers) {
  start_requests();
  start_neighbors();
  simulation.run_for(2s);
  EXPECT_EQ(throttle.get_level(), BackgroundThrottle::max_level);
  request_latency = 1ms;
  simulation.run_for(5s);
  EXPECT_EQ(throttle.get_level(), 0);
}

TEST_F(BackgroundThrottleTest, LeavesTheFloorIfTheLatencyHasAnotherCause) {
  request_latency = 100ms;
  start_requests();
  start_neighbors();
  simulation.run_for(2s);
  EXPECT_EQ(throttle.get_level(), BackgroundThrottle::max_level);
  simulation.run_for(8s);
  const Duration active_time = throttle.get_active_time();
  simulation.run_for(60s);
  EXPECT_EQ(throttle.get_active_time(), active_time);

  request_latency = 200ms;
  simulation.run_for(2s);
  EXPECT_EQ(throttle.get_level(), BackgroundThrottle::max_level);
}

// Otherwise it would keep every shard that it calls, and that is short of CPU, at the floor.
TEST_F(BackgroundThrottleTest, StopsReportingAConstantLatencyWithoutBeingThrottled) {
  request_latency = 100ms;
  start_requests();
  simulation.run_for(2s);
  EXPECT_TRUE(throttle.has_late_requests());
  simulation.run_for(4s);
  EXPECT_FALSE(simulation.run_until([&] { return throttle.has_late_requests(); }, 60s));
  EXPECT_EQ(throttle.get_active_time(), 0s);

  request_latency = 200ms;
  EXPECT_TRUE(simulation.run_until([&] { return throttle.has_late_requests(); }, 1s));
}

TEST_F(BackgroundThrottleTest, LeavesTheFloorIfALatencyWithAnotherCauseVaries) {
  start_requests();
  start_neighbors();
  const auto run_cycles = [&](int cycle_count) {
    for (int index = 0; index < cycle_count; ++index) {
      for (const Duration latency : {80ms, 120ms, 70ms, 110ms, 60ms}) {
        request_latency = latency;
        simulation.run_for(300ms);
      }
    }
  };
  run_cycles(10);
  const Duration active_time = throttle.get_active_time();
  run_cycles(60);
  EXPECT_EQ(throttle.get_active_time(), active_time);
}

TEST_F(BackgroundThrottleTest, StaysActiveIfTheFloorLowersTheLatency) {
  start_requests();
  start_neighbors();
  int min_level = BackgroundThrottle::max_level;
  for (int step = 0; step < 1200; ++step) {
    request_latency = throttle.get_level() == BackgroundThrottle::max_level ? 20ms : 100ms;
    simulation.run_for(50ms);
    min_level = step < 40 ? min_level : std::min(min_level, throttle.get_level());
  }
  EXPECT_GT(min_level, 0);
}

TEST_F(BackgroundThrottleTest, ForgetsAHighLatencyOnceItHasEnded) {
  request_latency = 300ms;
  start_requests();
  start_neighbors();
  simulation.run_for(15s);
  ASSERT_EQ(throttle.get_level(), 0);
  request_latency = 1ms;
  simulation.run_for(40s);
  request_latency = 60ms;
  EXPECT_TRUE(
      simulation.run_until([&] { return throttle.get_level() == BackgroundThrottle::max_level; }, 2s));
}

TEST_F(BackgroundThrottleTest, FollowsItsCallersWithoutReportingTheirLatenessAsItsOwn) {
  start_neighbors();
  tasks.spawn([this]() -> Task<> {
    while (co_await sleep_for(5ms, tasks.get_stop_token())) {
      throttle.record_call(true);
    }
  });
  simulation.run_for(2s);
  EXPECT_EQ(throttle.get_level(), BackgroundThrottle::max_level);
  EXPECT_FALSE(throttle.has_late_requests());
}

TEST_F(BackgroundThrottleTest, DoesNotReachTheFloorAfterAShortStall) {
  request_latency = 1ms;
  start_requests();
  start_neighbors();
  for (int stall_index = 0; stall_index < 10; ++stall_index) {
    request_latency = 200ms;
    simulation.run_for(240ms);
    request_latency = 1ms;
    ASSERT_FALSE(
        simulation.run_until([&] { return throttle.get_level() == BackgroundThrottle::max_level; }, 3030ms));
  }
}

TEST_F(BackgroundThrottleTest, CountsTheTimeInWhichItIsActive) {
  start_requests();
  simulation.run_for(5s);
  EXPECT_EQ(throttle.get_active_time(), 0s);
  start_neighbors();
  simulation.run_for(5s);
  EXPECT_GT(throttle.get_active_time(), 4s);
  EXPECT_LT(throttle.get_active_time(), 5s);
}

TEST_F(BackgroundThrottleTest, KeepsTheFloorOfEachClass) {
  start_requests();
  start_neighbors();
  tasks.spawn(run_background_work(), SchedulingClass::streaming);
  // Work that does not wait, like an urgent compaction, must not use up the share of moves.
  tasks.spawn(run_urgent_work(tasks.get_stop_token()), SchedulingClass::compaction);
  simulation.run_for(2s);
  // A quarter of the minimum load, which is a tenth of the time.
  EXPECT_NEAR(measure_cpu_share(SchedulingClass::streaming), 0.025, 0.003);
  EXPECT_GT(measure_cpu_share(SchedulingClass::compaction), 0.02);
}

TEST_F(BackgroundThrottleTest, StartsFourMovesPerSecondAtTheFloorOfACoreOfItsOwn) {
  simulation.set_step_duration(2ms);
  start_requests();
  tasks.spawn(run_urgent_work(tasks.get_stop_token()), SchedulingClass::compaction);
  simulation.run_for(3s);
  ASSERT_EQ(throttle.get_level(), BackgroundThrottle::max_level);
  int started_count = 0;
  for (int index = 0; index < 30; ++index) {
    tasks.spawn([&]() -> Task<> {
      started_count += co_await throttle.wait_for_job(BackgroundJob::move, tasks.get_stop_token()) ? 1 : 0;
    });
  }
  simulation.run_for(5s);
  EXPECT_NEAR(started_count, 19, 2);
  simulation.run(runtime.executor, [this] { return tasks.close(); });
}

TEST_F(BackgroundThrottleTest, StartsOneMoveAndFourRebuildsPerSecondAtTheFloor) {
  simulation.set_step_duration(170us);  // The mean wait for the core then stays above 1 ms.
  start_requests();
  start_neighbors();
  simulation.run_for(2s);
  std::map<BackgroundJob, int> started_counts;
  for (int index = 0; index < 50; ++index) {
    tasks.spawn([&, job = index < 20 ? BackgroundJob::move : BackgroundJob::rebuild]() -> Task<> {
      if (co_await throttle.wait_for_job(job, tasks.get_stop_token())) {
        ++started_counts[job];
      }
    });
  }
  EXPECT_FALSE(
      simulation.run_until([&] { return throttle.get_level() < BackgroundThrottle::max_level; }, 4995ms));
  EXPECT_EQ(started_counts[BackgroundJob::move], 5);
  EXPECT_EQ(started_counts[BackgroundJob::rebuild], 20);
  // The waiting jobs are cancelled at once.
  simulation.run(runtime.executor, [this] { return tasks.close(); }, 500ms);
  EXPECT_EQ(started_counts[BackgroundJob::move], 5);
}

}  // namespace
}  // namespace tabletdb
