// After a restore of etcd, nodes that missed the lost changes can commit others under the same versions. The
// history in a record shows whether it descends from another one. Pure functions.
#pragma once

#include "base/codec.h"
#include "topology/metadata_store.h"
#include "topology/topology.h"

namespace tabletdb::topology {

// Forks are detected between records whose versions differ by less than this.
inline constexpr std::size_t max_tablet_history_length = 16;
inline constexpr std::size_t max_schema_history_length = 256;

// Begins a new history unless `previous` is that of the preceding version.
[[nodiscard]] RecordHistory extend_history(const RecordHistory& previous, RecordVersion version,
                                           BytesView encoded_record, std::size_t max_length);
inline void set_history(TabletRecord& tablet, const RecordHistory& previous) {
  tablet.history = extend_history(previous, tablet.version, encode(tablet), max_tablet_history_length);
}
// Returns what Catalog::change_tablets() stores if it replaces `tablet` by itself.
[[nodiscard]] inline TabletRecord create_next_version(TabletRecord tablet) {
  ++tablet.version;
  set_history(tablet, tablet.history);
  return tablet;
}
template <typename Record>
void set_history(Record& record, const RecordHistory& previous) {
  record.history = extend_history(previous, record.version, encode(record), max_schema_history_length);
}
// Each cluster, keyspace and table record in the changes continues the history of the one in the conditions.
[[nodiscard]] Result<> set_schema_histories(Transaction& transaction);

[[nodiscard]] bool have_histories_diverged(const RecordHistory& left, const RecordHistory& right);
// True only if neither record can descend from the other. REQUIRES: they have one key, or overlapping ranges.
template <typename Record>
[[nodiscard]] bool have_diverged(const Record& left, const Record& right) {
  return left.history.version == left.version && right.history.version == right.version &&
         have_histories_diverged(left.history, right.history);
}
[[nodiscard]] bool has_diverged(const TabletRecord& tablet, const Topology& known);

}  // namespace tabletdb::topology
