#include "model/retained_deletions.h"

#include "model/reconcile.h"

namespace tabletdb {

namespace {

Bytes encode_retained_path(const Cell& cell) {
  Bytes path;
  ByteWriter(path).write_big_endian(std::to_underlying(cell.column));
  return path + cell.path;
}

void add_retained_deletions(std::vector<Cell>& cells, std::chrono::seconds min_delay) {
  Row copies;
  for (const Cell& cell : cells) {
    if (cell.kind == CellKind::deleted && cell.column != retained_deletion_column &&
        cell.get_end_time() - convert_to_wall_seconds(cell.liveness.timestamp) > min_delay) {
      copies.cells.push_back(
          {retained_deletion_column, CellKind::deleted, cell.liveness, encode_retained_path(cell)});
    }
  }
  if (!copies.cells.empty()) {
    Row row{.cells = std::move(cells)};
    merge_row(row, std::move(copies));
    cells = std::move(row.cells);
  }
}

}  // namespace

void add_retained_deletions(Partition& partition, std::chrono::seconds min_delay) {
  add_retained_deletions(partition.static_cells, min_delay);
  for (Row& row : partition.rows) {
    add_retained_deletions(row.cells, min_delay);
  }
}

void apply_retained_deletions(std::vector<Cell>& cells) {
  const auto deletions = std::ranges::equal_range(cells, retained_deletion_column, {}, &Cell::column);
  if (deletions.empty()) {
    return;
  }
  const auto is_hidden = [&](const Cell& cell) {
    const Bytes path = encode_retained_path(cell);
    const auto deletion = std::ranges::lower_bound(deletions, path, {}, &Cell::path);
    return deletion != deletions.end() && deletion->path == path &&
           std::pair(cell.liveness.timestamp, cell.is_tombstone()) <
               std::pair(deletion->liveness.timestamp, true);
  };
  cells.erase(std::remove_if(cells.begin(), deletions.begin(), is_hidden), deletions.begin());
}

}  // namespace tabletdb
