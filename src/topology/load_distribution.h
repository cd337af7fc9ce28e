// Divides an infinitely divisible load among nodes: the same fraction of every node's capacity, as far as the
// limits of nodes and racks allow. A pure function.
#pragma once

#include <span>
#include <vector>

namespace tabletdb::topology {

struct RackCapacity {
  std::vector<double> node_capacities;
  double min_load = 0;
  double max_load = 0;
};

// Returns the load of each node of each rack.
[[nodiscard]] std::vector<std::vector<double>> distribute_load(std::span<const RackCapacity> racks,
                                                               double total_load, double max_node_load);

}  // namespace tabletdb::topology
