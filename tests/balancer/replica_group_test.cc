// Shards keep few peers through changes of the node set, and gain few peers if they have many.
#include <ranges>

#include <gmock/gmock.h>

#include "tests/balancer/planned_cluster.h"

namespace tabletdb::balancer {
namespace {

struct GroupScenario {
  std::string name;
  std::vector<int> initial_counts;  // Of nodes, by rack.
  std::vector<int> added_counts;
  ShardIndex shard_count = 4;
  std::uint32_t replication_factor = 3;
  double max_mean_peer_count = 0;
  std::uint64_t added_size_factor = 1;  // Of the disks and the shards.
};

class ReplicaGroupTest : public testing::Test {
 protected:
  std::vector<NodeId> add_racks(const std::vector<int>& node_counts, ShardIndex shard_count) {
    std::vector<NodeId> nodes;
    for (const auto [rack, node_count] : std::views::enumerate(node_counts)) {
      nodes.append_range(
          cluster.add_nodes(node_count, {std::to_string(rack), shard_count, shard_count * 400 * gibibyte}));
    }
    return nodes;
  }

  // Creates a balanced cluster that is 88% full, with about 100 replicas on each shard and one empty table.
  std::vector<NodeId> create_cluster(const GroupScenario& scenario, bool is_scattered = false) {
    cluster.should_check_load_order = false;
    const std::vector<NodeId> nodes = add_racks(scenario.initial_counts, scenario.shard_count);
    const std::size_t tablet_count = 64 * nodes.size() * scenario.shard_count / scenario.replication_factor;
    cluster.add_table(scenario.replication_factor, tablet_count, 0.88);
    cluster.add_table(scenario.replication_factor, tablet_count / 4, 0);
    if (is_scattered) {
      cluster.scatter_replicas();
    }
    EXPECT_TRUE(cluster.run_until_converged());
    record_figures("initial");
    cluster.change_leader();
    run_step();
    initial_levels = cluster.compute_levels();
    cluster.statistics = {};
    return nodes;
  }

  void record_figures(const std::string& state) {
    const auto peers = cluster.count_peers();
    RecordProperty(state,
                   fmt::format("peers {:.1f}, at most {}; peer nodes {:.1f}; moved over gained bytes {:.3f}; "
                               "fullest {:.3f}; shard moves {}",
                               peers.mean, peers.maximum, peers.mean_node_count, compute_moved_ratio(),
                               get_max_level(), cluster.statistics.shard_move_count));
  }

  [[nodiscard]] double get_max_level() const {
    return std::ranges::max(cluster.compute_levels() | std::views::values);
  }
  [[nodiscard]] double compute_moved_ratio() const {
    return cluster.statistics.moved_bytes / cluster.compute_gained_bytes(initial_levels);
  }

  void expect_balanced_racks() {
    std::map<std::string, std::vector<NodeId>> racks;
    for (const auto& [id, node] : cluster.topology.get_nodes()) {
      if (node.is_active()) {
        racks[node.rack].push_back(id);
      }
    }
    for (const std::vector<NodeId>& rack : racks | std::views::values) {
      EXPECT_LE(cluster.compute_max_deviation(rack), 0.02);
    }
  }

  void expect_minimal_moves_and_few_peers(double max_mean_peer_count) {
    ASSERT_TRUE(cluster.run_until_converged());
    record_figures("final");
    EXPECT_LE(compute_moved_ratio(), 1.05);
    EXPECT_LE(cluster.count_peers().mean, max_mean_peer_count);
    expect_balanced_racks();
  }

  Plan run_step() {
    cluster.commit_moves(0.7);
    cluster.now += 300ms;
    cluster.poll_loads();
    return cluster.run_planner();
  }

  PlannedCluster cluster{1};
  std::map<NodeId, double> initial_levels;
};

class GroupScenarioTest : public ReplicaGroupTest, public testing::WithParamInterface<GroupScenario> {};
INSTANTIATE_TEST_SUITE_P(Clusters, GroupScenarioTest,
                         testing::Values(GroupScenario{"OneShard", {6, 6, 6}, {2, 2, 2}, 1, 3, 6},
                                         GroupScenario{"EqualRacks", {6, 6, 6}, {2, 2, 2}, 4, 3, 6},
                                         GroupScenario{"UnequalRacks", {6, 6, 6}, {3, 2, 1}, 4, 3, 8},
                                         GroupScenario{"OneRackGrows", {6, 6, 6}, {2, 0, 0}, 4, 3, 8},
                                         GroupScenario{"LargerNodes", {6, 6, 6}, {1, 1, 1}, 4, 3, 6, 3},
                                         GroupScenario{"SingleRack", {18}, {6}, 4, 3, 7},
                                         GroupScenario{"FourRacks", {5, 5, 5, 5}, {2, 1, 2, 1}, 4, 3, 13},
                                         GroupScenario{"TwoReplicas", {6, 6, 6}, {3, 2, 1}, 4, 2, 6.5},
                                         GroupScenario{"FiveReplicas", {6, 6, 6}, {2, 2, 2}, 4, 5, 25}),
                         [](const auto& info) { return info.param.name; });

TEST_P(GroupScenarioTest, ScaleOutLeavesFewPeers) {
  create_cluster(GetParam());
  add_racks(GetParam().added_counts, GetParam().shard_count * GetParam().added_size_factor);
  expect_minimal_moves_and_few_peers(GetParam().max_mean_peer_count);
  cluster.now += 2 * regroup_delay;
  EXPECT_FALSE(run_step().schedule.is_regrouping);
}

class RegroupingTest : public GroupScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Clusters, RegroupingTest,
                         testing::Values(GroupScenario{"OneShard", {8, 8, 8}, {}, 1, 3, 3},
                                         GroupScenario{"EqualRacks", {6, 6, 6}, {}, 4, 3, 3},
                                         GroupScenario{"UnequalRacks", {20, 20, 21}, {}, 1, 3, 6},
                                         GroupScenario{"SingleRack", {17}, {}, 3, 3, 5},
                                         GroupScenario{"FourRacks", {5, 5, 5, 5}, {}, 2, 3, 10},
                                         GroupScenario{"EightRacks", std::vector(8, 3), {}, 2, 3, 5},
                                         GroupScenario{"TwoReplicas", {6, 6, 6}, {}, 2, 2, 4},
                                         GroupScenario{"FiveReplicas", {6, 6, 6}, {}, 4, 5, 22}),
                         [](const auto& info) { return info.param.name; });

TEST_P(RegroupingTest, AFullClusterWithoutGroupsFormsThemInTheBackground) {
  create_cluster(GetParam(), /*is_scattered=*/true);
  cluster.now += regroup_delay;
  const double initial_level = get_max_level();
  double max_level = 0;
  int step_count = 0;
  for (Plan plan = run_step(); plan.schedule.is_regrouping; plan = run_step()) {
    ASSERT_EQ(plan.waiting_for, "");
    ASSERT_LT(++step_count, 2000);
    max_level = std::max(max_level, get_max_level());
  }
  ASSERT_TRUE(cluster.run_until_converged());
  initial_levels.clear();
  record_figures("final");
  EXPECT_LE(max_level, initial_level + 0.04);  // Two of the largest tablets of a node with one shard.
  EXPECT_LE(cluster.count_peers().mean, GetParam().max_mean_peer_count);
  // One replica of each tablet can stay.
  EXPECT_LE(compute_moved_ratio(), 1.05 - (1.0 / GetParam().replication_factor));
  expect_balanced_racks();
  cluster.now += 2 * regroup_delay;
  EXPECT_EQ(run_step().moves.size(), 0);
}

const GroupScenario three_racks{.initial_counts = {6, 6, 6}};

TEST_F(ReplicaGroupTest, ScaleOutSurvivesLateNodesAndChangesOfTheLeader) {
  create_cluster(three_racks);
  for (int index = 0; index < 6; ++index) {
    std::vector<int> counts(3);
    counts[index % 3] = 1;
    add_racks(counts, three_racks.shard_count);
    run_step();
  }
  for (int step = 1; step <= 40; ++step) {
    run_step();
    if (step % 20 == 0) {
      cluster.change_leader();
    }
  }
  expect_minimal_moves_and_few_peers(8);
  EXPECT_EQ(cluster.statistics.abort_count, 0);
}

// Small tablets move by the hundred while nodes are still joining, and two small tables take the ingest.
TEST_F(ReplicaGroupTest, StrayTabletsOfAScaleOutDoNotStartRegrouping) {
  const GroupScenario scenario{.initial_counts = {6, 6, 6}, .shard_count = 4};
  const auto add_nodes = [&](std::size_t rack, int node_count) {
    cluster.add_nodes(node_count, {std::to_string(rack), scenario.shard_count, 2 * gibibyte});
  };
  cluster.should_check_load_order = false;
  for (const auto [rack, node_count] : std::views::enumerate(scenario.initial_counts)) {
    add_nodes(rack, node_count);
  }
  const std::uint32_t tablet_count = 200 * cluster.topology.get_nodes().size();
  cluster.add_table(3, tablet_count, 0.84);
  cluster.add_table(3, tablet_count / 2, 0.03);
  cluster.add_table(3, tablet_count / 2, 0.01);
  ASSERT_TRUE(cluster.run_until_converged());
  record_figures("initial");
  initial_levels = cluster.compute_levels();
  cluster.statistics = {};
  cluster.is_node_set_stable = false;
  for (int index = 0; index < 8; ++index) {
    add_nodes(index % 3, 1);
    run_step();
    run_step();
  }
  cluster.is_node_set_stable = true;
  for (int step = 0; step < 4; ++step) {
    for (std::uint64_t& byte_count : cluster.tablet_bytes | std::views::values) {
      byte_count += cluster.get_random()() % (20 * kibibyte);
    }
    cluster.change_leader();
    run_step();
  }
  expect_minimal_moves_and_few_peers(14);
  ASSERT_GT(cluster.count_peers().mean, 9);
  cluster.now += 2 * regroup_delay;
  EXPECT_FALSE(run_step().schedule.is_regrouping);
}

TEST_F(ReplicaGroupTest, NewNodesEndRegroupingAtOnce) {
  create_cluster(three_racks, /*is_scattered=*/true);
  cluster.now += regroup_delay;
  for (int step = 0; step < 50; ++step) {
    ASSERT_TRUE(run_step().schedule.is_regrouping);
  }
  cluster.commit_moves(1);
  initial_levels = cluster.compute_levels();
  cluster.statistics = {};
  add_racks({2, 2, 2}, three_racks.shard_count);
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(compute_moved_ratio(), 1.001);
  expect_balanced_racks();
}

TEST_F(ReplicaGroupTest, APausedBalancerDoesNotRegroup) {
  create_cluster(three_racks, /*is_scattered=*/true);
  cluster.set_paused(true);
  cluster.now += regroup_delay;
  const Plan plan = run_step();
  EXPECT_THAT(plan.changes, testing::IsEmpty());
  EXPECT_EQ(plan.waiting_for, "");
}

class DepartureGroupTest : public ReplicaGroupTest,
                           public testing::WithParamInterface<topology::NodeState> {};
INSTANTIATE_TEST_SUITE_P(States, DepartureGroupTest,
                         testing::Values(topology::NodeState::decommissioning, topology::NodeState::removed));

TEST_P(DepartureGroupTest, LeavesFewPeers) {
  const std::vector<NodeId> nodes = create_cluster(three_racks);
  for (std::uint64_t& byte_count : cluster.tablet_bytes | std::views::values) {
    byte_count /= 2;
  }
  initial_levels = cluster.compute_levels();
  cluster.set_node_state(nodes[0], GetParam());
  cluster.set_node_state(nodes[1], GetParam());
  expect_minimal_moves_and_few_peers(6);
}

TEST_F(ReplicaGroupTest, AReplacementTakesOverTheGroups) {
  const NodeId dead_node = create_cluster(three_racks).front();
  const double peer_count = cluster.count_peers().mean;
  const NodeId new_node = add_racks({1}, three_racks.shard_count).front();
  cluster.update_node(dead_node, [&](topology::NodeRecord& record) {
    record.state = topology::NodeState::removed;
    record.replacement = new_node;
  });
  expect_minimal_moves_and_few_peers(peer_count + 0.01);
  EXPECT_EQ(cluster.statistics.move_count, 0);
}

}  // namespace
}  // namespace tabletdb::balancer
