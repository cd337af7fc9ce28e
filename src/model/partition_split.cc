#include "model/partition_split.h"

#include <utility>

#include "model/reconcile.h"

namespace tabletdb {

std::vector<Row> split_row(Row row) {
  std::vector<Cell> separate_cells;
  if (estimate_size(row) > max_piece_bytes && row.cells.size() > 1) {
    separate_cells = std::exchange(row.cells, {});
    if (separate_cells.back().column == original_key_column) {  // Every write to the row has this cell.
      row.cells.push_back(std::move(separate_cells.back()));
      separate_cells.pop_back();
    }
  }
  std::vector<Row> rows;
  rows.push_back(std::move(row));
  for (Cell& cell : separate_cells) {
    Row piece{.clustering_key = rows.front().clustering_key, .cells = rows.front().cells};
    piece.cells.insert(piece.cells.begin(), std::move(cell));
    rows.push_back(std::move(piece));
  }
  return rows;
}

std::vector<Partition> split_partition(Partition partition) {
  std::vector<Partition> pieces{{partition.key, partition.deletion}};
  std::size_t piece_bytes = 0;
  const auto add_element = [&](Partition element) {
    const std::size_t element_bytes = estimate_size(element);
    if (piece_bytes > 0 && piece_bytes + element_bytes > max_piece_bytes) {
      pieces.push_back({partition.key});
      piece_bytes = 0;
    }
    piece_bytes += element_bytes;
    merge_partition(pieces.back(), std::move(element));
  };
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    add_element({.key = partition.key, .range_tombstones = {tombstone}});
  }
  for (Cell& cell : partition.static_cells) {
    add_element({.key = partition.key, .static_cells = {std::move(cell)}});
  }
  for (Row& row : partition.rows) {
    for (Row& piece : split_row(std::move(row))) {
      if (!piece.is_empty()) {
        add_element({.key = partition.key, .rows = {std::move(piece)}});
      }
    }
  }
  return pieces;
}

}  // namespace tabletdb
