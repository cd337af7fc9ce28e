// Makes the keyspaces and tables of a standby those of its primary. Each table names its source
// (TableRecord::source), so every step can be repeated, and a former leader undoes nothing. Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/stream/stream_objects.h"

namespace tabletdb::backup {

// Without the tables that were still being restored. The tables are sorted by keyspace and name.
Task<Result<SchemaSnapshot>> read_serving_schema(ObjectStore& store, std::string key, std::stop_token stop);

// A standby can have fewer nodes than its primary has replicas.
[[nodiscard]] std::uint32_t get_standby_replication_factor(const topology::Topology& topology,
                                                           const topology::KeyspaceRecord& source);
void set_replication_factor(topology::KeyspaceRecord& keyspace, std::uint32_t replication_factor);

// Returns the table that is not dropped and has this source, or null.
[[nodiscard]] topology::TablePointer find_table_by_source(const topology::Topology& topology, TableId source);

// `schema` is the primary's at `time`. Fails with `aborted` once the cluster is no standby.
// REQUIRES: `schema` outlives the task.
Task<Result<>> apply_primary_schema(BackupContext& context, const SchemaSnapshot& schema, WallTime time,
                                    std::stop_token stop);

}  // namespace tabletdb::backup
