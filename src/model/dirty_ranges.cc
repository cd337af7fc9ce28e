#include "model/dirty_ranges.h"

#include <ranges>

namespace tabletdb {

namespace {

DirtyRange unite_ranges(const DirtyRange& left, const DirtyRange& right) {
  return {std::min(left.first_token, right.first_token), std::max(left.last_token, right.last_token),
          std::min(left.min_timestamp, right.min_timestamp),
          std::max(left.max_timestamp, right.max_timestamp)};
}

}  // namespace

void DirtyRanges::add(DirtyRange range) {
  const auto first = std::ranges::lower_bound(ranges, range.first_token, {}, &DirtyRange::last_token);
  const auto last =
      std::ranges::upper_bound(first, ranges.end(), range.last_token, {}, &DirtyRange::first_token);
  if (first != last) {
    *first = std::ranges::fold_left(first, last, range, unite_ranges);
    ranges.erase(first + 1, last);
    return;
  }
  ranges.insert(first, range);
  if (ranges.size() > max_range_count) {
    const auto get_gap = [&](std::size_t index) {
      return static_cast<std::uint64_t>(ranges[index].first_token) -
             static_cast<std::uint64_t>(ranges[index - 1].last_token);
    };
    const std::size_t index = std::ranges::min(std::views::iota(1UZ, ranges.size()), {}, get_gap);
    add(unite_ranges(ranges[index - 1], ranges[index]));
  }
}

void DirtyRanges::add(const DirtyRanges& other, TabletRange bounds) {
  for (DirtyRange range : other.ranges) {
    range.first_token = std::max(range.first_token, bounds.get_first_token());
    range.last_token = std::min(range.last_token, bounds.get_last_token());
    if (range.first_token <= range.last_token) {
      add(range);
    }
  }
}

}  // namespace tabletdb
