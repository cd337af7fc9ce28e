// Merges, and splits by load, on the pure planner.
#include <gmock/gmock.h>

#include "tests/balancer/planned_cluster.h"

namespace tabletdb::balancer {
namespace {

using testing::IsEmpty;
using topology::TabletRecord;

// 256 tablets of 1 MiB in three racks, which may merge down to 32.
class MergePlannerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  MergePlannerTest() {
    cluster.should_check_load_order = false;
    cluster.are_all_splits_ready = true;
    for (const char* rack : {"first", "second", "third"}) {
      cluster.add_nodes(3, {rack});
    }
    table = cluster.add_table(3, 256, 0);
    for (auto& [tablet, byte_count] : cluster.tablet_bytes) {
      byte_count = mebibyte;
    }
    cluster.update_table(table, [](auto& record) { record.schema.options.initial_tablet_count = 32; });
    set_target_bytes(mebibyte);
  }

  void set_target_bytes(std::uint64_t byte_count) {
    cluster.update_table(table,
                         [&](auto& record) { record.schema.options.target_tablet_bytes = byte_count; });
  }
  TabletRecord get_first_tablet() { return *cluster.topology.find_tablet(table, min_token); }
  void request_merge() {
    cluster.update_tablet(get_first_tablet(), [](TabletRecord& record) { record.is_merge_requested = true; });
  }

  // The first tablet takes `requests_per_second`.
  void run_for(Duration duration, std::uint64_t requests_per_second = 0) {
    for (const TimePoint end_time = cluster.now + duration; cluster.now < end_time; cluster.now += 5s) {
      cluster.request_counts[{table, get_first_tablet().range}] += 5 * requests_per_second;
      cluster.poll_loads();
      cluster.run_planner();
      cluster.commit_moves(1);
      ASSERT_TRUE(cluster.run_until_converged()) << cluster.run_planner().waiting_for;
    }
  }

  PlannedCluster cluster{GetParam()};
  TableId table;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MergePlannerTest, testing::Values(1, 2, 3));

TEST_P(MergePlannerTest, MergesOnlyBelowHalfTheTargetAndAfterADelay) {
  set_target_bytes(4 * mebibyte);
  run_for(2 * merge_delay);
  set_target_bytes((4 * mebibyte) + 1);
  run_for(merge_delay - 10s);
  EXPECT_EQ(cluster.list_tablets().size(), 256);
  run_for(3 * merge_delay);
  EXPECT_EQ(cluster.list_tablets().size(), 128);
}

// R15: PlannedCluster checks each move against the placement rule.
TEST_P(MergePlannerTest, MergesDownToTheInitialCountAndStaysBalanced) {
  set_target_bytes(gibibyte);
  run_for(6 * merge_delay);
  EXPECT_EQ(cluster.list_tablets().size(), 32);
  for (const auto& [node, replica_count] : cluster.count_replicas(table)) {
    EXPECT_NEAR(replica_count, 32.0 / 3, 1.5);
  }
}

TEST_P(MergePlannerTest, APausedBalancerMergesOnlyOnRequest) {
  cluster.set_paused(true);
  set_target_bytes(gibibyte);
  request_merge();
  for (int count = 0; count < 30; ++count) {
    cluster.poll_loads();
    cluster.run_planner();
    cluster.commit_moves(1);
    cluster.now += 10s;
  }
  EXPECT_EQ(cluster.list_tablets().size(), 255);
}

// R12: a split is never revoked; the merge yields.
TEST_P(MergePlannerTest, WithdrawsAMergeWhenASiblingGrowsOrSplits) {
  request_merge();
  cluster.tablet_bytes[{table, {8, 1}}] += 1;
  run_for(5s);
  EXPECT_FALSE(get_first_tablet().is_merge_requested);
  set_target_bytes(gibibyte);
  request_merge();
  cluster.update_tablet(*cluster.list_tablets()[1], [](TabletRecord& record) { record.is_splitting = true; });
  cluster.run_planner();
  EXPECT_FALSE(get_first_tablet().is_merge_requested);
  EXPECT_EQ(cluster.statistics.merge_count, 0);
}

// R14.
TEST_P(MergePlannerTest, StartsOnlyARebuildUntilEveryReplicaHasMerged) {
  request_merge();
  while (cluster.statistics.merge_count == 0) {
    cluster.commit_moves(1);
    cluster.poll_loads();
    ASSERT_NE(cluster.run_planner().waiting_for, "");
  }
  const TabletRecord merged = get_first_tablet();
  cluster.unmerged_replicas.insert(merged.replicas[0].incarnation);
  cluster.tablet_bytes[{table, merged.range}] = 10 * mebibyte;
  cluster.set_node_state(merged.replicas[1].node, topology::NodeState::decommissioning);
  for (int count = 0; count < 100; ++count) {
    cluster.poll_loads();
    cluster.run_planner();
    cluster.commit_moves(1);
  }
  EXPECT_EQ(get_first_tablet(), merged);
  cluster.lost_replicas.insert(merged.replicas[0].incarnation);
  run_for(10s);
  EXPECT_FALSE(get_first_tablet().has_unmerged_replica());
  EXPECT_GT(get_first_tablet().range.depth, merged.range.depth);
}

TEST_P(MergePlannerTest, AHotPartitionSplitsABoundedNumberOfTimesAndMergesOnlyWhenIdle) {
  run_for(60s, 900);
  EXPECT_EQ(get_first_tablet().range.depth, 8);
  run_for(5 * merge_delay, 5000);
  EXPECT_EQ(get_first_tablet().range.depth, 12);
  run_for(2 * merge_delay, 300);
  EXPECT_EQ(cluster.statistics.merge_count, 0);
  run_for(2 * merge_delay);
  EXPECT_LT(get_first_tablet().range.depth, 12);
}

TEST_P(MergePlannerTest, UniformLoadSplitsNothing) {
  for (int count = 0; count < 5; ++count) {
    for (const auto& tablet : cluster.list_tablets()) {
      cluster.request_counts[{table, tablet->range}] += 1'000'000;
    }
    cluster.now += request_window;
    cluster.poll_loads();
    EXPECT_THAT(cluster.run_planner().changes, IsEmpty());
  }
}

}  // namespace
}  // namespace tabletdb::balancer
