#include "topology/rack_warning.h"

#include <ranges>
#include <set>

#include <fmt/ranges.h>

#include "topology/batch_log_table.h"

namespace tabletdb::topology {

std::string describe_new_rack(const Topology& topology, const std::string& rack) {
  constexpr std::size_t min_node_count = 3;
  std::set<std::string> racks;
  std::size_t node_count = 0;
  for (const NodeRecord& node : topology.get_nodes() | std::views::values) {
    if (node.rack == rack) {
      return "";
    }
    if (!node.is_removed()) {
      racks.insert(node.rack);
      ++node_count;
    }
  }
  const auto is_user_table = [](const TablePointer& table) {
    return table->state != TableState::dropped && !is_batch_log(table->schema);
  };
  if (node_count < min_node_count ||
      std::ranges::none_of(topology.get_tables() | std::views::values, is_user_table)) {
    return "";
  }
  return fmt::format(
      "rack '{}' is new; the cluster has {}. Replicas will be spread over {} racks instead of {}, which "
      "moves data between racks and changes which racks hold a copy of each row",
      rack, fmt::join(racks, ", "), racks.size() + 1, racks.size());
}

}  // namespace tabletdb::topology
