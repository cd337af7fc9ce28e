// The schema of each system table, and the function that computes its rows.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "topology/topology.h"

namespace tabletdb::cql {

// Serialized values by column name. A column without an entry is null; an entry without a column is ignored.
using SystemRow = std::map<std::string, Bytes>;

struct RowSource {
  const topology::Topology& topology;
  NodeId local_node;
  std::span<const topology::TablePointer> additional_tables;
  const TableSchema& table;
  const std::function<bool(ColumnId)>& is_needed;
  const std::set<NodeId>* hidden_peers = nullptr;
};

struct SystemTableDefinition {
  std::string name;                                                    // With the keyspace.
  std::string columns;                                                 // As in CREATE TABLE.
  std::vector<SystemRow> (*compute_rows)(const RowSource&) = nullptr;  // Null: the topology gives it no rows.
};

[[nodiscard]] std::vector<SystemTableDefinition> list_system_table_definitions();

}  // namespace tabletdb::cql
