// Loads the sections of one SSTable for one stream: from the cache, or else reads, verifies and decodes them.
// It reads further ahead the longer the stream moves through adjacent blocks, in either direction.
// Single shard; one call at a time.
#pragma once

#include "storage/table/data_block.h"
#include "storage/table/index_node.h"
#include "storage/table/section_cache.h"
#include "storage/table/sstable_reader.h"

namespace tabletdb::storage {

class SectionLoader {
 public:
  // A null `cache` stands for CachePolicy::bypass.
  SectionLoader(std::shared_ptr<ByteSource> source, const FileInfo& file, std::shared_ptr<SectionCache> cache,
                bool is_partition_read = false)
      : source_(std::move(source)),
        cache_(std::move(cache)),
        statistics_(cache_ && is_partition_read ? &cache_->get_statistics() : nullptr),
        file_id_(file.id),
        file_bytes_(file.size_bytes),
        file_checksum_(file.checksum),
        checksum_salt_(compute_checksum_salt(file.get_original_id())),
        has_checksum_salt_(file.summary.has_value()) {}

  Task<Result<std::shared_ptr<const IndexNode>>> load_root();
  // Finds the root without the footer, by its checksum. Returns null if there is none.
  Task<Result<std::shared_ptr<const IndexNode>>> search_root();
  // Finds the section that starts at `offset` without the index, by its checksum. Returns nothing unless an
  // intact one ends by `end_offset`. REQUIRES: the file is not of format version 1.
  Task<Result<std::optional<SectionLocation>>> search_section(std::uint64_t offset, std::uint64_t end_offset,
                                                              std::stop_token stop);
  Task<Result<std::shared_ptr<const IndexNode>>> load_leaf(SectionLocation location);
  Task<Result<std::shared_ptr<const DataBlock>>> load_block(SectionLocation location);
  // Ignores the cache. The contents are valid until the next call of any function.
  Task<Result<EncodedBlock>> load_encoded_block(SectionLocation location);
  [[nodiscard]] bool has_cache() const { return cache_ != nullptr; }
  // Reads `extent` with one request, so that the sections in it need no other.
  Task<Result<>> prefetch_extent(SectionLocation extent);
  // Returns the verified contents, valid until the next read.
  Task<Result<BytesView>> read_section(SectionLocation location, std::uint64_t read_ahead_bytes = 0);

  [[nodiscard]] std::unexpected<Error> make_corruption_error(std::string_view cause,
                                                             std::uint64_t offset) const;

 private:
  template <typename T>
  std::shared_ptr<const T> find_cached(std::uint64_t cache_offset);
  template <typename T>
  Task<Result<std::shared_ptr<const T>>> load_section(SectionLocation location, std::uint64_t cache_offset,
                                                      std::uint64_t read_ahead_bytes = 0);

  // Records that the stream moves to the block at `location`, and returns how far to read ahead.
  std::uint64_t plan_read_ahead(SectionLocation location);
  [[nodiscard]] bool is_buffered(SectionLocation location) const {
    return location.offset >= buffer_offset_ && location.get_end() <= buffer_offset_ + buffer_.size();
  }
  // REQUIRES: `extent` is not wholly in the buffer.
  Task<Result<>> fill_buffer(SectionLocation extent);

  std::shared_ptr<ByteSource> source_;
  std::shared_ptr<SectionCache> cache_;
  PartitionReadStatistics* statistics_;  // Of cache_, or null.
  FileId file_id_;
  std::uint64_t file_bytes_;
  std::uint64_t file_checksum_;
  std::uint64_t checksum_salt_;
  bool has_checksum_salt_;  // Not from the footer, which could be that of another file.
  Bytes buffer_;
  std::uint64_t buffer_offset_ = 0;
  SectionLocation previous_block_;
  std::uint64_t sequential_bytes_ = 0;  // Of the consecutive blocks before the current one.
  bool is_backward_ = false;
};

}  // namespace tabletdb::storage
