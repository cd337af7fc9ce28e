#include "balancer/resize_planner.h"

#include <numeric>
#include <ranges>

namespace tabletdb::balancer {

namespace {

using topology::TabletRecord;

// Both relative to the table's target. A merged tablet has to quadruple before it splits again.
constexpr double split_size_ratio = 2;
constexpr double merge_size_ratio = 0.5;
// A tablet that is this many times denser than its table is one large partition, which no split divides.
constexpr double max_split_density_ratio = 2048;
// Likewise for one hot partition: requests split no tablet whose range is this many times below the mean.
constexpr double max_hot_range_ratio = 16;
constexpr std::size_t max_merge_candidate_count = 4096;

// Returns the upper sibling of a lower half, or null.
TabletModel* find_upper_sibling(ClusterModel& model, std::size_t index) {
  const TabletModel& lower = model.tablets[index];
  const TabletRange range = lower.record->range;
  if (range.depth == 0 || range.index % 2 != 0 || index + 1 == model.tablets.size()) {
    return nullptr;
  }
  TabletModel& upper = model.tablets[index + 1];
  return upper.table == lower.table && upper.record->range == range.get_parent().get_child(1) ? &upper
                                                                                              : nullptr;
}

// True if nothing but a move can delay a merge of the tablet.
bool can_merge(const ClusterModel& model, const TabletModel& tablet) {
  const TableModel& table = model.tables[tablet.table];
  return table.is_serving() && tablet.is_intact && tablet.replica_count == table.replication_factor &&
         !tablet.record->is_splitting && !tablet.record->has_unmerged_replica() &&
         !tablet.record->is_repair_required() &&
         std::ranges::all_of(tablet.get_replicas(), [&](const ReplicaModel& replica) {
           return model.nodes[replica.domain.node].is_eligible();
         });
}

class SiblingPair {
 public:
  SiblingPair(PlanDraft& draft, std::uint32_t lower_index)
      : draft_(draft),
        model_(draft.model),
        lower_index_(lower_index),
        lower_(model_.tablets[lower_index]),
        upper_(model_.tablets[lower_index + 1]) {}

  // Returns false if the request should be withdrawn.
  bool advance_merge() {
    if (lower_.record->is_splitting || upper_.record->is_splitting ||
        lower_.reported_bytes + upper_.reported_bytes >
            split_size_ratio * model_.tables[lower_.table].target_tablet_bytes) {
      return false;
    }
    if (!can_merge(model_, lower_) || !can_merge(model_, upper_)) {
      return true;
    }
    const bool is_idle = lower_.is_movable && upper_.is_movable && lower_.is_reported && upper_.is_reported;
    if (is_idle && !commit_merge() && !colocate_replica()) {
      return false;
    }
    ++draft_.merge_count;
    for (TabletModel* tablet : {&lower_, &upper_}) {
      tablet->is_claimed = true;
      tablet->is_movable = false;
    }
    return true;
  }

 private:
  struct Candidate {
    // A sibling that has begun to move goes on, so that the parent is on the replica group of the other.
    std::pair<bool, double> gain;
    ReplicaReference replica;
    const ReplicaModel* peer = nullptr;
  };

  bool commit_merge() {
    const std::optional<TabletRecord> parent = topology::merge_tablets(*lower_.record, *upper_.record);
    if (parent) {
      draft_.plan.changes.push_back({*lower_.record, {*parent}, *upper_.record});
    }
    return parent.has_value();
  }

  // Each move puts one more replica on the shard of a peer, and the placement rule always allows one of the
  // two siblings such a move. Returns false if none fits on its destination's disk.
  bool colocate_replica() {
    bool has_space = false;
    std::optional<Candidate> best;
    for (const auto [side, slot, peer_slot] : std::views::cartesian_product(
             std::views::iota(0U, 2U), std::views::iota(std::uint8_t{0}, lower_.replica_count),
             std::views::iota(std::uint8_t{0}, lower_.replica_count))) {
      const ReplicaReference reference{lower_index_ + side, slot};
      const TabletModel& sibling = side == 0 ? upper_ : lower_;
      const ReplicaModel& replica = model_.tablets[reference.tablet].replicas[slot];
      const ReplicaModel& peer = sibling.replicas[peer_slot];
      if (!can_join_peer(reference, sibling, peer)) {
        continue;
      }
      has_space = true;
      const std::pair gain(has_begun_to_join(model_.tablets[reference.tablet], sibling),
                           get_level(replica) - get_level(peer));
      if (draft_.can_start_move(replica.get_shard(), peer.get_shard()) && (!best || gain > best->gain)) {
        best = {gain, reference, &peer};
      }
    }
    if (best) {
      draft_.add_move(best->replica, model_.nodes[best->peer->domain.node], best->peer->shard);
    }
    return has_space;
  }

  [[nodiscard]] bool can_join_peer(ReplicaReference reference, const TabletModel& sibling,
                                   const ReplicaModel& peer) const {
    const ReplicaModel& replica = model_.tablets[reference.tablet].replicas[reference.slot];
    if (replica.domain.node == peer.domain.node) {
      return replica.shard != peer.shard;
    }
    const auto is_on_same_node = [&](const ReplicaModel& other) {
      return other.domain.node == replica.domain.node;
    };

    return std::ranges::none_of(sibling.get_replicas(), is_on_same_node) &&
           topology::is_allowed(model_.check_placement(reference, peer.domain)) &&
           replica.bytes <= model_.nodes[peer.domain.node].admissible_bytes;
  }

  // True if a replica of `tablet` has moved to a shard of `sibling`.
  [[nodiscard]] static bool has_begun_to_join(const TabletModel& tablet, const TabletModel& sibling) {
    return std::ranges::any_of(tablet.get_replicas(), [&](const ReplicaModel& replica) {
      return replica.has_moved &&
             std::ranges::contains(sibling.get_replicas(), replica.get_shard(), &ReplicaModel::get_shard);
    });
  }

  // The mean of the levels of the replica's node and shard, by the metric that balances the table.
  [[nodiscard]] double get_level(const ReplicaModel& replica) const {
    const Metric metric = model_.tables[lower_.table].is_small ? &Load::ring_share : &Load::bytes;
    const NodeModel& node = model_.nodes[replica.domain.node];
    return std::midpoint(node.load.*metric, node.shards[replica.shard].load.*metric * node.shards.size()) /
           node.capacity;
  }

  PlanDraft& draft_;
  ClusterModel& model_;
  std::uint32_t lower_index_;
  TabletModel& lower_;
  TabletModel& upper_;
};

bool is_merge_candidate(ClusterModel& model, std::size_t index) {
  const TabletModel& lower = model.tablets[index];
  const TableModel& table = model.tables[lower.table];
  const TabletModel* upper = find_upper_sibling(model, index);
  return upper != nullptr && !table.is_batch_log && lower.range.depth > table.initial_depth &&
         lower.reported_bytes + upper->reported_bytes < merge_size_ratio * table.target_tablet_bytes &&
         !lower.record->is_merge_requested && !lower.is_busy && !upper->is_busy && can_merge(model, lower) &&
         can_merge(model, *upper);
}

}  // namespace

bool should_start_split(const ClusterModel& model, const TabletModel& tablet) {
  const TableModel& table = model.tables[tablet.table];
  const TabletRecord& record = *tablet.record;
  const double max_bytes = split_size_ratio * table.target_tablet_bytes;
  const bool is_large = tablet.reported_bytes > max_bytes &&
                        table.bytes * tablet.ring_share * max_split_density_ratio > max_bytes;
  const bool is_hot = tablet.is_hot && tablet.ring_share * table.tablet_count * max_hot_range_ratio >= 2;
  // The batch log follows the number of shards, and never merges.
  const bool is_due = table.is_batch_log ? tablet.range.depth < table.initial_depth : is_large || is_hot;
  return is_due && table.is_serving() && tablet.is_intact && !record.is_splitting &&
         !record.has_unmerged_replica() && record.range.depth < TabletRange::max_depth;
}

Task<> advance_merges(PlanDraft& draft) {
  for (std::uint32_t index = 0; index < draft.model.tablets.size(); ++index) {
    TabletModel& tablet = draft.model.tablets[index];
    if (tablet.record->is_merge_requested &&
        (find_upper_sibling(draft.model, index) == nullptr || !SiblingPair(draft, index).advance_merge()) &&
        !tablet.is_claimed) {
      draft.edit_tablet(tablet).is_merge_requested = false;
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
}

Task<> start_resizes(PlanDraft& draft, bool may_merge) {
  ClusterModel& model = draft.model;
  const std::size_t max_split_count = draft.split_count + max_decisions_per_plan;
  const std::size_t max_merge_count = may_merge ? model.active_shard_count : 0;
  for (std::size_t index = 0; index < model.tablets.size(); ++index) {
    TabletModel& tablet = model.tablets[index];
    if (should_start_split(model, tablet)) {
      if (!tablet.is_claimed && draft.split_count < max_split_count) {
        draft.edit_tablet(tablet).is_splitting = true;
        ++draft.split_count;
      }
    } else if (draft.plan.merge_candidates.size() < max_merge_candidate_count &&
               is_merge_candidate(model, index)) {
      const TabletKey key =
          draft.plan.merge_candidates.emplace_back(tablet.record->table, tablet.record->range);
      if (draft.merge_count < max_merge_count && !tablet.is_claimed && tablet.is_reported &&
          model.tablets[index + 1].is_reported &&
          draft.input.history.get_merge_candidate_age(key, draft.input.now) >= merge_delay) {
        draft.edit_tablet(tablet).is_merge_requested = true;
        ++draft.merge_count;
      }
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
}

}  // namespace tabletdb::balancer
