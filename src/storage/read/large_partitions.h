// Finds the largest partitions of an SSTable from its index, with a bounded number of small reads.
#pragma once

#include "storage/files/file_pin.h"

namespace tabletdb::storage {

inline constexpr std::uint64_t min_large_partition_bytes = 256 * kibibyte;

struct PartitionSize {
  PartitionKey key;
  std::uint64_t size_bytes = 0;  // Compressed, and exact up to a block at each end.
};

// Returns a few of those with at least min_large_partition_bytes. In a large file it can miss a partition
// that is smaller than an index leaf's share of the data.
Task<Result<std::vector<PartitionSize>>> find_large_partitions(FilePin file);

}  // namespace tabletdb::storage
