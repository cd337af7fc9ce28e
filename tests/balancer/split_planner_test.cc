#include <gmock/gmock.h>

#include "tests/balancer/planned_cluster.h"
#include "topology/placement.h"

namespace tabletdb::balancer {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using topology::TabletRecord;

class SplitPlannerTest : public testing::Test {
 protected:
  SplitPlannerTest() {
    cluster.add_nodes(4);
    table = cluster.add_table(3, 4, 0);
    set_target_bytes(mebibyte);
  }

  void set_target_bytes(std::uint64_t byte_count) {
    cluster.update_table(table,
                         [&](auto& record) { record.schema.options.target_tablet_bytes = byte_count; });
  }
  TabletRecord get_first_tablet() { return *cluster.topology.find_tablet(table, min_token); }
  Plan plan_with_first_tablet_bytes(std::uint64_t byte_count) {
    cluster.tablet_bytes[{table, get_first_tablet().range}] = byte_count;
    cluster.poll_loads();
    return cluster.run_planner();
  }
  void mark_ready(std::size_t replica_count) {
    for (std::size_t slot = 0; slot < replica_count; ++slot) {
      cluster.split_ready_replicas.insert(get_first_tablet().replicas[slot].incarnation);
    }
    cluster.poll_loads();
  }

  PlannedCluster cluster{1};
  TableId table;
};

TEST_F(SplitPlannerTest, StartsAboveTwiceTheTarget) {
  EXPECT_EQ(plan_with_first_tablet_bytes(2 * mebibyte).waiting_for, "");
  EXPECT_EQ(plan_with_first_tablet_bytes((2 * mebibyte) + 1).changes.size(), 1);
  EXPECT_TRUE(get_first_tablet().is_splitting);
  EXPECT_THAT(cluster.run_planner().waiting_for, HasSubstr("1 splits"));
}

TEST_F(SplitPlannerTest, NamesTheNodeThatASplitWaitsFor) {
  plan_with_first_tablet_bytes(3 * mebibyte);
  mark_ready(2);
  const std::string name = cluster.topology.find_node(get_first_tablet().replicas[2].node)->name;
  EXPECT_THAT(cluster.run_planner().waiting_for,
              HasSubstr(fmt::format("split compactions are due on node {} (1)", name)));
}

TEST_F(SplitPlannerTest, NamesTheNodesThatMovesWaitFor) {
  const NodeId added = cluster.add_nodes(1)[0];
  const TabletRecord tablet = get_first_tablet();
  cluster.set_paused(true);
  cluster.update_tablet(
      topology::add_move(cluster.topology, tablet, 1, added, 0, cluster.get_random()).value(),
      [](TabletRecord&) {});
  cluster.poll_loads();
  EXPECT_THAT(cluster.run_planner().waiting_for,
              HasSubstr(fmt::format("from node {} (1) and to node {} (1)",
                                    cluster.topology.find_node(tablet.replicas[1].node)->name,
                                    cluster.topology.find_node(added)->name)));
}

TEST_F(SplitPlannerTest, DefaultTargetGivesAFullShardAboutAHundredReplicas) {
  set_target_bytes(0);
  cluster.set_paused(true);
  const std::uint64_t target_bytes = compute_default_tablet_bytes(cluster.topology);
  EXPECT_NEAR(0.9 * 50 * gibibyte / (1.4 * target_bytes), 100, 10);
  EXPECT_THAT(plan_with_first_tablet_bytes(2 * target_bytes).changes, IsEmpty());
  set_target_bytes(target_bytes - 1);
  EXPECT_EQ(cluster.run_planner().changes.size(), 1);
}

TEST_F(SplitPlannerTest, FinishesWhenEveryReplicaIsReady) {
  cluster.update_tablet(get_first_tablet(),
                        [](TabletRecord& record) { record.purge_horizon = WallSeconds(7s); });
  plan_with_first_tablet_bytes(3 * mebibyte);
  const TabletRecord parent = get_first_tablet();
  mark_ready(2);
  EXPECT_THAT(cluster.run_planner().changes, IsEmpty());
  mark_ready(3);
  cluster.run_planner();
  const auto children = cluster.topology.list_tablets(table, parent.range);
  ASSERT_EQ(children.size(), 2);
  for (const auto& child : children) {
    EXPECT_EQ(child->replicas, parent.replicas);
    EXPECT_EQ(child->purge_horizon, parent.purge_horizon);
    EXPECT_FALSE(child->is_splitting);
  }
}

TEST_F(SplitPlannerTest, TheReportOfAParentNeitherStartsNorFinishesTheSplitOfAChild) {
  plan_with_first_tablet_bytes(100 * mebibyte);
  mark_ready(3);
  cluster.run_planner();
  EXPECT_THAT(cluster.run_planner().waiting_for, HasSubstr("to report tablet 3-0"));
  cluster.update_tablet(get_first_tablet(), [](TabletRecord& record) { record.is_splitting = true; });
  EXPECT_THAT(cluster.run_planner().changes, IsEmpty());
}

// R11: a move delays the split of its own tablet only, and the new incarnation must be ready too.
TEST_F(SplitPlannerTest, WaitsForAMoveAndItsDestination) {
  plan_with_first_tablet_bytes(3 * mebibyte);
  mark_ready(3);
  cluster.update_tablet(get_first_tablet(), [](TabletRecord& record) {
    const topology::ReplicaLocation& source = record.replicas[0];
    record.move = {.destination = {source.node, static_cast<ShardIndex>(1 - source.shard), {1, 1}}};
  });
  EXPECT_THAT(cluster.run_planner().changes, IsEmpty());
  cluster.commit_moves(1);
  cluster.poll_loads();
  EXPECT_THAT(cluster.run_planner().changes, IsEmpty());
  mark_ready(3);
  EXPECT_EQ(cluster.run_planner().changes.at(0).replacements.size(), 2);
}

TEST_F(SplitPlannerTest, StopsSplittingOneLargePartition) {
  cluster.set_paused(true);
  mark_ready(3);
  do {
    for (auto& [tablet, byte_count] : cluster.tablet_bytes) {
      byte_count = 0;
    }
  } while (!plan_with_first_tablet_bytes(3 * mebibyte).changes.empty());
  EXPECT_EQ(get_first_tablet().range.depth, 12);
}

}  // namespace
}  // namespace tabletdb::balancer
