// The function of schema_alteration.h that changes columns.
#include <algorithm>
#include <array>
#include <set>

#include "cql/analysis/counter_table.h"
#include "cql/analysis/schema_alteration.h"
#include "cql/analysis/schema_definition.h"
#include "cql/cql_error.h"

namespace tabletdb::cql {

namespace {

// The record of a dropped column must not keep a user-defined type in use.
DataType convert_user_types_to_tuples(DataType type) {
  if (type.kind == TypeKind::user_defined) {
    type = freeze_type({TypeKind::tuple, std::move(type.parameters)});
  }
  for (DataType& parameter : type.parameters) {
    parameter = convert_user_types_to_tuples(std::move(parameter));
  }
  return type;
}

// Cassandra's rule: every serialized value of `previous` is a value of `type`.
bool accepts_values(const DataType& type, const DataType& previous) {
  using enum TypeKind;
  constexpr auto compatible_kinds = std::to_array<std::pair<TypeKind, TypeKind>>({{text, ascii},
                                                                                  {uuid, timeuuid},
                                                                                  {timestamp, bigint},
                                                                                  {bigint, timestamp},
                                                                                  {varint, int32},
                                                                                  {varint, bigint},
                                                                                  {varint, timestamp},
                                                                                  {date, int32},
                                                                                  {time, bigint}});
  if (type.parameters.empty()) {
    return type.kind == previous.kind || type.kind == blob ||
           std::ranges::contains(compatible_kinds, std::pair(type.kind, previous.kind));
  }
  return (type.has_fields() ? previous.has_fields() : type.kind == previous.kind) &&
         type.dimension == previous.dimension && type.parameters.size() >= previous.parameters.size() &&
         std::ranges::equal(std::span(type.parameters).first(previous.parameters.size()), previous.parameters,
                            accepts_values);
}

// Whether Cassandra's files store a value without its length.
bool has_implicit_length(const DataType& type) {
  using enum TypeKind;
  return std::ranges::contains(
      std::array{boolean, int32, bigint, float32, float64, timestamp, uuid, timeuuid, vector}, type.kind);
}

// The new column shares no data with the dropped one. The rule exists so that both databases accept the same
// statements.
void check_successor(const Column& column, const Column& dropped) {
  if (dropped.type.kind == TypeKind::counter) {
    throw_invalid("Cannot add the previously dropped counter {}", column.name);
  }
  if (column.kind != dropped.kind) {
    throw_invalid("Cannot add the previously dropped column {}: it was {}static", column.name,
                  dropped.kind == ColumnKind::static_column ? "" : "not ");
  }
  if (!accepts_values(column.type, dropped.type) ||
      column.type.is_multi_cell() != dropped.type.is_multi_cell() ||
      has_implicit_length(column.type) != has_implicit_length(dropped.type)) {
    throw_invalid(
        "Cannot add the previously dropped column {} with type {}, which is incompatible with its previous "
        "type {}",
        column.name, column.type, dropped.type);
  }
}

void add_columns(TableSchema& table, const ast::AlterColumns& statement,
                 const topology::UserTypes& user_types) {
  for (const ast::ColumnDefinition& definition : statement.added) {
    Column column = build_column(definition, table.keyspace, user_types,
                                 !table.get_columns(ColumnKind::clustering).empty());
    if (table.find_column(column.name) != nullptr) {
      if (!statement.is_column_conditional) {
        throw_invalid("Column {} already exists in table {}.{}", column.name, table.keyspace, table.name);
      }
      continue;
    }
    if (const auto dropped = table.dropped_columns.find(column.name);
        dropped != table.dropped_columns.end()) {
      check_successor(column, dropped->second.column);
    }
    if (const bool has_counters = is_counter_table(table);
        has_counters != (column.type.kind == TypeKind::counter)) {
      throw_invalid("Table {} {} counters, so column {} cannot have type {}", table.name,
                    has_counters ? "has" : "was created without", column.name, column.type);
    }
    column.id = ColumnId{table.next_column_id++};
    const auto position = std::ranges::find_if(table.columns, [&](const Column& other) {
      return std::tie(other.kind, other.name) > std::tie(column.kind, column.name);
    });
    table.columns.insert(position, std::move(column));
    check_table_size(table);
  }
}

// Returns null if the column does not exist and the statement allows that.
Column* find_altered_column(TableSchema& table, const ast::AlterColumns& statement, const std::string& name) {
  const auto column = std::ranges::find(table.columns, name, &Column::name);
  if (column == table.columns.end() && !statement.is_column_conditional) {
    throw_invalid("Column {} does not exist in table {}.{}", name, table.keyspace, table.name);
  }
  return column != table.columns.end() ? &*column : nullptr;
}

void drop_column(TableSchema& table, Column column, Timestamp timestamp) {
  if (column.kind < ColumnKind::static_column) {
    throw_invalid("Cannot drop the PRIMARY KEY column {}", column.name);
  }
  if (column.type.kind == TypeKind::user_defined && column.type.is_multi_cell()) {
    throw_invalid("Cannot drop column {}, which has the non-frozen user-defined type {}", column.name,
                  column.type);
  }
  std::erase_if(table.columns, [&](const Column& other) { return other.id == column.id; });
  table.dropped_column_ids.insert(std::ranges::lower_bound(table.dropped_column_ids, column.id), column.id);
  column.type = convert_user_types_to_tuples(std::move(column.type));
  table.dropped_columns[column.name] = {column, timestamp};
}

void rename_column(const TableSchema& table, Column& column, const std::string& new_name) {
  if (column.kind >= ColumnKind::static_column) {
    throw_invalid("Cannot rename column {}, which is not part of the PRIMARY KEY", column.name);
  }
  if (table.find_column(new_name) != nullptr) {
    throw_invalid("Cannot rename column {} to {}: a column with that name exists", column.name, new_name);
  }
  column.name = new_name;
}

}  // namespace

void alter_columns(TableSchema& table, const ast::AlterColumns& statement,
                   const topology::UserTypes& user_types, Timestamp now) {
  add_columns(table, statement, user_types);
  for (const std::string& name : std::set(statement.dropped.begin(), statement.dropped.end())) {
    if (const Column* column = find_altered_column(table, statement, name)) {
      drop_column(table, *column, statement.drop_timestamp.value_or(now));
    }
  }
  for (const auto& [name, new_name] : statement.renamed) {
    if (Column* column = find_altered_column(table, statement, name)) {
      rename_column(table, *column, new_name);
    }
  }
}

}  // namespace tabletdb::cql
