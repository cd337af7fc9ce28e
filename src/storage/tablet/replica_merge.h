// The merge of two sibling replicas. One manifest edit gives all their files to one new group, which also
// takes over their memtables, so nothing is written and no work is left for later. Internal to storage.
// Single shard.
#pragma once

#include <memory>

#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb::storage {

class TabletReplica;

// See ShardStorage::merge_replicas(). REQUIRES: the caller keeps both replicas alive, and the shard from
// closing.
Task<Result<std::shared_ptr<TabletReplica>>> merge_siblings(TabletReplica& lower, TabletReplica& upper,
                                                            std::uint64_t record_version);

}  // namespace tabletdb::storage
