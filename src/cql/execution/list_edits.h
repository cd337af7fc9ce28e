// The read before a write that sets or deletes a list element by its index or value. As in Cassandra, the
// read and the write are not atomic, and the reads of a batch precede all its writes. Single shard.
#pragma once

#include "cql/analysis/modification_plan.h"
#include "cql/execution/statement.h"

namespace tabletdb::cql {

// Replaces the list edits of `writes` with mutations. REQUIRES: the arguments outlive the task.
[[nodiscard]] Task<CqlResult<>> resolve_list_edits(const ShardServices& services, WriteSet& writes,
                                                   Consistency consistency);

// The same for edits of one partition, whose live data is `stored`. Throws CqlException.
void apply_list_edits(const Partition& stored, WriteSet& writes);

}  // namespace tabletdb::cql
