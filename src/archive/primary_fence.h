// The primary's half of a fence. A standby that is being promoted stores a request; the leader then marks the
// cluster record, and stores a StreamFence once no quorum of replicas takes a client's write. Runs on shard
// 0.
#pragma once

#include "archive/archive_context.h"
#include "topology/leader_election.h"

namespace tabletdb::archive {

// Works while this node leads, until `stop` is requested.
Task<> enforce_fence(const ArchiveContext& context, const topology::LeaderElection& election,
                     std::stop_token stop);
// Fences the shards of this node, because a cluster without etcd has no leader. Runs until `stop` is
// requested.
Task<> enforce_local_fence(const ArchiveContext& context, std::stop_token stop);

Task<Result<bool>> has_fence_request(const ArchiveContext& context, std::stop_token stop);

}  // namespace tabletdb::archive
