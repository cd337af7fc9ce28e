#include "balancer/replication_planner.h"

#include <ranges>

#include "balancer/destination_selector.h"
#include "topology/loss_markers.h"

namespace tabletdb::balancer {

namespace {

using topology::ReplicaLocation;
using topology::ReplicaRole;
using topology::TabletRecord;

class ReplicationPlanner {
 public:
  explicit ReplicationPlanner(PlanDraft& draft) : draft_(draft), model_(draft.model) {}

  Task<> plan_replication() {
    std::vector<std::pair<int, std::uint32_t>> queue;  // The number of spare voters, and the tablet.
    for (const auto& [index, tablet] : std::views::enumerate(model_.tablets)) {
      const TableModel& table = model_.tables[tablet.table];
      if (table.is_serving() && (!tablet.is_intact || tablet.replica_count != table.replication_factor ||
                                 tablet.record->is_shrinking)) {
        count_rebuilds(tablet);
        queue.emplace_back(static_cast<int>(tablet.count_intact_voters()) -
                               static_cast<int>(tablet.record->get_required_source_count()),
                           index);
      }
      if (is_yield_due(index)) {
        co_await maybe_yield();
      }
    }
    std::ranges::sort(queue);
    selector_.emplace(model_, TransferKind::rebuild);
    const std::size_t max_change_count = draft_.plan.changes.size() + max_decisions_per_plan;
    for (const std::uint32_t index : queue | std::views::values) {
      TabletModel& tablet = model_.tablets[index];
      if (tablet.is_claimed || draft_.plan.changes.size() >= max_change_count) {
        continue;
      }
      if (tablet.is_intact) {
        change_slot_count(tablet);
      } else if (needs_loss_acceptance(tablet)) {
        draft_.data_loss_reason = fmt::format(
            "`tabletdb tablet accept-data-loss`: {} has lost a replica, which with consistency_floor ONE can "
            "have had the only copy of an acknowledged write",
            model_.describe_tablet(tablet));
      } else if (!drop_failed_slot(tablet)) {
        replace_slots(tablet);
      }
      co_await maybe_yield();
    }
  }

 private:
  [[nodiscard]] NodeModel& get_node(const ReplicaModel& replica) const {
    return model_.nodes[replica.domain.node];
  }

  // False if a rebuild would only wait for an unreachable source.
  [[nodiscard]] bool are_sources_reachable(const TabletModel& tablet) const {
    const std::size_t reachable_count =
        std::ranges::count_if(tablet.get_replicas(), [this](const ReplicaModel& replica) {
          return replica.is_intact() && get_node(replica).is_reachable;
        });
    return reachable_count >=
           std::min(tablet.record->get_required_source_count(), tablet.count_intact_voters());
  }

  // A rebuild that cannot progress takes no part of its shard's limit.
  void count_rebuilds(const TabletModel& tablet) {
    const bool has_sources = tablet.count_intact_voters() >= tablet.record->get_required_source_count() ||
                             tablet.record->is_data_loss_accepted;
    for (const ReplicaModel& replica : tablet.get_replicas()) {
      if (!replica.is_voter && !replica.is_failed && !replica.is_blocked && has_sources &&
          are_sources_reachable(tablet)) {
        ++get_node(replica).shards[replica.shard].rebuild_count;
        ++draft_.rebuild_count;
      }
    }
  }

  void set_blocked_reason(const TabletModel& tablet, std::string_view missing_resource) {
    if (draft_.blocked_reason.empty()) {
      draft_.blocked_reason = fmt::format("{} for {}", missing_resource, model_.describe_tablet(tablet));
    }
  }

  [[nodiscard]] bool needs_loss_acceptance(const TabletModel& tablet) const {
    return model_.tables[tablet.table].record->get_stored_floor() == Consistency::one &&
           !tablet.record->is_data_loss_accepted &&
           std::ranges::any_of(tablet.get_replicas(), [this](const ReplicaModel& replica) {
             return replica.is_voter && replica.is_failed && !get_node(replica).record->is_data_loss_accepted;
           });
  }

  // Above the replication factor, a slot without data is dropped rather than filled. The others have every
  // write that was acknowledged at QUORUM.
  bool drop_failed_slot(TabletModel& tablet) {
    const TabletRecord& record = *tablet.record;
    if (tablet.replica_count <= model_.tables[tablet.table].replication_factor) {
      return false;
    }
    if (record.replicas.back().role == ReplicaRole::joining) {
      draft_.edit_tablet(tablet).replicas.pop_back();
      return true;
    }
    // There may be no node on which to rebuild the slot of a removed one, so other failures do not keep it.
    const auto replicas = tablet.get_replicas();
    const std::size_t intact_count = tablet.count_intact_voters();
    const auto dropped = std::ranges::find_if(replicas, [&](const ReplicaModel& replica) {
      return get_node(replica).record->is_removed() ||
             (!replica.is_intact() && intact_count + 1 == replicas.size());
    });
    const bool lacks_sources = intact_count < record.get_required_source_count();
    if (record.is_repair_required() || dropped == replicas.end() ||
        (lacks_sources && !is_data_loss_accepted(tablet))) {
      return false;
    }
    // Its intact blocks can have the only copy of what a rolled-back replica has lost.
    if (dropped->is_corrupt && record.repair_time == topology::rolled_back_repair_time) {
      return false;
    }
    drop_slot(tablet, dropped - replicas.begin()).is_data_loss_accepted |= lacks_sources;
    return true;
  }

  [[nodiscard]] bool is_data_loss_accepted(const TabletModel& tablet) const {
    return tablet.record->is_data_loss_accepted ||
           std::ranges::any_of(tablet.get_replicas(), [this](const ReplicaModel& replica) {
             return get_node(replica).record->is_data_loss_accepted;
           });
  }

  void replace_slots(TabletModel& tablet) {
    TabletRecord record = *tablet.record;
    const std::size_t intact_count = tablet.count_intact_voters();
    if (intact_count < record.get_required_source_count()) {
      record.is_data_loss_accepted = is_data_loss_accepted(tablet);
      if (!record.is_data_loss_accepted) {
        draft_.data_loss_reason = fmt::format(
            "`tabletdb tablet accept-data-loss`: {} has {} intact replicas, but a rebuild that loses no "
            "acknowledged write needs {}",
            model_.describe_tablet(tablet), intact_count, record.get_required_source_count());
        return;
      }
    }
    if (!are_sources_reachable(tablet)) {
      set_blocked_reason(tablet, "a reachable source of the rebuild");
      return;
    }
    for (std::size_t slot = 0; slot < tablet.replica_count; ++slot) {
      const ReplicaModel& replica = tablet.replicas[slot];
      if (replica.is_corrupt) {
        set_blocked_reason(tablet,
                           fmt::format("node {} to replace a damaged file", get_node(replica).record->name));
      } else if (replica.is_failed || replica.is_blocked ||
                 (!replica.is_voter && !get_node(replica).is_available())) {
        const ReplicaRole role = replica.is_voter ? ReplicaRole::rebuilding : record.replicas[slot].role;
        record.replicas[slot] = place_replica(tablet, slot, role).value_or(record.replicas[slot]);
      }
    }
    if (record != *tablet.record) {
      draft_.edit_tablet(tablet) = std::move(record);
    }
  }

  // The node that has lost the replica, or the successor of a removed node.
  [[nodiscard]] NodeModel* find_preferred_node(const ReplicaModel& replica) const {
    NodeModel& node = get_node(replica);
    NodeModel* preferred = node.successor ? &model_.nodes[*node.successor] : &node;
    return replica.is_failed && preferred->is_available() ? preferred : nullptr;
  }

  // admissible_bytes counts a running transfer twice once it has reserved its space. Rebuilds that went
  // elsewhere for that reason would fill other nodes until they refuse writes.
  [[nodiscard]] static bool may_fit_after_rebuilds(const NodeModel& node, double byte_count) {
    return node.load.bytes + byte_count <= node.stream_limit_bytes &&
           std::ranges::any_of(node.shards, [](const ShardModel& shard) { return shard.rebuild_count > 0; });
  }

  // A node with as many shards as its predecessor takes over their loads and replica groups.
  [[nodiscard]] ShardIndex select_shard(const TabletModel& tablet, std::size_t slot,
                                        const NodeModel& node) const {
    if (slot < tablet.replica_count && find_preferred_node(tablet.replicas[slot]) == &node &&
        get_node(tablet.replicas[slot]).shards.size() == node.shards.size()) {
      return tablet.replicas[slot].shard;
    }
    if (const auto scheduled = tablet.replicas[slot].scheduled_destination;
        scheduled && scheduled->node == node.domain.node) {
      return scheduled->shard;
    }
    return find_open_shard(node, TransferKind::rebuild)
        .value_or(std::ranges::min_element(node.shards, {}, &ShardModel::load) - node.shards.begin());
  }

  // Returns a new location for `slot`, which is replica_count for an added one.
  std::optional<ReplicaLocation> place_replica(TabletModel& tablet, std::size_t slot, ReplicaRole role) {
    const FailureDomains others = tablet.list_other_domains(slot);
    const std::optional<std::size_t> peer_count = selector_->count_min_rack_peers(others);
    if (!peer_count) {
      set_blocked_reason(tablet, "a node that can take one more replica");
      return std::nullopt;
    }
    const bool is_added = slot == tablet.replica_count;
    const double byte_count = tablet.replicas[is_added ? 0 : slot].bytes;
    NodeModel* node = is_added ? nullptr : find_preferred_node(tablet.replicas[slot]);
    if (node != nullptr && topology::count_rack_peers(others, node->domain) != peer_count) {
      node = nullptr;
    }
    const bool lacks_space = node != nullptr && node->is_reachable && byte_count > node->admissible_bytes;
    const bool awaits_space = lacks_space && may_fit_after_rebuilds(*node, byte_count);
    if (node == nullptr || (lacks_space && !awaits_space)) {
      node = is_added ? nullptr : selector_->find_scheduled_node(tablet, slot);
      node = node != nullptr ? node : selector_->select_node(others, *peer_count, byte_count);
    }
    const auto fits_once_idle = [&](const NodeModel& candidate) {
      return candidate.is_eligible() && byte_count <= candidate.admissible_bytes &&
             topology::count_rack_peers(others, candidate.domain) == peer_count;
    };
    if (node == nullptr && !is_added && std::ranges::none_of(model_.nodes, fits_once_idle)) {
      const auto fits_with_margin = [&](const NodeModel& candidate) {
        return byte_count <= candidate.admissible_bytes + candidate.rebuild_margin_bytes;
      };
      node = selector_->select_node(others, *peer_count, std::numeric_limits<double>::lowest(),
                                    fits_with_margin);
    }
    std::optional<ShardIndex> shard;
    if (node != nullptr) {
      const ShardIndex index = select_shard(tablet, slot, *node);
      // Also while the preferred node is busy, so that moves do not fill it meanwhile.
      model_.assign_replica(tablet, slot, *node, index);
      if (node->is_reachable && !awaits_space && node->shards[index].rebuild_count < max_rebuilds_per_shard) {
        shard = index;
      }
    }
    if (node == nullptr) {
      const bool is_blocked = !is_added && tablet.replicas[slot].is_blocked;
      draft_.request_space({others, *peer_count, byte_count,
                            is_blocked ? std::optional(tablet.replicas[slot].domain.node) : std::nullopt});
    }
    if (!shard) {
      set_blocked_reason(tablet, "a reachable node with free disk space");
      return std::nullopt;
    }
    ++node->shards[*shard].rebuild_count;
    ++draft_.rebuild_count;
    selector_->update_node(*node);
    return ReplicaLocation{.node = node->record->id,
                           .shard = *shard,
                           .incarnation = IncarnationId::generate(draft_.random),
                           .role = role};
  }

  // A shrinking tablet needs two replicas for each request, whatever its consistency_floor.
  [[nodiscard]] bool should_suspend_shrinking(const TabletModel& tablet) const {
    return model_.tables[tablet.table].record->schema.options.consistency_floor == Consistency::one &&
           !std::ranges::all_of(tablet.get_replicas(), [this](const ReplicaModel& replica) {
             return get_node(replica).is_reachable;
           });
  }

  void change_slot_count(TabletModel& tablet) {
    const TabletRecord& record = *tablet.record;
    const std::size_t replication_factor = model_.tables[tablet.table].replication_factor;
    if (record.is_shrinking &&
        (tablet.replica_count <= replication_factor || should_suspend_shrinking(tablet))) {
      draft_.edit_tablet(tablet).is_shrinking = false;
    } else if (record.is_repair_required() || record.has_unmerged_replica()) {
      set_blocked_reason(tablet, "the repair or merge that precedes a change of the replication factor");
    } else if (tablet.replica_count < replication_factor) {
      add_slot(tablet);
    } else if (!tablet.is_reported) {
      set_blocked_reason(tablet, "reports from all replicas");
    } else if (!record.is_shrinking) {
      TabletRecord& replacement = draft_.edit_tablet(tablet);
      replacement.is_shrinking = true;
      replacement.required_repair_version = record.version + 1;
    } else {
      drop_slot(tablet, select_surplus_slot(tablet));
    }
  }

  void add_slot(TabletModel& tablet) {
    if (!are_sources_reachable(tablet)) {
      set_blocked_reason(tablet, "a reachable source of the new replica");
    } else if (const auto location = place_replica(tablet, tablet.replica_count, ReplicaRole::joining)) {
      draft_.edit_tablet(tablet).replicas.push_back(*location);
    }
  }

  // In the rack that has the most replicas; there, on a leaving node or else on the fullest.
  [[nodiscard]] std::size_t select_surplus_slot(const TabletModel& tablet) const {
    return std::ranges::max(std::views::iota(0UZ, std::size_t{tablet.replica_count}), {},
                            [&](std::size_t slot) {
                              const NodeModel& node = get_node(tablet.replicas[slot]);
                              return std::tuple(tablet.count_rack_peers(slot), !node.record->is_active(),
                                                node.get_byte_level(), node.load.ring_share);
                            });
  }

  TabletRecord& drop_slot(TabletModel& tablet, std::size_t slot) {
    TabletRecord& record = draft_.edit_tablet(tablet);
    record.replicas.erase(record.replicas.begin() + slot);
    record.required_repair_version = record.version + 1;
    record.is_shrinking = record.replicas.size() > model_.tables[tablet.table].replication_factor;
    model_.account_replica(tablet, slot, -1);
    tablet.replicas[slot] = tablet.replicas[--tablet.replica_count];
    return record;
  }

  PlanDraft& draft_;
  ClusterModel& model_;
  std::optional<DestinationSelector> selector_;  // Created once the rebuilds in flight are counted.
};

}  // namespace

Task<> plan_replication(PlanDraft& draft) {
  ReplicationPlanner planner(draft);
  co_await planner.plan_replication();
}

}  // namespace tabletdb::balancer
