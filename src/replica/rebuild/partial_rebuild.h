// Replaces the damaged files of a voter by the other voters' data for the same tokens
// (docs/internals/migration.md). The replica keeps its incarnation, its vote and its intact data, so an
// attempt that fails loses nothing. Single shard.
//
// After the files are chosen, the record gets a new version, to which the sources raise their fences. So each
// write in those files that was acknowledged or returned by a read is in a snapshot. Until the attempt ends
// the replica serves no read, which could return another write of those files.
#pragma once

#include "replica/admission.h"
#include "replica/rebuild/voter_snapshots.h"

namespace tabletdb::replica {

// One attempt, for one damaged file and those that overlap it. `replica` can be corrupt after a success.
// REQUIRES: the compaction of `replica` is paused, and it neither splits, merges nor moves meanwhile.
Task<Result<>> rebuild_damaged_files(ReplicaContext shard, Admission& admission, Receiver& receiver,
                                     ReplicaPointer replica, std::stop_token stop);

}  // namespace tabletdb::replica
