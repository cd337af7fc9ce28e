// The sizes of one shard. They derive from its share of the disk and its memory, so that a small test disk
// behaves like a large one.
#pragma once

#include <cstdint>

namespace tabletdb::storage {

inline constexpr std::size_t log_segment_count = 16;

struct StorageSizes {
  std::uint64_t log_segment_bytes = 0;
  std::uint64_t manifest_slot_bytes = 0;
  std::uint64_t fragment_bytes = 0;     // The target size of a compaction's output file.
  std::uint64_t max_working_bytes = 0;  // The temporary disk space of one compaction.
  std::uint64_t memtable_limit_bytes = 0;
  std::uint64_t cache_bytes = 0;
};

[[nodiscard]] StorageSizes derive_storage_sizes(std::uint64_t disk_share_bytes, std::uint64_t memory_bytes);

}  // namespace tabletdb::storage
