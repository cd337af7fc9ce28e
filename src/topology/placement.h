// The one rule on where replicas may be, and the placement of a new table. Pure functions.
//
// The replicas of a tablet are on distinct nodes. A new replica goes to a rack that has the fewest of the
// others, and a move never takes a replica to a rack that has more of the others than its own rack has.
#pragma once

#include <span>

#include "runtime/random.h"
#include "runtime/task.h"
#include "topology/topology.h"

namespace tabletdb::topology {

inline constexpr std::uint32_t max_initial_tablet_count = 65536;

// A node and its rack, as indexes that the caller assigns.
struct FailureDomain {
  std::uint32_t node = 0;
  std::uint32_t rack = 0;
};

// One for each node of `topology`, in the order of get_nodes(). Node and rack indexes are dense.
[[nodiscard]] std::vector<FailureDomain> list_failure_domains(const Topology& topology);

// The number of `other_replicas` in the rack of `candidate`; nothing if one of them is on its node.
[[nodiscard]] inline std::optional<std::size_t> count_rack_peers(
    std::span<const FailureDomain> other_replicas, FailureDomain candidate) {
  std::size_t peer_count = 0;
  for (const FailureDomain& replica : other_replicas) {
    if (replica.node == candidate.node) {
      return std::nullopt;
    }
    peer_count += replica.rack == candidate.rack ? 1 : 0;
  }
  return peer_count;
}

enum class PlacementResult : std::uint8_t { improves_racks, keeps_racks, node_conflict, rack_conflict };

[[nodiscard]] inline bool is_allowed(PlacementResult result) {
  return result == PlacementResult::improves_racks || result == PlacementResult::keeps_racks;
}

// Checks a move of the replica on `source`; `other_replicas` excludes it.
[[nodiscard]] PlacementResult check_placement(std::span<const FailureDomain> other_replicas,
                                              FailureDomain source, FailureDomain destination);

// Returns `tablet` with a new move of the replica in `slot`, for Catalog::change_tablets. Fails with
// `invalid_argument` if the move is impossible or breaks the rule, and `conflict` if the tablet is moving,
// merging or being rebuilt.
[[nodiscard]] Result<TabletRecord> add_move(const Topology& topology, TabletRecord tablet, std::size_t slot,
                                            NodeId destination_node, ShardIndex destination_shard,
                                            Random& random);

// The parent of two siblings, for Catalog::change_tablets. Returns nothing unless both have their replicas on
// the same shards, and neither has a move, split, rebuild, merge or required repair in progress.
[[nodiscard]] std::optional<TabletRecord> merge_tablets(const TabletRecord& lower, const TabletRecord& upper);

// The depth of the tablets of a table that is created now with this initial_tablet_count.
[[nodiscard]] std::uint8_t compute_initial_depth(const Topology& topology, std::uint64_t tablet_count,
                                                 std::uint32_t replication_factor);

[[nodiscard]] std::size_t count_active_nodes(const Topology& topology);
// The slots and move destinations that name `node`.
[[nodiscard]] std::size_t count_node_replicas(const Topology& topology, NodeId node);

// The first tablet records of `table`, in token order: one for each of `ranges`, or for the table's
// initial_tablet_count (rounded up to a power of two) if `ranges` is empty. The table is spread over the
// active nodes by capacity and evenly over their shards, on the replica groups of the other tables.
// REQUIRES: the references stay valid until the task ends.
Task<Result<std::vector<TabletPointer>>> place_tablets(const Topology& topology, const TableSchema& table,
                                                       std::uint32_t replication_factor,
                                                       std::vector<TabletRange> ranges, Random& random);

}  // namespace tabletdb::topology
