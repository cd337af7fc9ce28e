// Bounds on the difference between two clocks, and the bounds on the median of several. Plain values.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/time.h"

namespace tabletdb::cluster_time {

// Microseconds, because a wrong wall clock can be outside the 292 years that nanoseconds cover.
using Offset = std::chrono::microseconds;

[[nodiscard]] inline Offset to_offset(TimePoint time) {
  return std::chrono::floor<Offset>(time.time_since_epoch());
}

// How far two clocks whose rates differ by the fraction `rate` diverge in `duration`.
[[nodiscard]] inline Offset compute_drift(double rate, Duration duration) {
  return std::chrono::ceil<Offset>(rate * duration);
}

struct OffsetInterval {
  Offset lower{};
  Offset upper{};

  [[nodiscard]] Offset get_width() const { return upper - lower; }
  [[nodiscard]] Offset get_midpoint() const { return lower + (get_width() / 2); }
  [[nodiscard]] OffsetInterval add_offset(Offset offset) const { return {lower + offset, upper + offset}; }
  [[nodiscard]] OffsetInterval add_margin(Offset margin) const { return {lower - margin, upper + margin}; }
  // Has a negative width if the two are disjoint.
  [[nodiscard]] OffsetInterval get_intersection(OffsetInterval other) const {
    return {std::max(lower, other.lower), std::min(upper, other.upper)};
  }
};

[[nodiscard]] constexpr std::size_t get_majority_count(std::size_t count) { return (count / 2) + 1; }

// A majority of `clock_count` clocks is at or above the lower bound, and a majority at or below the upper.
// REQUIRES: `intervals` has at least a majority of them.
[[nodiscard]] inline OffsetInterval compute_majority_interval(std::vector<OffsetInterval> intervals,
                                                              std::size_t clock_count) {
  const auto element = intervals.begin() + static_cast<std::ptrdiff_t>(get_majority_count(clock_count) - 1);
  std::ranges::nth_element(intervals, element, std::greater(), &OffsetInterval::lower);
  const Offset lower = element->lower;
  std::ranges::nth_element(intervals, element, std::less(), &OffsetInterval::upper);
  return {lower, element->upper};
}

}  // namespace tabletdb::cluster_time
