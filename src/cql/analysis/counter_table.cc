#include "cql/analysis/counter_table.h"

#include <algorithm>
#include <ranges>

#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

bool is_counter_column(const Column& column) { return column.type.kind == TypeKind::counter; }

}  // namespace

bool is_counter_table(const TableSchema& table) {
  return std::ranges::any_of(table.columns, is_counter_column) ||
         std::ranges::any_of(table.dropped_columns | std::views::values, is_counter_column,
                             &DroppedColumn::column);
}

Result<> check_counter_table(const TableSchema& table) {
  if (!is_counter_table(table)) {
    return {};
  }
  for (const Column& column : table.columns) {
    const bool is_key = column.kind == ColumnKind::partition_key || column.kind == ColumnKind::clustering;
    if (is_key == is_counter_column(column)) {
      return make_error(ErrorCode::invalid_argument,
                        "In a table with counters, exactly the columns outside the PRIMARY KEY are counters, "
                        "but column {} has type {}",
                        column.name, column.type);
    }
  }
  if (table.options.default_ttl > std::chrono::seconds(0)) {
    return make_error(ErrorCode::invalid_argument,
                      "A table with counters cannot have a default_time_to_live");
  }
  return {};
}

Bytes add_counter_values(BytesView left, BytesView right) {
  return serialize_integer(ByteReader(left).read_big_endian<std::uint64_t>() +
                           ByteReader(right).read_big_endian<std::uint64_t>());
}

}  // namespace tabletdb::cql
