#include "runtime/real/stall_recorder.h"

#include <gtest/gtest.h>

#include "runtime/real/process_usage.h"

namespace tabletdb::real {
namespace {

TEST(StallRecorder, SeparatesCpuTimeFromWallTime) {
  StallRecorder recorder;
  const TimePoint start_time;
  recorder.record_iteration(start_time, start_time + 1ms);
  EXPECT_EQ(recorder.get_statistics().wall_times.get_request_count(), 0);

  for (const Duration end_cpu_time = read_thread_cpu_time() + 5ms; read_thread_cpu_time() < end_cpu_time;) {
  }
  recorder.record_iteration(start_time + 1s, start_time + 1s + 1h);
  const StallStatistics statistics = recorder.get_statistics();
  EXPECT_EQ(statistics.wall_times.total_duration, 1h);
  EXPECT_GE(statistics.cpu_times.total_duration, 5ms);
  EXPECT_LE(statistics.cpu_times.total_duration, read_thread_cpu_time());
}

}  // namespace
}  // namespace tabletdb::real
