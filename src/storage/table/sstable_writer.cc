#include "storage/table/sstable_writer.h"

#include <utility>

#include <boost/random/splitmix64.hpp>
#include <xxhash.h>

#include "model/range_tombstones.h"
#include "model/reconcile.h"
#include "model/time_bounds.h"
#include "model/timestamp_range.h"
#include "storage/table/block_builder.h"
#include "storage/table/content_summarizer.h"
#include "storage/table/index_node.h"

namespace tabletdb::storage {
namespace {

// Before compression. A block ends between two partitions once it has half of this.
constexpr std::size_t target_block_bytes = 32 * kibibyte;
// Every piece repeats the key and the static cells; a block grows so that they stay a small part of it.
constexpr std::size_t min_block_to_header_ratio = 8;
// What follows a large value in its section fits this, and so does not reallocate the value.
constexpr std::size_t section_slack_bytes = kibibyte;
constexpr std::size_t max_leaf_entry_count = 128;
constexpr std::size_t max_leaf_token_count = 4096;
constexpr std::size_t expiry_sample_count = 127;

class TimeStatistics {
 public:
  // `item` is a row, a range tombstone or the header of a partition.
  void add_item(const TimeBounds& item) {
    if (item.is_empty()) {
      return;
    }
    bounds_.add(item);
    // Reservoir sampling.
    ++item_count_;
    if (end_times_.size() < expiry_sample_count) {
      end_times_.push_back(item.max_end_time);
    } else if (const std::uint64_t index = generator_() % item_count_; index < expiry_sample_count) {
      end_times_[index] = item.max_end_time;
    }
  }

  void write_to(FileInfo& info) {
    info.min_timestamp = bounds_.min_timestamp;
    info.max_timestamp = bounds_.max_timestamp;
    info.min_expiry_time = bounds_.min_end_time;
    info.max_expiry_time = bounds_.max_end_time;
    std::ranges::sort(end_times_);
    info.median_expiry_time =
        end_times_.empty() ? WallSeconds::max() : end_times_[(end_times_.size() - 1) / 2];
  }

 private:
  TimeBounds bounds_;
  std::uint64_t item_count_ = 0;
  std::vector<WallSeconds> end_times_;
  boost::random::splitmix64 generator_;  // With a fixed seed: the same data gives the same FileInfo.
};

}  // namespace

// A block ends only when the data after it is known, so the last piece of a partition in a file always
// reaches to the end of the clustering keys.
class SSTableWriter::Encoder {
 public:
  Encoder(FileId id, FileId run) : info_{id, run} {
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
    } else if (piece_->deletion != partition.deletion || piece_->static_cells != partition.static_cells) {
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
      const TimeBounds bounds = compute_time_bounds(row);
      statistics_.add_item(bounds);
      summarizer_.add_row(row);
      block_timestamps_.add(bounds.max_timestamp);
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
    section_ = encode_footer(root.size);
    write_section();
    info_.checksum = XXH3_64bits_digest(&file_hash_);
    statistics_.write_to(info_);
    info_.summary = summarizer_.finish();
    return {std::move(output_), info_};
  }

  [[nodiscard]] bool is_empty() const { return !piece_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return info_.size_bytes; }
  [[nodiscard]] Bytes& get_output() { return output_; }

 private:
  void begin_partition(const Partition& partition) {
    const Token token = partition.key.token;
    if (!piece_) {
      info_.first_token = token;
    } else {
      finish_piece();
      if (block_.get_content_bytes() >= target_block_bytes / 2) {
        const Bytes end = ClusteringRange{}.end;
        finish_block(end, token == info_.last_token ? encode_position(piece_->key, end)
                                                    : encode_position_after_token(info_.last_token));
        block_start_.clear();
      }
    }
    info_.last_token = token;
    piece_ = Partition{partition.key};
    piece_start_.clear();
    set_header(partition);
  }

  void set_header(const Partition& partition) {
    piece_->deletion = partition.deletion;
    piece_->static_cells = partition.static_cells;
    block_limit_bytes_ =
        std::max(target_block_bytes, min_block_to_header_ratio * estimate_header_size(partition));
    statistics_.add_item(compute_time_bounds(partition.deletion, partition.static_cells));
    summarizer_.add_tombstone(partition.deletion);
    summarizer_.add_cells(partition.static_cells);
  }

  void add_row_slice(const RowSlice& slice) {
    for (std::size_t next = slice.first; next < slice.last;) {
      split_if_full(Bytes(slice.rows->clustering_keys[next]));
      const std::size_t first = next;
      next = block_.add_rows(*slice.rows, next, slice.last,
                             block_limit_bytes_ - std::min(block_limit_bytes_, piece_range_bytes_));
      for (const Liveness& marker : std::span(slice.rows->markers).subspan(first, next - first)) {
        block_timestamps_.add(marker.timestamp);
      }
    }
    summarizer_.add_row_slice(slice);
    for (const Liveness& marker : slice.get_markers()) {
      statistics_.add_item(
          {marker.timestamp, marker.timestamp, marker.get_end_time(), marker.get_end_time()});
    }
    info_.row_count += slice.last - slice.first;
  }

  void add_range_tombstone(const RangeTombstone& tombstone) {
    split_if_full(tombstone.range.start);
    merge_range_tombstones(piece_->range_tombstones, {&tombstone, 1});
    piece_range_bytes_ += estimate_size(tombstone);
    statistics_.add_item(compute_time_bounds(tombstone.deletion));
    summarizer_.add_tombstone(tombstone.deletion);
  }

  void split_if_full(const Bytes& next_key) {
    if (block_.get_content_bytes() + piece_range_bytes_ >= block_limit_bytes_ && next_key > piece_start_) {
      split_partition(next_key);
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
    block_.finish_piece(*piece_);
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
    leaf_separator_ = separator;
    leaf_tokens_.append_range(block_tokens_);
    block_tokens_.clear();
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
    append_section_checksum(section_, info_.size_bytes + compute_checksum_salt(info_.id));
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
  TimeStatistics statistics_;
  ContentSummarizer summarizer_;
  Bytes section_;
  Bytes output_;

  std::optional<Partition> piece_;  // The open piece, without its rows.
  Bytes piece_start_;
  std::size_t piece_range_bytes_ = 0;
  Bytes chunk_bound_;  // Of the previous chunk.

  BlockBuilder block_;
  Bytes block_start_;
  std::size_t block_limit_bytes_ = 0;
  std::vector<Token> block_tokens_;
  TimestampRange block_timestamps_;

  IndexNode leaf_;
  Bytes leaf_separator_;
  std::vector<Token> leaf_tokens_;
  TimestampRange leaf_timestamps_;
  IndexNode root_;
};

SSTableWriter::SSTableWriter(FileId id, FileId run) : encoder_(std::make_unique<Encoder>(id, run)) {}
SSTableWriter::SSTableWriter(SSTableWriter&&) noexcept = default;
SSTableWriter& SSTableWriter::operator=(SSTableWriter&&) noexcept = default;
SSTableWriter::~SSTableWriter() = default;

void SSTableWriter::add_chunk(const PartitionChunk& chunk) { encoder_->add_chunk(chunk); }
bool SSTableWriter::is_empty() const { return encoder_->is_empty(); }
std::uint64_t SSTableWriter::get_size_bytes() const { return encoder_->get_size_bytes(); }
std::size_t SSTableWriter::get_output_bytes() const { return encoder_->get_output().size(); }
Bytes SSTableWriter::take_output() { return std::exchange(encoder_->get_output(), {}); }
FinishedSSTable SSTableWriter::finish() { return encoder_->finish(); }

}  // namespace tabletdb::storage
