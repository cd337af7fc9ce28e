// Counters of the last 10 to 20 seconds, without a timer: those of the current period and of the one before.
#pragma once

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/time.h"

namespace tabletdb {

template <typename Counters>
class RecentWindow {
 public:
  static constexpr Duration period = 10s;

  [[nodiscard]] Counters& get_current(TimePoint now) {
    if (now >= end_time_) {
      periods_[1] = now < end_time_ + period ? std::move(periods_[0]) : Counters();
      periods_[0] = Counters();
      end_time_ = now - (now.time_since_epoch() % period) + period;
    }
    return periods_[0];
  }

  [[nodiscard]] const std::array<Counters, 2>& list_periods(TimePoint now) {
    std::ignore = get_current(now);
    return periods_;
  }

  // Converts a count over both periods to a rate per second.
  [[nodiscard]] static double compute_rate(std::uint64_t count, TimePoint now) {
    return static_cast<double>(count) *
           (std::chrono::duration<double>(1) / (period + (now.time_since_epoch() % period)));
  }

 private:
  std::array<Counters, 2> periods_{};
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace tabletdb
