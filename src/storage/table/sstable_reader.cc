#include "storage/table/sstable_reader.h"

#include "storage/table/scan_cursor.h"
#include "storage/table/section_loader.h"

namespace tabletdb::storage {
namespace {

// In ChunkFormat::blocks. It bounds the memory of a consumer that has to build the rows.
constexpr std::size_t max_block_slice_row_count = 512;

// Each chunk comes from one block. The stream searches the index only when the cursor leaves its block.
class SSTableStream final : public PartitionStream {
 public:
  SSTableStream(SectionLoader loader, const FileInfo& file, ReadCommand command)
      : loader_(std::move(loader)), cursor_(std::move(command)) {
    const ReadCommand& selection = cursor_.get_command();
    if (cursor_.get_key().token > file.last_token || selection.last_token < file.first_token) {
      cursor_.finish();
    } else if (selection.partition_key && !cursor_.is_finished()) {
      cursor_.begin_partition(selection.first_token, *selection.partition_key);
    }
  }

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    co_await maybe_yield();
    if (encoded_block_) {
      CO_RETURN_IF_ERROR(decode_cells());  // The caller has declined the offer.
    }
    if (!cursor_.is_finished() && !root_) {
      CO_ASSIGN_OR_RETURN(root_, co_await loader_.load_root());
    }
    if (const std::optional<ClusteringRange> gap = find_leading_gap()) {
      has_yielded_gap_ = true;
      co_return cursor_.finish_chunk({cursor_.get_key()}, *gap);
    }
    if (!cursor_.is_finished() && !cursor_.is_in_partition() && !try_begin_partition()) {
      CO_RETURN_IF_ERROR(co_await seek_next_partition());
    }
    if (!cursor_.is_finished() && !try_select_piece()) {
      CO_RETURN_IF_ERROR(co_await seek_piece());
      if (has_skipped_blocks_) {
        co_return cursor_.finish_chunk({cursor_.get_key()}, get_skipped_range());
      }
      if (cursor_.is_finished() && has_yielded_gap_) {
        co_return PartitionChunk{{cursor_.get_key()}};
      }
    }
    if (cursor_.is_finished()) {
      co_return std::nullopt;
    }
    if (encoded_block_ && is_block_selected()) {
      co_return PartitionChunk{.partition = {cursor_.get_key()}, .offered_block = &*encoded_block_};
    }
    if (encoded_block_) {
      CO_RETURN_IF_ERROR(decode_cells());
    }
    const ReadCommand& command = cursor_.get_command();
    ClusteringRange covered = cursor_.get_range().intersect(block_->get_piece_range(piece_));
    if (can_yield_slice()) {
      const std::size_t row_limit = get_chunk_format() == ChunkFormat::blocks ? max_block_slice_row_count
                                                                              : cursor_.get_chunk_row_limit();
      const auto [first, last] = block_->select_rows(piece_, covered, row_limit, false);
      co_return cursor_.finish_chunk(RowSlice{{block_, &block_->get_rows()}, first, last}, covered);
    }
    // A merge takes a first chunk from every file, but one page of a scan reaches few of them.
    const bool is_scan_start = !command.partition_key && !std::exchange(has_read_piece_, true);
    std::optional<Partition> partition = block_->read_piece(
        piece_, covered, is_scan_start ? 1 : cursor_.get_chunk_row_limit(), command.is_reversed);
    if (!partition) {
      co_return loader_.make_corruption_error("malformed partition in the block", block_location_.offset);
    }
    co_return cursor_.finish_chunk(*std::move(partition), covered);
  }

  void skip_offered_block() override {
    const std::size_t piece = block_->get_piece_count() - 1;
    cursor_.skip_to(block_->get_token(piece), block_->get_partition_key(piece), block_->get_bounds().end);
    encoded_block_.reset();
  }

 private:
  [[nodiscard]] bool can_yield_slice() const {
    return get_chunk_format() != ChunkFormat::rows && !block_->has_header(piece_) &&
           (get_chunk_format() == ChunkFormat::blocks || block_->get_rows().has_only_inserted_rows());
  }

  // True if the cursor is at the start of block_, and selects all of it.
  [[nodiscard]] bool is_block_selected() const {
    return piece_ == 0 && cursor_.get_range() == ClusteringRange{block_->get_bounds().start} &&
           cursor_.selects_all_until(block_->get_token(block_->get_piece_count() - 1));
  }

  Result<> decode_cells() {
    const EncodedBlock block = *std::exchange(encoded_block_, std::nullopt);
    if (!block.outline->decode_cells(block.contents)) {
      return loader_.make_corruption_error("malformed section", block_location_.offset);
    }
    return {};
  }

  // The keys that a read of one partition passes before it reaches the file's clustering bounds. They are an
  // empty chunk, so a merge that finds its rows in other files loads no block of this one.
  [[nodiscard]] std::optional<ClusteringRange> find_leading_gap() const {
    const ClusteringRange& range = cursor_.get_range();
    if (block_ || cursor_.is_finished() || !cursor_.get_command().partition_key || range.is_empty()) {
      return std::nullopt;
    }
    const ClusteringRange& bounds = root_->get_clustering_bounds();
    if (range.end <= bounds.start || bounds.end <= range.start) {
      return range;
    }
    ClusteringRange gap = cursor_.get_command().is_reversed ? ClusteringRange{bounds.end, range.end}
                                                            : ClusteringRange{range.start, bounds.start};
    return gap.is_empty() ? std::nullopt : std::optional(std::move(gap));
  }

  // Moves the cursor to the next partition, if that is in the current block.
  bool try_begin_partition() {
    if (!block_) {
      return false;
    }
    const std::size_t piece = block_->find_piece(cursor_.get_key());
    if (piece == block_->get_piece_count()) {
      return false;
    }
    cursor_.begin_partition(block_->get_token(piece), block_->get_partition_key(piece));
    return true;
  }

  [[nodiscard]] bool has_piece_of_partition() const {
    const PartitionKey& key = cursor_.get_key();
    return piece_ < block_->get_piece_count() && block_->get_token(piece_) == key.token &&
           block_->get_partition_key(piece_) == key.bytes;
  }

  // Sets piece_, and returns true if that piece is where the cursor's range starts.
  bool try_select_piece() {
    if (!block_) {
      return false;
    }
    piece_ = block_->find_piece(cursor_.get_key());
    if (!has_piece_of_partition()) {
      return false;
    }
    const ClusteringRange& range = cursor_.get_range();
    const ClusteringRange stored = block_->get_piece_range(piece_);
    return range.is_empty() ||
           (cursor_.get_command().is_reversed ? stored.start < range.end && range.end <= stored.end
                                              : stored.contains(range.start));
  }

  // The part of the cursor's range that precedes block_.
  [[nodiscard]] ClusteringRange get_skipped_range() const {
    return block_ && has_piece_of_partition()
               ? cursor_.get_range().intersect({.end = block_->get_piece_range(piece_).start})
               : cursor_.get_range();
  }

  Task<Result<>> seek_next_partition() {
    CO_RETURN_IF_ERROR(co_await seek_block(encode_position(cursor_.get_key(), {})));
    if (block_ && !try_begin_partition()) {
      // The block's separator is after the token, but all its partitions are before the cursor.
      CO_RETURN_IF_ERROR(co_await seek_block(encode_position_after_token(cursor_.get_key().token) + '\0'));
      if (block_ && !try_begin_partition()) {
        co_return make_index_error();
      }
    }
    if (!block_) {
      cursor_.finish();
    }
    co_return {};
  }

  Task<Result<>> seek_piece() {
    const ClusteringRange& range = cursor_.get_range();
    const ReadCommand& command = cursor_.get_command();
    CO_RETURN_IF_ERROR(co_await seek_block(
        encode_position(cursor_.get_key(), command.is_reversed ? range.end : range.start + '\0')));
    if (try_select_piece() || has_skipped_blocks_) {
      co_return {};
    }
    if (!command.partition_key || (block_ && has_piece_of_partition())) {
      co_return make_index_error();
    }
    cursor_.finish();
    co_return {};
  }

  // Sets block_ to the first block whose separator is not less than `position`. Sets it to null if there is
  // none, or if the filter excludes the one partition of the command.
  // A forward scan skips the blocks that have nothing from the command's min_timestamp on.
  Task<Result<>> seek_block(Bytes position) {
    const ReadCommand& command = cursor_.get_command();
    const bool can_skip =
        command.min_timestamp != no_timestamp && !command.partition_key && !command.is_reversed;
    std::optional<SectionLocation> location;
    for (has_skipped_blocks_ = false;; has_skipped_blocks_ = true) {
      has_skipped_blocks_ |= can_skip && root_->skip_older_children(position, command.min_timestamp);
      location = root_->find_child(position);
      if (root_->is_leaf()) {
        leaf_ = root_;
      } else if (location) {
        if (*location != leaf_location_) {
          CO_ASSIGN_OR_RETURN(leaf_, co_await loader_.load_leaf(*location));
          leaf_location_ = *location;
        }
        location = leaf_->find_child(position);
        if (!location || !leaf_->is_leaf()) {
          co_return make_index_error();
        }
      }
      if (!location || !can_skip || !leaf_->skip_older_children(position, command.min_timestamp)) {
        break;
      }
    }
    if (!location || (cursor_.get_command().partition_key && !leaf_->may_contain(cursor_.get_key().token))) {
      block_ = nullptr;
      encoded_block_.reset();
    } else if (!block_ || *location != block_location_) {
      if (get_chunk_format() == ChunkFormat::blocks && !loader_.has_cache() &&
          cursor_.selects_all_until(min_token)) {
        CO_ASSIGN_OR_RETURN(encoded_block_, co_await loader_.load_encoded_block(*location));
        encoded_block_->digest = leaf_->find_digest(*location);
        block_ = encoded_block_->outline;
      } else {
        CO_ASSIGN_OR_RETURN(block_, co_await loader_.load_block(*location));
      }
      block_location_ = *location;
    }
    co_return {};
  }

  [[nodiscard]] std::unexpected<Error> make_index_error() const {
    return loader_.make_corruption_error("the index does not match the data", block_location_.offset);
  }

  SectionLoader loader_;
  ScanCursor cursor_;
  std::shared_ptr<const IndexNode> root_;
  std::shared_ptr<const IndexNode> leaf_;
  SectionLocation leaf_location_{.offset = ~std::uint64_t{0}};
  std::shared_ptr<const DataBlock> block_;
  SectionLocation block_location_;
  std::optional<EncodedBlock> encoded_block_;  // Set while only the outline of block_ is decoded.
  std::size_t piece_ = 0;
  bool has_read_piece_ = false;
  bool has_skipped_blocks_ = false;  // In the last seek_block().
  bool has_yielded_gap_ = false;     // Then the partition needs a last chunk, even if the file lacks it.
};

}  // namespace

SSTableReader::SSTableReader(std::size_t cache_capacity_bytes)
    : cache_(std::make_shared<SectionCache>(cache_capacity_bytes)) {}

std::unique_ptr<PartitionStream> SSTableReader::create_stream(std::shared_ptr<ByteSource> source,
                                                              const FileInfo& file, ReadCommand command,
                                                              CachePolicy cache_policy) {
  SectionLoader loader(std::move(source), file, cache_policy == CachePolicy::use ? cache_ : nullptr,
                       command.partition_key.has_value());
  return std::make_unique<SSTableStream>(std::move(loader), file, std::move(command));
}

std::shared_ptr<const ClusteringRange> SSTableReader::find_clustering_bounds(FileId file) {
  const auto* root =
      std::get_if<std::shared_ptr<const IndexNode>>(cache_->find({file, SectionCache::root_offset}));
  return root == nullptr ? nullptr
                         : std::shared_ptr<const ClusteringRange>(*root, &(*root)->get_clustering_bounds());
}

Task<Result<ClusteringRange>> SSTableReader::load_clustering_bounds(std::shared_ptr<ByteSource> source,
                                                                    FileInfo file) {
  SectionLoader loader(std::move(source), file, cache_);
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<const IndexNode> root, co_await loader.load_root());
  co_return root->get_clustering_bounds();
}

// A tablet has a file for each time window, and hardly any of their nodes is in the CPU's cache. So each step
// is taken for all files, whose misses then overlap.
std::vector<bool> SSTableReader::check_filters(std::span<const FileId> files, const PartitionKey& key) {
  std::vector<SectionCache::Key> keys;
  keys.reserve(files.size());
  for (const FileId file : files) {
    keys.emplace_back(file, SectionCache::root_offset);
  }
  std::vector<const IndexNode*> nodes(files.size());
  const auto find_nodes = [&] {
    cache_->find_index_nodes(keys, nodes);
    for (const IndexNode* node : nodes) {
      if (node != nullptr) {
        node->prefetch_search(key.token);
      }
    }
  };
  find_nodes();
  std::vector<bool> results(files.size(), true);
  std::vector<std::size_t> leaf_file_indexes;
  Bytes position;
  keys.clear();
  for (const auto [index, root] : std::views::enumerate(nodes)) {
    if (root != nullptr && root->is_leaf()) {
      results[index] = root->may_contain(key.token);
    } else if (root != nullptr) {
      if (position.empty()) {
        position = encode_position(key, {});
      }
      if (const std::optional<SectionLocation> leaf = root->find_child(position)) {
        keys.emplace_back(files[index], leaf->offset);
        leaf_file_indexes.push_back(index);
      }
    }
  }
  nodes.resize(keys.size());
  find_nodes();
  for (const auto [index, leaf] : std::views::zip(leaf_file_indexes, nodes)) {
    results[index] = leaf == nullptr || !leaf->is_leaf() || leaf->may_contain(key.token);
  }
  return results;
}

Semaphore& SSTableReader::get_large_merge_permits() { return cache_->get_large_merge_permits(); }

PartitionReadStatistics SSTableReader::get_statistics() const { return cache_->get_statistics(); }

std::size_t SSTableReader::get_cached_bytes() const { return cache_->get_size_bytes(); }

void SSTableReader::set_cache_capacity_bytes(std::size_t capacity_bytes) {
  cache_->set_capacity_bytes(capacity_bytes);
}

}  // namespace tabletdb::storage
