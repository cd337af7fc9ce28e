// No rebuild, drain or split waits for disk space while the cluster has free capacity.
#include <gmock/gmock.h>

#include "tests/balancer/planned_cluster.h"
#include "tests/support/simulated_cluster.h"
#include "topology/placement.h"

namespace tabletdb::balancer {
namespace {

using storage::SpacePriority;
using test::require;
using topology::TabletRecord;

// Whole nodes with a paused balancer, which starts no move for balance.
class RebuildSpaceTest : public testing::Test {
 protected:
  TableSchema create_filled_table(std::string name, std::uint32_t replication_factor,
                                  std::uint32_t tablet_count, std::uint64_t byte_count) {
    const TableSchema schema = cluster.create_table(std::move(name), replication_factor, tablet_count,
                                                    {.target_tablet_bytes = gibibyte});
    test::RowMap& table_rows = rows[schema.id];
    for (std::int64_t key = 0; std::cmp_less(key, byte_count / kibibyte); ++key) {
      for (ByteWriter writer(table_rows[{key, 0}]); table_rows[{key, 0}].size() < kibibyte;) {
        writer.write_little_endian(cluster.get_simulation().get_random()());
      }
    }
    cluster.write_rows(schema, table_rows);
    for (std::size_t node = 0; node < cluster.get_node_count(); ++node) {
      server::Shard& shard = cluster.get_shard(node);
      for (const auto& replica : shard.storage->list_replicas()) {
        require(cluster.run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
      }
    }
    cluster.get_simulation().run_for(5s);
    return schema;
  }

  // Another program takes the disk, except for `free_bytes` below the stream limit.
  void limit_free_space(std::size_t node, std::uint64_t free_bytes) {
    storage::DiskBudget& budget = cluster.get_shard(node).storage->get_budget();
    cluster.get_disk(node).set_capacity((budget.get_used_bytes() + free_bytes) * 1000 / 930);
    cluster.get_simulation().run_for(5s);
    ASSERT_NEAR(budget.get_limit_bytes(SpacePriority::background) - budget.get_used_bytes(), free_bytes,
                64 * kibibyte);
  }

  // Begins the rebuild of slot 0 on `node`, as a planner with stale reports would.
  void begin_rebuild(const TableSchema& schema, std::size_t node) {
    const TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
    TabletRecord replacement = tablet;
    replacement.replicas[0] = {.node = cluster.get_node_id(node),
                               .incarnation = IncarnationId::generate(cluster.get_simulation().get_random()),
                               .role = topology::ReplicaRole::rebuilding};
    const std::vector<topology::TabletChange> changes{{tablet, {replacement}}};
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  }

  std::size_t get_first_node(const TableSchema& schema) {
    return cluster.get_node_index(cluster.list_tablets(schema.id).at(0).replicas[0].node);
  }

  void expect_rebuilt(const TableSchema& schema) {
    cluster.get_simulation().run_for(20s);
    EXPECT_TRUE(cluster.list_tablets(schema.id).at(0).has_only_voters());
    EXPECT_TRUE(cluster.read_all_rows(schema) == rows[schema.id]);
  }

  test::SimulatedCluster cluster{{.node_count = 5, .shard_count = 1}};
  std::map<TableId, test::RowMap> rows;
};

TEST_F(RebuildSpaceTest, NeedsTheSpaceOfOneCopyWithThreeSources) {
  const TableSchema schema = create_filled_table("large", 5, 1, 4 * mebibyte);
  const std::size_t node = get_first_node(schema);
  limit_free_space(node, 512 * kibibyte);
  begin_rebuild(schema, node);
  expect_rebuilt(schema);
}

TEST_F(RebuildSpaceTest, GoesToAnotherNodeIfItsDiskIsFull) {
  const TableSchema schema = create_filled_table("large", 3, 1, 2 * mebibyte);
  const std::size_t node = cluster.add_node();
  limit_free_space(node, mebibyte);
  begin_rebuild(schema, node);
  expect_rebuilt(schema);
  EXPECT_GT(cluster.get_hit_counts()["replica.rebuild.waits_for_space"], 0);
  EXPECT_NE(get_first_node(schema), node);
}

TEST_F(RebuildSpaceTest, EvictsOtherReplicasIfNoNodeHasTheSpace) {
  const TableSchema large = create_filled_table("large", 5, 1, 2 * mebibyte);
  const std::size_t old_node = get_first_node(large);
  const std::size_t new_node = cluster.add_node();
  const TableSchema small = create_filled_table("small", 1, 128, 18 * mebibyte);
  cluster.crash_node(old_node);
  limit_free_space(new_node, mebibyte);
  const auto remove = [](topology::NodeRecord& record) {
    record.state = topology::NodeState::removed;
    record.is_data_loss_accepted = true;
    return Result<>();
  };
  // The rebuild is placed first, and is refused; only then are the other slots of the node replaced.
  begin_rebuild(large, new_node);
  require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->update_node(cluster.get_node_id(old_node), remove, {});
  }));
  expect_rebuilt(large);
  EXPECT_GT(cluster.get_hit_counts()["replica.rebuild.waits_for_space"], 0);
  EXPECT_EQ(get_first_node(large), new_node);
  // One mebibyte is about 7 of its 21 replicas.
  EXPECT_GT(topology::count_node_replicas(*cluster.get_shard(new_node).view.get_snapshot(),
                                          cluster.get_node_id(new_node)),
            8);
}

TEST_F(RebuildSpaceTest, EvictsReplicasForAnImportThatWaitsForSpace) {
  create_filled_table("small", 1, 128, 15 * mebibyte);
  limit_free_space(0, 512 * kibibyte);
  // As the importer of a restore does.
  const auto replica = cluster.get_shard(0).storage->list_replicas().front();
  const auto other_replica = cluster.get_shard(0).storage->list_replicas().back();
  replica->set_refused_bytes(mebibyte);
  other_replica->set_refused_bytes(mebibyte);
  cluster.get_simulation().run_for(5s);
  const storage::DiskBudget& budget = cluster.get_shard(0).storage->get_budget();
  EXPECT_NEAR(budget.get_limit_bytes(SpacePriority::background) - budget.get_used_bytes(), 1200 * kibibyte,
              200 * kibibyte);
}

// The pure planner. Every node has less free space than the one tablet of `large_table` needs.
class EvictionPlannerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  EvictionPlannerTest() {
    cluster.should_check_load_order = false;
    cluster.add_table(3, 512, 0.83);
    EXPECT_TRUE(cluster.run_until_converged());
    cluster.statistics = {};
  }

  [[nodiscard]] TabletRecord get_large_tablet() const {
    return *cluster.topology.find_tablet(large_table, 0);
  }

  PlannedCluster cluster{GetParam()};
  std::vector<NodeId> nodes = cluster.add_nodes(30);
  TableId large_table = cluster.add_table(3, 1, 0.015, 1);
};
INSTANTIATE_TEST_SUITE_P(Seeds, EvictionPlannerTest, testing::Values(1, 2, 3));

TEST_P(EvictionPlannerTest, FreesSpaceForARebuild) {
  cluster.set_node_state(get_large_tablet().replicas[0].node, topology::NodeState::removed);
  ASSERT_TRUE(cluster.run_until_converged()) << cluster.run_planner().waiting_for;
  EXPECT_TRUE(get_large_tablet().has_only_voters());
  EXPECT_LT(cluster.statistics.moved_bytes, 60.0 * gibibyte);
  EXPECT_LE(cluster.compute_max_deviation(), 0.022);  // The size of the largest small tablet.
}

TEST_P(EvictionPlannerTest, FreesSpaceForADrain) {
  const NodeId node = get_large_tablet().replicas[0].node;
  cluster.set_node_state(node, topology::NodeState::decommissioning);
  ASSERT_TRUE(cluster.run_until_converged()) << cluster.run_planner().waiting_for;
  EXPECT_TRUE(cluster.topology.find_node(node)->is_removed());
}

TEST_P(EvictionPlannerTest, EvictsNothingIfTheClusterHasNoRoom) {
  cluster.stream_limit_fraction = 0.848;
  cluster.set_paused(true);
  cluster.lost_replicas.insert(get_large_tablet().replicas[0].incarnation);
  cluster.poll_loads();
  const Plan plan = cluster.run_planner();
  EXPECT_THAT(plan.changes, testing::IsEmpty());
  EXPECT_THAT(plan.waiting_for, testing::HasSubstr("free disk space"));
}

TEST_P(EvictionPlannerTest, ARebuildPassesTheStreamLimitIfTheClusterHasNoRoom) {
  cluster.stream_limit_fraction = 0.848;
  cluster.rebuild_limit_fraction = 1.5;
  cluster.set_paused(true);
  cluster.lost_replicas.insert(get_large_tablet().replicas[0].incarnation);
  cluster.poll_loads();
  EXPECT_THAT(cluster.run_planner().changes, testing::SizeIs(1));
}

TEST(EvictionPlanner, ARebuildWaitsForABusyNodeWithSpace) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  const std::vector<NodeId> nodes = cluster.add_nodes(6);
  cluster.add_table(3, 512, 0.9);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.stream_limit_fraction = 0.92;
  cluster.rebuild_limit_fraction = 0.96;
  cluster.set_paused(true);
  const NodeId new_node = cluster.add_nodes(1).front();
  cluster.set_node_state(nodes.front(), topology::NodeState::removed);
  for (int count = 0; count < 200; ++count) {
    cluster.poll_loads();
    cluster.run_planner();
    cluster.finish_rebuilds(0.4);
  }
  const auto count_replicas = [&](NodeId node) {
    return topology::count_node_replicas(cluster.topology, node);
  };
  EXPECT_EQ(count_replicas(nodes.front()), 0);
  // The five other old nodes each have space for 2% more.
  EXPECT_GT(count_replicas(new_node), 0.85 * 512 * 3 / 6);
}

TEST(EvictionPlanner, FreesSpaceForASplitWhilePaused) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  const std::vector<NodeId> nodes = cluster.add_nodes(3);
  const TableId table = cluster.add_table(3, 128, 0.97);
  cluster.set_paused(true);
  cluster.add_nodes(1);
  const auto run_plans = [&] {
    for (int count = 0; count < 20; ++count) {
      cluster.poll_loads();
      cluster.run_planner();
      cluster.commit_moves(1);
    }
  };
  run_plans();
  EXPECT_EQ(cluster.statistics.move_count, 0);
  for (const auto& tablet : cluster.topology.list_tablets(table)) {
    cluster.update_tablet(*tablet, [](TabletRecord& record) { record.is_splitting = true; });
  }
  run_plans();
  for (const NodeId node : nodes) {
    EXPECT_NEAR(cluster.compute_levels()[node], 0.945, 0.006);
  }
}

TEST(RestoreSpaceTest, MovesNothingIntoSpaceThatImportsWillFill) {
  PlannedCluster cluster(1);
  const NodeId slow_node = cluster.add_nodes(2, {.shard_count = 1}).front();
  cluster.add_table(1, 64, 0.4, 1);
  const TableId restored_table = cluster.add_table(1, 64, 0.55, 1);
  cluster.update_table(restored_table,
                       [](topology::TableRecord& record) { record.state = topology::TableState::restoring; });
  for (const topology::TabletPointer& tablet : cluster.list_tablets()) {
    if (tablet->table == restored_table && tablet->replicas[0].node == slow_node) {
      cluster.tablet_bytes[{tablet->table, tablet->range}] = 0;
    }
  }
  cluster.poll_loads();
  EXPECT_TRUE(cluster.run_planner().changes.empty());

  cluster.add_nodes(1, {.shard_count = 1});
  cluster.poll_loads();
  EXPECT_FALSE(cluster.run_planner().changes.empty());
}

}  // namespace
}  // namespace tabletdb::balancer
