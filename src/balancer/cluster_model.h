// The planner's working copy of the cluster: the records joined with the load reports, in arrays. A replica
// that is moving already counts at its destination. It points into the PlannerInput. Single shard.
#pragma once

#include <array>

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "balancer/move_quota.h"
#include "balancer/planner.h"
#include "topology/placement.h"

namespace tabletdb::balancer {

// One quantity, measured in both ways in which the planner balances.
struct Load {
  void add_load(Load other, int sign) {
    bytes += sign * other.bytes;
    ring_share += sign * other.ring_share;
  }

  double bytes = 0;
  double ring_share = 0;  // The sum of the token ring fractions of the replicas of small tables.

  friend auto operator<=>(const Load&, const Load&) = default;
};
using Metric = double Load::*;

using FailureDomains =
    boost::container::static_vector<topology::FailureDomain, topology::max_replication_factor>;

struct ReplicaReference {
  std::uint32_t tablet = 0;
  std::uint8_t slot = 0;
};

struct ScheduledReplica {
  ReplicaReference replica;
  ShardKey destination;
  ShardIndex source_shard = 0;
  bool is_retry = false;
};

struct ShardModel {
  const ShardStatus* status = nullptr;
  Load load;
  Load scheduled_load;  // What the scheduled moves bring, less what they take.
  MoveQuota outgoing{outgoing_shard_limits};
  MoveQuota incoming{incoming_shard_limits};
  std::uint32_t rebuild_count = 0;
  std::vector<ReplicaReference> replicas;  // Those that could move when the model was built.
};

struct NodeModel {
  // Can receive a replica now.
  [[nodiscard]] bool is_eligible() const { return is_reachable && record->is_active(); }
  // Eligible, or worth waiting for.
  [[nodiscard]] bool is_available() const { return !is_excluded && record->is_active(); }
  [[nodiscard]] double get_byte_level() const { return load.bytes / capacity; }
  // The load above the target after the scheduled moves. A node that is leaving has a target of 0.
  [[nodiscard]] double get_unscheduled_excess(Metric metric) const {
    return is_counted || !record->is_active() ? load.*metric + scheduled_load.*metric - target.*metric : 0;
  }
  // `source` is as for MoveQuota::is_open().
  [[nodiscard]] bool can_receive(ShardIndex shard, std::optional<std::uint32_t> source = {}) const {
    return incoming.is_open(source) && shards[shard].incoming.is_open(source);
  }

  const topology::NodeRecord* record = nullptr;
  topology::FailureDomain domain;
  double capacity = 0;
  bool is_reachable = false;
  bool is_excluded = false;  // Removed, or unreachable for node_exclusion_timeout.
  bool is_stalled = false;   // Unreachable for node_stall_timeout.
  bool is_counted = false;   // Takes part in the targets: it can move replicas, and its load is known.
  bool is_sending = false;   // To another node.
  bool is_receiving = false;
  bool is_sending_moved_replica = false;
  bool has_unfinished_replica =
      false;  // One is to be rebuilt here, so the loads of the shards are estimates.
  MoveQuota incoming{get_incoming_node_limits(record->shard_count)};
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> outgoing_move_counts;  // By destination node.
  bool can_send_to_other_racks = false;    // False only if the placement rule forbids it.
  std::optional<std::uint32_t> successor;  // The node that replaces a removed one.
  std::size_t location_count = 0;          // Of the slots and move destinations that name this node.
  double admissible_bytes = 0;             // What further moves and rebuilds may bring.
  double stream_limit_bytes = 0;
  double rebuild_margin_bytes = 0;  // What the rebuild of a lost replica may bring beyond those two.
  double used_bytes = 0;            // On the file system, as reported.
  double restore_bytes = 0;         // The most that one import of a restore waits for.
  Load load;
  Load target;
  Load scheduled_load;                               // As in ShardModel.
  std::vector<ScheduledReplica> scheduled_replicas;  // Outgoing; those that had not started before this plan.
  std::size_t scheduled_arrival_count = 0;           // Likewise, but incoming.
  double growth_bytes_per_second = 0;
  std::uint32_t first_shard_index = 0;  // In ClusterModel::shard_keys.
  std::vector<ShardModel> shards;
};

struct TableModel {
  [[nodiscard]] bool is_serving() const { return record->state == topology::TableState::serving; }
  // Beyond an even spread of the table.
  [[nodiscard]] double get_ring_share_excess(const NodeModel& node) const {
    return ring_shares[node.domain.node] - (ring_share_per_byte * node.capacity);
  }

  const topology::TableRecord* record = nullptr;
  std::size_t replication_factor = 0;
  std::size_t tablet_count = 0;
  std::uint8_t initial_depth = 0;
  double target_tablet_bytes = 0;
  double bytes = 0;  // Of one copy.
  bool is_batch_log = false;
  bool is_small = false;  // Its bytes say little about its future ingest.
  double ring_share_weight = 1;
  double ring_share_per_byte = 0;  // Of node capacity, if the table were evenly spread.
  std::vector<float> ring_shares;  // By node.
};

struct ReplicaModel {
  [[nodiscard]] bool is_intact() const { return is_voter && !is_failed; }
  [[nodiscard]] bool needs_replacement() const { return is_failed && !is_corrupt; }
  [[nodiscard]] ShardKey get_shard() const { return {domain.node, shard}; }
  [[nodiscard]] ShardKey get_scheduled_shard() const { return scheduled_destination.value_or(get_shard()); }

  double bytes = 0;  // What it will have, unless it is intact.
  topology::FailureDomain domain;
  std::optional<ShardKey> scheduled_destination;
  ShardIndex shard = 0;
  bool is_reported : 1 = false;
  bool is_moving : 1 = false;
  bool is_retry : 1 = false;  // A move to scheduled_destination has aborted.
  bool has_moved : 1 = false;
  bool is_voter : 1 = false;
  bool is_failed : 1 = false;   // Lost, or on a removed node.
  bool is_corrupt : 1 = false;  // Failed, but it keeps its slot and replaces its damaged files.
  bool is_split_ready : 1 = false;
  bool is_blocked : 1 = false;  // Its rebuild does not fit on its disk.
};

struct TabletModel {
  [[nodiscard]] std::span<const ReplicaModel> get_replicas() const {
    return {replicas.data(), replica_count};
  }
  [[nodiscard]] std::size_t count_intact_voters() const {
    return std::ranges::count_if(get_replicas(), &ReplicaModel::is_intact);
  }
  // Of the replicas that need no replacement, except the one in `slot`.
  [[nodiscard]] FailureDomains list_other_domains(std::size_t slot) const;
  // The number of those in the rack of `slot`.
  [[nodiscard]] std::size_t count_rack_peers(std::size_t slot) const;

  const topology::TabletRecord* record = nullptr;
  TabletRange range;
  std::uint32_t table = 0;
  std::uint8_t replica_count = 0;
  bool is_intact = false;    // Every replica is.
  bool is_reported = false;  // Every replica is reachable, and has reported exactly this range.
  bool is_claimed = false;   // It moves, is about to merge, or already has a change in this plan.
  bool is_busy = false;      // Some replica is; see ReplicaRate.
  bool is_hot = false;       // Most replicas are.
  bool is_movable = false;
  bool is_split_ready = false;
  bool should_abort_move = false;
  bool has_stalled_move = false;  // From or to a stalled node. Its replica still counts at the source.
  double ring_share = 0;
  double reported_bytes = 0;  // The mean of the intact replicas that reported exactly this range.
  std::array<ReplicaModel, topology::max_replication_factor> replicas;
};

struct ClusterModel {
  [[nodiscard]] const ShardModel& get_shard(ShardKey key) const { return nodes[key.node].shards[key.shard]; }
  [[nodiscard]] std::uint32_t get_shard_index(ShardKey key) const {
    return nodes[key.node].first_shard_index + key.shard;
  }
  [[nodiscard]] std::span<const ShardKey> list_shards(const NodeModel& node) const {
    return std::span(shard_keys).subspan(node.first_shard_index, node.shards.size());
  }
  // True for a replica of a small table that counts as empty.
  [[nodiscard]] bool is_negligible(Load load) const {
    return load.ring_share > 0 && load.bytes < negligible_bytes;
  }
  [[nodiscard]] Load get_load(const TabletModel& tablet, std::size_t slot) const {
    return {tablet.replicas[slot].bytes,
            tables[tablet.table].is_small ? tablet.ring_share * tables[tablet.table].ring_share_weight : 0};
  }
  [[nodiscard]] topology::PlacementResult check_placement(ReplicaReference reference,
                                                          topology::FailureDomain destination) const;
  [[nodiscard]] std::string describe_tablet(const TabletModel& tablet) const;
  // Puts a new replica in `slot`, which is replica_count for an added one, and updates the loads.
  void assign_replica(TabletModel& tablet, std::size_t slot, NodeModel& node, ShardIndex shard);
  // Updates the loads and the move counts.
  void move_replica(ReplicaReference reference, NodeModel& destination, ShardIndex destination_shard);
  // Adds (`sign` 1) or removes (-1) the load of a replica where it now is.
  void account_replica(const TabletModel& tablet, std::size_t slot, int sign);
  // Replaces the scheduled destination of a replica, and updates the scheduled loads.
  void schedule_move(ReplicaReference reference, std::optional<ShardKey> destination);
  void clear_scheduled_moves();

  std::vector<NodeModel> nodes;      // Indexed by FailureDomain::node.
  std::vector<ShardKey> shard_keys;  // Of all nodes, in order.
  std::size_t rack_count = 0;
  std::size_t active_rack_count = 0;  // With an active node.
  std::size_t active_shard_count = 0;
  std::vector<TableModel> tables;
  std::vector<TabletModel> tablets;
  std::vector<std::pair<ReplicaReference, ShardKey>> aborted_moves;  // Those that are worth a retry.
  std::size_t scheduled_move_count = 0;
  double negligible_bytes = 0;
  bool is_fully_replicated = true;  // Every tablet is intact, and has its table's replication factor.
  std::string missing_report;       // Describes one report that a reachable shard has not sent yet, if any.
};

// For loops over all tablets. maybe_yield() reads the clock, which also keeps their cache misses from
// overlapping.
[[nodiscard]] inline bool is_yield_due(std::size_t tablet_index) { return tablet_index % 64 == 0; }

}  // namespace tabletdb::balancer
