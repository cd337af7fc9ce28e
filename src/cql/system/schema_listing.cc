#include "cql/system/schema_listing.h"

#include <algorithm>
#include <ranges>

#include <boost/algorithm/string/case_conv.hpp>

#include "cql/system/system_tables.h"

namespace tabletdb::cql {

std::string get_listing_key(const std::string& name) { return boost::to_lower_copy(name) + '\0' + name; }

std::vector<topology::KeyspaceRecord> list_visible_keyspaces(const topology::Topology& topology) {
  std::vector<topology::KeyspaceRecord> keyspaces;
  for (const std::string_view name : system_keyspaces) {
    keyspaces.push_back({.name = std::string(name),
                         .replication = {{"class", "org.apache.cassandra.locator.LocalStrategy"}}});
  }
  for (const topology::KeyspaceRecord* keyspace : topology.list_keyspaces()) {
    keyspaces.push_back(*keyspace);
  }
  std::ranges::sort(keyspaces, {}, [](const auto& keyspace) { return get_listing_key(keyspace.name); });
  return keyspaces;
}

std::vector<const TableSchema*> list_visible_tables(
    const topology::Topology& topology, std::span<const topology::TablePointer> additional_tables) {
  std::vector<const TableSchema*> tables;
  for (const topology::TablePointer& table : additional_tables) {
    tables.push_back(&table->schema);
  }
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    if (topology.find_table(table->schema.keyspace, table->schema.name) == table) {
      tables.push_back(&table->schema);
    }
  }
  std::ranges::sort(tables, {}, [](const TableSchema* table) {
    return std::pair(table->keyspace, get_listing_key(table->name));
  });
  return tables;
}

}  // namespace tabletdb::cql
