#include "cql/system/schema_format.h"

#include <algorithm>
#include <ranges>

#include <fmt/ranges.h>

#include "cql/analysis/table_options.h"
#include "cql/values/json_scalar.h"
#include "cql/values/value.h"
#include "model/identifier.h"

namespace tabletdb::cql {

namespace {

std::string format_column(const Column& column) {
  return fmt::format("{} {}{}", quote_identifier(column.name), column.type,
                     column.kind == ColumnKind::static_column ? " static" : "");
}

std::string format_column_names(std::span<const Column> columns) {
  return fmt::to_string(fmt::join(
      columns | std::views::transform(&Column::name) | std::views::transform(quote_identifier), ", "));
}

// A key column that was renamed can have the name of a dropped column, which CQL then cannot express.
std::vector<const DroppedColumn*> list_dropped_columns(const TableSchema& table) {
  std::vector<const DroppedColumn*> columns;
  for (const auto& [name, dropped] : table.dropped_columns) {
    if (const Column* successor = table.find_column(name);
        successor == nullptr || successor->kind == dropped.column.kind) {
      columns.push_back(&dropped);
    }
  }
  return columns;
}

std::vector<std::string> list_table_elements(const TableSchema& table,
                                             std::span<const DroppedColumn* const> dropped_columns) {
  std::vector<Column> columns = table.columns;
  std::ranges::stable_sort(
      columns, {}, [](const Column& column) { return std::pair(column.kind, column.type.is_multi_cell()); });
  for (const DroppedColumn* dropped : dropped_columns) {
    std::erase_if(columns, [&](const Column& column) { return column.name == dropped->column.name; });
    columns.push_back(dropped->column);
  }
  std::vector<std::string> elements(std::from_range, columns | std::views::transform(format_column));
  const auto partition_key = table.get_columns(ColumnKind::partition_key);
  const auto clustering_key = table.get_columns(ColumnKind::clustering);
  if (partition_key.size() + clustering_key.size() == 1) {
    elements.front() += " PRIMARY KEY";
    return elements;
  }
  const std::string names = format_column_names(partition_key);
  elements.push_back(fmt::format("PRIMARY KEY ({}{}{})", partition_key.size() > 1 ? "(" + names + ")" : names,
                                 clustering_key.empty() ? "" : ", ", format_column_names(clustering_key)));
  return elements;
}

std::vector<std::string> list_table_clauses(const TableSchema& table, bool has_internals) {
  std::vector<std::string> clauses;
  if (has_internals) {
    clauses.push_back("ID = " + format_scalar_text(TypeKind::uuid, serialize_id(table.id)));
  }
  std::vector<std::string> orderings;
  for (const Column& column : table.get_columns(ColumnKind::clustering)) {
    orderings.push_back(quote_identifier(column.name) + (column.is_descending ? " DESC" : " ASC"));
  }
  if (!orderings.empty()) {
    clauses.push_back(fmt::format("CLUSTERING ORDER BY ({})", fmt::join(orderings, ", ")));
  }
  clauses.append_range(format_table_options(table.options));
  return clauses;
}

}  // namespace

std::string format_create_keyspace(const topology::KeyspaceRecord& keyspace) {
  ast::PropertyMap replication = keyspace.replication;
  std::string& strategy = replication["class"];
  strategy.erase(0, strategy.rfind('.') + 1);
  return fmt::format("CREATE KEYSPACE {} WITH replication = {}  AND durable_writes = {};",
                     quote_identifier(keyspace.name), format_property_map(replication),
                     keyspace.durable_writes ? "true" : "false /* no effect */");
}

std::string format_create_type(const DataType& type) {
  std::vector<std::string> fields;
  for (const auto& [name, field_type] : std::views::zip(type.field_names, type.parameters)) {
    fields.push_back(format_column({.name = name, .type = field_type}));
  }
  return fmt::format("CREATE TYPE {}.{} (\n    {}\n);", quote_identifier(type.keyspace),
                     quote_type_name(type.name), fmt::join(fields, ",\n    "));
}

std::string format_create_table(const TableSchema& table, bool has_internals) {
  const std::string name =
      fmt::format("{}.{}", quote_identifier(table.keyspace), quote_identifier(table.name));
  const auto dropped_columns =
      has_internals ? list_dropped_columns(table) : std::vector<const DroppedColumn*>();
  std::string text = fmt::format("CREATE TABLE {} (\n    {}\n) WITH {};", name,
                                 fmt::join(list_table_elements(table, dropped_columns), ",\n    "),
                                 fmt::join(list_table_clauses(table, has_internals), "\n    AND "));
  for (const DroppedColumn* dropped : dropped_columns) {
    text += fmt::format("\nALTER TABLE {} DROP {} USING TIMESTAMP {};", name,
                        quote_identifier(dropped->column.name), dropped->timestamp_us);
    if (const Column* successor = table.find_column(dropped->column.name)) {
      text += fmt::format("\nALTER TABLE {} ADD {};", name, format_column(*successor));
    }
  }
  return text;
}

}  // namespace tabletdb::cql
