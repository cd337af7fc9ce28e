// How logged batches are stored (docs/reference/batches.md). Each tablet of the log has one partition, and
// each batch is one row of it. The row's clustering key starts with the version of the tablet record under
// which it was written, which is also its timestamp. Pure functions.
#pragma once

#include <span>

#include "coordinator/mutation.h"
#include "topology/topology.h"

namespace tabletdb::coordinator {

struct BatchLogKey {
  topology::RecordVersion version = 0;
  Bytes batch_id;
};

// A mutation with its original timestamps and expiry times. TRUNCATE gives a table a new id.
struct LoggedMutation {
  TableId table;
  Partition partition;
};

struct BatchLogEntry {
  BatchLogKey key;
  Bytes mutations;  // From encode_logged_mutations().
};

[[nodiscard]] TableSchema create_batch_log_schema(std::uint32_t tablet_count);

// The least integer key whose token is in `range`, so one child of a split keeps the key of its parent.
[[nodiscard]] PartitionKey compute_batch_log_partition_key(TabletRange range);
// The clustering bound before all entries of `version`.
[[nodiscard]] Bytes encode_version_bound(topology::RecordVersion version);

[[nodiscard]] Bytes encode_logged_mutations(std::span<const Mutation> mutations);
[[nodiscard]] Result<std::vector<LoggedMutation>> decode_logged_mutations(BytesView bytes);

[[nodiscard]] Row create_entry_row(BatchLogEntry entry);
[[nodiscard]] Row create_entry_deletion(const BatchLogKey& key, WallSeconds now);
// Returns the entries of the partitions that are not deleted.
[[nodiscard]] std::vector<BatchLogEntry> extract_live_entries(std::vector<Partition> partitions);

}  // namespace tabletdb::coordinator
