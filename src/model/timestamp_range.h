// The write timestamps that occur in a piece of data.
#pragma once

#include <algorithm>

#include "model/partition.h"
#include "model/schema.h"

namespace tabletdb {

inline constexpr Timestamp max_timestamp = std::numeric_limits<Timestamp>::max();

struct TimestampRange {
  Timestamp min = max_timestamp;
  Timestamp max = no_timestamp;

  [[nodiscard]] bool is_empty() const { return min > max; }

  void add(Timestamp timestamp) {
    if (timestamp != no_timestamp) {
      min = std::min(min, timestamp);
      max = std::max(max, timestamp);
    }
  }
  void add(const TimestampRange& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }
  void add(const std::vector<Cell>& cells) {
    for (const Cell& cell : cells) {
      add(cell.liveness.timestamp);
    }
  }
  void add(const Row& row) {
    add(row.marker.timestamp);
    add(row.deletion.timestamp);
    add(row.cells);
  }
  void add(const Partition& partition) {
    add(partition.deletion.timestamp);
    add(partition.static_cells);
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      add(tombstone.deletion.timestamp);
    }
    for (const Row& row : partition.rows) {
      add(row);
    }
  }
};

template <typename Data>
[[nodiscard]] TimestampRange get_timestamp_range(const Data& data) {
  TimestampRange range;
  range.add(data);
  return range;
}

// Numbers the time windows in ascending order. Other strategies have the single window 0.
[[nodiscard]] inline std::int64_t get_time_window(Timestamp timestamp, const CompactionOptions& options) {
  if (options.strategy != CompactionStrategy::time_window) {
    return 0;
  }
  return timestamp / 1'000'000 / std::max<std::int64_t>(options.window.count(), 1);
}

}  // namespace tabletdb
