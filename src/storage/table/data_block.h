// A decoded SSTable data block (storage/table/block_format.h). It stays in columns, and builds Row objects
// only for the rows that a read asks for.
//
// Decoding has two steps. The *outline* is everything but the paths and values of the rows' cells, and is
// enough to tell whether a block can be copied or skipped. The cells are then decoded by table column.
#pragma once

#include <optional>

#include "storage/table/row_columns.h"

namespace tabletdb::storage {

// Tells whether a block can be copied, skipped or aggregated without its rows.
struct BlockSummary {
  std::size_t row_count = 0;
  RowTimes times;  // Of the rows and the headers.
};

class DataBlock {
 public:
  // These three return nothing if `bytes` is malformed.
  [[nodiscard]] static std::optional<Token> decode_first_token(BytesView bytes);
  [[nodiscard]] static std::optional<DataBlock> decode(BytesView bytes);
  [[nodiscard]] static std::optional<DataBlock> decode_outline(BytesView bytes,
                                                               DeferredColumns* deferred = nullptr);
  // Returns false if `bytes` is malformed. A later call replaces the cells.
  // REQUIRES: the outline was decoded from `bytes`.
  [[nodiscard]] bool decode_cells(
      BytesView bytes, const ColumnFilter& is_selected = [](ColumnId) { return true; });

  // The same for the first `column_count` table columns. The later ones do not even have their sizes.
  [[nodiscard]] bool decode_leading_cells(BytesView bytes, const ColumnFilter& is_selected,
                                          std::size_t column_count);
  [[nodiscard]] bool decode_keys(const DeferredColumns& deferred) { return rows_.decode_keys(deferred); }
  [[nodiscard]] bool decode_timestamps(const DeferredColumns& deferred) {
    return rows_.decode_timestamps(deferred);
  }

  // Makes later calls of compute_summary() and RowSlice::estimate_times() cheap.
  void cache_times() { rows_.cached_times = rows_.compute_times(0, rows_.get_row_count()); }
  // Needs only the outline. Returns nothing if a header is malformed.
  [[nodiscard]] std::optional<BlockSummary> compute_summary() const;

  [[nodiscard]] std::size_t get_memory_bytes() const;
  [[nodiscard]] const RowColumns& get_rows() const { return rows_; }

  [[nodiscard]] std::size_t get_piece_count() const { return tokens_.size(); }
  // The first piece whose key is not less than `key`, or get_piece_count().
  [[nodiscard]] std::size_t find_piece(const PartitionKey& key) const;
  [[nodiscard]] Token get_token(std::size_t piece) const { return static_cast<Token>(tokens_[piece]); }
  [[nodiscard]] BytesView get_partition_key(std::size_t piece) const { return partition_keys_[piece]; }
  [[nodiscard]] PartitionKey copy_key(std::size_t piece) const {
    return {get_token(piece), Bytes(get_partition_key(piece))};
  }
  // The start of the first piece and the end of the last.
  [[nodiscard]] const ClusteringRange& get_bounds() const { return bounds_; }
  // The clustering keys for which the piece has all data of its file.
  [[nodiscard]] ClusteringRange get_piece_range(std::size_t piece) const;
  // The indexes [first, last) of the piece's rows in get_rows().
  [[nodiscard]] std::pair<std::size_t, std::size_t> get_piece_rows(std::size_t piece) const {
    return {piece == 0 ? 0 : piece_end_rows_[piece - 1], piece_end_rows_[piece]};
  }
  // A clustering bound of the first piece before which the block has no data.
  [[nodiscard]] BytesView get_data_start() const {
    return has_header(0) || piece_end_rows_[0] == 0 ? BytesView(bounds_.start) : rows_.clustering_keys[0];
  }
  // True if the piece has a partition tombstone, static cells or range tombstones.
  [[nodiscard]] bool has_header(std::size_t piece) const { return !headers_[piece].empty(); }
  // The size of the partition keys and of the encoded headers.
  [[nodiscard]] std::size_t get_piece_bytes() const {
    return partition_keys_.get_data_bytes() + headers_.get_data_bytes();
  }
  // The pieces that have a header, without their rows. Returns nothing if one is malformed.
  [[nodiscard]] std::optional<std::vector<Partition>> read_headers() const;

  // Returns the piece's data within `range`, up to `row_limit` rows from the start or, if reversed, from the
  // end. Shrinks `range` to exclude the other rows. Returns nothing if the piece is malformed.
  // REQUIRES: all columns are decoded.
  [[nodiscard]] std::optional<Partition> read_piece(std::size_t piece, ClusteringRange& range,
                                                    std::size_t row_limit, bool is_reversed) const;
  // As read_piece(), but returns only the indexes [first, last) of the rows in get_rows().
  [[nodiscard]] std::pair<std::size_t, std::size_t> select_rows(std::size_t piece, ClusteringRange& range,
                                                                std::size_t row_limit,
                                                                bool is_reversed) const;

 private:
  void decode_pieces(ByteReader& reader, std::size_t piece_count, std::size_t row_count);
  [[nodiscard]] std::optional<Partition> read_header(std::size_t piece) const;

  ClusteringRange bounds_;
  IntegerColumn tokens_;
  BytesColumn partition_keys_;
  BytesColumn headers_;
  IntegerColumn piece_end_rows_;
  RowColumns rows_;
  std::size_t outline_bytes_ = 0;
};

// A block whose checksum is verified, and whose outline is decoded.
struct EncodedBlock {
  std::shared_ptr<DataBlock> outline;
  BytesView contents;
  std::optional<std::uint64_t> digest;  // See row_hash.h. Absent before format version 3.
};

}  // namespace tabletdb::storage
