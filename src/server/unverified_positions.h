// The positions with which a node first started without etcd. Its later writes take the disk past those that
// etcd holds, so only these can show a rollback. They have their own file, since a full disk can delete one.
#pragma once

#include "server/shard.h"

namespace tabletdb::server {

// Keeps an earlier file, and stores nothing on a full disk.
Task<Result<>> store_unverified_positions(FileSystem& file_system, std::string data_directory,
                                          PositionList positions);
// Returns evidence of a rollback, or an empty string. Without the file, it compares `fallback_positions`.
Task<Result<std::string>> compare_unverified_positions(Shard& shard, std::string data_directory, NodeId node,
                                                       PositionList fallback_positions, std::stop_token stop);
// REQUIRES: completes before the node writes its positions to etcd.
Task<Result<>> delete_unverified_positions(FileSystem& file_system, std::string data_directory);

}  // namespace tabletdb::server
