#include "runtime/real/stall_recorder.h"

#include <utility>

#include "runtime/real/process_usage.h"

namespace tabletdb::real {

namespace {

// Reading a thread's CPU time is a system call. The CPU time of a stall can be too high by this much.
constexpr Duration cpu_sample_interval = 1ms;
static_assert(cpu_sample_interval <= StallStatistics::min_duration);

}  // namespace

void StallRecorder::sample_cpu_time(TimePoint start_time, TimePoint end_time) {
  next_sample_time_ = end_time + cpu_sample_interval;
  const Duration previous_cpu_time = std::exchange(sampled_cpu_time_, read_thread_cpu_time());
  const Duration wall_time = end_time - start_time;
  if (wall_time < StallStatistics::min_duration) {
    return;
  }
  const Duration cpu_time = std::min(wall_time, sampled_cpu_time_ - previous_cpu_time);
  const std::scoped_lock lock(mutex_);
  statistics_.wall_times.record_request(wall_time, false);
  if (cpu_time >= StallStatistics::min_duration) {
    statistics_.cpu_times.record_request(cpu_time, false);
  }
}

StallStatistics StallRecorder::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

}  // namespace tabletdb::real
