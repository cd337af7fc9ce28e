#include "cql/execution/replication_space.h"

#include <ranges>

#include "messages/replica_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

constexpr Duration load_timeout = 1s;
constexpr std::size_t load_concurrency = 256;

using RackNodes = std::map<std::string, std::vector<NodeId>>;

// Returns null for a replica that is incoming or has left, or whose keyspace is dropped.
topology::TabletPointer find_listing_tablet(const topology::Topology& topology,
                                            const messages::ReplicaLoad& replica) {
  topology::TabletPointer tablet = topology.find_tablet(replica.table, replica.range.get_first_token());
  if (!tablet || topology.find_keyspace(topology.find_table(replica.table)->schema.keyspace) == nullptr ||
      !std::ranges::contains(tablet->replicas, replica.incarnation,
                             &topology::ReplicaLocation::incarnation)) {
    return nullptr;
  }
  return tablet;
}

// Returns the share of `replica` in the bytes that the new replicas of its tablet need.
std::uint64_t estimate_added_bytes(const topology::Topology& topology, const messages::ReplicaLoad& replica,
                                   std::string_view keyspace, std::uint32_t replication_factor) {
  const topology::TabletPointer tablet = find_listing_tablet(topology, replica);
  if (!tablet || tablet->replicas.size() >= replication_factor ||
      topology.find_table(replica.table)->schema.keyspace != keyspace) {
    return 0;
  }
  return replica.live_bytes * (replication_factor - tablet->replicas.size()) / tablet->replicas.size();
}

// The replicas of each tablet that a rack of `rack_size` nodes gets at least, when they are spread evenly.
std::size_t count_min_rack_replicas(const RackNodes& racks, std::size_t rack_size,
                                    std::size_t replication_factor) {
  for (std::size_t count = 0; count < rack_size; ++count) {
    const std::size_t open_rack_count =
        std::ranges::count_if(racks, [count](const auto& rack) { return rack.second.size() > count; });
    if (open_rack_count > replication_factor) {
      return count;
    }
    replication_factor -= open_rack_count;
  }
  return rack_size;
}

// Counts only the replicas that the placement rule forces into a rack or onto a node; others can be evicted.
Result<> check_rack_space(const topology::Topology& topology, const topology::KeyspaceRecord& keyspace,
                          std::uint32_t replication_factor,
                          const std::map<std::string, std::uint64_t>& keyspace_copy_bytes,
                          const std::map<NodeId, std::uint64_t>& node_usable_bytes) {
  RackNodes racks;
  for (const auto& [id, node] : topology.get_nodes()) {
    if (node.is_active()) {
      racks[node.rack].push_back(id);
    }
  }
  for (const auto& [rack, nodes] : racks) {
    const auto count_replicas = std::bind_front(count_min_rack_replicas, std::cref(racks), nodes.size());
    if (count_replicas(replication_factor) == count_replicas(keyspace.replication_factor)) {
      continue;
    }
    std::uint64_t required_bytes = 0;
    std::uint64_t max_node_bytes = 0;  // A node has at most one replica of each tablet.
    for (const auto& [name, copy_bytes] : keyspace_copy_bytes) {
      const std::size_t count = count_replicas(
          name == keyspace.name ? replication_factor : topology.find_keyspace(name)->replication_factor);
      required_bytes += count * copy_bytes;
      max_node_bytes += count > 0 ? copy_bytes : 0;
    }
    std::uint64_t usable_bytes = 0;
    for (const NodeId node : nodes) {
      usable_bytes += std::min(node_usable_bytes.at(node), max_node_bytes);
    }
    if (required_bytes > usable_bytes) {
      return make_error(ErrorCode::invalid_argument,
                        "Keyspace {} would not fit with replication factor {}: rack {} would have {} bytes "
                        "of replicas, but its nodes can take {}",
                        keyspace.name, replication_factor, rack, required_bytes, usable_bytes);
    }
  }
  return {};
}

}  // namespace

Task<Result<>> check_replication_space(const ShardServices& services, std::string keyspace,
                                       std::uint32_t replication_factor) {
  const std::shared_ptr<const topology::Topology> topology = services.catalog.get_view().get_snapshot();
  const topology::KeyspaceRecord* record = topology->find_keyspace(keyspace);
  if (record == nullptr || replication_factor <= record->replication_factor) {
    co_return {};
  }
  std::vector<ShardAddress> shards;
  std::map<NodeId, std::uint64_t> node_free_bytes;
  for (const auto& [id, node] : topology->get_nodes()) {
    node_free_bytes[id] = node.is_active() ? node.capacity_bytes : 0;
    for (ShardIndex shard = 0; shard < node.shard_count && !node.is_removed(); ++shard) {
      shards.push_back(node.get_address(shard));
    }
  }
  std::uint64_t added_bytes = 0;
  std::map<std::string, std::uint64_t> keyspace_copy_bytes;  // Of one replica of each tablet.
  std::map<NodeId, std::uint64_t> node_usable_bytes;         // Free, or used by replicas.
  const auto add_load = [&](const ShardAddress& shard) -> Task<Result<>> {
    const auto load = co_await services.coordinator.get_context().rpc.call(shard, messages::LoadRequest{},
                                                                           {.timeout = load_timeout});
    if (!load) {
      co_return {};
    }
    const std::uint64_t limit_bytes = load->node_stream_limit_bytes;
    std::uint64_t& free_bytes = node_free_bytes[shard.node];
    free_bytes = std::min(free_bytes, limit_bytes - std::min(limit_bytes, load->node_used_bytes));
    for (const messages::ReplicaLoad& replica : load->replicas) {
      added_bytes += estimate_added_bytes(*topology, replica, keyspace, replication_factor);
      node_usable_bytes[shard.node] += replica.live_bytes;
      if (const topology::TabletPointer tablet = find_listing_tablet(*topology, replica)) {
        keyspace_copy_bytes[topology->find_table(replica.table)->schema.keyspace] +=
            replica.live_bytes / tablet->replicas.size();
      }
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(shards, load_concurrency, add_load));
  const std::uint64_t free_bytes =
      std::ranges::fold_left(node_free_bytes | std::views::values, 0UZ, std::plus());
  if (added_bytes > free_bytes) {
    co_return make_error(ErrorCode::invalid_argument,
                         "Keyspace {} would not fit with replication factor {}: its new replicas need {} "
                         "bytes, but the nodes can take {} more",
                         keyspace, replication_factor, added_bytes, free_bytes);
  }
  for (const auto& [node, bytes] : node_free_bytes) {
    node_usable_bytes[node] += bytes;
  }
  if (added_bytes == 0) {
    co_return {};
  }
  co_return check_rack_space(*topology, *record, replication_factor, keyspace_copy_bytes, node_usable_bytes);
}

}  // namespace tabletdb::cql
