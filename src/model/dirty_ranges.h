// A bounded description of the data in which replicas may differ. A plain value.
#pragma once

#include "model/timestamp_range.h"

namespace tabletdb {

// The data and tombstones of the tokens from `first_token` to `last_token`, with timestamps in the given
// bounds.
struct DirtyRange {
  Token first_token = min_token;
  Token last_token = max_token;
  Timestamp min_timestamp = no_timestamp;
  Timestamp max_timestamp = std::numeric_limits<Timestamp>::max();

  friend bool operator==(const DirtyRange&, const DirtyRange&) = default;
};

[[nodiscard]] inline DirtyRange make_dirty_range(TabletRange range,
                                                 TimestampRange timestamps = {no_timestamp, max_timestamp}) {
  return {range.get_first_token(), range.get_last_token(), timestamps.min, timestamps.max};
}

// An estimate of what a replica lacks.
struct MissedRows {
  TimestampRange timestamps;
  std::uint64_t row_count = 0;
};

struct DirtyRanges {
  std::size_t max_range_count = 8;
  std::vector<DirtyRange> ranges;  // Ascending and disjoint.

  // Above max_range_count, the two nearest ranges become one that covers both.
  void add(DirtyRange range);
  // Adds the parts of `other` within `bounds`.
  void add(const DirtyRanges& other, TabletRange bounds = {});
};

}  // namespace tabletdb
