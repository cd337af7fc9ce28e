// Adds data of one partition to a serving replica in one step, although it is too large for a write. Single
// shard.
#pragma once

#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

struct PartitionImport {
  std::unique_ptr<PartitionStream> source;  // Yields one partition of the replica's range.
  SpacePriority priority = SpacePriority::write;
  std::uint64_t max_fence = 0;      // The highest that `admit` accepts.
  std::function<Result<>()> admit;  // As for ReplicaImporter::attach_files_to_voter().
  std::stop_token stop;
};

// Writes files, and adds them with one manifest edit. A failure deletes them.
Task<Result<>> import_partition(std::shared_ptr<TabletReplica> replica, PartitionImport partition);

}  // namespace tabletdb::storage
