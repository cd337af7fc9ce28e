#include "storage/read/merge_memory.h"

#include "model/reconcile.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t min_large_chunk_bytes = 128 * kibibyte;
constexpr std::size_t min_large_merge_bytes = 4 * mebibyte;

class MemoryLimitedStream final : public PartitionStream {
 public:
  MemoryLimitedStream(std::unique_ptr<PartitionStream> source, std::shared_ptr<MergeMemory> memory)
      : memory_(std::move(memory)), source_(std::move(source)) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    memory_->large_chunk_bytes -= std::exchange(counted_bytes_, 0);
    if (memory_->large_chunk_bytes >= min_large_merge_bytes && !memory_->permit) {
      CO_ASSIGN_OR_RETURN(memory_->permit,
                          co_await memory_->large_merge_permits.acquire(1, {}, memory_->deadline));
    }
    CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await source_->read_chunk());
    if (chunk) {
      std::size_t chunk_bytes = estimate_size(chunk->partition);
      for (const RowSlice& slice : chunk->row_slices) {
        chunk_bytes += slice.estimate_size();
      }
      counted_bytes_ = chunk_bytes >= min_large_chunk_bytes ? chunk_bytes : 0;
      memory_->large_chunk_bytes += counted_bytes_;
    }
    co_return chunk;
  }

  void set_chunk_format(ChunkFormat format) override { source_->set_chunk_format(format); }
  void skip_offered_block() override { source_->skip_offered_block(); }

 private:
  std::shared_ptr<MergeMemory> memory_;
  std::unique_ptr<PartitionStream> source_;
  std::size_t counted_bytes_ = 0;
};

}  // namespace

std::unique_ptr<PartitionStream> limit_merge_memory(std::unique_ptr<PartitionStream> source,
                                                    std::shared_ptr<MergeMemory> memory) {
  return std::make_unique<MemoryLimitedStream>(std::move(source), std::move(memory));
}

}  // namespace tabletdb::storage
