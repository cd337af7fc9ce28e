// One file or memtable of a scan, at its current *piece*: a part of one partition, with all data that the
// source has of it up to a clustering bound. Single shard.
#pragma once

#include "scan/row_batch.h"
#include "storage/table/block_cursor.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::scan {

class ScanSource {
 public:
  ScanSource(const ScanPlan& plan, RowBatchPool& pool, std::unique_ptr<storage::BlockCursor> blocks,
             const storage::FileInfo& file)
      : plan_(plan),
        pool_(pool),
        blocks_(std::move(blocks)),
        min_expiry_time_(file.min_expiry_time),
        token_(file.first_token) {}
  ScanSource(const ScanPlan& plan, RowBatchPool& pool, std::unique_ptr<storage::PartitionStream> memtable)
      : plan_(plan), pool_(pool), memtable_(std::move(memtable)) {}

  // Without a piece, get_key() is only a lower bound of the next one.
  [[nodiscard]] bool has_piece() const { return has_piece_; }
  // Moves to the next piece of the block, or leaves the source without a piece.
  void advance();
  // Gets the next piece or, if that needs a read, may only raise get_key(). Returns false at the end, and
  // then releases the file or memtable. REQUIRES: !has_piece().
  Task<Result<bool>> load_piece();

  [[nodiscard]] std::pair<Token, BytesView> get_key() const { return {token_, partition_key_}; }
  // The tombstones and static cells of the piece, or null.
  [[nodiscard]] const Partition* find_header() const { return header_; }
  [[nodiscard]] BytesView get_bound() const { return bound_; }

  [[nodiscard]] std::size_t get_piece_row_count() const { return end_row - first_row_; }

  // The rows of the piece are those from `row` up to `end_row`. The merge advances `row`.
  std::size_t row = 0;
  std::size_t end_row = 0;
  [[nodiscard]] BytesView get_row_key(std::size_t index) const {
    return batch_ ? batch_->get_keys()[index] : BytesView(chunk_.partition.rows[index].clustering_key);
  }
  // The first of the rows [row, end) whose key is not less than `key`, or `end`.
  [[nodiscard]] std::size_t find_row(BytesView key, std::size_t end) const;
  // Null for a memtable.
  [[nodiscard]] RowBatch* find_batch() { return batch_.get(); }
  // As RowBatch::read_row(), except that a memtable's row can have more.
  void read_row(std::size_t index, bool has_all_cells, Row& output);

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return piece_bytes_ + (blocks_ ? blocks_->get_buffer_bytes() : 0);
  }
  // REQUIRES: find_batch() is not null.
  [[nodiscard]] std::unexpected<Error> make_block_error() const { return blocks_->make_block_error(); }

 private:
  Task<Result<bool>> load_chunk();
  Task<Result<bool>> read_blocks();
  Result<> decode_block();
  void select_piece(std::size_t piece);

  const ScanPlan& plan_;
  RowBatchPool& pool_;
  std::unique_ptr<storage::BlockCursor> blocks_;
  WallSeconds min_expiry_time_;
  bool is_file_open_ = false;
  std::unique_ptr<RowBatch> batch_;
  std::size_t piece_ = 0;
  std::vector<Partition> headers_;  // Of the block.
  std::size_t next_header_index_ = 0;
  std::unique_ptr<storage::PartitionStream> memtable_;
  storage::PartitionChunk chunk_;

  bool has_piece_ = false;
  Token token_ = min_token;
  BytesView partition_key_;
  const Partition* header_ = nullptr;
  BytesView start_bound_;
  BytesView bound_;
  std::size_t first_row_ = 0;
  std::size_t piece_bytes_ = 0;  // Of the block or the chunk.
};

// The bound of the last piece of a partition.
inline constexpr BytesView partition_end_bound = "\xFF";

}  // namespace tabletdb::scan
