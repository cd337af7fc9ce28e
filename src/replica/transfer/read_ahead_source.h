// A scan has one read in flight, so over a network it would wait a round trip for each. This fetches the
// bytes that follow a large read before they are needed. Single shard.
#pragma once

#include <deque>

#include "runtime/semaphore.h"
#include "runtime/task_group.h"
#include "storage/files/file_stream.h"

namespace tabletdb::replica {

// What the sources of one merge share, however many they are.
// REQUIRES: outlives them; tasks.close() has completed before destruction.
struct ReadAheadPool {
  static constexpr std::uint64_t block_bytes = 256 * kibibyte;
  static constexpr std::size_t max_block_count = 32;

  Semaphore block_permits{max_block_count};
  TaskGroup tasks;
};

class ReadAheadSource final : public storage::ByteSource {
 public:
  // REQUIRES: file.contents allows concurrent reads.
  ReadAheadSource(storage::SourceFile file, ReadAheadPool& pool) : file_(std::move(file)), pool_(pool) {}

  // Begins to fetch a file of at most one block, and returns false for a larger one.
  bool try_prefetch_file();

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override;
  void report_corruption(const Error& error) override { file_.contents->report_corruption(error); }

 private:
  struct Block;
  using BlockPointer = std::shared_ptr<Block>;

  static Task<> fetch_block(std::shared_ptr<storage::ByteSource> contents, BlockPointer block);
  void advance_window(std::uint64_t offset, std::uint64_t end_offset);

  storage::SourceFile file_;
  ReadAheadPool& pool_;
  std::deque<BlockPointer> blocks_;  // Ascending and disjoint.
};

}  // namespace tabletdb::replica
