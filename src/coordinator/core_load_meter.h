// Tells whether a shard has CPU time to spend on latency. Single shard.
#pragma once

#include <numeric>
#include <utility>

#include "runtime/executor.h"

namespace tabletdb::coordinator {

class CoreLoadMeter {
 public:
  explicit CoreLoadMeter(const Executor& executor) : executor_(executor), start_time_(executor.get_time()) {}

  // Of the last complete period, with background work. A period ends with a call.
  [[nodiscard]] bool is_mostly_idle() {
    if (const TimePoint now = executor_.get_time(); now >= start_time_ + min_period) {
      const auto& busy_times = executor_.get_cpu_usage().busy_times;
      const Duration busy_time = std::reduce(busy_times.begin(), busy_times.end());
      is_mostly_idle_ = 100 * (busy_time - std::exchange(start_busy_time_, busy_time)) <
                        max_busy_percentage * (now - std::exchange(start_time_, now));
    }
    return is_mostly_idle_;
  }

 private:
  static constexpr Duration min_period = std::chrono::milliseconds(20);
  // The busy time omits the system calls in which the shard sleeps, which take about as long again.
  static constexpr int max_busy_percentage = 35;

  const Executor& executor_;
  TimePoint start_time_;
  Duration start_busy_time_{};
  bool is_mostly_idle_ = true;
};

}  // namespace tabletdb::coordinator
