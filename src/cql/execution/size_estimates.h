// The rows of system.size_estimates and system.table_estimates. As in Cassandra, each token range is on one
// node: a tablet is divided equally among its voters. Single shard.
#pragma once

#include "cql/execution/statement.h"
#include "cql/system/table_definitions.h"

namespace tabletdb::cql {

[[nodiscard]] bool is_estimate_table(const TableSchema& table);

// Leaves out the tables that `command` does not select. REQUIRES: is_estimate_table(table).
Task<coordinator::RequestResult<std::vector<SystemRow>>> compute_estimate_rows(const ShardServices& services,
                                                                               const TableSchema& table,
                                                                               const ReadCommand& command);

}  // namespace tabletdb::cql
