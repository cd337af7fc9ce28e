#include "topology/load_distribution.h"

#include <algorithm>

namespace tabletdb::topology {

namespace {

// Returns the least level in [0, max_level] at which the nondecreasing `compute_load` reaches `load`.
template <typename Function>
double find_level(double max_level, double load, Function compute_load) {
  constexpr int iteration_count = 50;
  double min_level = 0;
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const double level = (min_level + max_level) / 2;
    (compute_load(level) < load ? min_level : max_level) = level;
  }
  return max_level;
}

}  // namespace

std::vector<std::vector<double>> distribute_load(std::span<const RackCapacity> racks, double total_load,
                                                 double max_node_load) {
  double max_level = 0;
  for (const RackCapacity& rack : racks) {
    for (const double capacity : rack.node_capacities) {
      max_level = std::max(max_level, max_node_load / capacity);
    }
  }
  const auto compute_free_load = [&](const RackCapacity& rack, double level) {
    return std::ranges::fold_left(rack.node_capacities, 0.0, [&](double sum, double capacity) {
      return sum + std::min(level * capacity, max_node_load);
    });
  };
  const auto compute_rack_load = [&](const RackCapacity& rack, double level) {
    return std::max(rack.min_load, std::min(compute_free_load(rack, level), rack.max_load));
  };
  const double cluster_level = find_level(max_level, total_load, [&](double level) {
    return std::ranges::fold_left(racks, 0.0, [&](double sum, const RackCapacity& rack) {
      return sum + compute_rack_load(rack, level);
    });
  });
  std::vector<std::vector<double>> loads;
  for (const RackCapacity& rack : racks) {
    const double rack_level = find_level(max_level, compute_rack_load(rack, cluster_level),
                                         [&](double level) { return compute_free_load(rack, level); });
    for (double& load : loads.emplace_back(rack.node_capacities)) {
      load = std::min(rack_level * load, max_node_load);
    }
  }
  return loads;
}

}  // namespace tabletdb::topology
