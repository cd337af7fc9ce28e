#include "topology/fence_tolerance.h"

#include <algorithm>

namespace tabletdb::topology {

std::uint32_t compute_fence_tolerance(const Topology& topology, const TableRecord& table) {
  const std::vector<TabletPointer> tablets = topology.list_tablets(table.schema.id);
  if (tablets.empty() || table.get_stored_floor() == Consistency::one) {
    return 0;
  }
  const KeyspaceRecord* keyspace = topology.find_keyspace(table.schema.keyspace);
  std::int64_t tolerance = (keyspace != nullptr ? keyspace->replication_factor : max_replication_factor) / 2;
  for (const TabletPointer& tablet : tablets) {
    // A removed node is not asked to confirm, but may still run.
    const std::int64_t removed_count = std::ranges::count_if(tablet->replicas, [&](const auto& replica) {
      const NodeRecord* node = topology.find_node(replica.node);
      return node != nullptr && node->is_removed();
    });
    // Until the repair that follows an added slot, a stale node counts its quorum among fewer slots.
    const std::int64_t spare_count = tablet->get_counted_slot_count() - tablet->get_required_source_count();
    tolerance = std::min(tolerance, spare_count - removed_count);
  }
  return std::max<std::int64_t>(tolerance, 0);
}

}  // namespace tabletdb::topology
