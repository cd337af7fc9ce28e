// One partition of a replica at one instant, which several reads can share. It delays no flush, split or
// removal, but keeps its files on disk and its memtables in memory. Single shard.
#pragma once

#include "storage/files/file_stream.h"
#include "storage/table/memtable.h"

namespace tabletdb::storage {

struct ReadSnapshot {
  struct UnflushedPart {
    std::shared_ptr<const Memtable> memtable;
    std::shared_ptr<const Memtable::Snapshot> snapshot;
    std::weak_ptr<const void> owner;  // Expires when the shard stops counting the memory of `memtable`.
  };

  PartitionKey key;
  std::vector<UnflushedPart> unflushed_parts;
  std::vector<SourceFile> files;
};

}  // namespace tabletdb::storage
