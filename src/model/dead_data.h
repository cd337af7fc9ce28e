// Whether the meaning of some data depends on the time.
#pragma once

#include "model/reconcile.h"

namespace tabletdb {

// Everything with a TTL has expired by then, and nothing without one.
inline constexpr WallSeconds last_expiry_time = WallSeconds::max() - 1s;

// True if `partition` has a tombstone, or data that has expired at `time`. Copies `partition`.
[[nodiscard]] inline bool has_dead_data(const Partition& partition, WallSeconds time) {
  Partition live = partition;
  remove_dead_data(live, time);
  return live != partition;
}

}  // namespace tabletdb
