#include "balancer/schedule_planner.h"

#include <ranges>

#include <boost/container_hash/hash.hpp>

#include "balancer/balance_scheduler.h"
#include "balancer/load_targets.h"
#include "balancer/regroup_scheduler.h"

namespace tabletdb::balancer {

namespace {

constexpr Duration min_schedule_check_interval = 1s;
constexpr Duration schedule_check_interval_per_tablet = 30us;
// A schedule is replaced when it would leave a node this much further from its target than at first, as a
// fraction of the node's capacity.
constexpr double max_schedule_drift = 0.015;

std::size_t compute_membership_hash(const ClusterModel& model) {
  std::size_t hash = 0;
  for (const NodeModel& node : model.nodes) {
    boost::hash_combine(hash, std::tuple(node.record->id, node.record->state, node.domain.rack,
                                         node.shards.size(), node.record->capacity_bytes, node.is_counted));
  }
  for (const TableModel& table : model.tables) {
    boost::hash_combine(hash,
                        std::tuple(table.record->schema.id, table.is_serving(), table.replication_factor));
  }
  return hash;
}

Task<> load_moves(ClusterModel& model, std::span<const ScheduledMove> moves) {
  for (std::uint32_t index = 0; index < model.tablets.size() && !moves.empty(); ++index) {
    const TabletModel& tablet = model.tablets[index];
    const std::pair position(tablet.table, tablet.range.get_first_token());
    while (!moves.empty() &&
           std::pair(moves.front().table, moves.front().range.get_last_token()) < position) {
      moves = moves.subspan(1);
    }
    for (const ScheduledMove& move : moves) {
      if (move.table != tablet.table || !move.range.contains(tablet.range)) {
        break;
      }
      for (std::uint8_t slot = 0; slot < tablet.replica_count; ++slot) {
        if (tablet.replicas[slot].get_shard() == move.source) {
          model.schedule_move({index, slot}, move.destination);
        }
      }
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
}

// Lists the scheduled moves in their source nodes and, if it has none, in the schedule. Aborts the stalled
// moves that block them.
Task<> index_moves(PlanDraft& draft) {
  ClusterModel& model = draft.model;
  MoveSchedule& schedule = draft.plan.schedule;
  std::vector<ScheduledMove> moves;
  for (std::uint32_t index = 0; index < model.tablets.size() && model.scheduled_move_count > 0; ++index) {
    TabletModel& tablet = model.tablets[index];
    for (std::uint8_t slot = 0; slot < tablet.replica_count; ++slot) {
      const ReplicaModel& replica = tablet.replicas[slot];
      if (const auto destination = replica.scheduled_destination) {
        model.nodes[replica.domain.node].scheduled_replicas.push_back(
            {{index, slot}, *destination, replica.shard, replica.is_retry});
        ++model.nodes[destination->node].scheduled_arrival_count;
        if (tablet.has_stalled_move && !std::exchange(tablet.should_abort_move, true)) {
          draft.edit_tablet(tablet).move.reset();
        }
        if (!schedule.moves) {
          moves.push_back({tablet.table, tablet.range, replica.get_shard(), *destination});
        }
      }
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
  if (!schedule.moves) {
    schedule.moves = std::make_shared<const std::vector<ScheduledMove>>(std::move(moves));
  }
}

// The destination of an aborted move still has the files that it has verified.
void schedule_retries(ClusterModel& model) {
  for (const auto& [replica, destination] : model.aborted_moves) {
    model.schedule_move(replica, destination);
    model.tablets[replica.tablet].replicas[replica.slot].is_retry = true;
  }
}

bool can_regroup(const PlanDraft& draft) {
  return !draft.input.topology.get_cluster().background_work.is_balancer_paused &&
         draft.model.is_fully_replicated && std::ranges::all_of(draft.model.nodes, [](const NodeModel& node) {
           return node.is_counted || node.record->is_removed();
         });
}

Task<> replace_schedule(PlanDraft& draft) {
  ClusterModel& model = draft.model;
  MoveSchedule& schedule = draft.plan.schedule;
  model.clear_scheduled_moves();
  schedule.moves.reset();
  schedule.is_regrouping = false;
  if (draft.input.now >= schedule.next_regroup_time && draft.plan.moves.empty() && can_regroup(draft) &&
      compute_scheduled_deviation(model) <= relief_margin) {
    schedule.next_regroup_time = draft.input.now + regroup_delay;
    schedule.is_regrouping = co_await schedule_regrouping(model);
    if (compute_scheduled_deviation(model) > relief_margin) {
      schedule.is_regrouping = false;
      model.clear_scheduled_moves();
    }
  }
  if (!schedule.is_regrouping) {
    schedule_retries(model);
    co_await schedule_balance(model);
  }
  schedule.deviation = compute_scheduled_deviation(model);
}

bool can_start_regrouping_move(const PlanDraft& draft, const NodeModel& source,
                               const ScheduledReplica& move) {
  constexpr double rounding_bytes = 1;
  const ClusterModel& model = draft.model;
  const NodeModel& destination = model.nodes[move.destination.node];
  // Some shard that has more to send than to receive always has a move to one that has not.
  if (destination.is_receiving || !destination.is_eligible() ||
      source.shards[move.source_shard].scheduled_load.bytes > rounding_bytes ||
      model.get_shard(move.destination).scheduled_load.bytes < -rounding_bytes ||
      !source.shards[move.source_shard].outgoing.is_open() ||
      !destination.can_receive(move.destination.shard)) {
    return false;
  }
  const TabletModel& tablet = model.tablets[move.replica.tablet];
  return tablet.is_movable &&
         (&source == &destination ||
          tablet.replicas[move.replica.slot].bytes <= destination.admissible_bytes) &&
         topology::is_allowed(model.check_placement(move.replica, destination.domain)) &&
         !draft.is_route_backed_off(source, destination);
}

}  // namespace

Task<> update_schedule(PlanDraft& draft) {
  ClusterModel& model = draft.model;
  const TimePoint now = draft.input.now;
  MoveSchedule& schedule = draft.plan.schedule = draft.input.history.get_schedule();
  const std::size_t membership_hash = compute_membership_hash(model);
  if (schedule.membership_hash != membership_hash || (schedule.is_regrouping && !can_regroup(draft))) {
    schedule = {.membership_hash = membership_hash, .next_regroup_time = now + regroup_delay};
  }
  if (schedule.moves) {
    co_await load_moves(model, *schedule.moves);
    if (!schedule.is_regrouping) {
      schedule_retries(model);
    }
  }
  if (!schedule.moves || now >= schedule.next_check_time) {
    schedule.next_check_time =
        now + std::max<Duration>(min_schedule_check_interval,
                                 schedule_check_interval_per_tablet * model.tablets.size());
    co_await assign_targets(model, &Load::bytes, LeavingLoad::all);
    const bool is_in_use =
        !draft.plan.moves.empty() || draft.input.history.has_recent_commit(now) || !model.is_fully_replicated;
    if (!schedule.moves || !is_in_use ||
        compute_scheduled_deviation(model) > schedule.deviation + max_schedule_drift) {
      co_await assign_targets(model, &Load::ring_share, LeavingLoad::all);
      co_await replace_schedule(draft);
    }
  }
  co_await index_moves(draft);
}

Task<> plan_regrouping(PlanDraft& draft) {
  for (const NodeModel& source : draft.model.nodes) {
    for (const ScheduledReplica& move : source.scheduled_replicas) {
      if (source.is_sending || !source.is_eligible()) {
        break;
      }
      if (can_start_regrouping_move(draft, source, move)) {
        draft.add_move(move.replica, draft.model.nodes[move.destination.node], move.destination.shard);
      }
    }
    co_await maybe_yield();
  }
}

bool is_regrouping_move(const PlanDraft& draft, const topology::TabletRecord& tablet) {
  if (!draft.plan.schedule.is_regrouping || !tablet.move) {
    return false;
  }
  const std::vector<ScheduledMove>& moves = *draft.plan.schedule.moves;
  const auto get_end = [&](const ScheduledMove& move) {
    return std::pair(draft.model.tables[move.table].record->schema.id, move.range.get_last_token());
  };
  for (auto move = std::ranges::lower_bound(moves, std::pair(tablet.table, tablet.range.get_last_token()), {},
                                            get_end);
       move != moves.end() && get_end(*move).first == tablet.table && move->range.contains(tablet.range);
       ++move) {
    if (draft.model.nodes[move->destination.node].record->id == tablet.move->destination.node &&
        move->destination.shard == tablet.move->destination.shard) {
      return true;
    }
  }
  return false;
}

}  // namespace tabletdb::balancer
