#include "storage/space/storage_sizes.h"

#include <algorithm>

#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

namespace {

// For the copies of large results and repairs, whose sizes do not depend on the shard's memory.
constexpr std::uint64_t copy_reserve_bytes = 64 * mebibyte;

std::uint64_t round_down_to_blocks(std::uint64_t bytes) {
  return std::max<std::uint64_t>(bytes / block_bytes, 1) * block_bytes;
}

}  // namespace

StorageSizes derive_storage_sizes(std::uint64_t disk_share_bytes, std::uint64_t memory_bytes) {
  // The number of files falls more slowly than the disk size, so a small disk gives the manifest up to 1%.
  const std::uint64_t min_slot_bytes = std::min(128 * kibibyte, disk_share_bytes / 200);
  const std::uint64_t slot_bytes = std::clamp(disk_share_bytes / 500, min_slot_bytes, 4 * mebibyte);
  const std::uint64_t log_bytes =
      std::min({(disk_share_bytes / 50) - (2 * slot_bytes), memory_bytes / 2, gibibyte});
  // Each file wastes half a block, so a small disk has larger fragments in proportion.
  const std::uint64_t min_fragment_bytes = std::min(256 * kibibyte, disk_share_bytes / 200);
  // A shard that is too small for the reserve keeps its whole quarter.
  const std::uint64_t quarter_bytes = memory_bytes / 4;
  const std::uint64_t spare_bytes = quarter_bytes - std::min(quarter_bytes, 64 * mebibyte);
  const std::uint64_t buffer_bytes = quarter_bytes - std::min(spare_bytes, copy_reserve_bytes);
  return {
      .log_segment_bytes = round_down_to_blocks(log_bytes / log_segment_count),
      .manifest_slot_bytes = round_down_to_blocks(slot_bytes),
      .fragment_bytes = std::clamp(disk_share_bytes / 512, min_fragment_bytes, 256 * mebibyte),
      .max_working_bytes = disk_share_bytes / 70,
      .memtable_limit_bytes = buffer_bytes,
      .cache_bytes = buffer_bytes,
  };
}

}  // namespace tabletdb::storage
