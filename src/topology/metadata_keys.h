// The layout of the metadata store: the key and the encoding of every value. Pure functions.
#pragma once

#include "base/codec.h"
#include "topology/metadata_store.h"
#include "topology/topology.h"

namespace tabletdb::topology {

// Every node watches these keys. The leader's heartbeat is among them, so that a healthy watch is never idle
// and its revision stays ahead of history compaction.
inline constexpr std::string_view watched_prefix = "tabletdb/topology/";
inline constexpr std::string_view leader_key = "tabletdb/topology/leader";
inline constexpr std::string_view tablet_prefix = "tabletdb/topology/tablets/";
inline constexpr std::string_view schema_prefix = "tabletdb/topology/schema/";
inline constexpr std::string_view cluster_key = "tabletdb/topology/schema/cluster";
inline constexpr std::string_view node_prefix = "tabletdb/topology/schema/nodes/";
inline constexpr std::string_view keyspace_prefix = "tabletdb/topology/schema/keyspaces/";
inline constexpr std::string_view table_prefix = "tabletdb/topology/schema/tables/";

// The marker, a reason, exists while etcd is known to have lost changes. Each rebuild changes its own key.
inline constexpr std::string_view recovery_prefix = "tabletdb/recovery/";
inline constexpr std::string_view freeze_key = "tabletdb/recovery/freeze";
inline constexpr std::string_view rebuild_key = "tabletdb/recovery/rebuild";
// For each node, the DurablePosition of each shard.
inline constexpr std::string_view position_prefix = "tabletdb/positions/";
// A random number for each node that is listing all records; see server/listing_fetcher.h.
inline constexpr std::string_view listing_lease_prefix = "tabletdb/listing_slots/";

// These keys exist only to be conditions of transactions.
inline constexpr std::string_view catalog_prefix = "tabletdb/catalog/";
inline constexpr std::string_view node_name_prefix = "tabletdb/catalog/node_names/";         // NodeId.
inline constexpr std::string_view node_address_prefix = "tabletdb/catalog/node_addresses/";  // NodeId.
inline constexpr std::string_view table_name_prefix = "tabletdb/catalog/table_names/";       // TableId.
// For each keyspace, a TableId that is new after each creation of a table and each change of its columns.
inline constexpr std::string_view newest_table_prefix = "tabletdb/catalog/newest_tables/";
// A random NodeId that is new each time that a node stops being active.
inline constexpr std::string_view newest_departure_key = "tabletdb/catalog/newest_departure";
// For each node, an empty value that is written whenever the node gains a vote in an existing tablet.
inline constexpr std::string_view newest_vote_prefix = "tabletdb/catalog/newest_votes/";
// An empty value that is written whenever a tablet loses a slot.
inline constexpr std::string_view newest_slot_drop_key = "tabletdb/catalog/newest_slot_drop";
inline constexpr std::string_view tablet_set_prefix = "tabletdb/catalog/tablet_sets/";  // TabletSet.
// An empty value proves that one transaction was applied, and any other that it never will be.
inline constexpr std::string_view receipt_prefix = "tabletdb/catalog/receipts/";

// The state of all tablet records of one table. Every write of a tablet record is conditional on it.
struct TabletSet {
  enum class State : std::uint8_t { creating, live, garbage };

  State state = State::creating;
  std::uint64_t written_count = 0;  // While `creating`; otherwise 0.
};

template <typename Name>
[[nodiscard]] std::string format_key(std::string_view prefix, const Name& name) {
  return fmt::format("{}{}", prefix, name);
}
// With an empty `table`, the prefix of all names in the keyspace.
[[nodiscard]] std::string format_table_name_key(std::string_view keyspace, std::string_view table);
// Ends in the bits of the range's index, so it is a prefix of the keys of all subranges.
[[nodiscard]] std::string format_tablet_key(TableId table, TabletRange range);

template <typename T>
[[nodiscard]] KeyValue encode_entry(std::string key, const T& value) {
  return {std::move(key), encode_stored(value)};
}
[[nodiscard]] KeyValue encode_tablet(const TabletRecord& tablet);
[[nodiscard]] KeyValue encode_tablet_set(TableId table, TabletSet tablet_set);

// The result has no value if `entries` lacks the key.
[[nodiscard]] KeyValue find_entry(const std::vector<KeyValue>& entries, std::string_view key);

// REQUIRES: the entry has a value.
template <typename T>
[[nodiscard]] Result<T> decode_entry(const KeyValue& entry) {
  Result<T> value = decode_stored<T>(*entry.value);
  if (!value) {
    return add_context(value.error(), "cannot decode etcd key {}", entry.key);
  }
  return value;
}

// Appends the record in `entry` to `update`. Ignores deletions and keys that hold no record.
[[nodiscard]] Result<> append_record(const KeyValue& entry, TopologyUpdate& update);
Task<Result<>> append_records(const Listing& listing, TopologyUpdate& update);

}  // namespace tabletdb::topology
