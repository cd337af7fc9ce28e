// Decides whether a node's replicas can all be rebuilt without its disk.
#pragma once

#include "server/shard.h"

namespace tabletdb::server {

// Succeeds if each tablet of `node` has, on other running nodes, enough intact voters to hold every
// acknowledged write. Fails with `invalid_argument` if a tablet has no other replica or has consistency_floor
// ONE, and otherwise with a transient error. If the node `has_stale_data` that would be deleted, a voter
// counts only once it has verified the checksums of its files. Returns the number of tablets that still wait
// for that: the caller repeats the call with the same `rpc`, and may replace the node only after a result of
// 0.
Task<Result<std::size_t>> check_replaceable(std::shared_ptr<const topology::Topology> topology,
                                            rpc::RpcService& rpc, NodeId node, bool has_stale_data,
                                            std::stop_token stop);

// Fails unless the replicas of `node` fit on `successor`, an empty node with `budget` and `memory_bytes`, and
// on the running nodes. The error is transient if a node, which may have space, does not answer.
Task<Result<>> check_replacement_space(topology::Topology topology, rpc::RpcService& rpc,
                                       topology::NodeRecord node, topology::NodeRecord successor,
                                       const storage::DiskBudget& budget, std::uint64_t memory_bytes,
                                       std::stop_token stop);

}  // namespace tabletdb::server
