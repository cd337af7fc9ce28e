#include "tests/cluster_simulator/truncation_history.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

namespace tabletdb::simulator {

void TruncationHistory::add_read(TickInterval write, TickInterval read, bool is_found) {
  if (is_found) {
    without_erasure_.push_back({write.end, read.start});
  } else {
    with_erasure_.push_back({write.start, read.end});
  }
}

// Chooses the fewest points that explain the history, each as late as possible. Point t follows tick t.
std::optional<std::string> TruncationHistory::find_violation() const {
  std::set<std::size_t> possible_points;
  std::vector<TickInterval> required = with_erasure_;
  for (const TickInterval& truncation : truncations_) {
    for (std::size_t point = truncation.start; point < std::min(truncation.end, tick_); ++point) {
      possible_points.insert(point);
    }
    if (truncation.end <= tick_) {
      required.push_back(truncation);
    }
  }
  for (const auto& [start, end] : without_erasure_) {
    possible_points.erase(possible_points.lower_bound(start), possible_points.lower_bound(end));
  }
  std::ranges::sort(required, {}, &TickInterval::end);
  std::vector<std::size_t> points;
  for (const auto& [start, end] : required) {
    if (!points.empty() && points.back() >= start) {
      continue;
    }
    const auto next = possible_points.lower_bound(end);
    if (next == possible_points.lower_bound(start)) {
      return fmt::format(
          "rows were erased between ticks {} and {}, where no truncation can have taken effect", start, end);
    }
    points.push_back(*std::prev(next));
    if (std::ranges::count_if(truncations_, [&](TickInterval other) {
          return other.start <= points.back();
        }) < std::ssize(points)) {
      return fmt::format("rows were erased {} times until tick {}, by fewer truncations", points.size(), end);
    }
  }
  return std::nullopt;
}

}  // namespace tabletdb::simulator
