#include "balancer/planner.h"

#include <ranges>

#include <boost/unordered/unordered_flat_set.hpp>

#include "balancer/move_planner.h"

namespace tabletdb::balancer {

namespace {

using topology::TabletRecord;

// Tablets are between one and two times the target, so a full shard has 70 to 135 replicas.
constexpr double target_tablets_per_shard_capacity = 150;
// A tablet that is this many times denser than its table is one large partition, which no split divides.
constexpr double max_split_density_ratio = 2048;
// Keeps a burst of split decisions from delaying the next moves.
constexpr std::size_t max_split_starts_per_plan = 1024;
// A node this far below its target is worth waiting for, as a fraction of its capacity.
constexpr double significant_deficit = 0.03;

class PlanBuilder {
 public:
  PlanBuilder(const ClusterModel& model, const PlannerInput& input)
      : model_(model), input_(input), default_tablet_bytes_(compute_default_tablet_bytes(input.topology)) {}

  // Aborts a move or finishes a split.
  void conclude_transition(const TabletModel& tablet) {
    const TabletRecord& record = *tablet.record;
    splitting_count_ += record.is_splitting ? 1 : 0;
    if (record.move) {
      plan_.moves.push_back({record, static_cast<std::uint64_t>(tablet.replicas[record.move->slot].bytes)});
      if (tablet.has_unreachable_move) {
        plan_.changes.push_back({record, {record}});
        plan_.changes.back().replacements[0].move.reset();
      }
    } else if (tablet.is_split_ready) {
      plan_.changes.push_back({record, {record, record}});
      for (const auto& [side, child] : std::views::enumerate(plan_.changes.back().replacements)) {
        child.range = record.range.get_child(side);
        child.is_splitting = false;
      }
    }
  }

  void start_move(ReplicaReference reference, Random& random) {
    const TabletModel& tablet = model_.tablets[reference.tablet];
    const ReplicaModel& replica = tablet.replicas[reference.slot];
    TabletRecord record = *tablet.record;
    ++record.version;
    record.is_splitting |= should_start_split(tablet);
    record.move = {
        MoveId::generate(random),
        reference.slot,
        {model_.nodes[replica.domain.node].record->id, replica.shard, IncarnationId::generate(random)}};
    plan_.changes.push_back({*tablet.record, {record}});
    plan_.moves.push_back({std::move(record), static_cast<std::uint64_t>(replica.bytes)});
    moved_tablets_.insert(reference.tablet);
  }

  // A moving tablet is left alone, because a change would conflict with the commit of its move.
  void start_split(std::uint32_t index) {
    const TabletModel& tablet = model_.tablets[index];
    if (split_start_count_ < max_split_starts_per_plan && should_start_split(tablet) &&
        !tablet.record->move && !moved_tablets_.contains(index)) {
      plan_.changes.push_back({*tablet.record, {*tablet.record}});
      plan_.changes.back().replacements[0].is_splitting = true;
      ++split_start_count_;
    }
  }

  Plan finish_plan(std::size_t withheld_move_count) {
    plan_.waiting_for = describe_wait(withheld_move_count);
    return std::move(plan_);
  }

 private:
  [[nodiscard]] bool should_start_split(const TabletModel& tablet) const {
    const TableModel& table = model_.tables[tablet.table];
    const std::uint64_t option = table.record->schema.options.target_tablet_bytes;
    const double max_bytes = 2 * static_cast<double>(option != 0 ? option : default_tablet_bytes_);
    return tablet.reported_bytes > max_bytes && table.record->state == topology::TableState::serving &&
           !tablet.record->is_splitting && tablet.record->range.depth < TabletRange::max_depth &&
           table.bytes * tablet.ring_share * max_split_density_ratio > max_bytes;
  }

  [[nodiscard]] std::string describe_wait(std::size_t withheld_move_count) const {
    for (const NodeModel& node : model_.nodes) {
      if (!node.is_reachable && !node.is_excluded) {
        return fmt::format("node {} to report its load", node.record->name);
      }
    }
    if (const std::size_t split_count = splitting_count_ + split_start_count_;
        !plan_.moves.empty() || split_count > 0) {
      return fmt::format("{} moves and {} splits in flight", plan_.moves.size(), split_count);
    }
    if (withheld_move_count > 0) {
      return "the balancer to be resumed: it is paused, and the cluster is not balanced";
    }
    if (!input_.is_node_set_stable) {
      return "further new nodes to register";
    }
    if (input_.history.has_backoff(input_.now)) {
      return "the retry of aborted moves";
    }
    for (const NodeModel& node : model_.nodes) {
      const double deficit = node.target.bytes - node.load.bytes;
      if (node.is_reachable && deficit > significant_deficit * node.capacity &&
          deficit > node.admissible_bytes) {
        return fmt::format("free disk space on node {}", node.record->name);
      }
    }
    return model_.missing_report;
  }

  const ClusterModel& model_;
  const PlannerInput& input_;
  std::uint64_t default_tablet_bytes_;
  Plan plan_;
  boost::unordered_flat_set<std::uint32_t> moved_tablets_;
  std::size_t splitting_count_ = 0;
  std::size_t split_start_count_ = 0;
};

}  // namespace

Task<Plan> compute_plan(PlannerInput input, Random& random) {
  ClusterModel model = co_await build_cluster_model(input);
  PlanBuilder builder(model, input);
  for (const TabletModel& tablet : model.tablets) {
    builder.conclude_transition(tablet);
    co_await maybe_yield();
  }
  const std::vector<ReplicaReference> moves = co_await plan_moves(model, input, random);
  const bool is_paused = input.topology.get_cluster().is_balancer_paused;
  for (const ReplicaReference move : moves | std::views::take(is_paused ? 0 : moves.size())) {
    builder.start_move(move, random);
    co_await maybe_yield();
  }
  for (std::uint32_t index = 0; index < model.tablets.size(); ++index) {
    builder.start_split(index);
    co_await maybe_yield();
  }
  co_return builder.finish_plan(is_paused ? moves.size() : 0);
}

double compute_mean_shard_capacity(const topology::Topology& topology) {
  double capacity = 0;
  double shard_count = 0;
  for (const topology::NodeRecord& node : topology.get_nodes() | std::views::values) {
    capacity += static_cast<double>(node.capacity_bytes);
    shard_count += node.shard_count;
  }
  return capacity / std::max(shard_count, 1.0);
}

std::uint64_t compute_default_tablet_bytes(const topology::Topology& topology) {
  return static_cast<std::uint64_t>(compute_mean_shard_capacity(topology) /
                                    target_tablets_per_shard_capacity);
}

}  // namespace tabletdb::balancer
