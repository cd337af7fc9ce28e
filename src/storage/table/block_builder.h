// Encodes the data blocks of an SSTable (storage/table/block_format.h), one after the other. Single shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "storage/table/data_block.h"

namespace tabletdb::storage {

class BlockBuilder {
 public:
  // REQUIRES: the rows of a piece ascend.
  void add_row(const Row& row);
  // Adds the rows of `rows` from `first` on until get_content_bytes() reaches `limit_bytes` or the index
  // reaches `last`, and at least one.
  RowSizes add_rows(const RowColumns& rows, std::size_t first, std::size_t last, std::size_t limit_bytes);
  // Ends a piece with the rows added since the previous one. The rows of `header` are ignored.
  // REQUIRES: the keys of the pieces ascend.
  void finish_piece(const Partition& header);

  [[nodiscard]] static RowColumns convert_to_columns(std::span<const Row> rows);

  // Makes `block` the whole open block; finish_block() replaces only its bounds. `headers` are from
  // DataBlock::read_headers(). REQUIRES: the open block is empty.
  void copy_block(const EncodedBlock& block, std::span<const Partition> headers);
  // True from copy_block() until finish_block(). Nothing can be added meanwhile.
  [[nodiscard]] bool is_copy() const { return !copy_.empty(); }

  // What get_content_bytes() was for `block`, whose rows have `sizes`.
  [[nodiscard]] static std::size_t compute_content_bytes(const DataBlock& block, const RowSizes& sizes);
  // Approximate size before compression, of all rows and of the finished pieces.
  [[nodiscard]] std::size_t get_content_bytes() const { return content_bytes_; }

  // Covers the rows and range tombstones of the finished pieces of all blocks. It is all keys after a
  // partition tombstone or static cell, which every read needs.
  [[nodiscard]] const ClusteringRange& get_clustering_bounds() const { return clustering_bounds_; }

  // Appends the block and starts an empty one. `bounds` has the start of the first piece and the end of the
  // last. REQUIRES: there is a piece, and no row after the last piece.
  void finish_block(Bytes& output, const ClusteringRange& bounds);

 private:
  struct ShapeHash : std::hash<BytesView> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
  };

  void add_liveness(const Liveness& liveness);
  void add_cells(const Row& row);
  std::vector<CellColumn>::iterator find_or_add_column(ColumnId id);
  void add_shape_index(BytesView shape);
  void add_shapes_and_times(const RowColumns& rows, std::size_t first, std::size_t last);
  void extend_clustering_bounds(const Partition& header);
  void extend_clustering_bounds(BytesView first_key, BytesView last_key);

  IntegerColumn tokens_;
  BytesColumn partition_keys_;
  BytesColumn headers_;
  IntegerColumn piece_row_counts_;
  std::size_t piece_row_count_ = 0;

  BytesColumn clustering_keys_;
  IntegerColumn shape_indexes_;
  BytesColumn shapes_;
  boost::unordered_flat_map<Bytes, std::size_t, ShapeHash, std::equal_to<>> index_by_shape_;
  Bytes shape_;  // Of the row that is being added.

  IntegerColumn timestamps_;
  IntegerColumn ttls_;
  IntegerColumn expiry_offsets_;
  std::vector<CellColumn> cell_columns_;  // Sorted by id. Kept across blocks for their capacity.
  Bytes copy_;                            // A copied block, without its bounds.
  std::size_t content_bytes_ = 0;
  ClusteringRange clustering_bounds_{ClusteringRange{}.end, Bytes()};
};

}  // namespace tabletdb::storage
