// The calls with which a repair finds differences between replicas without sending their data.
// They fail with `closed` where a read would be redirected.
#pragma once

#include "coordinator/missed_writes.h"
#include "topology/replica_messages.h"

namespace tabletdb::repair {

using coordinator::Region;

struct ChangeList {
  std::vector<Region> regions;  // Each with one range.
  std::optional<ReadPosition> stopped_at;
};

// One page of the regions that hold data from epoch `min_epoch` or later.
struct ListChangesRequest {
  static constexpr std::string_view verb = "repair.list_changes";
  using Response = ChangeList;

  topology::ReplicaTarget target;
  ReadCommand command;
  std::uint64_t min_epoch = 0;
};

struct DigestList {
  // One for each region; absent if the region exceeds a page.
  std::vector<std::optional<std::pair<std::uint64_t, std::uint64_t>>> digests;
};

// The digests do not depend on how far a replica has compacted its data.
struct DigestRequest {
  static constexpr std::string_view verb = "repair.compute_digests";
  using Response = DigestList;

  topology::ReplicaTarget target;
  TableId table;
  WallSeconds now;
  WallSeconds purge_horizon;
  std::vector<Region> regions;  // Not empty, and in one tablet.
};

[[nodiscard]] inline ReadCommand create_region_read(TableId table, const Region& region) {
  return {.table = table,
          .first_token = region.key.token,
          .last_token = region.key.token,
          .partition_key = region.key.bytes,
          .clustering_ranges = region.ranges,
          .min_timestamp = region.min_timestamp};
}

}  // namespace tabletdb::repair
