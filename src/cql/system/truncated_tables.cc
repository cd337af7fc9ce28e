#include "cql/system/truncated_tables.h"

#include <algorithm>
#include <ranges>

#include "topology/truncation_marker.h"

namespace tabletdb::cql {

namespace {

bool lacks_successor(const topology::Topology& topology, const topology::TableRecord& marker) {
  return topology::has_unknown_successor(topology, marker) &&
         topology.find_keyspace(marker.schema.keyspace) != nullptr &&
         !topology.find_table(marker.schema.keyspace, marker.schema.name);
}

}  // namespace

void TruncatedTables::apply_update(const topology::TopologyUpdate& update,
                                   std::shared_ptr<const topology::Topology> topology) {
  const std::shared_ptr<const topology::Topology> previous = std::exchange(previous_, topology);
  if (!previous) {
    marker_ids_.insert_range(topology->get_tables() | std::views::keys);
  } else if (update.tables.empty() && update.keyspaces.empty()) {
    return;
  }
  for (const topology::TablePointer& table : update.tables) {
    marker_ids_.insert(table->schema.id);
  }
  std::erase_if(marker_ids_, [&](TableId id) {
    const topology::TablePointer table = topology->find_table(id);
    return !table || !topology::has_unknown_successor(*topology, *table);
  });
  auto previous_definitions = std::exchange(definitions_, {});
  for (const TableId id : marker_ids_) {
    if (!lacks_successor(*topology, *topology->find_table(id))) {
      continue;
    }
    const TableSchema& marker = topology->find_table(id)->schema;
    const TableName name{marker.keyspace, marker.name};
    const topology::TablePointer table =
        previous ? previous->find_table(marker.keyspace, marker.name) : nullptr;
    definitions_[name] = table ? table : previous_definitions[name];
  }
}

std::vector<topology::TablePointer> TruncatedTables::list_definitions() const {
  auto tables = definitions_ | std::views::values | std::ranges::to<std::vector>();
  std::erase(tables, nullptr);
  return tables;
}

bool TruncatedTables::has_all_definitions() const {
  return !std::ranges::contains(definitions_ | std::views::values, nullptr);
}

bool is_awaiting_successor(const topology::Topology& topology, std::string_view keyspace,
                           std::string_view name) {
  return std::ranges::any_of(topology.get_tables() | std::views::values,
                             [&](const topology::TablePointer& table) {
                               return table->schema.name == name && table->schema.keyspace == keyspace &&
                                      lacks_successor(topology, *table);
                             });
}

}  // namespace tabletdb::cql
