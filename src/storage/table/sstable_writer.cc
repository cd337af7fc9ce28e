#include "storage/table/sstable_writer.h"

#include <utility>

#include <xxhash.h>

#include "model/range_tombstones.h"
#include "model/reconcile.h"
#include "model/timestamp_range.h"
#include "storage/table/block_builder.h"
#include "storage/table/content_summarizer.h"
#include "storage/table/index_node.h"
#include "storage/table/row_hash.h"

namespace tabletdb::storage {
namespace {

// Before compression. A block ends between two partitions once it has half of this.
constexpr std::size_t target_block_bytes = 32 * kibibyte;
// A smaller block is not copied, and is not ended for the sake of a copy.
constexpr std::size_t min_block_bytes_for_copy = target_block_bytes * 3 / 8;
// Every piece repeats the key and the static cells; a block grows so that they stay a small part of it.
constexpr std::size_t min_block_to_header_ratio = 8;
// What follows a large value in its section fits this, and so does not reallocate the value.
constexpr std::size_t section_slack_bytes = kibibyte;
constexpr std::size_t max_leaf_entry_count = 128;
constexpr std::size_t max_leaf_token_count = 4096;

}  // namespace

// A block ends only when the data after it is known, so the last piece of a partition in a file always
// reaches to the end of the clustering keys.
class SSTableWriter::Encoder {
 public:
  Encoder(FileId id, FileId run, bool has_digests)
      : info_{id, run}, checksum_salt_(compute_checksum_salt(id)) {
    if (has_digests) {
      info_.digest = 0;
    }
    XXH3_INITSTATE(&file_hash_);
    XXH3_64bits_reset(&file_hash_);
  }

  void add_chunk(const PartitionChunk& chunk) {
    const Partition& partition = chunk.partition;
    if (partition.is_empty() && chunk.row_slices.empty()) {
      return;
    }
    if (!piece_ || piece_->key != partition.key) {
      begin_partition(partition);
    } else if (block_.is_copy() || piece_->deletion != partition.deletion ||
               piece_->static_cells != partition.static_cells) {
      split_partition(chunk_bound_);
      set_header(partition);
    }
    auto tombstone = partition.range_tombstones.begin();
    for (const Row& row : partition.rows) {
      for (; tombstone != partition.range_tombstones.end() && tombstone->range.start <= row.clustering_key;
           ++tombstone) {
        add_range_tombstone(*tombstone);
      }
      split_if_full(row.clustering_key);
      block_.add_row(row);
      block_digest_ += info_.digest ? hash_row(piece_seed_, row) : 0;
      block_timestamps_.add(summarizer_.add_row(row));
    }
    for (; tombstone != partition.range_tombstones.end(); ++tombstone) {
      add_range_tombstone(*tombstone);
    }
    for (const RowSlice& slice : chunk.row_slices) {
      add_row_slice(slice);
    }
    info_.row_count += partition.rows.size();
    chunk_bound_ = chunk.bound.value_or(ClusteringRange{}.end);
  }

  bool try_copy_block(const EncodedBlock& block) {
    DataBlock& outline = *block.outline;
    const std::optional<std::vector<Partition>> headers = outline.read_headers();
    const bool needs_hashing = info_.digest && !block.digest;
    if (!headers || !outline.decode_cells(block.contents, [=](ColumnId) { return needs_hashing; })) {
      return false;
    }
    const RowColumns& rows = outline.get_rows();
    const RowSizes sizes = rows.compute_sizes(0, rows.get_row_count());
    const std::size_t offered_bytes = BlockBuilder::compute_content_bytes(outline, sizes);
    if (offered_bytes < min_block_bytes_for_copy) {
      return false;
    }
    if (const std::size_t open_bytes = block_.get_content_bytes() + piece_range_bytes_;
        piece_ && !block_.is_copy() && open_bytes < min_block_bytes_for_copy) {
      // One block or two halves, so that the output can be cut where the offered block ends.
      const std::size_t total_bytes = open_bytes + offered_bytes;
      planned_block_bytes_ = total_bytes < target_block_bytes ? target_block_bytes
                                                              : std::min(total_bytes / 2, target_block_bytes);
      return false;
    }
    begin_copy(outline);
    block_.copy_block(block, *headers);
    summarize_pieces(outline, *headers);
    summarize_rows(rows, 0, sizes);
    block_digest_ = needs_hashing ? hash_block(outline, *headers) : block.digest.value_or(0);
    begin_piece(outline.copy_key(outline.get_piece_count() - 1));
    info_.last_token = piece_->key.token;
    chunk_bound_ = outline.get_bounds().end;
    return true;
  }

  FinishedSSTable finish() {
    finish_piece();
    const Bytes separator = encode_position_after_token(info_.last_token);
    finish_block(ClusteringRange{}.end, separator);
    leaf_.set_clustering_bounds(block_.get_clustering_bounds());
    root_.set_clustering_bounds(block_.get_clustering_bounds());
    SectionLocation root = finish_leaf();
    if (root_.get_entry_count() > 1) {
      root_.encode(section_);
      root = write_section();
    }
    section_ = encode_footer(root.size,
                             info_.digest ? sstable_format_version : sstable_format_version_without_digests);
    write_section();
    info_.checksum = XXH3_64bits_digest(&file_hash_);
    summarizer_.finish(info_);
    return {std::move(output_), info_};
  }

  [[nodiscard]] bool is_empty() const { return !piece_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return info_.size_bytes; }
  [[nodiscard]] Bytes& get_output() { return output_; }

 private:
  // Ends the open block.
  void begin_copy(const DataBlock& outline) {
    if (!piece_) {
      info_.first_token = outline.get_token(0);
    } else if (piece_->key == outline.copy_key(0)) {
      split_partition(Bytes(outline.get_data_start()));
    } else {
      finish_piece();
      finish_block_before(outline.get_token(0));
    }
  }

  void summarize_pieces(const DataBlock& outline, std::span<const Partition> headers) {
    for (const Partition& header : headers) {
      summarizer_.add_header(header);
      for (const RangeTombstone& tombstone : header.range_tombstones) {
        summarizer_.add_range_tombstone(tombstone);
      }
      block_timestamps_.add(header);
    }
    for (std::size_t piece = 0; piece < outline.get_piece_count(); ++piece) {
      block_tokens_.push_back(outline.get_token(piece));
    }
  }

  void summarize_rows(const RowColumns& rows, std::size_t first, const RowSizes& sizes) {
    block_timestamps_.add(summarizer_.add_rows(rows, first, sizes));
    info_.row_count += sizes.row_count;
  }

  // Ends the block between two partitions. `next_token` is that of the second.
  void finish_block_before(Token next_token) {
    const Bytes end = ClusteringRange{}.end;
    finish_block(end, next_token == info_.last_token ? encode_position(piece_->key, end)
                                                     : encode_position_after_token(info_.last_token));
    block_start_.clear();
  }

  void begin_partition(const Partition& partition) {
    const Token token = partition.key.token;
    if (!piece_) {
      info_.first_token = token;
    } else {
      finish_piece();
      if (block_.is_copy() ||
          block_.get_content_bytes() >= planned_block_bytes_.value_or(target_block_bytes / 2)) {
        finish_block_before(token);
      }
    }
    info_.last_token = token;
    begin_piece(partition.key);
    piece_start_.clear();
    set_header(partition);
  }

  void begin_piece(PartitionKey key) {
    piece_seed_ = hash_partition_key(key);
    piece_ = Partition{std::move(key)};
  }

  void set_header(const Partition& partition) {
    piece_->deletion = partition.deletion;
    piece_->static_cells = partition.static_cells;
    min_block_limit_bytes_ = min_block_to_header_ratio * estimate_header_size(partition);
    summarizer_.add_header(partition);
  }

  [[nodiscard]] std::size_t get_block_limit_bytes() const {
    return std::max(planned_block_bytes_.value_or(target_block_bytes), min_block_limit_bytes_);
  }

  void add_row_slice(const RowSlice& slice) {
    const RowColumns& rows = *slice.rows;
    for (std::size_t first = slice.first; first < slice.last;) {
      split_if_full(rows.clustering_keys[first]);
      const std::size_t limit_bytes = get_block_limit_bytes();
      const RowSizes sizes =
          block_.add_rows(rows, first, slice.last, limit_bytes - std::min(limit_bytes, piece_range_bytes_));
      summarize_rows(rows, first, sizes);
      if (info_.digest) {
        rows.visit_runs(first, first + sizes.row_count,
                        [&](const RowRun& run) { block_digest_ += hash_rows(piece_seed_, run); });
      }
      first += sizes.row_count;
    }
  }

  void add_range_tombstone(const RangeTombstone& tombstone) {
    split_if_full(tombstone.range.start);
    merge_range_tombstones(piece_->range_tombstones, {&tombstone, 1});
    piece_range_bytes_ += estimate_size(tombstone);
    summarizer_.add_range_tombstone(tombstone);
  }

  void split_if_full(BytesView next_key) {
    if (block_.get_content_bytes() + piece_range_bytes_ >= get_block_limit_bytes() &&
        next_key > piece_start_) {
      split_partition(Bytes(next_key));
    }
  }

  // Ends the block at `bound`, and continues the partition in the next.
  void split_partition(const Bytes& bound) {
    std::vector<RangeTombstone> remainder = clip_range_tombstones(piece_->range_tombstones, {.start = bound});
    piece_->range_tombstones = clip_range_tombstones(piece_->range_tombstones, {.end = bound});
    finish_piece();
    finish_block(bound, encode_position(piece_->key, bound));
    piece_->range_tombstones = std::move(remainder);
    block_start_ = bound;
    piece_start_ = bound;
  }

  void finish_piece() {
    if (block_.is_copy()) {
      return;
    }
    block_.finish_piece(*piece_);
    block_digest_ += hash_header(*piece_);
    block_timestamps_.add(*piece_);
    block_tokens_.push_back(piece_->key.token);
    piece_range_bytes_ = 0;
  }

  void finish_block(const Bytes& end, const Bytes& separator) {
    if (leaf_.get_entry_count() >= max_leaf_entry_count || leaf_tokens_.size() >= max_leaf_token_count) {
      finish_leaf();
    }
    section_.reserve(block_.get_content_bytes() + section_slack_bytes);
    block_.finish_block(section_, {block_start_, end});
    leaf_.add_entry(separator, write_section(), block_timestamps_.max);
    leaf_timestamps_.add(std::exchange(block_timestamps_, {}).max);
    if (info_.digest) {
      leaf_.add_digest(block_digest_);
      *info_.digest += std::exchange(block_digest_, 0);
    }
    leaf_separator_ = separator;
    leaf_tokens_.append_range(block_tokens_);
    block_tokens_.clear();
    planned_block_bytes_.reset();
  }

  SectionLocation finish_leaf() {
    leaf_.set_filter(leaf_tokens_);
    leaf_tokens_.clear();
    std::exchange(leaf_, {}).encode(section_);
    const SectionLocation location = write_section();
    root_.add_entry(leaf_separator_, location, std::exchange(leaf_timestamps_, {}).max);
    return location;
  }

  SectionLocation write_section() {
    append_section_checksum(section_, info_.size_bytes + checksum_salt_);
    const SectionLocation location{info_.size_bytes, section_.size()};
    XXH3_64bits_update(&file_hash_, section_.data(), section_.size());
    info_.size_bytes += section_.size();
    if (output_.empty() && section_.size() > target_block_bytes) {
      output_.swap(section_);  // Saves a copy of a large value.
    } else {
      output_.append(section_);
    }
    section_.clear();
    return location;
  }

  XXH3_state_t file_hash_;
  FileInfo info_;
  std::uint64_t checksum_salt_;
  ContentSummarizer summarizer_;
  Bytes section_;
  Bytes output_;

  std::optional<Partition> piece_;  // The open piece, without its rows.
  std::uint64_t piece_seed_ = 0;
  Bytes piece_start_;
  std::size_t piece_range_bytes_ = 0;
  Bytes chunk_bound_;  // Of the previous chunk.

  BlockBuilder block_;
  Bytes block_start_;
  std::size_t min_block_limit_bytes_ = 0;
  std::optional<std::size_t> planned_block_bytes_;  // Replaces the default sizes for the open block.
  std::vector<Token> block_tokens_;
  TimestampRange block_timestamps_;
  std::uint64_t block_digest_ = 0;

  IndexNode leaf_;
  Bytes leaf_separator_;
  std::vector<Token> leaf_tokens_;
  TimestampRange leaf_timestamps_;
  IndexNode root_;
};

SSTableWriter::SSTableWriter(FileId id, FileId run, bool has_digests)
    : encoder_(std::make_unique<Encoder>(id, run, has_digests)) {}
SSTableWriter::SSTableWriter(SSTableWriter&&) noexcept = default;
SSTableWriter& SSTableWriter::operator=(SSTableWriter&&) noexcept = default;
SSTableWriter::~SSTableWriter() = default;

void SSTableWriter::add_chunk(const PartitionChunk& chunk) { encoder_->add_chunk(chunk); }
bool SSTableWriter::try_copy_block(const EncodedBlock& block) { return encoder_->try_copy_block(block); }
bool SSTableWriter::is_empty() const { return encoder_->is_empty(); }
std::uint64_t SSTableWriter::get_size_bytes() const { return encoder_->get_size_bytes(); }
std::size_t SSTableWriter::get_output_bytes() const { return encoder_->get_output().size(); }
Bytes SSTableWriter::take_output() { return std::exchange(encoder_->get_output(), {}); }
FinishedSSTable SSTableWriter::finish() { return encoder_->finish(); }

}  // namespace tabletdb::storage
