// Exponentially growing delays between the attempts of one operation.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace tabletdb {

class Backoff {
 public:
  // REQUIRES: 0 < min_delay <= max_delay.
  constexpr Backoff(Duration min_delay, Duration max_delay) : min_delay_(min_delay), max_delay_(max_delay) {}

  // Counts a failure, and returns the delay before the next attempt: min_delay at first, then twice the last.
  [[nodiscard]] constexpr Duration take_delay() { return get_delay(failure_count_++); }
  // Call after a success.
  constexpr void reset() { failure_count_ = 0; }

  [[nodiscard]] constexpr std::size_t get_failure_count() const { return failure_count_; }
  // For a caller that counts the failures itself.
  [[nodiscard]] constexpr Duration get_delay(std::size_t earlier_failure_count) const {
    Duration delay = min_delay_;
    for (; earlier_failure_count > 0 && delay < max_delay_; --earlier_failure_count) {
      delay *= 2;
    }
    return std::min(delay, max_delay_);
  }

 private:
  Duration min_delay_;
  Duration max_delay_;
  std::size_t failure_count_ = 0;
};

}  // namespace tabletdb
