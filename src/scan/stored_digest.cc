#include "scan/stored_digest.h"

#include "runtime/condition.h"
#include "storage/table/block_cursor.h"
#include "storage/table/row_hash.h"

namespace tabletdb::scan {

namespace {

class SummingStream final : public storage::PartitionStream {
 public:
  SummingStream(std::unique_ptr<storage::PartitionStream> source, std::uint64_t& sum)
      : source_(std::move(source)), sum_(sum) {}

  Task<Result<std::optional<storage::PartitionChunk>>> read_chunk() override {
    sum_ += std::exchange(chunk_sum_, 0);
    CO_ASSIGN_OR_RETURN(std::optional<storage::PartitionChunk> chunk, co_await source_->read_chunk());
    if (chunk) {
      const Partition& partition = chunk->partition;
      const std::uint64_t seed = storage::hash_partition_key(partition.key);
      // Each chunk of a partition repeats its static data.
      chunk_sum_ = storage::hash_range_tombstones(seed, partition) +
                   (chunk->bound ? 0 : storage::hash_static_data(seed, partition));
      for (const Row& row : partition.rows) {
        chunk_sum_ += storage::hash_row(seed, row);
      }
    }
    co_return chunk;
  }

 private:
  std::unique_ptr<storage::PartitionStream> source_;
  std::uint64_t& sum_;
  std::uint64_t chunk_sum_ = 0;
};

}  // namespace

StoredDigest::StoredDigest(storage::ScanSources& sources) : files_(sources.files), cache_(sources.cache) {
  for (std::unique_ptr<storage::PartitionStream>& stream : sources.memtable_streams) {
    stream = std::make_unique<SummingStream>(std::move(stream), memtable_sum_);
  }
}

Task<Result<std::optional<std::uint64_t>>> StoredDigest::finish(storage::TokenInterval tokens,
                                                                std::stop_token stop) {
  std::uint64_t sum = memtable_sum_;
  for (storage::SourceFile& file : files_) {
    if (!storage::overlaps(file.info, tokens.first, tokens.last)) {
      continue;
    }
    co_await maybe_yield();
    CO_RETURN_IF_ERROR(check_stop(stop));
    storage::BlockCursor blocks({std::move(file.contents), file.info, cache_}, tokens, 0);
    CO_ASSIGN_OR_RETURN(const std::optional<std::uint64_t> digest, co_await blocks.compute_digest(file.info));
    if (!digest) {
      co_return std::nullopt;
    }
    sum += *digest;
  }
  co_return sum;
}

}  // namespace tabletdb::scan
