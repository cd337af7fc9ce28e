// Replica groups and peers in the planner's model. topology/replica_allocator.h defines the terms.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

using ReplicaGroup = boost::container::static_vector<ShardKey, topology::max_replication_factor>;  // Sorted.

// The shards of `tablet` after its scheduled moves.
[[nodiscard]] ReplicaGroup get_scheduled_group(const TabletModel& tablet);

// Divides the indexes in `tablets` by get_scheduled_group(). The groups, and the tablets of each, are in an
// order that is independent of tokens and node ids.
Task<std::vector<std::vector<std::uint32_t>>> divide_by_group(const ClusterModel& model,
                                                              std::vector<std::uint32_t> tablets);

// Sorted. Omits the tablets that could not move when the model was built.
[[nodiscard]] std::vector<ShardKey> list_peers(const ClusterModel& model, ShardKey shard);

// A shard's count is weighted by its common tablets with each peer (the inverse Simpson index). A peer with
// one tablet of hundreds gets as few of the writes, so it is not worth any move.
struct PeerCounts {
  double mean = 0;  // Of the shards that have a peer.
  double maximum = 0;
};

// After the scheduled moves.
Task<PeerCounts> count_peers(const ClusterModel& model);

}  // namespace tabletdb::balancer
