#include "cql/admission/concurrency_limit.h"

#include <gtest/gtest.h>

namespace tabletdb::cql {
namespace {

// Has only a time and a CPU usage.
class UsageExecutor final : public Executor {
 public:
  [[nodiscard]] TimePoint get_time() const override { return time; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  void schedule(std::coroutine_handle<> /*coroutine*/, SchedulingClass /*scheduling_class*/) override {}
  void schedule_with_low_priority(std::coroutine_handle<> /*coroutine*/) override {}
  [[nodiscard]] Priority get_running_priority() const override { return Priority::normal; }
  void post(Callback /*callback*/) override {}
  TimerId add_timer(TimePoint /*deadline*/, Callback /*callback*/) override { return {}; }
  void cancel_timer(TimerId /*timer*/) override {}
  [[nodiscard]] bool should_yield() override { return false; }
  [[nodiscard]] const CpuUsage& get_cpu_usage() const override { return usage; }
  [[nodiscard]] CoreUsage read_core_usage() const override { return {}; }

  TimePoint time;
  CpuUsage usage;
};

struct ShardLoad {
  int foreground_percentage = 0;
  int background_percentage = 0;
  Duration cpu_delay{};
  std::size_t client_count = 2;
  bool are_requests_large = false;
};

constexpr std::size_t max_running_cost = 8 * mebibyte;

// One of the clients has no backlog.
std::size_t compute_steady_limit(const ShardLoad& load) {
  constexpr Duration period = ConcurrencyLimit::control_period;
  UsageExecutor executor;
  ConcurrencyLimit limit(executor, max_running_cost, [] { return false; });
  for (int count = 0; count < 100; ++count) {
    executor.time += period;
    auto& busy_times = executor.usage.busy_times;
    busy_times[std::to_underlying(SchedulingClass::foreground)] += period * load.foreground_percentage / 100;
    busy_times[std::to_underlying(SchedulingClass::streaming)] += period * load.background_percentage / 100;
    executor.usage.total_delay += load.cpu_delay;
    ++executor.usage.delay_sample_count;
    limit.record_contention(false, load.client_count);
    limit.update_limit(executor.time, load.are_requests_large);
  }
  return limit.get_cost();
}

TEST(ConcurrencyLimitTest, StaysHighOnAShardWithIdleTimeWhoseCoreIsShared) {
  EXPECT_EQ(compute_steady_limit({.foreground_percentage = 70, .cpu_delay = 10ms}), max_running_cost);
}

TEST(ConcurrencyLimitTest, FallsForLargeRequestsOnASharedCore) {
  EXPECT_EQ(
      compute_steady_limit({.foreground_percentage = 30, .cpu_delay = 10ms, .are_requests_large = true}),
      512 * kibibyte);
}

TEST(ConcurrencyLimitTest, StaysHighWhileBackgroundWorkFillsTheIdleTime) {
  EXPECT_EQ(compute_steady_limit({.foreground_percentage = 50, .background_percentage = 50}),
            max_running_cost);
}

TEST(ConcurrencyLimitTest, FloorOfASaturatedShardGrowsWithTheClientCount) {
  EXPECT_EQ(compute_steady_limit({.foreground_percentage = 95}), 512 * kibibyte);
  EXPECT_EQ(compute_steady_limit({.foreground_percentage = 95, .client_count = 8}), 2 * mebibyte);
  EXPECT_EQ(compute_steady_limit({.foreground_percentage = 95, .client_count = 100}),
            ConcurrencyLimit::min_uncontended_cost);
}

}  // namespace
}  // namespace tabletdb::cql
