// Reads the object that holds one SSTable, for a restore or a verification. Single shard.
#pragma once

#include "backup/backup_manifest.h"

namespace tabletdb::backup {

using ChunkSink = std::function<Task<Result<>>(BytesView chunk)>;

// Passes the object's bytes to `append` in order, and then calls `finish`, which checks their checksum. Fails
// with `not_found` or `corruption`, and a message that names the object, if it is missing or damaged.
Task<Result<>> read_file_object(ObjectStore& store, storage::FileInfo file, ChunkSink append,
                                std::function<Task<Result<>>()> finish, std::stop_token stop);

}  // namespace tabletdb::backup
