#include "balancer/replica_selector.h"

#include <cmath>
#include <ranges>

#include "balancer/load_targets.h"
#include "balancer/replica_groups.h"

namespace tabletdb::balancer {

namespace {

// A replica stays on its shard for at least this long, however the loads of the node's shards change.
constexpr Duration shard_move_interval = 60s;

// Ranks the replicas that may take a route; the least is chosen.
struct Penalty {
  bool has_moved = false;
  bool skews_small_table = false;
  double overshoot = 0;
  bool keeps_racks = false;
  int table_skew = 0;  // The number of the two nodes that get further from their share of the table.
  int new_peer_count = 0;

  friend auto operator<=>(const Penalty&, const Penalty&) = default;
};

// True if the replica would join a peer in another rack, while a rack without one has a node to fill. A
// rack repair would move it a second time.
bool bypasses_empty_rack(const Route& route, const TabletModel& tablet, std::size_t slot) {
  if (route.source.domain.rack == route.destination.domain.rack) {
    return false;
  }
  const FailureDomains others = tablet.list_other_domains(slot);
  const auto has_peer = [&](std::uint32_t rack) {
    return std::ranges::contains(others, rack, &topology::FailureDomain::rack);
  };
  return has_peer(route.destination.domain.rack) && !std::ranges::all_of(route.receiving_racks, has_peer);
}

bool are_bytes_acceptable(const Route& route, double byte_count, bool is_negligible, bool has_moved) {
  const NodeModel& source = route.source;
  const NodeModel& destination = route.destination;
  if ((&source != &destination && byte_count > destination.admissible_bytes) ||
      (has_moved && !route.may_move_again && !is_negligible)) {
    return false;
  }
  if (route.metric == &Load::bytes) {
    return !is_negligible;
  }
  // A move for ring shares must not give the byte pass a reason to undo it.
  return is_negligible ||
         (source.load.bytes - byte_count >= source.target.bytes - get_tolerance(source, &Load::bytes) &&
          destination.load.bytes + byte_count <=
              destination.target.bytes + get_tolerance(destination, &Load::bytes));
}

// True if a move for bytes would take a small table, which can have all the requests, from its even spread.
bool skews_small_table(const ClusterModel& model, const Route& route, const TabletModel& tablet) {
  const TableModel& table = model.tables[tablet.table];
  return table.is_small && route.metric == &Load::bytes && &route.source != &route.destination &&
         (table.get_ring_share_excess(route.source) <= 0 ||
          table.get_ring_share_excess(route.destination) >= 0);
}

bool is_nearly_balanced(const NodeModel& node) {
  return std::abs(node.load.bytes - node.target.bytes) <= 2 * get_tolerance(node, &Load::bytes);
}

Penalty compute_penalty(const ClusterModel& model, const Route& route, ReplicaReference reference,
                        std::span<const ShardKey> destination_peers) {
  const TabletModel& tablet = model.tablets[reference.tablet];
  const TableModel& table = model.tables[tablet.table];
  const auto is_new_peer = [&](const ReplicaModel& other) {
    return other.domain.node != route.source.domain.node &&
           !std::ranges::binary_search(destination_peers, other.get_shard());
  };
  return {
      tablet.replicas[reference.slot].has_moved,
      skews_small_table(model, route, tablet),
      std::max(model.get_load(tablet, reference.slot).*route.metric - route.allowance.preferred, 0.0),
      model.check_placement(reference, route.destination.domain) == topology::PlacementResult::keeps_racks,
      (table.get_ring_share_excess(route.source) < tablet.ring_share / 2 ? 1 : 0) +
          (-table.get_ring_share_excess(route.destination) < tablet.ring_share / 2 ? 1 : 0),
      static_cast<int>(std::ranges::count_if(tablet.get_replicas(), is_new_peer))};
}

// The search starts at a random replica and takes the first of equals, so the choice is independent of a
// tablet's size and of its split. It ends after a few good candidates.
std::optional<ReplicaReference> select_replica(PlanDraft& draft, const Route& route, const ShardModel& shard,
                                               ShardIndex destination_shard) {
  constexpr std::size_t max_good_count = 4;
  constexpr Penalty good_penalty{.keeps_racks = true};
  std::optional<ReplicaReference> best_replica;
  Penalty best_penalty;
  std::vector<ShardKey> peers;
  const bool is_route_balanced = is_nearly_balanced(route.source) && is_nearly_balanced(route.destination);
  const std::size_t start_index = draft.random() >> 1;
  for (std::size_t offset = 0, good_count = 0; offset < shard.replicas.size() && good_count < max_good_count;
       ++offset) {
    const ReplicaReference replica = shard.replicas[(start_index + offset) % shard.replicas.size()];
    if (!can_take_route(draft, route, replica) ||
        (is_route_balanced && skews_small_table(draft.model, route, draft.model.tablets[replica.tablet]))) {
      continue;
    }
    if (!best_replica) {
      peers = list_peers(draft.model, {route.destination.domain.node, destination_shard});
    }
    const Penalty penalty = compute_penalty(draft.model, route, replica, peers);
    if (!best_replica || penalty < best_penalty) {
      best_replica = replica;
      best_penalty = penalty;
    }
    good_count += penalty <= good_penalty ? 1 : 0;
  }
  return best_replica;
}

}  // namespace

bool can_take_route(const PlanDraft& draft, const Route& route, ReplicaReference reference) {
  const ClusterModel& model = draft.model;
  const TabletModel& tablet = model.tablets[reference.tablet];
  const ReplicaModel& replica = tablet.replicas[reference.slot];
  const Load load = model.get_load(tablet, reference.slot);
  return tablet.is_movable && replica.is_reported && load.*route.metric > 0 &&
         load.*route.metric <= route.allowance.maximum &&
         are_bytes_acceptable(route, load.bytes, model.is_negligible(load), replica.has_moved) &&
         topology::is_allowed(model.check_placement(reference, route.destination.domain)) &&
         !bypasses_empty_rack(route, tablet, reference.slot) &&
         (&route.source != &route.destination || !draft.has_moved_within(reference, shard_move_interval));
}

bool move_best_replica(PlanDraft& draft, const Route& route, std::span<const ShardIndex> source_shards,
                       ShardIndex destination_shard) {
  for (const ShardIndex shard : source_shards) {
    if (const auto replica = select_replica(draft, route, route.source.shards[shard], destination_shard)) {
      draft.add_move(*replica, route.destination, destination_shard);
      return true;
    }
  }
  return false;
}

}  // namespace tabletdb::balancer
