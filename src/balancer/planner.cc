#include "balancer/planner.h"

#include <ranges>

#include "balancer/model_builder.h"
#include "balancer/move_planner.h"
#include "balancer/placement_planner.h"
#include "balancer/replication_planner.h"
#include "balancer/request_planner.h"
#include "balancer/resize_planner.h"
#include "balancer/schedule_planner.h"
#include "balancer/space_planner.h"
#include "balancer/wait_description.h"

namespace tabletdb::balancer {

namespace {

using topology::TabletRecord;

// Tablets are between one and two times the target, so a full shard has 70 to 135 replicas.
constexpr double target_tablets_per_shard_capacity = 150;

// Aborts a move, finishes a split, or clears what a finished merge or rebuild has left in the record.
void conclude_transition(PlanDraft& draft, TabletModel& tablet) {
  const TabletRecord& record = *tablet.record;
  draft.split_count += record.is_splitting && tablet.is_intact ? 1 : 0;
  if (record.move) {
    draft.plan.moves.push_back(
        {record, static_cast<std::uint64_t>(tablet.replicas[record.move->slot].bytes)});
    if (tablet.should_abort_move) {
      draft.edit_tablet(tablet).move.reset();
    }
  } else if (tablet.is_intact && tablet.is_reported &&
             (record.has_unmerged_replica() || record.is_data_loss_accepted)) {
    TabletRecord& replacement = draft.edit_tablet(tablet);
    replacement.is_data_loss_accepted = false;
    for (topology::ReplicaLocation& replica : replacement.replicas) {
      replica.merged_incarnation.reset();
    }
  } else if (tablet.is_split_ready) {
    draft.edit_tablet(tablet).is_splitting = false;
    std::vector<TabletRecord>& children = draft.plan.changes.back().replacements;
    children.resize(2, TabletRecord(children.front()));
    for (const auto& [side, child] : std::views::enumerate(children)) {
      child.range = record.range.get_child(side);
    }
  }
}

void start_move(PlanDraft& draft, ReplicaReference reference) {
  TabletModel& tablet = draft.model.tablets[reference.tablet];
  const ReplicaModel& replica = tablet.replicas[reference.slot];
  TabletRecord& record = draft.edit_tablet(tablet);
  ++record.version;
  record.is_splitting |= should_start_split(draft.model, tablet);
  record.move = {MoveId::generate(draft.random),
                 reference.slot,
                 {draft.model.nodes[replica.domain.node].record->id, replica.shard,
                  IncarnationId::generate(draft.random)}};
  draft.plan.moves.push_back({record, static_cast<std::uint64_t>(replica.bytes)});
}

// Returns false while relief has priority over all other moves.
Task<bool> plan_balance(PlanDraft& draft) {
  if (draft.plan.schedule.is_regrouping) {
    co_await plan_regrouping(draft);
    co_return true;
  }
  const bool is_balanced = co_await plan_moves(draft);
  if (is_balanced) {
    co_await plan_rack_repairs(draft);
    co_await plan_request_moves(draft);
  } else {
    draft.plan.schedule.next_regroup_time = draft.input.now + regroup_delay;
  }
  co_return is_balanced;
}

}  // namespace

Task<Plan> compute_plan(PlannerInput input, Random& random) {
  PlanDraft draft{input, random, co_await build_cluster_model(input)};
  for (const auto& [index, tablet] : std::views::enumerate(draft.model.tablets)) {
    conclude_transition(draft, tablet);
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
  co_await update_schedule(draft);
  co_await plan_replication(draft);
  co_await plan_drains(draft);
  co_await plan_evictions(draft);
  reserve_import_space(draft.model);
  co_await advance_merges(draft);
  const std::size_t requested_move_count = draft.moves.size();
  const bool is_balanced = co_await plan_balance(draft);
  const bool is_paused = input.topology.get_cluster().background_work.is_balancer_paused;
  const std::size_t move_count = is_paused ? requested_move_count : draft.moves.size();
  for (const auto& [index, move] : std::views::enumerate(draft.moves)) {
    if (std::cmp_less(index, move_count)) {
      start_move(draft, move);
    } else {
      draft.model.tablets[move.tablet].is_claimed = false;
    }
    co_await maybe_yield();
  }
  co_await start_resizes(draft, is_balanced && !is_paused);
  draft.plan.waiting_for = describe_wait(draft, move_count < draft.moves.size());
  co_return std::move(draft.plan);
}

double compute_mean_shard_capacity(const topology::Topology& topology) {
  double capacity = 0;
  double shard_count = 0;
  for (const topology::NodeRecord& node : topology.get_nodes() | std::views::values) {
    if (!node.is_removed()) {
      capacity += static_cast<double>(node.capacity_bytes);
      shard_count += node.shard_count;
    }
  }
  return capacity / std::max(shard_count, 1.0);
}

std::uint64_t compute_default_tablet_bytes(const topology::Topology& topology) {
  return static_cast<std::uint64_t>(compute_mean_shard_capacity(topology) /
                                    target_tablets_per_shard_capacity);
}

}  // namespace tabletdb::balancer
