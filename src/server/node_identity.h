// The file that binds a data directory to one node of one cluster.
#pragma once

#include <optional>

#include "model/durable_position.h"
#include "model/ids.h"
#include "runtime/file_system.h"
#include "topology/records.h"

namespace tabletdb::server {

struct StoredBoot {
  topology::BootId id;
  PositionList start_positions;
};

struct StoredIdentity {
  static constexpr std::array earlier_field_counts{6, 6};

  ClusterId cluster;
  NodeId node;
  ShardIndex shard_count = 0;
  std::string rollback_evidence;    // Not empty once the disk is known to be rolled back.
  PositionList accepted_positions;  // Reported before an accepted rollback, and added to all later ones.
  // The id that is to replace `node`. The data is deleted once etcd has a record of it.
  std::optional<NodeId> successor;
  std::vector<StoredBoot> boots;  // The newest of one epoch, with consecutive sequences.
};

// An empty file in the data directory of a node that has learned of its removal.
inline constexpr std::string_view removal_marker_name = "removed";

// Returns nothing for a new data directory. Fails if the directory has shards but no identity, because a new
// node would delete their data.
Task<Result<std::optional<StoredIdentity>>> load_identity(FileSystem& file_system,
                                                          std::string data_directory);
Task<Result<>> store_identity(FileSystem& file_system, std::string data_directory, StoredIdentity identity);
// Durably deletes every file in the directories of the shards.
Task<Result<>> delete_shard_files(FileSystem& file_system, std::string data_directory);

Task<Result<bool>> has_marker(FileSystem& file_system, std::string data_directory, std::string_view name);
[[nodiscard]] std::string get_shard_directory(const std::string& data_directory, ShardIndex shard);

}  // namespace tabletdb::server
