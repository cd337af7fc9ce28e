#include "balancer/space_planner.h"

#include <cmath>
#include <ranges>

#include "balancer/placement_planner.h"

namespace tabletdb::balancer {

namespace {

constexpr std::size_t max_candidate_count = 4;
// Used space beyond the live bytes and this fraction of the capacity is held by a backup or by a reservation.
// Evictions would not free it.
constexpr double max_overhead_fraction = 0.1;
// The logs and a split compaction fit while the live bytes exceed the stream limit by less than this fraction
// of the capacity.
constexpr double split_excess_fraction = 0.01;

// True if its free space is about to change, or if its reports still list a replica that has left.
// REQUIRES: node.is_reachable.
bool has_transfer(const NodeModel& node) {
  std::size_t reported_count = 0;
  std::size_t rebuild_count = 0;
  for (const ShardModel& shard : node.shards) {
    reported_count += shard.status->report->load.replicas.size();
    rebuild_count += shard.rebuild_count;
  }
  return node.is_sending || node.is_receiving || rebuild_count > 0 || reported_count > node.location_count;
}

bool is_held_by_backup(const NodeModel& node, double missing_bytes) {
  return missing_bytes <= node.used_bytes - node.load.bytes - (max_overhead_fraction * node.capacity);
}

class SpacePlanner {
 public:
  explicit SpacePlanner(PlanDraft& draft)
      : draft_(draft), model_(draft.model), selector_(model_, TransferKind::move) {}

  Task<> plan_evictions() {
    for (NodeModel& node : model_.nodes) {
      node.admissible_bytes -= node.restore_bytes;
    }
    for (const SpaceRequest& request : draft_.space_requests) {
      const bool is_served = co_await serve_request(request);
      if (is_served) {
        break;
      }
    }
    for (const NodeModel& node : model_.nodes) {
      if (node.restore_bytes > 0 && node.admissible_bytes < 0 && node.is_eligible() && !has_transfer(node) &&
          !is_held_by_backup(node, -node.admissible_bytes)) {
        co_await evict_replica(node, -node.admissible_bytes);
      }
    }
    for (const std::uint32_t index : list_splitting_nodes()) {
      const NodeModel& node = model_.nodes[index];
      const double excess_bytes =
          node.load.bytes - node.stream_limit_bytes - (split_excess_fraction * node.capacity);
      if (node.is_eligible() && excess_bytes > 0 && !has_transfer(node)) {
        co_await evict_replica(node, excess_bytes);
      }
    }
  }

 private:
  [[nodiscard]] std::set<std::uint32_t> list_splitting_nodes() const {
    std::set<std::uint32_t> nodes;
    for (std::size_t index = 0; draft_.split_count > 0 && index < model_.tablets.size(); ++index) {
      const TabletModel& tablet = model_.tablets[index];
      for (std::size_t slot = 0;
           tablet.record->is_splitting && !tablet.is_split_ready && slot < tablet.replica_count; ++slot) {
        const NodeModel& node = model_.nodes[tablet.replicas[slot].domain.node];
        if (node.admissible_bytes < 0) {
          nodes.insert(node.domain.node);
        }
      }
    }
    return nodes;
  }

  static double get_new_bytes(const SpaceRequest& request, const NodeModel& node) {
    return request.current_node == node.domain.node ? 0 : request.bytes;
  }

  // The nodes that could take the replica after evictions, by the bytes that they lack.
  [[nodiscard]] std::set<std::pair<double, std::uint32_t>> list_candidates(
      const SpaceRequest& request) const {
    double free_bytes = 0;
    for (const NodeModel& node : model_.nodes) {
      free_bytes += node.is_eligible() ? std::max(node.admissible_bytes, 0.0) : 0;
    }
    std::set<std::pair<double, std::uint32_t>> candidates;
    for (const NodeModel& node : model_.nodes) {
      const std::optional<std::size_t> peer_count = topology::count_rack_peers(request.others, node.domain);
      const double missing_bytes = get_new_bytes(request, node) - node.admissible_bytes;
      const double overhead_bytes = node.used_bytes - node.load.bytes;
      const bool can_evict = missing_bytes <= free_bytes - std::max(node.admissible_bytes, 0.0) &&
                             request.bytes + overhead_bytes <= node.stream_limit_bytes &&
                             !is_held_by_backup(node, missing_bytes);
      if (node.is_eligible() && peer_count && *peer_count <= request.max_peer_count &&
          (missing_bytes <= 0 || can_evict)) {
        candidates.emplace(missing_bytes, node.domain.node);
      }
    }
    return candidates;
  }

  // Returns false if no node is getting closer to the space. The choice is stable from plan to plan, because
  // each eviction makes the best candidate better.
  Task<bool> serve_request(const SpaceRequest& request) {
    for (const auto& [missing_bytes, index] :
         list_candidates(request) | std::views::take(max_candidate_count)) {
      NodeModel& node = model_.nodes[index];
      if (missing_bytes <= 0) {
        co_return true;  // The node is only busy.
      }
      node.admissible_bytes -= get_new_bytes(request, node);
      if (has_transfer(node)) {
        co_return true;
      }
      const bool has_evicted = co_await evict_replica(node, missing_bytes);
      if (has_evicted) {
        co_return true;
      }
    }
    co_return false;
  }

  // Prefers the smallest replica that is enough, and then the largest. REQUIRES: node.admissible_bytes < 0,
  // so that no other eviction refills it.
  Task<bool> evict_replica(const NodeModel& node, double missing_bytes) {
    const double max_bytes =
        std::ranges::max(model_.nodes | std::views::transform([](const NodeModel& other) {
                           return other.is_eligible() ? other.admissible_bytes : 0;
                         }));
    const auto get_bytes = [&](ReplicaReference replica) {
      return model_.tablets[replica.tablet].replicas[replica.slot].bytes;
    };
    std::vector<ReplicaReference> replicas;
    for (const ShardModel& shard : node.shards) {
      std::ranges::copy_if(shard.replicas, std::back_inserter(replicas), [&](ReplicaReference replica) {
        return shard.outgoing.is_open() && model_.tablets[replica.tablet].is_movable &&
               get_bytes(replica) > 0 && get_bytes(replica) <= max_bytes;
      });
    }
    std::ranges::stable_sort(replicas, {}, [&](ReplicaReference replica) {
      return std::pair(get_bytes(replica) < missing_bytes, std::abs(get_bytes(replica) - missing_bytes));
    });
    for (const ReplicaReference replica : replicas) {
      const std::size_t peer_limit = model_.tablets[replica.tablet].count_rack_peers(replica.slot) + 1;
      if (move_to_best_rack(draft_, selector_, replica, peer_limit) == MoveResult::planned) {
        co_return true;
      }
      co_await maybe_yield();
    }
    co_return false;
  }

  PlanDraft& draft_;
  ClusterModel& model_;
  DestinationSelector selector_;
};

}  // namespace

Task<> plan_evictions(PlanDraft& draft) {
  SpacePlanner planner(draft);
  co_await planner.plan_evictions();
}

void reserve_import_space(ClusterModel& model) {
  struct TableImports {
    double filled_bytes = 0;
    double filled_count = 0;
    std::vector<std::uint32_t> pending_nodes;  // Once for each empty replica.
  };
  std::map<std::size_t, TableImports> imports_by_table;
  for (const TabletModel& tablet : model.tablets) {
    if (model.tables[tablet.table].record->state != topology::TableState::restoring) {
      continue;
    }
    TableImports& imports = imports_by_table[tablet.table];
    for (const ReplicaModel& replica : tablet.get_replicas()) {
      if (replica.bytes > 0) {
        imports.filled_bytes += replica.bytes;
        ++imports.filled_count;
      } else if (!replica.is_failed) {
        imports.pending_nodes.push_back(replica.domain.node);
      }
    }
  }
  for (const TableImports& imports : imports_by_table | std::views::values) {
    for (const std::uint32_t node : imports.pending_nodes) {
      model.nodes[node].admissible_bytes -= imports.filled_bytes / std::max(imports.filled_count, 1.0);
    }
  }
}

}  // namespace tabletdb::balancer
