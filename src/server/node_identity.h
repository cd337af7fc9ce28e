// The file that binds a data directory to one node of one cluster.
#pragma once

#include <optional>

#include "model/ids.h"
#include "runtime/file_system.h"

namespace tabletdb::server {

struct StoredIdentity {
  ClusterId cluster;
  NodeId node;
  ShardIndex shard_count = 0;
};

// Returns nothing for a new data directory. Fails if the directory has shards but no identity, because a new
// node would delete their data.
Task<Result<std::optional<StoredIdentity>>> load_identity(FileSystem& file_system,
                                                          std::string data_directory);
Task<Result<>> store_identity(FileSystem& file_system, std::string data_directory, StoredIdentity identity);

[[nodiscard]] std::string get_shard_directory(const std::string& data_directory, ShardIndex shard);

}  // namespace tabletdb::server
