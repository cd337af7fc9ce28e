#include "model/retained_deletions.h"

namespace tabletdb {

namespace {

Bytes encode_retained_path(const Cell& cell) {
  Bytes path;
  ByteWriter(path).write_big_endian(std::to_underlying(cell.column));
  return path + cell.path;
}

}  // namespace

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
