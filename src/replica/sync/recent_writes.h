// The timestamps of the writes that this shard has received and that their coordinator has yet to finish (see
// messages::WriteProgress). A coordinator that stops cannot report which replicas missed those writes, so the
// replicas compare them. Single shard.
#pragma once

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
    if (!timestamps.is_empty()) {
      if (abandoned_timestamps_.size() == max_interval_count) {
        abandoned_timestamps_[1].add(abandoned_timestamps_[0]);
        abandoned_timestamps_.erase(abandoned_timestamps_.begin());
      }
      abandoned_timestamps_.push_back(timestamps);
    }
    return timestamps;
  }

  // Cover all results of take_timestamps(). A catch-up from another replica does not spread those writes.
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
  std::vector<TimestampRange> abandoned_timestamps_;
};

}  // namespace tabletdb::replica
