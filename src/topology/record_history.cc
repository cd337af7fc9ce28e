#include "topology/record_history.h"

#include <xxhash.h>

#include "topology/metadata_keys.h"

namespace tabletdb::topology {

namespace {

constexpr std::size_t change_id_bytes = sizeof(std::uint16_t);
// The marker of a dropped table is never deleted, so it must stay small.
constexpr std::size_t max_marker_history_length = 16;

template <typename Record>
Result<> set_entry_history(KeyValue& change, const std::vector<KeyValue>& conditions) {
  Record previous;
  if (const KeyValue condition = find_entry(conditions, change.key); condition.value) {
    ASSIGN_OR_RETURN(previous, decode_entry<Record>(condition));
  }
  ASSIGN_OR_RETURN(Record record, decode_entry<Record>(change));
  if (record.version > previous.version) {
    set_history(record, previous.history);
    if constexpr (std::same_as<Record, TableRecord>) {
      if (Bytes& ids = record.history.change_ids; record.state == TableState::dropped) {
        ids.resize(std::min(ids.size(), max_marker_history_length * change_id_bytes));
      }
    }
    change.value = encode_stored(record);
  }
  return {};
}

}  // namespace

RecordHistory extend_history(const RecordHistory& previous, RecordVersion version, BytesView encoded_record,
                             std::size_t max_length) {
  RecordHistory history{.version = version};
  ByteWriter(history.change_ids)
      .write_little_endian(
          static_cast<std::uint16_t>(XXH3_64bits(encoded_record.data(), encoded_record.size())));
  if (previous.version + 1 == version) {
    history.change_ids += BytesView(previous.change_ids).substr(0, (max_length - 1) * change_id_bytes);
  }
  return history;
}

bool have_histories_diverged(const RecordHistory& left, const RecordHistory& right) {
  const auto get_common_ids = [version =
                                   std::min(left.version, right.version)](const RecordHistory& history) {
    const std::size_t length = history.change_ids.size() / change_id_bytes;
    return BytesView(history.change_ids)
        .substr(std::min(history.version - version, length) * change_id_bytes);
  };
  const BytesView left_ids = get_common_ids(left);
  const BytesView right_ids = get_common_ids(right);
  return !left_ids.starts_with(right_ids) && !right_ids.starts_with(left_ids);
}

bool has_diverged(const TabletRecord& tablet, const Topology& known) {
  return !tablet.history.change_ids.empty() && tablet.is_well_formed() &&
         std::ranges::any_of(known.list_tablets(tablet.table, tablet.range),
                             [&](const TabletPointer& other) { return have_diverged(tablet, *other); });
}

Result<> set_schema_histories(Transaction& transaction) {
  for (KeyValue& change : transaction.changes) {
    if (change.value && change.key == cluster_key) {
      RETURN_IF_ERROR(set_entry_history<ClusterRecord>(change, transaction.conditions));
    } else if (change.value && change.key.starts_with(keyspace_prefix)) {
      RETURN_IF_ERROR(set_entry_history<KeyspaceRecord>(change, transaction.conditions));
    } else if (change.value && change.key.starts_with(table_prefix)) {
      RETURN_IF_ERROR(set_entry_history<TableRecord>(change, transaction.conditions));
    }
  }
  return {};
}

}  // namespace tabletdb::topology
