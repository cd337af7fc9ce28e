#include "balancer/load_targets.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "topology/load_distribution.h"

namespace tabletdb::balancer {

namespace {

struct Limits {
  [[nodiscard]] bool includes_load(const NodeModel& node) const {
    return node.is_counted || (leaving_load == LeavingLoad::all && !node.record->is_active());
  }

  LeavingLoad leaving_load;
  std::vector<topology::RackCapacity> racks;
  double max_node_load = 0;
  double max_empty_rack_load = 0;  // Every rack's max_load is relative to this until all tablets are added.
};

// Moves take a rack's replica count towards replica_count / rack_count, rounded either way, and never away.
void add_tablet_limits(const ClusterModel& model, const TabletModel& tablet, Metric metric, Limits& limits) {
  const std::size_t rack_count = std::max<std::size_t>(model.active_rack_count, 1);
  const std::size_t min_count = tablet.replica_count / rack_count;
  const std::size_t max_count = (tablet.replica_count + rack_count - 1) / rack_count;
  double mean_load = 0;
  for (std::size_t slot = 0; slot < tablet.replica_count; ++slot) {
    mean_load += model.get_load(tablet, slot).*metric / tablet.replica_count;
  }
  limits.max_node_load += mean_load;
  limits.max_empty_rack_load += mean_load * max_count;
  for (std::size_t slot = 0; slot < tablet.replica_count; ++slot) {
    const topology::FailureDomain domain = tablet.replicas[slot].domain;
    const std::size_t count = std::ranges::count(
        tablet.get_replicas(), domain.rack, [](const ReplicaModel& replica) { return replica.domain.rack; });
    const double load =
        limits.includes_load(model.nodes[domain.node]) ? model.get_load(tablet, slot).*metric : 0;
    topology::RackCapacity& rack = limits.racks[domain.rack];
    rack.min_load += load * std::min(count, min_count) / count;
    rack.max_load += load - (mean_load * std::min(count, max_count) / count);
  }
}

}  // namespace

Task<> assign_targets(ClusterModel& model, Metric metric, LeavingLoad leaving_load) {
  Limits limits{.leaving_load = leaving_load, .racks = std::vector<topology::RackCapacity>(model.rack_count)};
  for (const auto& [index, tablet] : std::views::enumerate(model.tablets)) {
    add_tablet_limits(model, tablet, metric, limits);
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
  double total_load = 0;
  for (const NodeModel& node : model.nodes) {
    if (node.is_counted) {
      limits.racks[node.domain.rack].node_capacities.push_back(node.capacity);
    }
    total_load += limits.includes_load(node) ? node.load.*metric : 0;
  }
  for (topology::RackCapacity& rack : limits.racks) {
    rack.max_load += limits.max_empty_rack_load;
  }
  const auto loads = topology::distribute_load(limits.racks, total_load, limits.max_node_load);
  std::vector<std::size_t> next_indexes(model.rack_count);
  for (NodeModel& node : model.nodes) {
    if (node.is_counted) {
      node.target.*metric = loads[node.domain.rack][next_indexes[node.domain.rack]++];
    }
  }
}

double compute_scheduled_deviation(const ClusterModel& model) {
  double deviation = 0;
  for (const NodeModel& node : model.nodes) {
    if (node.is_counted) {
      deviation = std::max(deviation, std::abs(node.get_unscheduled_excess(&Load::bytes)) / node.capacity);
    }
  }
  return deviation;
}

}  // namespace tabletdb::balancer
