// The read-only tables from which drivers learn the nodes and the schema. Their rows are computed from a
// topology snapshot for each read, and go through the normal SELECT path. Single shard.
#pragma once

#include <array>
#include <functional>

#include "cql/system/table_definitions.h"
#include "cql/system/truncated_tables.h"
#include "model/read_command.h"
#include "topology/topology.h"

namespace tabletdb::cql {

inline constexpr std::string_view virtual_schema_keyspace = "system_virtual_schema";
// system_auth has no tables, but cqlsh looks it up to print the result of LIST.
inline constexpr std::array<std::string_view, 4> system_keyspaces{"system", "system_auth", "system_schema",
                                                                  virtual_schema_keyspace};

[[nodiscard]] bool is_system_keyspace(std::string_view name);

// The part of `rows` that `command` selects, whatever its limits.
[[nodiscard]] ReadResult select_system_rows(const TableSchema& table, std::vector<SystemRow> rows,
                                            const ReadCommand& command);

class SystemTables {
 public:
  explicit SystemTables(NodeId local_node);

  // REQUIRES: this object is not moved afterwards.
  void track_truncations(topology::TopologyView& view);
  [[nodiscard]] const TruncatedTables& get_truncated_tables() const { return truncated_tables_; }
  // The tables that a listing has besides those of the topology. They live until the view changes.
  [[nodiscard]] std::vector<topology::TablePointer> list_additional_tables() const;
  // Null if there is no such table.
  [[nodiscard]] topology::TablePointer find_table(std::string_view keyspace, std::string_view name) const;

  // Reads `command` to its end, whatever its limits. A column for which `is_needed` is false may be left
  // out. REQUIRES: `table` is one of these tables.
  [[nodiscard]] ReadResult read_table(const topology::Topology& topology, const TableSchema& table,
                                      const ReadCommand& command,
                                      const std::function<bool(ColumnId)>& is_needed,
                                      const std::set<NodeId>* hidden_peers) const;

 private:
  NodeId local_node_;
  std::vector<SystemTableDefinition> definitions_;
  std::vector<topology::TablePointer> tables_;  // One for each definition.
  TruncatedTables truncated_tables_;
  topology::TopologyView::Subscription subscription_;
};

}  // namespace tabletdb::cql
