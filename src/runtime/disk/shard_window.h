// Bounds the background bytes that one shard has in flight.
//
// A burst gets one request at a time, so a commit waits for little even if no limit is known. The window
// grows while it is hardly ever empty, until the work is no longer held back or the device is saturated.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace tabletdb {

class ShardWindow {
 public:
  [[nodiscard]] bool has_space(std::uint64_t request_bytes) const {
    const std::uint64_t request_count = min_request_count + (backlog_time_ / growth_interval);
    return used_bytes_ < std::min(request_count * request_bytes, max_bytes);
  }
  void add_request(TimePoint now, std::uint64_t byte_count) {
    update_backlog_time(now);
    used_bytes_ += byte_count;
  }
  void remove_request(TimePoint now, std::uint64_t byte_count) {
    update_backlog_time(now);
    used_bytes_ -= byte_count;
  }

 private:
  static constexpr std::uint64_t min_request_count = 1;
  static constexpr std::uint64_t max_bytes = 2 * mebibyte;
  static constexpr Duration growth_interval = 40ms;
  static constexpr Duration max_backlog_time = 16 * growth_interval;
  // The window grows if it is empty for less than a tenth of the time.
  static constexpr int idle_time_weight = 9;

  void update_backlog_time(TimePoint now) {
    const Duration elapsed = std::min(now - std::exchange(update_time_, now), max_backlog_time);
    backlog_time_ = std::clamp(backlog_time_ + (used_bytes_ > 0 ? elapsed : -idle_time_weight * elapsed),
                               Duration(), max_backlog_time);
  }

  std::uint64_t used_bytes_ = 0;
  Duration backlog_time_{};
  TimePoint update_time_;
};

}  // namespace tabletdb
