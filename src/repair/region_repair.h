// Finds and removes differences between the replicas of one tablet.
#pragma once

#include "coordinator/coordinator.h"
#include "repair/repair_messages.h"

namespace tabletdb::repair {

// Reads the region from all replicas and writes to each what it lacks. Returns the number of such writes.
Task<Result<std::uint64_t>> repair_region(coordinator::Coordinator& coordinator, const TableSchema& schema,
                                          const Region& region, std::stop_token stop);

struct RepairedPage {
  std::uint64_t write_count = 0;
  std::optional<ReadPosition> stopped_at;  // Absent at the end of the tablet.
};

// Repairs the next page of what any replica has applied since the tablet's last repair. Only the regions
// whose digests differ are sent.
Task<Result<RepairedPage>> repair_changed_page(coordinator::Coordinator& coordinator,
                                               const TableSchema& schema,
                                               const topology::TabletRecord& tablet,
                                               std::optional<ReadPosition> resume_after,
                                               std::stop_token stop);

}  // namespace tabletdb::repair
