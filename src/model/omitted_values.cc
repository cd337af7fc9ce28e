#include "model/omitted_values.h"

namespace tabletdb {
namespace {

void omit_cell_values(std::vector<Cell>& cells, std::span<const ColumnId> column_ids) {
  for (Cell& cell : cells) {
    if (std::ranges::binary_search(column_ids, cell.column)) {
      Bytes().swap(cell.value);
    }
  }
}

}  // namespace

void omit_column_values(Partition& partition, std::span<const ColumnId> column_ids) {
  omit_cell_values(partition.static_cells, column_ids);
  for (Row& row : partition.rows) {
    omit_cell_values(row.cells, column_ids);
  }
}

}  // namespace tabletdb
