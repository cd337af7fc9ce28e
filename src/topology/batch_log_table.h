// The identity and layout of the internal table that holds logged batches (docs/reference/batches.md). It
// exists only after the first logged batch, and lookups by name and listings of keyspaces leave it out. Pure
// functions.
#pragma once

#include <bit>
#include <ranges>

#include "topology/placement.h"

namespace tabletdb::topology {

inline constexpr std::string_view batch_log_keyspace = "system_batches";
inline constexpr std::string_view batch_log_name = "log";

[[nodiscard]] inline bool is_batch_log(const TableSchema& schema) {
  return schema.keyspace == batch_log_keyspace;
}

// 3, or the highest of any keyspace, but at most the number of nodes. The log's keyspace record has no say.
[[nodiscard]] inline std::uint32_t compute_batch_log_replication_factor(const Topology& topology) {
  std::uint32_t factor = 3;
  for (const KeyspaceRecord* keyspace : topology.list_keyspaces()) {
    factor = std::max(factor, keyspace->replication_factor);
  }
  return std::clamp<std::size_t>(count_active_nodes(topology), 1, factor);
}

// About one replica for each shard. The upper limit bounds the calls that each repair makes.
[[nodiscard]] inline std::uint32_t compute_batch_log_tablet_count(const Topology& topology) {
  std::size_t shard_count = 0;
  for (const NodeRecord& node : topology.get_nodes() | std::views::values) {
    shard_count += node.is_active() ? node.shard_count : 0;
  }
  return std::bit_ceil(
      std::clamp<std::size_t>(shard_count / compute_batch_log_replication_factor(topology), 1, 64));
}

}  // namespace tabletdb::topology
