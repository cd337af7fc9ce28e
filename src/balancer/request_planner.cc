#include "balancer/request_planner.h"

#include <cmath>
#include <ranges>
#include <set>

#include "balancer/load_targets.h"

namespace tabletdb::balancer {

namespace {

// A shard is overloaded above both limits.
constexpr double overload_requests_per_second = 1000;
constexpr double overload_ratio_to_mean = 1.25;
// A replica with a smaller part of its shard's requests is not worth a move.
constexpr double min_moved_request_fraction = 0.02;
// The number of the least loaded allowed shards that are tried for a replica.
constexpr std::size_t max_request_destination_count = 8;

class RequestPlanner {
 public:
  explicit RequestPlanner(PlanDraft& draft) : draft_(draft), model_(draft.model) {}

  Task<> plan_moves() {
    const double min_rate = std::max(overload_requests_per_second, overload_ratio_to_mean * collect_rates());
    while (!shards_.empty() && shards_.rbegin()->first > min_rate) {
      auto [rate, source] = shards_.extract(std::prev(shards_.end())).value();
      const ShardRates& rates = *model_.get_shard(source).status->rates;
      rate = std::min(rate, rates.min_requests_per_second);
      for (const ReplicaRate& replica : rates.busiest_replicas) {
        if (rate > min_rate && replica.requests_per_second >= min_moved_request_fraction * rate &&
            move_replica(source, rate, replica)) {
          rate -= replica.requests_per_second;
        }
      }
      co_await maybe_yield();
    }
  }

 private:
  // Fills shards_ and returns the mean rate. A rate is valid if no move has changed the node since its window
  // began, and no split has hidden some of its requests.
  double collect_rates() {
    double total_rate = 0;
    std::size_t shard_count = model_.active_shard_count;
    for (const ShardKey key : model_.shard_keys) {
      const NodeModel& node = model_.nodes[key.node];
      if (!node.is_eligible() || !node.shards[key.shard].status->rates) {
        continue;
      }
      const ShardRates& rates = *node.shards[key.shard].status->rates;
      if (rates.has_omitted_requests) {
        --shard_count;
        continue;
      }
      total_rate += rates.max_requests_per_second;
      if (!node.is_sending && !node.is_receiving && !node.has_unfinished_replica &&
          draft_.input.history.get_last_move_time(node.record->id) < rates.start_time) {
        shards_.emplace(rates.max_requests_per_second, key);
      }
    }
    return total_rate / static_cast<double>(std::max(shard_count, 1UZ));
  }

  [[nodiscard]] bool is_same_tablet(ReplicaReference replica, const ReplicaRate& rate) const {
    const TabletModel& tablet = model_.tablets[replica.tablet];
    return tablet.range == rate.range && tablet.record->table == rate.table;
  }

  [[nodiscard]] double get_bytes(ReplicaReference replica) const {
    return model_.tablets[replica.tablet].replicas[replica.slot].bytes;
  }

  [[nodiscard]] bool can_move(ReplicaReference replica, ShardKey destination) const {
    const NodeModel& node = model_.nodes[destination.node];
    const TabletModel& tablet = model_.tablets[replica.tablet];
    const ShardKey source = tablet.replicas[replica.slot].get_shard();
    return tablet.is_movable && topology::is_allowed(model_.check_placement(replica, node.domain)) &&
           (source.node == destination.node || get_bytes(replica) <= node.admissible_bytes) &&
           draft_.can_start_move(source, destination);
  }

  // Coordinators avoid a slow shard, which then only seems idle: its peers serve far more requests for the
  // same tablet.
  [[nodiscard]] bool is_missing_requests(ShardKey key) const {
    const ShardModel& shard = model_.get_shard(key);
    const std::vector<ReplicaRate>& busiest = shard.status->rates->busiest_replicas;
    const auto replica = std::ranges::find_if(shard.replicas, [&](ReplicaReference candidate) {
      return !busiest.empty() && is_same_tablet(candidate, busiest.front());
    });
    const auto is_far_busier = [&](const ReplicaRate& rate) {
      return is_same_tablet(*replica, rate) &&
             rate.requests_per_second > 2 * busiest.front().requests_per_second;
    };
    return replica != shard.replicas.end() &&
           std::ranges::any_of(model_.tablets[replica->tablet].get_replicas(), [&](const ReplicaModel& peer) {
             const ShardStatus* status = model_.get_shard(peer.get_shard()).status;
             return status != nullptr && status->rates &&
                    std::ranges::any_of(status->rates->busiest_replicas, is_far_busier);
           });
  }

  // True if adding `byte_count` gives the byte passes no new reason to move a replica.
  [[nodiscard]] bool stays_balanced(ShardKey key, double byte_count, bool is_same_node) const {
    const NodeModel& node = model_.nodes[key.node];
    const auto stays_within = [=](double excess, double tolerance) {
      return std::abs(excess + byte_count) <= std::max(std::abs(excess), tolerance);
    };
    const auto shard_count = static_cast<double>(node.shards.size());
    return (is_same_node ||
            stays_within(node.load.bytes - node.target.bytes, get_tolerance(node, &Load::bytes))) &&
           stays_within(node.shards[key.shard].load.bytes - (node.load.bytes / shard_count),
                        shard_gap_tolerance / 2 * node.capacity / shard_count);
  }

  // The replica of `destination`, apart from its busy ones, whose size is nearest to `byte_count`. Returns
  // nothing if no replica is nearer than none.
  [[nodiscard]] std::optional<ReplicaReference> find_counterpart(ShardKey source, ShardKey destination,
                                                                 double byte_count, double max_rate) const {
    const ShardModel& shard = model_.get_shard(destination);
    std::optional<ReplicaReference> best;
    double best_difference = byte_count;
    for (const ReplicaReference replica : shard.replicas) {
      const auto is_busy = [&](const ReplicaRate& rate) {
        return rate.requests_per_second > max_rate && is_same_tablet(replica, rate);
      };
      const double difference = std::abs(get_bytes(replica) - byte_count);
      if (difference < best_difference && can_move(replica, source) &&
          std::ranges::none_of(shard.status->rates->busiest_replicas, is_busy)) {
        best = replica;
        best_difference = difference;
      }
    }
    return best;
  }

  bool try_exchange(ReplicaReference replica, ShardKey source, ShardKey destination, double rate) {
    const auto are_both_balanced = [&](double byte_count) {
      return stays_balanced(source, -byte_count, source.node == destination.node) &&
             stays_balanced(destination, byte_count, source.node == destination.node);
    };
    if (!are_both_balanced(get_bytes(replica))) {
      const auto counterpart = find_counterpart(source, destination, get_bytes(replica), rate / 2);
      if (!counterpart || !are_both_balanced(get_bytes(replica) - get_bytes(*counterpart))) {
        return false;
      }
      draft_.add_move(*counterpart, model_.nodes[source.node], source.shard);
    }
    draft_.add_move(replica, model_.nodes[destination.node], destination.shard);
    return true;
  }

  bool move_replica(ShardKey source, double source_rate, const ReplicaRate& replica_rate) {
    const std::vector<ReplicaReference>& replicas = model_.get_shard(source).replicas;
    const auto replica = std::ranges::find_if(
        replicas, [&](ReplicaReference candidate) { return is_same_tablet(candidate, replica_rate); });
    if (replica == replicas.end() || !model_.tablets[replica->tablet].is_movable) {
      return false;
    }
    const SlotKey slot{{replica_rate.table, replica_rate.range}, replica->slot};
    if (draft_.input.history.has_recent_request_move(slot)) {
      return false;
    }
    const double rate = replica_rate.requests_per_second;
    std::size_t attempt_count = 0;
    // The destination must stay clearly below the source's present rate, or the replica would move back.
    for (auto entry = shards_.begin();
         entry != shards_.end() && entry->first + rate <= source_rate - (rate / 2) &&
         attempt_count < max_request_destination_count;
         ++entry) {
      const auto [destination_rate, destination] = *entry;
      if (!can_move(*replica, destination)) {
        continue;
      }
      ++attempt_count;
      if (!is_missing_requests(destination) && try_exchange(*replica, source, destination, rate)) {
        draft_.plan.request_moves.push_back(slot);
        shards_.erase(entry);
        shards_.emplace(destination_rate + rate, destination);
        return true;
      }
    }
    return false;
  }

  PlanDraft& draft_;
  ClusterModel& model_;
  std::set<std::pair<double, ShardKey>> shards_;  // Requests per second, with the planned moves.
};

}  // namespace

Task<> plan_request_moves(PlanDraft& draft) {
  RequestPlanner planner(draft);
  co_await planner.plan_moves();
}

}  // namespace tabletdb::balancer
