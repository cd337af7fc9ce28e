// The interface between memtables, SSTables, merging, reads and compaction. Single shard.
#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "model/read_command.h"
#include "runtime/task.h"

namespace tabletdb::storage {

// A bounded piece of a partition, so that one far larger than memory can stream.
struct PartitionChunk {
  // Every chunk has the partition tombstone and the static cells, and all rows and range tombstone parts
  // between the previous chunk's bound and its own.
  Partition partition;
  // As ReadPosition::clustering_bound. Absent in the last chunk of a partition, which can have no rows.
  std::optional<Bytes> bound;
};

// Yields what a ReadCommand selects, in its order. The command's limits are only a hint for chunk size and
// read-ahead. A chunk can be empty. Bounds advance strictly within a partition. If the source takes writes
// meanwhile, a later chunk can have a newer partition tombstone or static cells than an earlier one.
class PartitionStream {
 public:
  virtual ~PartitionStream() = default;

  // Returns nothing at the end. The stream must not be used after an error.
  virtual Task<Result<std::optional<PartitionChunk>>> read_chunk() = 0;
};

// Reconciles the sources with merge_partition. REQUIRES: they were created for commands of this direction.
[[nodiscard]] std::unique_ptr<PartitionStream> merge_streams(
    std::vector<std::unique_ptr<PartitionStream>> sources, bool is_reversed);

// Reads until a limit of `command` is reached or the stream ends.
Task<Result<ReadResult>> collect_result(PartitionStream& stream, const ReadCommand& command);

}  // namespace tabletdb::storage
