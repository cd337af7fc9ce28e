// Opens a replica that has been constructed without a group. Internal to storage. Single shard.
#pragma once

#include <map>

#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class TabletReplica;

// Adds the replica, with an empty group, to the manifest. REQUIRES: the caller keeps `replica` alive.
Task<Result<>> store_new_replica(TabletReplica& replica);
// Loads the groups from the manifest. `files` has a pin for each listed file.
void recover_replica(TabletReplica& replica, const std::map<FileId, FilePin>& files);

}  // namespace tabletdb::storage
