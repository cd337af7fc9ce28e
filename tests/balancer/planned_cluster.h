// A cluster reduced to records and tablet sizes, which carries out plans and checks the invariants of each.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "balancer/move_quota.h"
#include "balancer/planner.h"
#include "simulation/simulation.h"

namespace tabletdb::balancer {

struct NodeSpecification {
  std::string rack = "rack";
  ShardIndex shard_count = 2;
  std::uint64_t capacity_bytes = 100 * gibibyte;
};

class PlannedCluster {
 public:
  struct Statistics {
    std::size_t move_count = 0;
    std::size_t shard_move_count = 0;     // Within a node.
    std::size_t repeated_move_count = 0;  // Of a replica that had moved before.
    std::size_t splitting_move_count = 0;
    std::size_t abort_count = 0;
    std::size_t rebuild_count = 0;
    std::size_t merge_count = 0;
    double moved_bytes = 0;     // Between nodes.
    double repeated_bytes = 0;  // The part of that in repeated moves.
  };

  struct PeerStatistics {
    double mean = 0;  // Of a shard's peer shards.
    std::size_t maximum = 0;
    double mean_node_count = 0;  // Of a node's peer nodes, which are the sources of its rebuild.
  };

  explicit PlannedCluster(std::uint64_t seed) : simulation_(seed), random_(seed) {}

  std::vector<NodeId> add_nodes(std::size_t node_count, const NodeSpecification& specification = {});
  // Tablet sizes are uniform between 1 and `size_ratio` times a base size. The table fills `fill_fraction` of
  // the present capacity. Its tablets never split unless the test lowers their target.
  TableId add_table(std::uint32_t replication_factor, std::uint32_t tablet_count, double fill_fraction,
                    double size_ratio = 2);
  void update_table(TableId table, const std::function<void(topology::TableRecord&)>& update);
  void update_tablet(const topology::TabletRecord& tablet,
                     const std::function<void(topology::TabletRecord&)>& update);
  void update_node(NodeId node, const std::function<void(topology::NodeRecord&)>& update);
  void set_node_state(NodeId node, topology::NodeState state);
  // Each table has its own keyspace.
  void set_replication_factor(TableId table, std::uint32_t replication_factor);
  void set_paused(bool is_paused);
  // Exchanges replicas at random within each table and rack, which gives a layout without replica groups.
  void scatter_replicas();
  // Discards everything that the balancer has in memory.
  void change_leader();

  // Refreshes the load reports. A moving replica has arrived by half.
  void poll_loads();
  // Only computes the plan.
  Plan compute_next_plan();
  Result<> check_decommission(NodeId node, topology::NodeState state, bool is_data_loss_accepted = false,
                              bool accepts_fewer_racks = false);
  // Computes a plan, checks it and commits it.
  Plan run_planner();
  void commit_move(const topology::TabletRecord& tablet);
  // Commits each move with this probability.
  void commit_moves(double probability);
  void abort_moves();
  // Finishes each rebuild and required repair with this probability.
  void finish_rebuilds(double probability);
  // Plans on reports that are often stale, while work ends in random order. False if it does not settle.
  [[nodiscard]] bool run_until_converged();

  [[nodiscard]] std::vector<topology::TabletPointer> list_tablets() const;
  // Of the committed replicas, as fractions of capacity.
  [[nodiscard]] std::map<NodeId, double> compute_levels() const;
  [[nodiscard]] std::map<std::pair<NodeId, ShardIndex>, double> compute_shard_bytes() const;
  [[nodiscard]] std::map<NodeId, std::size_t> count_replicas(TableId table) const;
  // The greatest distance of a node's level from the mean level of `nodes`; of all nodes if that is empty.
  [[nodiscard]] double compute_max_deviation(const std::vector<NodeId>& nodes = {}) const;
  // The bytes that nodes have gained since `levels`, which no plan that ends in this state can beat.
  [[nodiscard]] double compute_gained_bytes(std::map<NodeId, double> levels) const;
  [[nodiscard]] PeerStatistics count_peers() const;
  [[nodiscard]] double get_capacity(NodeId node) const;
  [[nodiscard]] Random& get_random() { return random_; }

  topology::Topology topology;
  std::map<TabletKey, std::uint64_t> tablet_bytes;
  std::map<NodeId, std::uint64_t> dead_bytes;  // On the file system, but not live.
  std::set<NodeId> lagging_nodes;              // Their replicas report half of the bytes.
  std::map<NodeId, TimePoint> failure_times;
  std::set<IncarnationId> split_ready_replicas;
  std::set<IncarnationId> lost_replicas;
  std::set<IncarnationId> unmerged_replicas;  // They report both halves of a merged tablet.
  std::map<TabletKey, std::uint64_t> request_counts;
  double stream_limit_fraction = 0.94;
  double rebuild_limit_fraction = 0;  // Has an effect only above stream_limit_fraction.
  bool are_all_splits_ready = false;
  bool is_node_set_stable = true;
  bool should_check_load_order = true;     // Only moves for bytes obey that rule.
  bool can_drain_join_more_peers = false;  // Exempts moves from decommissioning nodes from the rule on racks.
  TimePoint now;
  Statistics statistics;

 private:
  [[nodiscard]] double get_bytes(const topology::TabletRecord& tablet) const;
  void check_plan(const Plan& plan);
  void check_slots(const topology::TabletRecord& expected, const topology::TabletRecord& replacement);
  [[nodiscard]] bool is_rack_improved(const topology::TabletRecord& tablet) const;
  void commit_change(const topology::TabletChange& change);
  void commit_merge(const topology::TabletChange& change);

  simulation::Simulation simulation_;
  Random random_;
  ClusterLoads loads_;
  MoveHistory history_;
  std::vector<ActiveMove> moves_;
};

}  // namespace tabletdb::balancer
