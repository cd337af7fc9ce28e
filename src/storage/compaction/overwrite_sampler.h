// File metadata cannot tell overwrites from appends. On a nearly full disk, a sample of the rows tells
// whether a merge would free space, for a small part of the merge's cost. Single shard.
#pragma once

#include "storage/compaction/compaction_picker.h"
#include "storage/core/compaction_group.h"

namespace tabletdb::storage {

// Estimates the bytes that a merge of `runs` frees because the smaller runs overwrite or delete data.
// REQUIRES: the runs are live in `group`, the largest is last, and there are at least two.
Task<Result<std::uint64_t>> estimate_overwritten_bytes(ShardCore& shard, const GroupHolder& group,
                                                       const std::vector<Run>& runs, std::stop_token stop);

}  // namespace tabletdb::storage
