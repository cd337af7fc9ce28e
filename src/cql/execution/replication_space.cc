#include "cql/execution/replication_space.h"

#include <ranges>

#include "runtime/task_group.h"
#include "topology/replica_messages.h"

namespace tabletdb::cql {

namespace {

constexpr Duration load_timeout = 1s;
constexpr std::size_t load_concurrency = 256;

// Returns the share of `replica` in the bytes that the new replicas of its tablet need.
std::uint64_t estimate_added_bytes(const topology::Topology& topology, const topology::ReplicaLoad& replica,
                                   std::string_view keyspace, std::uint32_t replication_factor) {
  const topology::TabletPointer tablet = topology.find_tablet(replica.table, replica.range.get_first_token());
  if (!tablet || tablet->replicas.size() >= replication_factor ||
      topology.find_table(replica.table)->schema.keyspace != keyspace ||
      !std::ranges::contains(tablet->replicas, replica.incarnation,
                             &topology::ReplicaLocation::incarnation)) {
    return 0;
  }
  return replica.live_bytes * (replication_factor - tablet->replicas.size()) / tablet->replicas.size();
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
  const auto add_load = [&](const ShardAddress& shard) -> Task<Result<>> {
    const auto load = co_await services.coordinator.get_context().rpc.call(shard, topology::LoadRequest{},
                                                                           {.timeout = load_timeout});
    if (!load) {
      co_return {};
    }
    const std::uint64_t limit_bytes = load->node_stream_limit_bytes;
    std::uint64_t& free_bytes = node_free_bytes[shard.node];
    free_bytes = std::min(free_bytes, limit_bytes - std::min(limit_bytes, load->node_used_bytes));
    for (const topology::ReplicaLoad& replica : load->replicas) {
      added_bytes += estimate_added_bytes(*topology, replica, keyspace, replication_factor);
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
  co_return {};
}

}  // namespace tabletdb::cql
