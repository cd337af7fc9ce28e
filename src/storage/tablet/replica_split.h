// The split of a replica: it first gains two child groups, which become replicas once compactions have
// emptied the parent group. Internal to storage. Single shard.
#pragma once

#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb::storage {

class TabletReplica;

// See TabletReplica::begin_split().
Task<Result<>> begin_split(TabletReplica& replica);
// The children take over the memtables. REQUIRES: the manifest has their groups.
void add_child_groups(TabletReplica& replica);
// See ShardStorage::finish_split(). REQUIRES: the caller keeps `replica` alive, and the shard from closing.
Task<Result<>> finish_split(TabletReplica& replica, std::uint64_t record_version);

}  // namespace tabletdb::storage
