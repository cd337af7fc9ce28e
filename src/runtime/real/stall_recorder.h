// Measures the long iterations of one event loop.
#pragma once

#include <mutex>

#include "runtime/process_statistics.h"

namespace tabletdb::real {

class StallRecorder {
 public:
  // REQUIRES: called on the loop's thread, at `end_time`.
  void record_iteration(TimePoint start_time, TimePoint end_time) {
    if (end_time >= next_sample_time_) {
      sample_cpu_time(start_time, end_time);
    }
  }
  // Thread-safe.
  [[nodiscard]] StallStatistics get_statistics() const;

 private:
  void sample_cpu_time(TimePoint start_time, TimePoint end_time);

  TimePoint next_sample_time_;
  Duration sampled_cpu_time_{};
  mutable std::mutex mutex_;
  StallStatistics statistics_;  // Guarded by mutex_.
};

}  // namespace tabletdb::real
