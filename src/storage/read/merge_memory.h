// Bounds the memory of concurrent reads that merge many files. A merge holds a chunk and a block of each
// source, and those have at least a whole row, whatever the limits of the read. Single shard.
#pragma once

#include "runtime/semaphore.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

// Shared by the sources of one merge.
struct MergeMemory {
  Semaphore& large_merge_permits;
  TimePoint deadline;  // Of the wait for a permit.
  Semaphore::Permit permit;
  std::size_t large_chunk_bytes = 0;
};

// Counts the large chunks of `source`. Once `memory` has several MiB of them, a source reads its next chunk
// only with a permit, which the merge keeps to its end.
[[nodiscard]] std::unique_ptr<PartitionStream> limit_merge_memory(std::unique_ptr<PartitionStream> source,
                                                                  std::shared_ptr<MergeMemory> memory);

}  // namespace tabletdb::storage
