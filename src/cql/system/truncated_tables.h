// Keeps the definition of a truncated table for schema listings, while the view has its drop but not its
// successor. Single shard.
#pragma once

#include <set>

#include "topology/topology_view.h"

namespace tabletdb::cql {

class TruncatedTables {
 public:
  // Call after each change of the view.
  void apply_update(const topology::TopologyUpdate& update,
                    std::shared_ptr<const topology::Topology> topology);

  [[nodiscard]] std::vector<topology::TablePointer> list_definitions() const;
  // False if this shard has never had the definition of such a table, as after a restart.
  [[nodiscard]] bool has_all_definitions() const;

 private:
  using TableName = std::pair<std::string, std::string>;

  std::shared_ptr<const topology::Topology> previous_;
  std::set<TableId> marker_ids_;                             // Those whose successor is unknown.
  std::map<TableName, topology::TablePointer> definitions_;  // Null if it is unknown.
};

// True if the table is missing from `topology` only because its successor is.
[[nodiscard]] bool is_awaiting_successor(const topology::Topology& topology, std::string_view keyspace,
                                         std::string_view name);

}  // namespace tabletdb::cql
