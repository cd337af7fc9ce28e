#include "balancer/move_planner.h"

#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "balancer/load_targets.h"
#include "balancer/replica_selector.h"

namespace tabletdb::balancer {

namespace {

using topology::FailureDomain;
using topology::PlacementResult;

// While the node set is unstable, a node is filled to this fraction of its target. That is below its final
// target unless the capacity triples.
constexpr double provisional_target_fraction = 1.0 / 3;
// The next three are differences of urgency, which is a fraction of a node's capacity.
// Among nodes that are about as urgent, the one with the fewest moves sends next.
constexpr double urgency_per_move = 0.001;
// A node that is this much more urgent than a scheduled source of a destination also sends to it.
constexpr double schedule_override_urgency = 0.05;
// Shortly before its relief, this much more than all of them is enough. Otherwise they would go on beyond
// their own relief while it waits for its destination.
constexpr double final_override_urgency = 0.005;
// Slower growth, in capacities per second, does not make a node more urgent.
constexpr double min_urgent_growth_rate = 0.01 / 3600;
constexpr double infinity = std::numeric_limits<double>::infinity();

enum class Role : std::uint8_t { source, destination };

// The greatest of a set of values that change. REQUIRES: get_maximum() follows a set_value().
class MaximumTracker {
 public:
  void set_value(std::uint32_t index, double value) {
    values_.resize(std::max<std::size_t>(values_.size(), index + 1));
    ordered_.erase({std::exchange(values_[index], value), index});
    ordered_.emplace(value, index);
  }
  [[nodiscard]] double get_maximum() const { return ordered_.rbegin()->first; }

 private:
  std::vector<double> values_;
  std::set<std::pair<double, std::uint32_t>> ordered_;
};

class MovePlanner {
 public:
  explicit MovePlanner(PlanDraft& draft) : draft_(draft), model_(draft.model), input_(draft.input) {
    double total_rate = 0;
    double node_count = 0;
    for (const NodeModel& node : model_.nodes) {
      if (node.is_counted && node.location_count > 0 && !node.is_receiving) {
        total_rate += std::abs(node.growth_bytes_per_second) / node.capacity;
        ++node_count;
      }
    }
    urgent_growth_rate_ = std::max(min_urgent_growth_rate, 2 * total_rate / std::max(node_count, 1.0));
  }

  Task<bool> plan_moves() {
    count_scheduled_departures();
    co_await balance_nodes(&Load::bytes);
    const bool is_relieving = std::ranges::any_of(model_.nodes, [this](const NodeModel& node) {
      return (node.is_sending || node.is_receiving || !input_.is_node_set_stable) &&
             !is_within_tolerance(node, 2);
    });
    const bool is_balanced = !input_.has_recent_registration && !is_relieving;
    if (is_balanced) {
      co_await balance_nodes(&Load::ring_share);
      metric_ = &Load::bytes;
      for (NodeModel& node : model_.nodes) {
        // The shards of a node that is still gaining or losing replicas will have other loads.
        while (node.is_eligible() && !node.has_unfinished_replica && !node.is_sending && !node.is_receiving &&
               move_between_shards(node)) {
        }
        co_await maybe_yield();
      }
    }
    co_return is_balanced;
  }

 private:
  using NodeQueue = std::set<std::pair<double, std::uint32_t>>;

  [[nodiscard]] double get_level(const NodeModel& node) const { return node.load.*metric_ / node.capacity; }

  [[nodiscard]] double get_tolerance(const NodeModel& node) const {
    return balancer::get_tolerance(node, metric_);
  }

  [[nodiscard]] bool needs_relief(const NodeModel& node) const {
    return metric_ == &Load::bytes && get_demand(node, Role::source) > relief_margin * node.capacity;
  }

  // Orders the sources by the time until their disks are full. It is the level, unless the node grows so much
  // faster than the others that it is no noise: then the level that would leave it as much time without that.
  [[nodiscard]] double get_urgency(const NodeModel& node) const {
    const double growth_ratio = node.growth_bytes_per_second / node.capacity / urgent_growth_rate_;
    return growth_ratio > 1 && needs_relief(node) ? 1 - ((1 - get_level(node)) / growth_ratio)
                                                  : get_level(node);
  }

  // The replicas of leaving nodes count where they will go, so that no other replica takes their space.
  void count_scheduled_departures() {
    for (const NodeModel& source : model_.nodes) {
      if (source.record->is_active()) {
        continue;
      }
      for (const ScheduledReplica& move : source.scheduled_replicas) {
        const TabletModel& tablet = model_.tablets[move.replica.tablet];
        NodeModel& node = model_.nodes[move.destination.node];
        if (tablet.replicas[move.replica.slot].scheduled_destination &&
            (node.is_receiving || source.is_sending || draft_.rebuild_count > 0)) {
          const Load load = model_.get_load(tablet, move.replica.slot);
          model_.schedule_move(move.replica, std::nullopt);
          node.load.add_load(load, 1);
          node.shards[move.destination.shard].load.add_load(load, 1);
          node.has_unfinished_replica = true;
        }
      }
    }
  }

  [[nodiscard]] bool is_within_tolerance(const NodeModel& node, double factor = 1) const {
    return !node.is_counted ||
           std::abs(node.load.*metric_ - node.target.*metric_) <= factor * get_tolerance(node);
  }

  // The load that the node has yet to send or receive.
  [[nodiscard]] double get_demand(const NodeModel& node, Role role) const {
    if (role == Role::source) {
      return node.load.*metric_ - node.target.*metric_;
    }
    return (node.target.*metric_ * (input_.is_node_set_stable ? 1 : provisional_target_fraction)) -
           node.load.*metric_;
  }

  // A node may overshoot its target, or move at all within its tolerance, only if no busy node has far more
  // to do. Otherwise it would take over work that the busy node does better, and be corrected later.
  [[nodiscard]] Allowance get_allowance(const NodeModel& node, Role role) const {
    const double demand = get_demand(node, role);
    const double preferred = demand + get_tolerance(node);
    if (demand / node.capacity >= busy_demands_[std::to_underlying(role)].get_maximum() / 2) {
      return {preferred, allows_overshoot_ ? infinity : preferred + get_tolerance(node)};
    }
    return demand > get_tolerance(node) ? Allowance{preferred, preferred} : Allowance{};
  }

  void update_busy_demands(const NodeModel& node) {
    for (const Role role : {Role::source, Role::destination}) {
      const bool is_busy = node.is_eligible() && (role == Role::source ? node.is_sending : node.is_receiving);
      busy_demands_[std::to_underlying(role)].set_value(node.domain.node,
                                                        is_busy ? get_demand(node, role) / node.capacity : 0);
    }
  }

  // The shards that can start a move, best first. Omits those that are nearly done while a saturated one has
  // far more to do, so that the shards of a node reach their targets together.
  [[nodiscard]] std::vector<ShardIndex> list_open_shards(const NodeModel& node, Role role, double node_target,
                                                         std::optional<std::uint32_t> partner = {}) const {
    std::vector<std::pair<double, ShardIndex>> demands;
    const double final_demand = 8 * get_tolerance(node) / node.shards.size();
    double min_demand = -infinity;
    for (const auto& [index, shard] : std::views::enumerate(node.shards)) {
      const double excess = shard.load.*metric_ - (node_target / node.shards.size());
      const double demand = role == Role::source ? excess : -excess;
      if (role == Role::source ? shard.outgoing.is_open(partner) : node.can_receive(index, partner)) {
        demands.emplace_back(demand, index);
      } else {
        min_demand = std::max(min_demand, std::min({demand, demand / 2, final_demand}));
      }
    }
    std::erase_if(demands, [&](const auto& entry) { return entry.first < min_demand; });
    std::ranges::sort(demands, std::greater());
    return demands | std::views::values | std::ranges::to<std::vector>();
  }

  // A destination exceeds its limits for a further source only if that needs relief.
  [[nodiscard]] std::optional<std::uint32_t> get_partner(const NodeModel& source) const {
    return needs_relief(source) ? std::optional(source.domain.node) : std::nullopt;
  }

  void enqueue_source(const NodeModel& node) {
    if (node.is_eligible() && get_demand(node, Role::source) > 0) {
      double move_count = 0;
      for (const auto& entry : node.outgoing_move_counts) {
        move_count += metric_ == &Load::bytes ? entry.second : 0;
      }
      sources_.emplace((urgency_per_move * move_count) - get_urgency(node), node.domain.node);
    }
    update_busy_demands(node);
  }

  void enqueue_destination(const NodeModel& node) {
    if (node.is_eligible() && get_demand(node, Role::destination) > 0 &&
        node.incoming.is_open(node.domain.node)) {
      destinations_.emplace(get_level(node), node.domain.node);
    }
    update_busy_demands(node);
  }

  Task<> balance_nodes(Metric metric) {
    metric_ = metric;
    co_await assign_targets(model_, metric, LeavingLoad::none);
    if (!input_.history.has_recent_commit(input_.now) &&
        std::ranges::all_of(model_.nodes, [this](const NodeModel& node) {
          return !node.is_sending && is_within_tolerance(node, 2);
        })) {
      co_return;
    }
    allows_overshoot_ = metric != &Load::bytes;
    follows_schedule_ = true;
    co_await match_nodes();
    const auto is_idle = [this] { return std::ranges::none_of(model_.nodes, &NodeModel::is_sending); };
    follows_schedule_ = false;
    if (model_.scheduled_move_count > 0 && is_idle()) {
      co_await match_nodes();
    }
    if (!allows_overshoot_ && is_idle()) {
      allows_overshoot_ = true;
      co_await match_nodes();
    }
  }

  Task<> match_nodes() {
    destinations_.clear();
    receiving_racks_.clear();
    scheduled_urgencies_.assign(model_.nodes.size(), {infinity, -infinity});
    for (const NodeModel& node : model_.nodes) {
      if (node.is_eligible() && node.admissible_bytes > 0 &&
          (node.is_receiving || get_demand(node, Role::destination) > 2 * get_tolerance(node)) &&
          !std::ranges::contains(receiving_racks_, node.domain.rack)) {
        receiving_racks_.push_back(node.domain.rack);
      }
      enqueue_source(node);
      enqueue_destination(node);
      const double urgency = get_urgency(node);
      for (const ScheduledReplica& move : node.scheduled_replicas) {
        auto& [least, greatest] = scheduled_urgencies_[move.destination.node];
        least = std::min(least, urgency);
        greatest = std::max(greatest, urgency);
      }
    }
    while (!sources_.empty()) {
      NodeModel& source = model_.nodes[sources_.extract(sources_.begin()).value().second];
      auto entry = move_scheduled_replica(source);
      if (entry == destinations_.end()) {
        entry = move_to_best_destination(source);
      }
      if (entry != destinations_.end()) {
        enqueue_destination(model_.nodes[destinations_.extract(entry).value().second]);
        enqueue_source(source);
      }
      co_await maybe_yield();
    }
  }

  [[nodiscard]] static std::uint32_t count_moves(const NodeModel& source, std::uint32_t destination) {
    const auto entry = source.outgoing_move_counts.find(destination);
    return entry != source.outgoing_move_counts.end() ? entry->second : 0;
  }

  // Prefers a retry, then the destination with the fewest moves from `source`, and then the emptiest. All
  // members of a group take their tablets in the same order, so few tablets are between two groups at a time.
  NodeQueue::const_iterator move_scheduled_replica(NodeModel& source) {
    const ScheduledReplica* best = nullptr;
    std::tuple<bool, std::uint32_t, double> best_rank;
    const std::optional<std::uint32_t> partner = get_partner(source);
    for (const ScheduledReplica& move : source.scheduled_replicas) {
      NodeModel& destination = model_.nodes[move.destination.node];
      if (!destination.can_receive(move.destination.shard, partner) ||
          !source.shards[move.source_shard].outgoing.is_open(move.destination.node)) {
        continue;
      }
      const std::tuple rank(!move.is_retry, count_moves(source, move.destination.node),
                            get_level(destination));
      if ((best != nullptr && rank >= best_rank) ||
          !destinations_.contains({get_level(destination), move.destination.node})) {
        continue;
      }
      const TableModel& table = model_.tables[model_.tablets[move.replica.tablet].table];
      const bool has_large_tablets = table.bytes / table.tablet_count > relief_margin * source.capacity;
      if (const std::optional<Route> route = find_route(source, destination, has_large_tablets);
          route && can_take_route(draft_, *route, move.replica)) {
        best = &move;
        best_rank = rank;
      }
    }
    if (best == nullptr) {
      return destinations_.end();
    }
    const auto entry = destinations_.find({std::get<double>(best_rank), best->destination.node});
    draft_.add_move(best->replica, model_.nodes[best->destination.node], best->destination.shard);
    return entry;
  }

  // Prefers the destination with the fewest moves from `source`, and then the emptiest. Otherwise the slowest
  // destination, which stays the emptiest, would hold all quota of the fullest sources. A source with a
  // choice of racks takes the emptiest, because any other order leads to second moves.
  NodeQueue::const_iterator move_to_best_destination(NodeModel& source) {
    std::multimap<std::uint32_t, NodeQueue::const_iterator> entries_by_move_count;
    for (auto entry = destinations_.begin(); entry != destinations_.end(); ++entry) {
      if (const std::uint32_t count = count_moves(source, entry->second);
          count > 0 && !source.can_send_to_other_racks) {
        entries_by_move_count.emplace(count, entry);
      } else if (move_unscheduled_replica(source, model_.nodes[entry->second])) {
        return entry;
      }
    }
    for (const auto entry : entries_by_move_count | std::views::values) {
      if (move_unscheduled_replica(source, model_.nodes[entry->second])) {
        return entry;
      }
    }
    return destinations_.end();
  }

  // True if the schedule leaves both nodes with load to move, or would delay the relief of `source`.
  [[nodiscard]] bool may_deviate(const NodeModel& source, const NodeModel& destination) const {
    const bool is_destination_scheduled = destination.scheduled_arrival_count > 0;
    if ((source.scheduled_replicas.empty() ||
         source.get_unscheduled_excess(metric_) > get_tolerance(source)) &&
        (!is_destination_scheduled ||
         -destination.get_unscheduled_excess(metric_) > get_tolerance(destination))) {
      return true;
    }
    const auto [least, greatest] = scheduled_urgencies_[destination.domain.node];
    const bool is_near_relief = get_demand(source, Role::source) < 2 * relief_margin * source.capacity;
    return is_destination_scheduled && needs_relief(source) &&
           (get_urgency(source) > least + schedule_override_urgency ||
            (is_near_relief && get_urgency(source) > greatest + final_override_urgency));
  }

  bool move_unscheduled_replica(NodeModel& source, NodeModel& destination) {
    if ((is_within_tolerance(source) && is_within_tolerance(destination)) ||
        (follows_schedule_ && !may_deviate(source, destination)) ||
        !can_send_to_rack(source, destination.domain.rack)) {
      return false;
    }
    const std::optional<Route> route = find_route(source, destination, allows_overshoot_);
    if (!route) {
      return false;
    }
    const std::vector<ShardIndex> shards =
        list_open_shards(destination, Role::destination, destination.target.*metric_, get_partner(source));
    return !shards.empty() && move_best_replica(draft_, *route,
                                                list_open_shards(source, Role::source, source.target.*metric_,
                                                                 destination.domain.node),
                                                shards.front());
  }

  [[nodiscard]] std::optional<Route> find_route(NodeModel& source, NodeModel& destination,
                                                bool may_reverse_order) const {
    const Allowance sent = get_allowance(source, Role::source);
    const Allowance received = get_allowance(destination, Role::destination);
    // More than this would make the destination fuller than the source.
    const double equalizing_load =
        (get_level(source) - get_level(destination)) / ((1 / source.capacity) + (1 / destination.capacity));
    constexpr double rounding_margin = 1 + 1e-9;
    Allowance allowance{std::min(sent.preferred, received.preferred),
                        std::min({sent.maximum, received.maximum, equalizing_load * rounding_margin})};
    if (may_reverse_order && needs_relief(source)) {
      // With large tablets, relief can require a move that reverses the order of the two nodes. The
      // destination will not need relief itself, so it does not send the replica back.
      allowance.maximum = std::max(allowance.maximum, std::min(2 * get_demand(source, Role::source),
                                                               get_demand(destination, Role::destination) +
                                                                   (relief_margin * destination.capacity)));
    }
    if (allowance.maximum <= 0 || draft_.is_route_backed_off(source, destination)) {
      return std::nullopt;
    }
    // A node that passes on what it has received has overshot its target, and completes that correction.
    const double source_tolerance_factor =
        source.is_sending_moved_replica || (source.is_sending && source.is_receiving) ? 1 : 2;
    const bool may_move_again =
        metric_ == &Load::bytes && (!is_within_tolerance(source, source_tolerance_factor) ||
                                    (allows_overshoot_ && !is_within_tolerance(destination, 4)));
    return Route{source, destination, metric_, allowance, may_move_again, receiving_racks_};
  }

  bool move_between_shards(NodeModel& node) {
    const std::vector<ShardIndex> destinations = list_open_shards(node, Role::destination, node.load.bytes);
    if (destinations.empty() || draft_.is_route_backed_off(node, node)) {
      return false;
    }
    const double tolerance = shard_gap_tolerance * node.capacity / node.shards.size();
    const double mean_bytes = node.load.bytes / node.shards.size();
    const double destination_bytes = node.shards[destinations.front()].load.bytes;
    return std::ranges::any_of(list_open_shards(node, Role::source, node.load.bytes), [&](ShardIndex source) {
      const double source_bytes = node.shards[source].load.bytes;
      const double gap = source_bytes - destination_bytes;
      return source_bytes > mean_bytes && destination_bytes < mean_bytes && gap > tolerance &&
             move_best_replica(draft_, {node, node, metric_, {gap / 2, gap / 2}, gap > 2 * tolerance},
                               std::span(&source, 1), destinations.front());
    });
  }

  // Saves a scan of the source's replicas for every node of a rack that can take none of them.
  bool can_send_to_rack(const NodeModel& source, std::uint32_t rack) {
    if (rack == source.domain.rack || !source.can_send_to_other_racks) {
      return rack == source.domain.rack;
    }
    const auto [entry, is_new] = open_racks_.try_emplace({source.domain.node, rack});
    if (is_new) {
      const FailureDomain empty_node{std::numeric_limits<std::uint32_t>::max(), rack};
      entry->second = std::ranges::any_of(
          source.shards | std::views::transform(&ShardModel::replicas) | std::views::join,
          [&](ReplicaReference replica) {
            return model_.check_placement(replica, empty_node) != PlacementResult::rack_conflict;
          });
    }
    return entry->second;
  }

  PlanDraft& draft_;
  ClusterModel& model_;
  const PlannerInput& input_;
  double urgent_growth_rate_ = 0;  // In capacities per second.
  NodeQueue sources_;              // The most urgent first.
  NodeQueue destinations_;         // The emptiest first.
  std::vector<std::pair<double, double>>
      scheduled_urgencies_;  // By node: the range of its scheduled sources.
  bool follows_schedule_ = true;
  Metric metric_ = &Load::bytes;
  // Allows what leads to second moves: to take a node so far beyond its target that a pass would start, and
  // to fill a node from one that has just been filled.
  bool allows_overshoot_ = false;
  // By role: the demand of each node that has a move, as a fraction of its capacity.
  std::array<MaximumTracker, 2> busy_demands_;
  std::vector<std::uint32_t> receiving_racks_;
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, bool> open_racks_;
};

}  // namespace

Task<bool> plan_moves(PlanDraft& draft) {
  MovePlanner planner(draft);
  co_return co_await planner.plan_moves();
}

}  // namespace tabletdb::balancer
