#include "model/schema.h"

#include <algorithm>

namespace tabletdb {

std::span<const Column> TableSchema::get_columns(ColumnKind kind) const {
  return std::ranges::equal_range(columns, kind, {}, &Column::kind);
}

const Column* TableSchema::find_column(std::string_view column_name) const {
  const auto column = std::ranges::find(columns, column_name, &Column::name);
  return column == columns.end() ? nullptr : &*column;
}

const Column* TableSchema::find_column(ColumnId column_id) const {
  const auto column = std::ranges::find(columns, column_id, &Column::id);
  return column == columns.end() ? nullptr : &*column;
}

}  // namespace tabletdb
