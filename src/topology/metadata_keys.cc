#include "topology/metadata_keys.h"

#include <algorithm>

namespace tabletdb::topology {

std::string format_table_name_key(std::string_view keyspace, std::string_view table) {
  return fmt::format("{}{}/{}", table_name_prefix, keyspace, table);
}

std::string format_tablet_key(TableId table, TabletRange range) {
  std::string key = fmt::format("{}{}/", tablet_prefix, table);
  for (int shift = range.depth - 1; shift >= 0; --shift) {
    key.push_back(((range.index >> shift) & 1) != 0 ? '1' : '0');
  }
  return key;
}

KeyValue encode_tablet(const TabletRecord& tablet) {
  return encode_entry(format_tablet_key(tablet.table, tablet.range), tablet);
}

KeyValue encode_tablet_set(TableId table, TabletSet tablet_set) {
  return encode_entry(format_key(tablet_set_prefix, table), tablet_set);
}

KeyValue find_entry(const std::vector<KeyValue>& entries, std::string_view key) {
  const auto entry = std::ranges::find(entries, key, &KeyValue::key);
  return entry != entries.end() ? *entry : KeyValue{.key = std::string(key)};
}

Result<> append_record(const KeyValue& entry, TopologyUpdate& update) {
  if (!entry.value) {
    return {};
  }
  if (entry.key.starts_with(tablet_prefix)) {
    ASSIGN_OR_RETURN(auto tablet, decode_entry<TabletRecord>(entry));
    update.tablets.push_back(std::make_shared<TabletRecord>(std::move(tablet)));
  } else if (entry.key.starts_with(table_prefix)) {
    ASSIGN_OR_RETURN(auto table, decode_entry<TableRecord>(entry));
    update.tables.push_back(std::make_shared<TableRecord>(std::move(table)));
  } else if (entry.key.starts_with(keyspace_prefix)) {
    ASSIGN_OR_RETURN(auto keyspace, decode_entry<KeyspaceRecord>(entry));
    update.keyspaces.push_back(std::move(keyspace));
  } else if (entry.key.starts_with(node_prefix)) {
    ASSIGN_OR_RETURN(auto node, decode_entry<NodeRecord>(entry));
    update.nodes.push_back(std::move(node));
  } else if (entry.key == cluster_key) {
    ASSIGN_OR_RETURN(update.cluster, decode_entry<ClusterRecord>(entry));
  }
  return {};
}

Task<Result<>> append_records(const Listing& listing, TopologyUpdate& update) {
  for (const KeyValue& entry : listing.entries) {
    CO_RETURN_IF_ERROR(append_record(entry, update));
    co_await maybe_yield();
  }
  co_return {};
}

}  // namespace tabletdb::topology
