// The part of a read of the system tables that can wait. Single shard.
#pragma once

#include <functional>

#include "cql/execution/statement.h"

namespace tabletdb::cql {

// Fails with `unavailable` if a listing of the schema would omit a truncated table.
Task<coordinator::RequestResult<>> complete_schema_listing(const ShardServices& services);

// See SystemTables::read_table(). REQUIRES: `table` and `command` outlive the task.
Task<coordinator::RequestResult<coordinator::ReconciledRead>> read_system_table(
    const ExecutionContext& context, const TableSchema& table, const ReadCommand& command,
    std::function<bool(ColumnId)> is_needed);

}  // namespace tabletdb::cql
