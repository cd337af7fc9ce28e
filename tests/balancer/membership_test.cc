// Node removal, decommissioning, merges and changes of the replication factor, with whole simulated nodes.
#include <gmock/gmock.h>

#include "balancer/planner.h"
#include "tests/support/simulated_cluster.h"
#include "topology/placement.h"

namespace tabletdb::balancer {
namespace {

using test::require;
using topology::NodeState;
using topology::TabletRecord;

class MembershipTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  MembershipTest() { write_rows(); }

  // Overwrites half of the rows of the previous call, and adds as many.
  void write_rows() {
    test::RowMap batch;
    for (const std::int64_t first_key = std::ssize(rows) - (rows.empty() ? 0 : 200); batch.size() < 400;) {
      ByteWriter(batch[{first_key + std::ssize(batch), 0}]).write_little_endian(simulation.get_random()());
    }
    cluster.write_rows(schema, batch);
    batch.merge(rows);
    rows = std::move(batch);
  }

  void set_node_state(std::size_t node_index, NodeState state) {
    const auto update = [=](topology::NodeRecord& node) {
      node.state = state;
      return Result<>();
    };
    require(cluster.run([&](server::Shard& shard) {
      return shard.catalog->update_node(cluster.get_node_id(node_index), update, {});
    }));
  }

  void set_replication_factor(std::uint32_t replication_factor) {
    const auto update = [=](topology::KeyspaceRecord& keyspace) {
      keyspace.replication_factor = replication_factor;
      return Result<>();
    };
    require(cluster.run(
        [&](server::Shard& shard) { return shard.catalog->update_keyspace(schema.keyspace, update, {}); }));
  }

  std::size_t count_replicas(std::size_t node_index) {
    return topology::count_node_replicas(*cluster.get_shard(0).view.get_snapshot(),
                                         cluster.get_node_id(node_index));
  }

  void expect_settled(std::size_t replica_count) {
    write_rows();
    ASSERT_TRUE(cluster.run_until_converged());
    for (const TabletRecord& tablet : cluster.list_tablets(schema.id)) {
      EXPECT_TRUE(tablet.has_only_voters() && !tablet.has_unmerged_replica() && !tablet.is_repair_required());
      EXPECT_EQ(tablet.replicas.size(), replica_count);
    }
    EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
  }

  test::SimulatedCluster cluster{{.seed = GetParam(), .node_count = 5, .is_balancer_paused = false}};
  simulation::Simulation& simulation = cluster.get_simulation();
  TableSchema schema = cluster.create_table("trips", 3, 16);
  test::RowMap rows;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MembershipTest, testing::Values(1, 2));

TEST_P(MembershipTest, RebuildsARemovedNodeWhileAnotherIsDown) {
  cluster.crash_node(4);
  write_rows();
  set_node_state(4, NodeState::removed);
  cluster.crash_node(3);
  simulation.run_for(node_exclusion_timeout + 10s);
  cluster.restart_node(3);
  expect_settled(3);
  EXPECT_EQ(count_replicas(4), 0);
  cluster.crash_node(1);
  EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
}

TEST_P(MembershipTest, DecommissionsTwoNodesAtOnce) {
  set_node_state(3, NodeState::decommissioning);
  set_node_state(4, NodeState::decommissioning);
  expect_settled(3);
  EXPECT_EQ(count_replicas(0), 16);
  EXPECT_TRUE(cluster.get_shard(0).view.get_snapshot()->find_node(cluster.get_node_id(4))->is_removed());
}

TEST_P(MembershipTest, FollowsTheReplicationFactor) {
  for (const std::uint32_t replication_factor : {5, 1, 3}) {
    set_replication_factor(replication_factor);
    expect_settled(replication_factor);
  }
}

TEST_P(MembershipTest, MergesScatteredSiblingsBackToTheInitialCount) {
  for (const TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    cluster.begin_split(schema.id, tablet.range);
  }
  expect_settled(3);
  cluster.add_node();
  expect_settled(3);
  ASSERT_EQ(cluster.list_tablets(schema.id).size(), 32);
  for (Duration elapsed{}; elapsed < merge_delay; elapsed += 10s) {
    simulation.run_for(10s);
    write_rows();
  }
  expect_settled(3);
  EXPECT_EQ(cluster.list_tablets(schema.id).size(), 16);
}

}  // namespace
}  // namespace tabletdb::balancer
