// The options and the counters of one shard's storage. Plain values.
#pragma once

#include <array>
#include <string>

#include "base/bytes.h"
#include "model/purge_history.h"

namespace tabletdb::storage {

// Every other size derives from these and from the disk capacity.
struct StorageOptions {
  std::string directory;  // Of this shard.
  std::size_t shard_count = 1;
  std::uint64_t memory_bytes = 512 * mebibyte;       // Of this shard; memtables and the cache use a third.
  std::size_t max_open_file_count = 256;             // The SSTable descriptors that stay open between reads.
  bool must_exist = false;                           // A directory without a manifest is damaged, not new.
  bool accepts_damage = false;                       // Keeps the readable part of a damaged log or manifest.
  Timestamp min_purged_write_time = min_write_time;  // Dead data with a lower one is kept.
  Duration scrub_period{};                           // See FileScrubber. 0: files are not scrubbed.
};

// Counters are since the start of the process.
struct StorageStatistics {
  static constexpr std::array earlier_field_counts{8, 8, 8};

  std::uint64_t log_bytes = 0;  // Segments and manifest.
  std::uint64_t memtable_bytes = 0;
  std::uint64_t flush_count = 0;
  std::uint64_t flushed_bytes = 0;
  std::uint64_t compaction_count = 0;
  std::uint64_t compacted_bytes = 0;
  std::uint64_t cancelled_compaction_count = 0;
  std::uint64_t running_compaction_count = 0;
  std::uint64_t scrubbed_bytes = 0;  // 0 until format version 4 is active.
};

}  // namespace tabletdb::storage
