// The timestamps of the writes that this shard has received and that their coordinator has yet to finish (see
// messages::WriteProgress). A coordinator that stops cannot report which replicas missed those writes, so the
// replicas compare them. Single shard.
#pragma once

#include <ranges>

#include <boost/container/flat_map.hpp>

#include "messages/replica_messages.h"

namespace tabletdb::replica {

class RecentWrites {
 public:
  void record_writes(NodeId coordinator, const messages::WriteProgress& progress, TimestampRange timestamps) {
    std::vector<Interval>& intervals = intervals_[{coordinator, progress.sender_id}];
    if (intervals.empty() || intervals.back().index < progress.interval) {
      std::erase_if(intervals, [&](const Interval& interval) {
        return interval.index < progress.first_unfinished_interval;
      });
      if (intervals.size() < max_interval_count) {
        intervals.emplace_back();
      }
      intervals.back().index = progress.interval;
    }
    intervals.back().timestamps.add(timestamps);
  }

  // Removes the coordinators for which `has_stopped(NodeId)` is true. Returns the timestamps of their writes.
  template <typename Predicate>
  [[nodiscard]] TimestampRange take_timestamps(Predicate has_stopped) {
    TimestampRange timestamps;
    for (auto entry = intervals_.begin(); entry != intervals_.end();) {
      if (has_stopped(entry->first.first)) {
        for (const Interval& interval : entry->second) {
          timestamps.add(interval.timestamps);
        }
        entry = intervals_.erase(entry);
      } else {
        ++entry;
      }
    }
    add_abandoned_timestamps(timestamps);
    return timestamps;
  }

  // For writes that this shard may hold, now or later, while no quorum does.
  void add_abandoned_timestamps(TimestampRange timestamps) {
    if (timestamps.is_empty()) {
      return;
    }
    std::vector<TimestampRange>& ranges = abandoned_timestamps_;
    std::erase_if(ranges, [&](const TimestampRange& range) {
      const bool overlaps = range.min <= timestamps.max && timestamps.min <= range.max;
      timestamps.add(overlaps ? range : timestamps);
      return overlaps;
    });
    ranges.insert(std::ranges::upper_bound(ranges, timestamps.min, {}, &TimestampRange::min), timestamps);
    if (ranges.size() > max_interval_count) {
      const auto get_gap = [&](std::size_t index) {
        return static_cast<std::uint64_t>(ranges[index].min) -
               static_cast<std::uint64_t>(ranges[index - 1].max);
      };
      const std::size_t index = std::ranges::min(std::views::iota(1UZ, ranges.size()), {}, get_gap);
      ranges[index - 1].add(ranges[index]);
      ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }

  // They stay, because a catch-up from another replica ends a backlog without spreading those writes.
  [[nodiscard]] const std::vector<TimestampRange>& get_abandoned_timestamps() const {
    return abandoned_timestamps_;
  }

  // Each unfinished write is within one of these.
  [[nodiscard]] std::vector<TimestampRange> list_timestamps() const {
    std::vector<TimestampRange> ranges;
    for (const auto& [sender, intervals] : intervals_) {
      for (const Interval& interval : intervals) {
        ranges.push_back(interval.timestamps);
      }
    }
    return ranges;
  }

 private:
  // Beyond this, the last element also takes the later intervals.
  static constexpr std::size_t max_interval_count = 16;

  struct Interval {
    std::uint64_t index = 0;  // No write of `timestamps` started in a later one.
    TimestampRange timestamps;
  };

  // By coordinator and WriteProgress::sender_id.
  boost::container::flat_map<std::pair<NodeId, std::uint64_t>, std::vector<Interval>> intervals_;
  std::vector<TimestampRange> abandoned_timestamps_;  // Ascending and disjoint.
};

}  // namespace tabletdb::replica
