#include "storage/compaction/compaction_picker.h"

#include <gtest/gtest.h>

#include "runtime/random.h"

namespace tabletdb::storage {
namespace {

// The files of a replica that only gets new rows.
class AppendingReplica {
 public:
  // Returns the bytes that the compactions after the flush have written.
  std::uint64_t flush_and_compact(Timestamp timestamp, Random& random) {
    const StorageSizes sizes = derive_storage_sizes(1024 * gibibyte, gibibyte);
    std::uint64_t compacted_bytes = 0;
    for (std::uint64_t size_bytes = mebibyte; size_bytes > 0; compacted_bytes += size_bytes) {
      const FileId id = FileId::generate(random);
      files_.push_back({.id = id, .run = id, .size_bytes = size_bytes, .max_timestamp = timestamp});
      const std::vector<Run> inputs = pick_regular_inputs(group_into_runs(files_), {}, sizes, timestamp);
      for (const FileInfo& file : list_files(inputs)) {
        std::erase(files_, file);
      }
      size_bytes = sum_sizes(inputs);
    }
    return compacted_bytes;
  }

  [[nodiscard]] std::size_t get_file_count() const { return files_.size(); }

 private:
  std::vector<FileInfo> files_;
};

TEST(CompactionPicker, ReplicasThatFlushTogetherDoNotCompactTogether) {
  constexpr Timestamp round_count = 250;
  Random random(1);
  std::vector<AppendingReplica> replicas(128);
  const std::uint64_t round_flushed_bytes = replicas.size() * mebibyte;
  std::uint64_t total_bytes = 0;
  for (Timestamp round = 0; round < round_count; ++round) {
    std::uint64_t round_bytes = 0;
    for (AppendingReplica& replica : replicas) {
      round_bytes += replica.flush_and_compact(round, random);
      ASSERT_LE(replica.get_file_count(), 3 * 7) << round;
    }
    // With a fixed threshold of 6, the factor would be 36 in round 35 and 216 in round 215.
    ASSERT_LT(round_bytes, 16 * round_flushed_bytes) << round;
    total_bytes += round_bytes;
  }
  EXPECT_LT(total_bytes, 3 * round_count * round_flushed_bytes);
}

}  // namespace
}  // namespace tabletdb::storage
