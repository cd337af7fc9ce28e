// Exponentially growing delays between the attempts of one operation.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tabletdb::replica {

class Backoff {
 public:
  explicit Backoff(Duration max_delay) : max_delay_(max_delay) {}

  [[nodiscard]] Duration take_delay() { return std::exchange(delay_, std::min(2 * delay_, max_delay_)); }

 private:
  Duration max_delay_;
  Duration delay_ = 2ms;
};

}  // namespace tabletdb::replica
