#pragma once

#include "base/time.h"

namespace tabletdb {

class Clock {
 public:
  virtual ~Clock() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Can step backwards, and differs between nodes.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;

  [[nodiscard]] WallSeconds get_wall_seconds() const {
    return std::chrono::floor<std::chrono::seconds>(get_wall_time());
  }
  // Returns get_time() + `timeout`, or no_deadline if that overflows.
  [[nodiscard]] TimePoint get_deadline(Duration timeout) const {
    const TimePoint now = get_time();
    return timeout >= no_deadline - now ? no_deadline : now + timeout;
  }
};

}  // namespace tabletdb
