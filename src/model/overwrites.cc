#include "model/overwrites.h"

#include <algorithm>

#include "model/reconcile.h"

namespace tabletdb {
namespace {

// False for the common case of pieces that only have distinct rows.
bool can_pieces_conflict(std::span<const Partition> pieces) {
  std::vector<BytesView> keys;
  for (const Partition& piece : pieces) {
    if (piece.deletion.is_present() || !piece.static_cells.empty() || !piece.range_tombstones.empty()) {
      return true;
    }
    const auto sorted_count = std::ssize(keys);
    for (const Row& row : piece.rows) {
      keys.emplace_back(row.clustering_key);
    }
    std::ranges::inplace_merge(keys, keys.begin() + sorted_count);
  }
  return std::ranges::adjacent_find(keys) != keys.end();
}

bool contains_values(const std::vector<Cell>& merged, const std::vector<Cell>& cells) {
  const auto get_cell_key = [](const Cell& cell) { return std::pair(cell.column, BytesView(cell.path)); };
  return std::ranges::all_of(cells, [&](const Cell& cell) {
    const auto kept = std::ranges::lower_bound(merged, get_cell_key(cell), {}, get_cell_key);
    return cell.kind != CellKind::value ||
           (kept != merged.end() && get_cell_key(*kept) == get_cell_key(cell) && kept->kind == cell.kind &&
            kept->value == cell.value && kept->get_end_time() >= cell.get_end_time());
  });
}

bool contains_row(const Partition& merged, const Row& row) {
  const auto found = std::ranges::lower_bound(merged.rows, row.clustering_key, {}, &Row::clustering_key);
  const Row absent_row;
  const Row& kept =
      found != merged.rows.end() && found->clustering_key == row.clustering_key ? *found : absent_row;
  const bool has_marker = kept.marker.is_present() && kept.marker.get_end_time() >= row.marker.get_end_time();
  return (has_marker || !row.marker.is_present()) && contains_values(kept.cells, row.cells);
}

}  // namespace

bool has_overwritten_values(std::span<const Partition> pieces) {
  if (pieces.size() < 2 || !can_pieces_conflict(pieces)) {
    return false;
  }
  Partition merged = pieces.front();
  for (const Partition& piece : pieces.subspan(1)) {
    merge_partition(merged, piece);
  }
  return !std::ranges::all_of(pieces, [&](const Partition& piece) {
    return contains_values(merged.static_cells, piece.static_cells) &&
           std::ranges::all_of(piece.rows, [&](const Row& row) { return contains_row(merged, row); });
  });
}

}  // namespace tabletdb
