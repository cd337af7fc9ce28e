// Tells whether other processes take most of the core of a shard. Single shard.
#pragma once

#include "runtime/executor.h"

namespace tabletdb {

class CoreShareMeter {
 public:
  explicit CoreShareMeter(const Executor& executor) : executor_(executor), start_time_(executor.get_time()) {}

  // True if, in the last complete window, the shard has waited for its core for most of the time, and has got
  // under a quarter of what it could use. A window ends with a call.
  [[nodiscard]] bool is_short_of_cpu() {
    const TimePoint now = executor_.get_time();
    if (now - start_time_ >= min_window) {
      const CoreUsage usage = executor_.read_core_usage();
      is_short_ = is_short_of_cpu(
          {usage.running_time - start_usage_.running_time, usage.waiting_time - start_usage_.waiting_time},
          now - start_time_);
      start_time_ = now;
      start_usage_ = usage;
    }
    return is_short_;
  }

  [[nodiscard]] static bool is_short_of_cpu(CoreUsage usage, Duration window) {
    // The running time includes the preemptions during a task, so that of a busy shard is the whole window.
    const Duration cpu_time = std::min(usage.running_time, window - usage.waiting_time);
    return 2 * usage.waiting_time > window && usage.waiting_time > 3 * cpu_time;
  }

 private:
  static constexpr Duration min_window = std::chrono::seconds(2);

  const Executor& executor_;
  TimePoint start_time_;
  CoreUsage start_usage_;
  bool is_short_ = false;
};

}  // namespace tabletdb
