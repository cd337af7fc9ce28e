#include "runtime/real/run_queues.h"

#include <numeric>
#include <utility>

#include <gtest/gtest.h>

namespace tabletdb::real {
namespace {

using CpuTimes = std::array<Duration, scheduling_class_count>;

// Runs tasks that never end, each for a slice whose length depends on its class. Unless
// `has_backlog`, each slice empties its queue.
CpuTimes run_slices(RunQueues& queues, int slice_count, bool has_backlog = false) {
  CpuTimes cpu_times{};
  for (int slice = 0; slice < slice_count; ++slice) {
    const SchedulingClass chosen = queues.choose_class();
    const Duration slice_time = 50us * (1 + std::to_underlying(chosen));
    const std::coroutine_handle<> task = has_backlog ? nullptr : queues.pop_task(chosen);
    queues.charge_time(chosen, slice_time);
    if (task) {
      queues.push_task(task, chosen);
    }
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

TEST(RunQueuesTest, CatchUpKeepsOnlyASmallShareWhileRequestsQueueUp) {
  RunQueues queues;
  queues.push_task(std::noop_coroutine(), SchedulingClass::foreground);
  queues.push_task(std::noop_coroutine(), SchedulingClass::catch_up);
  for (const auto& [has_backlog, expected_ratio] : {std::pair(true, 0.05), std::pair(false, 0.25)}) {
    const CpuTimes cpu_times = run_slices(queues, 100'000, has_backlog);
    const std::chrono::duration<double> catch_up_time =
        cpu_times[std::to_underlying(SchedulingClass::catch_up)];
    EXPECT_NEAR(catch_up_time / cpu_times[std::to_underlying(SchedulingClass::foreground)], expected_ratio,
                0.001);
  }
}

TEST(RunQueuesTest, LowPriorityRunsLastButGetsAFifthOfTheForegroundTime) {
  constexpr SchedulingClass foreground = SchedulingClass::foreground;
  RunQueues queues;
  queues.push_task(std::noop_coroutine(), foreground, Priority::low);
  EXPECT_TRUE(queues.has_tasks());
  EXPECT_EQ(queues.choose_class(), foreground);
  EXPECT_EQ(queues.choose_priority(foreground), Priority::low);
  queues.charge_time(foreground, 5ms, Priority::low);
  queues.push_task(std::noop_coroutine(), foreground);
  EXPECT_EQ(queues.choose_priority(foreground), Priority::normal);
  int low_slice_count = 0;
  for (int slice = 0; slice < 1000; ++slice) {
    const Priority priority = queues.choose_priority(foreground);
    queues.charge_time(foreground, low_priority_slice, priority);
    low_slice_count += priority == Priority::low ? 1 : 0;
  }
  EXPECT_EQ(low_slice_count, 200);
}

TEST(RunQueuesTest, LowPriorityGetsASliceWhenTheOtherTasksHaveDrainedUnlessItsSystemCallsUsedIt) {
  constexpr SchedulingClass foreground = SchedulingClass::foreground;
  RunQueues queues;
  queues.push_task(std::noop_coroutine(), foreground, Priority::low);
  // Each poll completes an operation of a task with normal priority.
  const auto count_low_slices = [&](Duration submission_time) {
    int low_slice_count = 0;
    for (int slice = 0; slice < 1000; ++slice) {
      queues.push_task(std::noop_coroutine(), foreground);
      if (queues.choose_priority(foreground) == Priority::low) {
        ++low_slice_count;
        queues.charge_time(foreground, low_priority_slice, Priority::low);
        queues.charge_submission_time(submission_time, Priority::low);
      } else {
        while (queues.pop_task(foreground)) {
        }
        queues.charge_time(foreground, 20us);
      }
    }
    return low_slice_count;
  };
  EXPECT_EQ(count_low_slices({}), 500);
  EXPECT_NEAR(count_low_slices(3 * low_priority_slice), 200, 2);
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
