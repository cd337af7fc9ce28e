#include "cql/analysis/schema_definition.h"

#include <algorithm>
#include <ranges>

#include "cql/analysis/counter_table.h"
#include "cql/analysis/table_options.h"
#include "cql/analysis/type_resolution.h"
#include "cql/limits.h"
#include "cql/values/temporal.h"
#include "topology/value_signatures.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_keyspace_name_bytes = 48;
constexpr std::size_t max_table_name_bytes = 222;

void check_object_name(std::string_view object, const std::string& name, std::size_t max_bytes) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  };
  if (name.size() > max_bytes || !std::ranges::all_of(name, is_allowed)) {
    throw_invalid("The {} name \"{}\" must have at most {} letters, digits and underscores", object, name,
                  max_bytes);
  }
}

void apply_replication(topology::KeyspaceRecord& keyspace, ast::PropertyMap options,
                       const std::string& datacenter) {
  constexpr std::string_view package = "org.apache.cassandra.locator.";
  const std::string strategy = take_class_name(options, "replication", package);
  const bool is_simple = strategy == "SimpleStrategy";
  if (!is_simple && strategy != "NetworkTopologyStrategy") {
    throw_error(CqlErrorCode::configuration,
                "Unknown replication strategy '{}'; use SimpleStrategy or NetworkTopologyStrategy", strategy);
  }
  const std::string factor_key(is_simple ? "replication_factor" : datacenter);
  if (const auto entry = options.extract("replication_factor")) {
    options.emplace(factor_key, entry.mapped());
  }
  const auto factor_entry = options.extract(factor_key);
  if (!options.empty() && !is_simple) {
    throw_unsupported(fmt::format("a second datacenter: the only one is '{}', but the replication names '{}'",
                                  factor_key, options.begin()->first));
  }
  if (!options.empty()) {
    throw_error(CqlErrorCode::configuration, "Unknown replication option '{}'", options.begin()->first);
  }
  const std::string factor_text = factor_entry ? factor_entry.mapped() : "missing";
  keyspace.replication_factor = parse_number<std::uint32_t>(factor_text).value_or(0);
  if (keyspace.replication_factor < 1 || keyspace.replication_factor > topology::max_replication_factor) {
    throw_error(CqlErrorCode::configuration, "The replication factor is {}, but must be between 1 and {}",
                factor_text, topology::max_replication_factor);
  }
  keyspace.replication = {{"class", std::string(package) + strategy},
                          {factor_key, std::to_string(keyspace.replication_factor)}};
}

void check_column_count(std::size_t count) {
  if (count > max_column_count) {
    throw_invalid("The table has {} columns, but the limit is {}", count, max_column_count);
  }
}

std::map<std::string, Column> build_columns(const ast::CreateTable& statement, std::string_view keyspace,
                                            const topology::UserTypes& user_types) {
  check_column_count(statement.columns.size());
  std::map<std::string, Column> columns;
  std::size_t node_count = 0;
  for (const ast::ColumnDefinition& definition : statement.columns) {
    Column column = build_column(definition, keyspace, user_types, !statement.clustering_key.empty());
    check_type_node_total(node_count += count_type_nodes(column.type));
    if (!columns.emplace(definition.name, std::move(column)).second) {
      throw_invalid("Column {} is defined more than once", definition.name);
    }
  }
  return columns;
}

// Moves the named columns from `columns` to the schema.
void add_key_columns(TableSchema& schema, std::map<std::string, Column>& columns,
                     std::span<const std::string> names, ColumnKind kind) {
  for (const std::string& name : names) {
    const auto entry = columns.extract(name);
    if (!entry) {
      throw_invalid("The PRIMARY KEY column {} is not defined, or is listed more than once", name);
    }
    if (const DataType& type = entry.mapped().type; type.is_multi_cell() || contains_duration(type)) {
      throw_invalid("The PRIMARY KEY column {} has type {}, but cannot be non-frozen or contain a duration",
                    name, type);
    }
    if (entry.mapped().kind == ColumnKind::static_column) {
      throw_invalid("The PRIMARY KEY column {} cannot be static", name);
    }
    schema.columns.emplace_back(std::move(entry.mapped())).kind = kind;
  }
}

void apply_clustering_order(TableSchema& schema, const ast::CreateTable& statement) {
  for (std::size_t index = 0; index < statement.clustering_order.size(); ++index) {
    const ast::Ordering& ordering = statement.clustering_order[index];
    if (index >= statement.clustering_key.size() || ordering.column != statement.clustering_key[index]) {
      throw_invalid("CLUSTERING ORDER BY must list clustering columns in their declared order, but lists {}",
                    ordering.column);
    }
    schema.columns[statement.partition_key.size() + index].is_descending = ordering.is_descending;
  }
}

}  // namespace

void apply_keyspace_options(topology::KeyspaceRecord& keyspace, const ast::Properties& properties,
                            const std::string& datacenter) {
  for (const auto& [name, value] : properties) {
    if (name == "replication") {
      apply_replication(keyspace, get_property_map(name, value), datacenter);
    } else if (name == "durable_writes") {
      keyspace.durable_writes = parse_boolean_property(name, value);
    } else {
      throw_error(CqlErrorCode::syntax, "Unknown keyspace option '{}'", name);
    }
  }
}

topology::KeyspaceRecord build_keyspace_record(const ast::CreateKeyspace& statement,
                                               const std::string& datacenter) {
  check_object_name("keyspace", statement.name, max_keyspace_name_bytes);
  topology::KeyspaceRecord keyspace{.name = statement.name};
  apply_keyspace_options(keyspace, statement.properties, datacenter);
  if (keyspace.replication.empty()) {
    throw_error(CqlErrorCode::configuration, "Keyspace {} needs the option 'replication'", keyspace.name);
  }
  return keyspace;
}

DataType resolve_keyspace_type(const ast::TypeName& type_name, std::string_view keyspace,
                               const topology::UserTypes& user_types) {
  return resolve_data_type(type_name, keyspace, [&](const std::string& name) {
    return user_types.contains(name) ? std::optional(user_types.at(name)) : std::nullopt;
  });
}

std::size_t count_type_nodes(const DataType& type) {
  return std::ranges::fold_left(type.parameters | std::views::transform(count_type_nodes), 1UZ, std::plus());
}

void check_type_node_total(std::size_t node_count) {
  if (node_count > max_type_node_total) {
    throw_invalid("A table or keyspace exceeds the limit of {} column, element and field types",
                  max_type_node_total);
  }
}

void check_table_size(const TableSchema& table) {
  check_column_count(table.columns.size());
  std::size_t node_count = 0;
  for (const Column& column : table.columns) {
    node_count += count_type_nodes(column.type);
  }
  check_type_node_total(node_count);
}

Column build_column(const ast::ColumnDefinition& definition, std::string_view keyspace,
                    const topology::UserTypes& user_types, bool has_clustering_key) {
  if (definition.is_static && !has_clustering_key) {
    throw_invalid("Column {} cannot be static in a table without clustering columns", definition.name);
  }
  DataType type = resolve_keyspace_type(definition.type, keyspace, user_types);
  if (std::ranges::any_of(type.parameters, &DataType::is_multi_cell)) {
    throw_invalid("Column {} must be frozen, because its type {} has a non-frozen collection as a field",
                  definition.name, type);
  }
  return {.name = definition.name,
          .type = std::move(type),
          .kind = definition.is_static ? ColumnKind::static_column : ColumnKind::regular};
}

TableSchema build_table_schema(std::string keyspace, const ast::CreateTable& statement,
                               const topology::UserTypes& user_types) {
  check_object_name("table", statement.table.name, max_table_name_bytes);
  TableSchema schema{.keyspace = std::move(keyspace), .name = statement.table.name};
  if (statement.partition_key.empty()) {
    throw_invalid("Table {} needs a PRIMARY KEY", schema.name);
  }
  std::map<std::string, Column> columns = build_columns(statement, schema.keyspace, user_types);
  add_key_columns(schema, columns, statement.partition_key, ColumnKind::partition_key);
  add_key_columns(schema, columns, statement.clustering_key, ColumnKind::clustering);
  apply_clustering_order(schema, statement);
  for (auto& [name, column] : columns) {
    schema.columns.push_back(std::move(column));
  }
  std::ranges::stable_sort(schema.columns, {}, &Column::kind);
  for (Column& column : schema.columns) {
    column.id = ColumnId{schema.next_column_id++};
  }
  apply_table_options(schema.options, statement.properties);
  if (const Result<> checked = check_counter_table(schema); !checked) {
    throw_invalid("{}", checked.error());
  }
  schema.options.cql_options.try_emplace(topology::typed_ids_option);
  return schema;
}

}  // namespace tabletdb::cql
