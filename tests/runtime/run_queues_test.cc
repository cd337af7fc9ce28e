#include "runtime/real/run_queues.h"

#include <numeric>
#include <utility>

#include <gtest/gtest.h>

namespace tabletdb::real {
namespace {

using CpuTimes = std::array<Duration, scheduling_class_count>;

// Runs tasks that never end, each for a slice whose length depends on its class.
CpuTimes run_slices(RunQueues& queues, int slice_count) {
  CpuTimes cpu_times{};
  for (int slice = 0; slice < slice_count; ++slice) {
    const SchedulingClass chosen = queues.choose_class();
    const Duration slice_time = 50us * (1 + std::to_underlying(chosen));
    queues.push_task(queues.pop_task(chosen), chosen);
    queues.charge_time(chosen, slice_time);
    cpu_times[std::to_underlying(chosen)] += slice_time;
  }
  return cpu_times;
}

TEST(RunQueuesTest, CpuSharesFollowWeights) {
  RunQueues queues;
  for (std::size_t index = 0; index < scheduling_class_count; ++index) {
    queues.push_task(std::noop_coroutine(), static_cast<SchedulingClass>(index));
  }
  const CpuTimes cpu_times = run_slices(queues, 10'000);
  const std::chrono::duration<double> total_time = std::reduce(cpu_times.begin(), cpu_times.end());
  const double total_weight = std::reduce(scheduling_weights.begin(), scheduling_weights.end());
  for (std::size_t index = 0; index < scheduling_class_count; ++index) {
    EXPECT_NEAR(cpu_times[index] / total_time, scheduling_weights[index] / total_weight, 0.001) << index;
  }
}

TEST(RunQueuesTest, IdleClassEarnsNoCredit) {
  RunQueues queues;
  queues.push_task(std::noop_coroutine(), SchedulingClass::foreground);
  run_slices(queues, 10'000);
  queues.push_task(std::noop_coroutine(), SchedulingClass::backup);
  EXPECT_EQ(run_slices(queues, 40)[std::to_underlying(SchedulingClass::backup)], 250us);
}

TEST(RunQueuesTest, ForegroundRunsNextWhenItBecomesRunnable) {
  RunQueues queues;
  queues.push_task(std::noop_coroutine(), SchedulingClass::flush);
  queues.push_task(std::noop_coroutine(), SchedulingClass::compaction);
  run_slices(queues, 101);
  queues.push_task(std::noop_coroutine(), SchedulingClass::foreground);
  EXPECT_EQ(queues.choose_class(), SchedulingClass::foreground);
}

}  // namespace
}  // namespace tabletdb::real
