#include "cql/system/system_tables.h"

#include <algorithm>

#include "cql/analysis/schema_definition.h"
#include "cql/parser/parser.h"
#include "cql/system/table_definitions.h"
#include "model/key_encoding.h"
#include "model/reconcile.h"

namespace tabletdb::cql {

namespace {

topology::TablePointer build_table(const SystemTableDefinition& definition) {
  const auto statement = std::get<ast::CreateTable>(
      parse_statement(fmt::format("CREATE TABLE {} ({})", definition.name, definition.columns)).value());
  TableSchema schema = build_table_schema(*statement.table.keyspace, statement);
  schema.id = {static_cast<std::uint64_t>(compute_token(schema.keyspace)),
               static_cast<std::uint64_t>(compute_token(schema.name))};
  return std::make_shared<topology::TableRecord>(topology::TableRecord{.schema = std::move(schema)});
}

std::vector<Bytes> get_key_values(const TableSchema& table, SystemRow& values, ColumnKind kind) {
  std::vector<Bytes> key_values;
  for (const Column& column : table.get_columns(kind)) {
    key_values.push_back(values[column.name]);
  }
  return key_values;
}

Row build_row(const TableSchema& table, SystemRow& values) {
  constexpr Liveness liveness{.timestamp = 0};
  Row row{encode_clustering_key(table, get_key_values(table, values, ColumnKind::clustering)), liveness};
  for (const Column& column : table.get_columns(ColumnKind::regular)) {
    if (const auto value = values.find(column.name); value != values.end()) {
      row.cells.push_back({.column = column.id, .liveness = liveness, .value = std::move(value->second)});
    }
  }
  return row;
}

bool selects_row(const ReadCommand& command, const PartitionKey& key, const Row& row) {
  const auto range =
      std::ranges::upper_bound(command.clustering_ranges, row.clustering_key, {}, &ClusteringRange::end);
  return key.token >= command.first_token && key.token <= command.last_token &&
         (!command.partition_key || *command.partition_key == key.bytes) &&
         range != command.clustering_ranges.end() && range->contains(row.clustering_key) &&
         (!command.resume_after ||
          is_before(*command.resume_after,
                    get_position_after_row(key, row.clustering_key, command.is_reversed),
                    command.is_reversed));
}

}  // namespace

bool is_system_keyspace(std::string_view name) { return std::ranges::contains(system_keyspaces, name); }

ReadResult select_system_rows(const TableSchema& table, std::vector<SystemRow> rows,
                              const ReadCommand& command) {
  std::map<PartitionKey, std::vector<Row>> partitions;
  for (SystemRow& values : rows) {
    const auto key = encode_partition_key(get_key_values(table, values, ColumnKind::partition_key));
    if (Row row = build_row(table, values); key && selects_row(command, *key, row)) {
      partitions[*key].push_back(std::move(row));
    }
  }
  ReadResult result;
  for (auto& [key, selected_rows] : partitions) {
    normalize_partition(
        result.partitions.emplace_back(Partition{.key = key, .rows = std::move(selected_rows)}));
  }
  return result;
}

SystemTables::SystemTables(NodeId local_node)
    : local_node_(local_node), definitions_(list_system_table_definitions()) {
  std::ranges::transform(definitions_, std::back_inserter(tables_), build_table);
}

void SystemTables::track_truncations(topology::TopologyView& view) {
  truncated_tables_.apply_update({}, view.get_snapshot());
  subscription_ = view.subscribe([this, &view](const topology::TopologyUpdate& update) {
    truncated_tables_.apply_update(update, view.get_snapshot());
  });
}

std::vector<topology::TablePointer> SystemTables::list_additional_tables() const {
  std::vector<topology::TablePointer> tables = truncated_tables_.list_definitions();
  tables.append_range(tables_);
  return tables;
}

topology::TablePointer SystemTables::find_table(std::string_view keyspace, std::string_view name) const {
  const auto match = std::ranges::find_if(tables_, [&](const topology::TablePointer& table) {
    return table->schema.keyspace == keyspace && table->schema.name == name;
  });
  return match != tables_.end() ? *match : nullptr;
}

ReadResult SystemTables::read_table(const topology::Topology& topology, const TableSchema& table,
                                    const ReadCommand& command,
                                    const std::function<bool(ColumnId)>& is_needed,
                                    const std::set<NodeId>* hidden_peers) const {
  const auto record =
      std::ranges::find(tables_, table.id, [](const auto& entry) { return entry->schema.id; });
  const auto compute_rows = definitions_[record - tables_.begin()].compute_rows;
  if (compute_rows == nullptr) {
    return {};
  }
  const std::vector<topology::TablePointer> tables = list_additional_tables();
  return select_system_rows(
      table, compute_rows({topology, local_node_, tables, table, is_needed, hidden_peers}), command);
}

}  // namespace tabletdb::cql
