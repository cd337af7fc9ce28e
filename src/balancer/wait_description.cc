#include "balancer/wait_description.h"

#include <map>
#include <ranges>

#include "balancer/schedule_planner.h"
#include "topology/loss_markers.h"

namespace tabletdb::balancer {

namespace {

// A node this far below its target is worth waiting for, as a fraction of its capacity.
constexpr double significant_deficit = 0.03;

using NodeCounts = std::map<NodeId, std::size_t>;

// The node with the highest count. REQUIRES: `counts` is not empty.
std::string describe_busiest_node(const PlanDraft& draft, const NodeCounts& counts) {
  const auto& [node, count] = *std::ranges::max_element(counts, {}, &NodeCounts::value_type::second);
  // A tablet's record can reach the view before the record of one of its nodes.
  const topology::NodeRecord* record = draft.input.topology.find_node(node);
  return fmt::format("node {} ({})", record != nullptr ? record->name : fmt::format("{}", node), count);
}

std::string describe_moves(const PlanDraft& draft) {
  NodeCounts sources;
  NodeCounts destinations;
  for (const ActiveMove& move : draft.plan.moves) {
    if (!is_regrouping_move(draft, move.tablet)) {
      ++sources[move.tablet.replicas[move.tablet.move->slot].node];
      ++destinations[move.tablet.move->destination.node];
    }
  }
  if (sources.empty()) {
    return "";
  }
  const bool is_throttled = draft.input.topology.get_cluster().background_work.stream_bytes_per_second > 0;
  return fmt::format("; the most moves are from {} and to {}{}", describe_busiest_node(draft, sources),
                     describe_busiest_node(draft, destinations),
                     is_throttled ? ", under `throttle --stream`" : "");
}

std::string describe_splits(const PlanDraft& draft) {
  NodeCounts unready_counts;
  for (const TabletModel& tablet : draft.model.tablets) {
    if (tablet.record->is_splitting && tablet.is_intact && !tablet.record->move) {
      // The plan can have added a slot to the model.
      for (const auto& [location, replica] :
           std::views::zip(tablet.record->replicas, tablet.get_replicas())) {
        if (!replica.is_split_ready) {
          ++unready_counts[location.node];
        }
      }
    }
  }
  if (unready_counts.empty()) {
    return "";
  }
  const auto& settings = draft.input.topology.get_cluster().background_work;
  std::string_view limit;
  if (settings.is_compaction_paused) {
    limit = ", and compaction is paused";
  } else if (settings.compaction_bytes_per_second > 0) {
    limit = ", under `throttle --compaction`";
  }
  return fmt::format("; the most split compactions are due on {}{}",
                     describe_busiest_node(draft, unready_counts), limit);
}

std::string describe_work_in_flight(const PlanDraft& draft) {
  const std::size_t move_count = std::ranges::count_if(
      draft.plan.moves, [&](const ActiveMove& move) { return !is_regrouping_move(draft, move.tablet); });
  if (move_count + draft.split_count + draft.merge_count + draft.rebuild_count == 0) {
    return "";
  }
  return fmt::format("{} moves and {} splits{}{} in flight{}{}", move_count, draft.split_count,
                     draft.merge_count > 0 ? fmt::format(" and {} merges", draft.merge_count) : "",
                     draft.rebuild_count > 0 ? fmt::format(" and {} rebuilds", draft.rebuild_count) : "",
                     describe_moves(draft), describe_splits(draft));
}

}  // namespace

std::string describe_wait(const PlanDraft& draft, bool has_withheld_moves) {
  if (!draft.data_loss_reason.empty()) {
    return draft.data_loss_reason;
  }
  for (const NodeModel& node : draft.model.nodes) {
    if (!node.is_reachable && !node.is_excluded) {
      return fmt::format("node {} to report its load", node.record->name);
    }
  }
  if (std::string work = describe_work_in_flight(draft); !work.empty()) {
    return work;
  }
  const auto is_background = [&](const topology::TabletChange& change) {
    return is_regrouping_move(draft, change.replacements.front());
  };
  if (!std::ranges::all_of(draft.plan.changes, is_background)) {
    return fmt::format("{} changes of tablet records", draft.plan.changes.size());
  }
  if (draft.input.history.has_backoff(draft.input.now)) {
    return "the retry of aborted moves";
  }
  if (!draft.blocked_reason.empty()) {
    return draft.blocked_reason;
  }
  if (has_withheld_moves) {
    return "the balancer to be resumed: it is paused, and the cluster is not balanced";
  }
  if (!draft.input.is_node_set_stable) {
    return "further new nodes to register";
  }
  for (const NodeModel& node : draft.model.nodes) {
    const double deficit = node.target.bytes - node.load.bytes;
    if (node.is_eligible() && deficit > significant_deficit * node.capacity &&
        deficit > node.admissible_bytes) {
      return fmt::format("free disk space on node {}", node.record->name);
    }
  }
  for (const TabletModel& tablet : draft.model.tablets) {
    if (tablet.record->is_repair_required() ||
        tablet.record->repair_time == topology::rolled_back_repair_time ||
        draft.model.tables[tablet.table].record->is_floor_repair_due) {
      return fmt::format("the repair of {}", draft.model.describe_tablet(tablet));
    }
  }
  return draft.plan.schedule.is_regrouping ? "" : draft.model.missing_report;
}

}  // namespace tabletdb::balancer
