#include "cql/system/table_definitions.h"

#include <algorithm>

#include "cql/analysis/counter_table.h"
#include "cql/analysis/table_options.h"
#include "cql/protocol/frame.h"
#include "cql/system/schema_listing.h"
#include "cql/system/system_tables.h"
#include "cql/system/token_ring.h"
#include "cql/values/display_text.h"
#include "cql/values/literal.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

// Drivers choose their metadata queries by this version.
constexpr std::string_view release_version = "5.0.0";
constexpr std::array<std::string_view, 4> kind_names{"partition_key", "clustering", "static", "regular"};

Bytes serialize_ring_tokens(std::span<const Token> node_tokens) {
  std::vector<Bytes> tokens;
  for (const Token token : node_tokens) {
    tokens.push_back(std::to_string(token));
  }
  std::ranges::sort(tokens);
  return serialize_list(tokens);
}

// The columns that system.local, system.peers and system.peers_v2 have for one node.
SystemRow describe_node(const RowSource& source, const topology::NodeRecord& node) {
  const Bytes address = serialize_inet(node.get_ip_address()).value_or("");
  const Bytes client_port = serialize_integer<std::int32_t>(node.cql_port);
  const Bytes internode_port = serialize_integer<std::int32_t>(node.rpc_port);
  SystemRow row{{"key", "local"},
                {"bootstrapped", "COMPLETED"},
                {"cluster_name", make_display_text(source.topology.get_cluster().name, SIZE_MAX)},
                {"cql_version", Bytes(cql_version)},
                {"data_center", source.topology.get_cluster().datacenter},
                {"host_id", serialize_id(node.id)},
                {"native_protocol_version", std::to_string(protocol_version)},
                {"partitioner", "org.apache.cassandra.dht.Murmur3Partitioner"},
                {"rack", make_display_text(node.rack, SIZE_MAX)},
                {"release_version", Bytes(release_version)},
                {"schema_version", source.topology.get_schema_version()},
                {"broadcast_address", address},
                {"listen_address", address},
                {"native_address", address},
                {"rpc_address", address},
                {"peer", address},
                {"broadcast_port", internode_port},
                {"listen_port", internode_port},
                {"peer_port", internode_port},
                {"native_port", client_port},
                {"rpc_port", client_port}};
  return row;
}

std::vector<SystemRow> compute_node_rows(const RowSource& source) {
  std::map<NodeId, std::vector<Token>> ring;
  if (source.is_needed(source.table.find_column("tokens")->id)) {
    ring = compute_token_ring(source.topology);
  }
  std::vector<SystemRow> rows;
  for (const auto& [id, node] : source.topology.get_nodes()) {
    const bool is_hidden = source.hidden_peers != nullptr && source.hidden_peers->contains(id);
    if (source.table.name == "local" ? id == source.local_node
                                     : id != source.local_node && !node.is_removed() && !is_hidden) {
      rows.emplace_back(describe_node(source, node))["tokens"] = serialize_ring_tokens(ring[id]);
    }
  }
  return rows;
}

// system_virtual_schema describes only itself, and system_schema describes all other keyspaces.
bool describes_keyspace(const RowSource& source, std::string_view keyspace) {
  return (source.table.keyspace == virtual_schema_keyspace) == (keyspace == virtual_schema_keyspace);
}

std::vector<SystemRow> compute_keyspace_rows(const RowSource& source) {
  std::vector<SystemRow> rows;
  for (const topology::KeyspaceRecord& keyspace : list_visible_keyspaces(source.topology)) {
    if (describes_keyspace(source, keyspace.name)) {
      rows.push_back({{"keyspace_name", keyspace.name},
                      {"durable_writes", serialize_boolean(keyspace.durable_writes)},
                      {"replication", serialize_text_map(keyspace.replication)}});
    }
  }
  return rows;
}

// A value in initial_tablets tells ScyllaDB's drivers that the keyspace uses tablets; 0 means the default.
std::vector<SystemRow> compute_tablet_keyspace_rows(const RowSource& source) {
  std::vector<SystemRow> rows = compute_keyspace_rows(source);
  std::erase_if(rows, [](SystemRow& row) { return is_system_keyspace(row["keyspace_name"]); });
  for (SystemRow& row : rows) {
    row["initial_tablets"] = serialize_integer<std::int32_t>(0);
  }
  return rows;
}

std::vector<SystemRow> compute_type_rows(const RowSource& source) {
  std::vector<SystemRow> rows;
  for (const topology::KeyspaceRecord* keyspace : source.topology.list_keyspaces()) {
    for (const auto& [name, type] : keyspace->user_types) {
      std::vector<Bytes> field_types;
      for (const DataType& field_type : type.parameters) {
        field_types.push_back(format_as(field_type));
      }
      rows.push_back({{"keyspace_name", keyspace->name},
                      {"type_name", name},
                      {"field_names", serialize_list(type.field_names)},
                      {"field_types", serialize_list(field_types)}});
    }
  }
  return rows;
}

std::vector<const TableSchema*> list_described_tables(const RowSource& source) {
  std::vector<const TableSchema*> tables = list_visible_tables(source.topology, source.additional_tables);
  std::erase_if(tables,
                [&](const TableSchema* table) { return !describes_keyspace(source, table->keyspace); });
  return tables;
}

std::vector<SystemRow> compute_table_rows(const RowSource& source) {
  const std::array flags{Bytes("compound"), Bytes("counter")};
  std::vector<SystemRow> rows;
  for (const TableSchema* table : list_described_tables(source)) {
    rows.push_back(serialize_table_options(table->options));
    rows.back().insert({{"keyspace_name", table->keyspace},
                        {"table_name", table->name},
                        {"id", serialize_id(table->id)},
                        {"flags", serialize_list(std::span(flags).first(is_counter_table(*table) ? 2 : 1))}});
  }
  return rows;
}

std::vector<SystemRow> compute_column_rows(const RowSource& source) {
  std::vector<SystemRow> rows;
  for (const TableSchema* table : list_described_tables(source)) {
    for (const Column& column : table->columns) {
      const bool is_clustering = column.kind == ColumnKind::clustering;
      const bool is_key = is_clustering || column.kind == ColumnKind::partition_key;
      const std::int32_t position = is_key ? &column - table->get_columns(column.kind).data() : -1;
      rows.push_back({{"keyspace_name", table->keyspace},
                      {"table_name", table->name},
                      {"column_name", column.name},
                      {"column_name_bytes", column.name},
                      {"clustering_order", is_clustering ? (column.is_descending ? "desc" : "asc") : "none"},
                      {"kind", Bytes(kind_names[std::to_underlying(column.kind)])},
                      {"position", serialize_integer(position)},
                      {"type", format_as(column.type)}});
    }
  }
  return rows;
}

std::vector<SystemRow> compute_dropped_column_rows(const RowSource& source) {
  std::vector<SystemRow> rows;
  for (const TableSchema* table : list_described_tables(source)) {
    for (const auto& [name, dropped] : table->dropped_columns) {
      rows.push_back({{"keyspace_name", table->keyspace},
                      {"table_name", table->name},
                      {"column_name", name},
                      {"dropped_time", serialize_integer(dropped.timestamp_us / 1000)},
                      {"kind", Bytes(kind_names[std::to_underlying(dropped.column.kind)])},
                      {"type", format_as(dropped.column.type)}});
    }
  }
  return rows;
}

std::string format_id_and_option_columns() { return ", id uuid, " + format_table_option_columns(); }

std::vector<SystemTableDefinition> list_node_tables() {
  const std::string node_columns =
      ", data_center text, host_id uuid, rack text, release_version text, schema_version uuid, "
      "tokens frozen<set<text>>";
  return {
      {"system.local",
       "key text PRIMARY KEY, bootstrapped text, broadcast_address inet, broadcast_port int, "
       "cluster_name text, cql_version text, listen_address inet, listen_port int, "
       "native_protocol_version text, partitioner text, rpc_address inet, rpc_port int" +
           node_columns,
       compute_node_rows},
      {"system.peers", "peer inet PRIMARY KEY, preferred_ip inet, rpc_address inet" + node_columns,
       compute_node_rows},
      {"system.peers_v2",
       "peer inet, peer_port int, native_address inet, native_port int, preferred_ip inet, "
       "preferred_port int, PRIMARY KEY (peer, peer_port)" +
           node_columns,
       compute_node_rows},
  };
}

std::vector<SystemTableDefinition> list_schema_tables() {
  const std::string column_columns =
      "keyspace_name text, table_name text, column_name text, clustering_order text, column_name_bytes blob, "
      "kind text, position int, type text, PRIMARY KEY (keyspace_name, table_name, column_name)";
  return {
      {"system_schema.keyspaces",
       "keyspace_name text PRIMARY KEY, durable_writes boolean, replication frozen<map<text, text>>",
       compute_keyspace_rows},
      {"system_schema.tables",
       "keyspace_name text, table_name text, flags frozen<set<text>>, "
       "PRIMARY KEY (keyspace_name, table_name)" +
           format_id_and_option_columns(),
       compute_table_rows},
      {"system_schema.columns", column_columns, compute_column_rows},
      {"system_schema.dropped_columns",
       "keyspace_name text, table_name text, column_name text, dropped_time timestamp, kind text, type text, "
       "PRIMARY KEY (keyspace_name, table_name, column_name)",
       compute_dropped_column_rows},
      {"system_schema.types",
       "keyspace_name text, type_name text, field_names frozen<list<text>>, field_types frozen<list<text>>, "
       "PRIMARY KEY (keyspace_name, type_name)",
       compute_type_rows},
      {"system_schema.scylla_keyspaces", "keyspace_name text PRIMARY KEY, initial_tablets int",
       compute_tablet_keyspace_rows},
      {"system_schema.scylla_tables",
       "keyspace_name text, table_name text, partitioner text, PRIMARY KEY (keyspace_name, table_name)",
       compute_table_rows},
      {"system_virtual_schema.keyspaces", "keyspace_name text PRIMARY KEY", compute_keyspace_rows},
      {"system_virtual_schema.tables",
       "keyspace_name text, table_name text, comment text, PRIMARY KEY (keyspace_name, table_name)",
       compute_table_rows},
      {"system_virtual_schema.columns", column_columns, compute_column_rows},
  };
}

// cql/execution/size_estimates.h computes their rows.
std::vector<SystemTableDefinition> list_estimate_tables() {
  const std::string estimate_columns =
      "keyspace_name text, table_name text, range_start text, range_end text, mean_partition_size bigint, "
      "partitions_count bigint, ";
  return {
      {"system.size_estimates",
       estimate_columns + "PRIMARY KEY (keyspace_name, table_name, range_start, range_end)"},
      {"system.table_estimates",
       estimate_columns +
           "range_type text, PRIMARY KEY (keyspace_name, table_name, range_type, range_start, range_end)"},
  };
}

// Drivers and tools query these, but this database has nothing to list in them.
std::vector<SystemTableDefinition> list_empty_tables() {
  return {
      {"system_schema.column_masks",
       "keyspace_name text, table_name text, column_name text, "
       "function_argument_nulls frozen<list<boolean>>, "
       "function_argument_types frozen<list<text>>, function_argument_values frozen<list<text>>, "
       "function_keyspace text, function_name text, PRIMARY KEY (keyspace_name, table_name, column_name)"},
      {"system_schema.views",
       "keyspace_name text, view_name text, base_table_id uuid, base_table_name text, where_clause text, "
       "include_all_columns boolean, PRIMARY KEY (keyspace_name, view_name)" +
           format_id_and_option_columns()},
      {"system_schema.indexes",
       "keyspace_name text, table_name text, index_name text, kind text, options frozen<map<text, text>>, "
       "PRIMARY KEY (keyspace_name, table_name, index_name)"},
      {"system_schema.triggers",
       "keyspace_name text, table_name text, trigger_name text, options frozen<map<text, text>>, "
       "PRIMARY KEY (keyspace_name, table_name, trigger_name)"},
      {"system_schema.functions",
       "keyspace_name text, function_name text, argument_types frozen<list<text>>, "
       "argument_names frozen<list<text>>, body text, language text, return_type text, "
       "called_on_null_input boolean, PRIMARY KEY (keyspace_name, function_name, argument_types)"},
      {"system_schema.aggregates",
       "keyspace_name text, aggregate_name text, argument_types frozen<list<text>>, final_func text, "
       "initcond text, return_type text, state_func text, state_type text, "
       "PRIMARY KEY (keyspace_name, aggregate_name, argument_types)"},
  };
}

}  // namespace

std::vector<SystemTableDefinition> list_system_table_definitions() {
  std::vector<SystemTableDefinition> definitions = list_node_tables();
  definitions.append_range(list_schema_tables());
  definitions.append_range(list_estimate_tables());
  definitions.append_range(list_empty_tables());
  return definitions;
}

}  // namespace tabletdb::cql
