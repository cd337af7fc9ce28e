// Yields the blocks of one SSTable that may have partitions of a token range, in order. A merge of many
// files can leave a block encoded until it reaches the block's first token, so that the decoded ones stay in
// the CPU's cache. The cursor caches index nodes, but no blocks. Single shard; one call at a time.
#pragma once

#include "storage/table/section_loader.h"
#include "storage/table/token_interval.h"

namespace tabletdb::storage {

class BlockCursor {
 public:
  // A read has at most `max_read_bytes`, or one block.
  BlockCursor(SectionLoader loader, TokenInterval tokens, std::uint64_t max_read_bytes);

  // Returns the clustering keys outside which the file affects no read.
  Task<Result<ClusteringRange>> open();
  // Reads and verifies the next blocks. Returns false at the end.
  // REQUIRES: open() has succeeded, and !has_block().
  Task<Result<bool>> read_blocks();
  [[nodiscard]] bool has_block() const { return !unread_blocks_.empty(); }
  // These two are for the next block. Its contents are valid until read_blocks(). REQUIRES: has_block().
  [[nodiscard]] Token get_first_token() const { return unread_blocks_.back().first_token; }
  [[nodiscard]] Result<EncodedBlock> take_block(DeferredColumns& deferred);
  [[nodiscard]] std::size_t get_buffer_bytes() const { return buffer_bytes_; }
  // The digest (row_hash.h) of the file's data within the tokens, or nothing if the file has no digests. It
  // reads at most two blocks. REQUIRES: `file` is that of the loader, and no other function is called.
  Task<Result<std::optional<std::uint64_t>>> compute_digest(const FileInfo& file);

  // Reports that the cells or headers of the last block are malformed.
  [[nodiscard]] std::unexpected<Error> make_block_error() const {
    return loader_.make_corruption_error("malformed section", block_offset_);
  }

 private:
  // The entries [next, end) of `node` have yet to be read.
  struct EntryRange {
    std::shared_ptr<const IndexNode> node;
    std::size_t next = 0;
    std::size_t end = 0;
  };

  struct VerifiedBlock {
    Token first_token = 0;
    std::uint64_t offset = 0;
    BytesView contents;
  };

  // Returns false at the end, and otherwise makes `blocks_` non-empty.
  Task<Result<bool>> load_next_leaf();
  Task<Result<std::uint64_t>> hash_selected_pieces(SectionLocation location);
  [[nodiscard]] EntryRange select_entries(std::shared_ptr<const IndexNode> node) const;
  // Starts at the next block, and ends with a later one of the same leaf.
  [[nodiscard]] SectionLocation plan_read() const;

  SectionLoader loader_;
  TokenInterval tokens_;
  Bytes start_position_;
  Bytes end_position_;
  std::uint64_t max_read_bytes_;
  EntryRange leaves_;
  EntryRange blocks_;
  std::uint64_t block_offset_ = 0;
  std::vector<VerifiedBlock> unread_blocks_;  // The next one is last.
  std::size_t buffer_bytes_ = 0;
};

}  // namespace tabletdb::storage
