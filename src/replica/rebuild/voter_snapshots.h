// The snapshots that one attempt of a rebuild opens at the voters of its tablet. Single shard.
//
// A write that was acknowledged under an earlier record is on a quorum, so it is in at least one of the
// snapshots, each of which is taken after its voter's fence.
#pragma once

#include "replica/transfer/remote_snapshot.h"
#include "storage/tablet/replica_importer.h"

namespace tabletdb::replica {

// Ignores request.source. If data loss is accepted, all voters together are enough, however few are intact.
Task<Result<std::vector<RemoteSnapshot>>> open_voter_snapshots(Receiver& receiver,
                                                               OpenSnapshotRequest request,
                                                               std::stop_token stop);

using SnapshotMerge = std::function<Task<Result<>>(std::vector<storage::SourceReplica>)>;

// Calls `merge`, in the streaming class, with readers of `snapshots`. For data that must be filtered because
// a file is damaged; intact data is adopted without decoding.
Task<Result<>> merge_snapshots(Receiver& receiver, const std::vector<RemoteSnapshot>& snapshots,
                               SnapshotScope scope, SnapshotMerge merge, std::stop_token stop);

}  // namespace tabletdb::replica
