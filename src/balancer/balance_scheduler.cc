#include "balancer/balance_scheduler.h"

#include <cmath>
#include <limits>
#include <ranges>

#include "balancer/load_targets.h"
#include "balancer/replica_groups.h"
#include "base/prefetch.h"

namespace tabletdb::balancer {

namespace {

// If filling one node after another leaves load that the placement rule allows nowhere, all nodes and groups
// advance together in this many steps instead. That creates more groups.
constexpr int interleaved_step_count = 16;
// Sweeps that correct the rounding errors of the shards, with one tablet of each group.
constexpr int max_correction_sweep_count = 32;
// A sweep leaves a group after this many tablets in a row have found no destination.
constexpr int max_unplaced_tablet_count = 8;

class BalanceScheduler {
 public:
  explicit BalanceScheduler(ClusterModel& model)
      : model_(model), shards_(model.shard_keys.size()), rack_excesses_(model.rack_count) {}

  Task<> schedule_moves(int step_count) {
    for (const NodeModel& node : model_.nodes) {
      for (const Metric metric : {&Load::bytes, &Load::ring_share}) {
        rack_excesses_[node.domain.rack].*metric += node.get_unscheduled_excess(metric);
      }
    }
    for (const auto& [index, tablet] : std::views::enumerate(model_.tablets)) {
      add_peers(tablet);
      if (is_yield_due(index)) {
        co_await maybe_yield();
      }
    }
    // Small tables come first, because their moves also change the bytes.
    co_await schedule_metric(&Load::ring_share, step_count);
    co_await schedule_metric(&Load::bytes, step_count);
  }

  void undo_moves() {
    for (const ReplicaReference replica : scheduled_replicas_) {
      model_.schedule_move(replica, std::nullopt);
    }
  }

 private:
  enum class Sweep : std::uint8_t {
    by_shard,
    correction,
    stalled_moves,  // Also takes the tablets whose move must be aborted for that.
  };

  struct ShardState {
    // The number of common tablets, by the index of a peer whose node has load to receive.
    boost::unordered_flat_map<std::uint32_t, std::uint32_t> receiving_peers;
    std::optional<ShardKey> last_destination;
  };

  struct SourceGroup {
    ReplicaGroup shards;  // Before the first sweep.
    std::vector<std::uint32_t> tablets;
    double min_load = 0;  // No replica of the tablets has less.
  };

  // A replica that needs a destination.
  struct Request {
    const TabletModel& tablet;
    const NodeModel& source;
    Load load;
    FailureDomains others;  // Of the tablet's other replicas, after their scheduled moves.
    ReplicaGroup anchors;   // The shards of those that have no further move to choose.
  };

  Task<> schedule_metric(Metric metric, int step_count) {
    metric_ = metric;
    initial_excesses_.clear();
    receivers_.clear();
    bool is_balanced = true;
    for (const NodeModel& node : model_.nodes) {
      const double excess = initial_excesses_.emplace_back(node.get_unscheduled_excess(metric));
      is_balanced &= std::abs(excess) <= (node.is_counted ? get_tolerance(node, metric) : 0);
      if (excess < 0 && node.is_counted) {
        receivers_.push_back(&node);
      }
    }
    if (is_balanced) {
      co_return;
    }
    const std::vector<SourceGroup> groups = co_await list_source_groups();
    // A small table can have all the requests, and the pass for ring shares has spread it. Its replicas would
    // fill every gap that large tablets leave, so they move for bytes only if those do not suffice.
    keeps_small_tables_ = metric == &Load::bytes;
    co_await schedule_groups(groups, step_count);
    if (std::exchange(keeps_small_tables_, false) &&
        compute_scheduled_deviation(model_) > 2 * byte_tolerance) {
      co_await schedule_groups(groups, step_count);
    }
  }

  Task<> schedule_groups(const std::vector<SourceGroup>& groups, int step_count) {
    for (int step = 1; step <= step_count; ++step) {
      withheld_fraction_ = 1 - (static_cast<double>(step) / step_count);
      co_await sweep_groups(groups, Sweep::by_shard);
    }
    bool has_progress = true;
    for (int count = 0; has_progress && count < max_correction_sweep_count; ++count) {
      has_progress = co_await sweep_groups(groups, Sweep::correction);
    }
    if (std::ranges::any_of(model_.nodes, &NodeModel::is_stalled)) {
      co_await sweep_groups(groups, Sweep::stalled_moves);
    }
  }

  // The groups that have begun to move come first, so that they are completed.
  Task<std::vector<SourceGroup>> list_source_groups() {
    const auto is_source = [this](const ReplicaModel& replica) {
      return initial_excesses_[replica.domain.node] > 0;
    };
    std::vector<std::uint32_t> tablets;
    // The model's tablets exceed the CPU caches, so only this sequential pass reads them.
    std::vector<double> min_loads(model_.tablets.size(), std::numeric_limits<double>::infinity());
    std::vector<bool> is_large(model_.tablets.size());
    for (const auto& [index, tablet] : std::views::enumerate(model_.tablets)) {
      if (model_.tables[tablet.table].is_serving() && model_.get_load(tablet, 0).*metric_ > 0 &&
          std::ranges::any_of(tablet.get_replicas(), is_source)) {
        tablets.push_back(index);
        mean_tablet_load_ += (model_.get_load(tablet, 0).*metric_ - mean_tablet_load_) / tablets.size();
        is_large[index] = !model_.tables[tablet.table].is_small;
        for (std::size_t slot = 0; slot < tablet.replica_count; ++slot) {
          min_loads[index] = std::min(min_loads[index], model_.get_load(tablet, slot).*metric_);
        }
      }
    }
    std::vector<SourceGroup> groups;
    for (std::vector<std::uint32_t>& group : co_await divide_by_group(model_, std::move(tablets))) {
      std::ranges::partition(group, [&](std::uint32_t tablet) { return is_large[tablet]; });
      const double min_load = std::ranges::min(
          group | std::views::transform([&](std::uint32_t tablet) { return min_loads[tablet]; }));
      groups.emplace_back(get_scheduled_group(model_.tablets[group.front()]), std::move(group), min_load);
    }
    std::ranges::partition(groups, [&](const SourceGroup& group) {
      return !std::ranges::all_of(model_.tablets[group.tablets.front()].get_replicas(), is_source);
    });
    co_return groups;
  }

  // Returns true if it has scheduled a move.
  Task<bool> sweep_groups(const std::vector<SourceGroup>& groups, Sweep sweep) {
    sweep_ = sweep;
    const std::size_t initial_count = scheduled_replicas_.size();
    for (const auto& [index, group] : std::views::enumerate(groups)) {
      sweep_group(group);
      if (group.tablets.size() > 1 || is_yield_due(index)) {
        co_await maybe_yield();
      }
    }
    co_return scheduled_replicas_.size() > initial_count;
  }

  void sweep_group(const SourceGroup& group) {
    constexpr std::size_t prefetch_distance = 4;
    const auto may_send = [&](ShardKey shard) {
      const NodeModel& node = model_.nodes[shard.node];
      return has_excess(node, group.min_load) && (!node.record->is_active() || get_excess(shard) > 0);
    };
    unplaced_tablet_count_ = 0;
    const auto withheld_count = static_cast<std::size_t>(withheld_fraction_ * group.tablets.size());
    for (std::span tablets(group.tablets.data(), group.tablets.size() - withheld_count);
         !tablets.empty() && unplaced_tablet_count_ <= max_unplaced_tablet_count &&
         std::ranges::any_of(group.shards, may_send);
         tablets = tablets.subspan(1)) {
      if (tablets.size() > prefetch_distance) {
        prefetch_object(model_.tablets[tablets[prefetch_distance]]);
      }
      if (schedule_tablet(tablets.front()) && sweep_ == Sweep::correction) {
        break;
      }
    }
  }

  // True if `node` is a source that a replica with `load` would bring closer to its target.
  [[nodiscard]] bool has_excess(const NodeModel& node, double load) const {
    return initial_excesses_[node.domain.node] > 0 && get_excess(node) >= load / 2;
  }

  // Positive for a source and negative for a destination; what is left of the present step.
  [[nodiscard]] double get_excess(const NodeModel& node) const {
    return node.get_unscheduled_excess(metric_) - (withheld_fraction_ * initial_excesses_[node.domain.node]);
  }

  [[nodiscard]] double get_excess(ShardKey key) const {
    const NodeModel& node = model_.nodes[key.node];
    const ShardModel& shard = node.shards[key.shard];
    return shard.load.*metric_ + shard.scheduled_load.*metric_ - (node.target.*metric_ / node.shards.size());
  }

  // `sign` is 1 for a source and -1 for a destination.
  [[nodiscard]] bool has_demand(ShardKey key, Load load, int sign) const {
    const double demand = sign * get_excess(key);
    // Without the mean, every shard would overshoot with a last small tablet.
    const double tablet_load = std::max(load.*metric_, mean_tablet_load_);
    if (sweep_ != Sweep::by_shard || demand <= 0 || demand >= tablet_load) {
      return demand > 0;
    }
    // The last shard of a node would otherwise get the sum of the others' rounding errors.
    double error = 0;
    for (const ShardKey shard : model_.list_shards(model_.nodes[key.node])) {
      const double other_demand = sign * get_excess(shard);
      error += shard != key && std::abs(other_demand) < tablet_load ? other_demand : 0;
    }
    return std::abs(error) > tablet_load ? error > 0 : demand >= tablet_load / 2;
  }

  // The ring share of the tablet's table that `node` has beyond an even spread.
  [[nodiscard]] double get_table_excess(const TabletModel& tablet, const NodeModel& node) const {
    const auto change = table_share_changes_.find({tablet.table, node.domain.node});
    return model_.tables[tablet.table].get_ring_share_excess(node) +
           (change != table_share_changes_.end() ? change->second : 0);
  }

  [[nodiscard]] bool should_leave(const TabletModel& tablet, std::uint8_t slot) const {
    const ReplicaModel& replica = tablet.replicas[slot];
    const NodeModel& node = model_.nodes[replica.domain.node];
    const Load load = model_.get_load(tablet, slot);
    if (replica.scheduled_destination || replica.is_moving || !has_excess(node, load.*metric_)) {
      return false;
    }
    if (!node.record->is_active()) {
      return true;
    }
    const bool is_negligible = model_.is_negligible(load);
    if (!replica.is_intact() ||
        (replica.has_moved && !is_negligible &&
         node.load.bytes - node.target.bytes <= 2 * get_tolerance(node, &Load::bytes))) {
      return false;
    }
    if (!has_demand(replica.get_shard(), load, 1)) {
      return false;
    }
    return metric_ == &Load::bytes
               ? !is_negligible && !(keeps_small_tables_ && model_.tables[tablet.table].is_small)
               : get_table_excess(tablet, node) >= tablet.ring_share / 2 &&
                     (is_negligible || node.get_unscheduled_excess(&Load::bytes) >= load.bytes / 2);
  }

  [[nodiscard]] bool can_receive(const Request& request, const NodeModel& node) const {
    const double min_demand = request.load.*metric_ / 2;
    if (initial_excesses_[node.domain.node] >= 0 || -get_excess(node) < min_demand) {
      return false;
    }
    if (metric_ == &Load::ring_share && request.source.record->is_active() &&
        (get_table_excess(request.tablet, node) >= 0 ||
         (!model_.is_negligible(request.load) &&
          -node.get_unscheduled_excess(&Load::bytes) < request.load.bytes / 2))) {
      return false;
    }
    const topology::FailureDomain source = request.source.domain;
    return (node.domain.rack == source.rack ||
            (rack_excesses_[source.rack].*metric_ >= min_demand &&
             -(rack_excesses_[node.domain.rack].*metric_) >= min_demand)) &&
           topology::is_allowed(topology::check_placement(request.others, source, node.domain));
  }

  // The least is best. Load that must change its rack goes first, since only some tablets can take it there.
  [[nodiscard]] static std::pair<std::size_t, bool> rank_rack(const Request& request, const NodeModel& node) {
    return {*topology::count_rack_peers(request.others, node.domain),
            node.domain.rack == request.source.domain.rack};
  }

  // A peer of the anchors, or else the shard that is being filled.
  [[nodiscard]] std::optional<ShardKey> find_known_destination(const Request& request,
                                                               ShardKey source) const {
    std::optional<ShardKey> best;
    std::tuple<std::pair<std::size_t, bool>, int, std::int64_t> best_rank;
    const auto consider_shard = [&](std::optional<ShardKey> candidate) {
      if (!candidate || candidate == best || !has_demand(*candidate, request.load, -1) ||
          !can_receive(request, model_.nodes[candidate->node])) {
        return;
      }
      decltype(best_rank) rank(rank_rack(request, model_.nodes[candidate->node]), 0, 0);
      for (const ShardKey anchor : request.anchors) {
        const auto& peers = shards_[model_.get_shard_index(anchor)].receiving_peers;
        if (const auto peer = peers.find(model_.get_shard_index(*candidate)); peer != peers.end()) {
          --std::get<1>(rank);
          std::get<2>(rank) -= peer->second;
        }
      }
      if (!best || rank < best_rank) {
        best = candidate;
        best_rank = rank;
      }
    };
    consider_shard(shards_[model_.get_shard_index(source)].last_destination);
    for (const ShardKey anchor : request.anchors) {
      for (const auto& peer : shards_[model_.get_shard_index(anchor)].receiving_peers) {
        consider_shard(model_.shard_keys[peer.first]);
      }
    }
    if (!best || request.source.can_send_to_other_racks) {
      std::ranges::for_each(recent_destinations_ | std::views::reverse, consider_shard);
    }
    return best;
  }

  // Prefers a node that shares few groups with the anchors' nodes, so that rebuilds stay parallel.
  [[nodiscard]] const NodeModel* find_new_destination(const Request& request) const {
    const NodeModel* best = nullptr;
    std::tuple<std::pair<std::size_t, bool>, std::size_t, double> best_rank;
    for (const NodeModel* node : receivers_) {
      if (!can_receive(request, *node)) {
        continue;
      }
      decltype(best_rank) rank(rank_rack(request, *node), 0, get_excess(*node) / node->capacity);
      for (const ShardKey anchor : request.anchors) {
        const auto entry = node_pair_counts_.find({anchor.node, node->domain.node});
        std::get<1>(rank) += entry != node_pair_counts_.end() ? entry->second : 0;
      }
      if (best == nullptr || rank < best_rank) {
        best = node;
        best_rank = rank;
      }
    }
    return best;
  }

  std::optional<ShardKey> select_destination(const Request& request, ShardKey source) {
    const std::optional<ShardKey> known = find_known_destination(request, source);
    const std::size_t known_rack_peer_count =
        known ? rank_rack(request, model_.nodes[known->node]).first : SIZE_MAX;
    if (known && (known_rack_peer_count == 0 || model_.rack_count == 1)) {
      return known;
    }
    const NodeModel* node = find_new_destination(request);
    if (node == nullptr || rank_rack(request, *node).first >= known_rack_peer_count) {
      return known;
    }

    if (recent_destinations_.size() == recent_destinations_.capacity()) {
      recent_destinations_.erase(recent_destinations_.begin());
    }
    return recent_destinations_.emplace_back(std::ranges::min(
        model_.list_shards(*node), {}, [this](ShardKey shard) { return get_excess(shard); }));
  }

  // Schedules every replica of the tablet that should leave its shard. Returns true if there is one.
  bool schedule_tablet(std::uint32_t index) {
    const TabletModel& tablet = model_.tablets[index];
    boost::container::static_vector<std::uint8_t, topology::max_replication_factor> slots;
    ReplicaGroup anchors;
    for (std::uint8_t slot = 0; slot < tablet.replica_count; ++slot) {
      if (should_leave(tablet, slot)) {
        slots.push_back(slot);
      } else {
        anchors.push_back(tablet.replicas[slot].get_scheduled_shard());
      }
    }
    if (slots.empty() || (tablet.has_stalled_move && sweep_ != Sweep::stalled_moves)) {
      return false;
    }
    const auto get_node = [&](std::uint8_t slot) -> const NodeModel& {
      return model_.nodes[tablet.replicas[slot].get_scheduled_shard().node];
    };
    const std::size_t initial_count = scheduled_replicas_.size();
    while (!slots.empty()) {
      const auto fullest = std::ranges::max_element(
          slots, {}, [&](std::uint8_t slot) { return get_excess(get_node(slot)) / get_node(slot).capacity; });
      const std::uint8_t slot = *fullest;
      slots.erase(fullest);
      Request request{tablet, get_node(slot), model_.get_load(tablet, slot), {}, anchors};
      for (std::uint8_t other = 0; other < tablet.replica_count; ++other) {
        if (other != slot) {
          request.others.push_back(get_node(other).domain);
        }
      }
      if (const auto destination = select_destination(request, tablet.replicas[slot].get_shard())) {
        add_move({index, slot}, request, *destination);
      }
      anchors.push_back(tablet.replicas[slot].get_scheduled_shard());
    }
    const bool is_scheduled = scheduled_replicas_.size() > initial_count;
    const auto has_destination = [](const ReplicaModel& replica) {
      return replica.scheduled_destination.has_value();
    };
    unplaced_tablet_count_ =
        std::ranges::any_of(tablet.get_replicas(), has_destination) ? 0 : unplaced_tablet_count_ + 1;
    if (is_scheduled) {
      add_peers(tablet);
    }
    return is_scheduled;
  }

  void add_move(ReplicaReference reference, const Request& request, ShardKey destination) {
    const TabletModel& tablet = request.tablet;
    model_.schedule_move(reference, destination);
    scheduled_replicas_.push_back(reference);
    shards_[model_.get_shard_index(tablet.replicas[reference.slot].get_shard())].last_destination =
        destination;
    for (const auto& [domain, sign] :
         {std::pair(request.source.domain, -1), std::pair(model_.nodes[destination.node].domain, 1)}) {
      rack_excesses_[domain.rack].add_load(request.load, sign);
      if (metric_ == &Load::ring_share) {
        table_share_changes_[{tablet.table, domain.node}] += sign * tablet.ring_share;
      }
    }
  }

  void add_peers(const TabletModel& tablet) {
    for (const ReplicaModel& replica : tablet.get_replicas()) {
      const ShardKey peer = replica.get_scheduled_shard();
      const NodeModel& node = model_.nodes[peer.node];
      if (node.load.bytes >= node.target.bytes && node.load.ring_share >= node.target.ring_share) {
        continue;
      }
      for (const ReplicaModel& other : tablet.get_replicas()) {
        const ShardKey shard = other.get_scheduled_shard();
        if (shard != peer &&
            shards_[model_.get_shard_index(shard)].receiving_peers[model_.get_shard_index(peer)]++ == 0) {
          ++node_pair_counts_[{shard.node, peer.node}];
        }
      }
    }
  }

  using IndexPair = std::pair<std::uint32_t, std::uint32_t>;

  ClusterModel& model_;
  std::vector<ShardState> shards_;
  std::vector<Load> rack_excesses_;
  boost::unordered_flat_map<IndexPair, std::uint32_t>
      node_pair_counts_;                                              // Of the entries of receiving_peers.
  boost::unordered_flat_map<IndexPair, double> table_share_changes_;  // By table and node.
  boost::container::static_vector<ShardKey, 2 * topology::max_replication_factor> recent_destinations_;
  std::vector<ReplicaReference> scheduled_replicas_;

  Metric metric_ = &Load::bytes;
  std::vector<double> initial_excesses_;  // By node.
  std::vector<const NodeModel*> receivers_;
  double withheld_fraction_ = 0;  // Of initial_excesses_ and of each group, for later steps.
  double mean_tablet_load_ = 0;
  bool keeps_small_tables_ = false;
  Sweep sweep_ = Sweep::by_shard;
  int unplaced_tablet_count_ = 0;
};

}  // namespace

Task<> schedule_balance(ClusterModel& model) {
  BalanceScheduler sequential(model);
  co_await sequential.schedule_moves(1);
  const double deviation = compute_scheduled_deviation(model);
  // With one replica in each rack, the placement rule never excludes a destination.
  if (deviation <= byte_tolerance ||
      (model.rack_count > 1 && std::ranges::none_of(model.nodes, &NodeModel::can_send_to_other_racks))) {
    co_return;
  }
  sequential.undo_moves();
  BalanceScheduler interleaved(model);
  co_await interleaved.schedule_moves(interleaved_step_count);
  if (compute_scheduled_deviation(model) > deviation - byte_tolerance) {
    interleaved.undo_moves();
    BalanceScheduler repeated(model);
    co_await repeated.schedule_moves(1);
  }
}

}  // namespace tabletdb::balancer
