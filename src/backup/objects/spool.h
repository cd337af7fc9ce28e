// Append-only storage for the file lists of one job, which are hundreds of megabytes in a large cluster. The
// newest bytes stay in memory, and the rest go to an unlinked file on the shard's disk. Nothing is durable: a
// new leader reads the lists from the manifest again. Single shard.
#pragma once

#include <deque>

#include "runtime/runtime.h"
#include "runtime/semaphore.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {
class ShardStorage;
}  // namespace tabletdb::storage

namespace tabletdb::backup {

class RunningJob;

// Its errors are permanent for a job. REQUIRES: close() has completed before destruction.
class Spool {
 public:
  struct Extent {
    std::uint32_t block_index = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t checksum = 0;
  };

  Spool(Runtime& runtime, storage::ShardStorage& storage, RunningJob* job = nullptr)
      : runtime_(runtime), storage_(storage), job_(job) {}

  // Only to memory. The caller awaits spill() next.
  [[nodiscard]] Extent append(BytesView bytes);
  // Writes what exceeds the spool's share of the shard's memory to the disk. If the disk refuses that, it
  // succeeds until a larger share is exceeded. Then `job` waits if the disk is full, and otherwise it fails.
  // It also fails once a read has failed.
  Task<Result<>> spill();
  Task<Result<Bytes>> read(Extent extent);
  // Frees the disk space. REQUIRES: no other call is running, and none follows.
  Task<> close();

  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Block {
    Bytes contents;  // Empty once it is in the file.
    std::uint64_t file_offset = 0;
    storage::DiskBudget::Charge charge;
  };

  Task<Result<>> write_excess_blocks();
  Task<Result<>> write_oldest_block();
  [[nodiscard]] bool has_excess_block() const;

  Runtime& runtime_;
  storage::ShardStorage& storage_;
  RunningJob* job_;
  std::deque<Block> blocks_;
  std::size_t written_block_count_ = 0;
  std::uint64_t memory_bytes_ = 0;
  FileId file_id_;
  std::unique_ptr<File> file_;
  std::uint64_t file_bytes_ = 0;
  Result<> read_outcome_;
  Semaphore spill_mutex_{1};
};

}  // namespace tabletdb::backup
