// The keyspaces, types and tables that clients see, including the system keyspaces. Pure functions.
#pragma once

#include <span>

#include "topology/topology.h"

namespace tabletdb::cql {

// Like Cassandra, listings sort names without regard to letter case.
[[nodiscard]] std::string get_listing_key(const std::string& name);

// Sorted by name.
[[nodiscard]] std::vector<topology::KeyspaceRecord> list_visible_keyspaces(
    const topology::Topology& topology);
// Sorted by keyspace and name. The result points into the arguments.
[[nodiscard]] std::vector<const TableSchema*> list_visible_tables(
    const topology::Topology& topology, std::span<const topology::TablePointer> additional_tables);

}  // namespace tabletdb::cql
