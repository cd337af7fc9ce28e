// The time by which a cluster decides what it may purge. A pure function.
#pragma once

#include "topology/records.h"

namespace tabletdb::topology {

// A standby has yet to receive the writes that its primary received after the replayed time.
[[nodiscard]] inline WallSeconds limit_purge_time(const ClusterRecord& cluster, WallSeconds now) {
  // Covers the time between the arrivals of one write at the replicas of the primary.
  constexpr std::chrono::seconds standby_purge_delay = 60s;
  if (!cluster.is_standby()) {
    return now;
  }
  const WallTime replayed_time = cluster.standby->replayed_time.value_or(WallTime());
  return std::min(now, std::chrono::floor<std::chrono::seconds>(replayed_time) - standby_purge_delay);
}

}  // namespace tabletdb::topology
