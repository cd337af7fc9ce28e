// Merges, committed directly.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using topology::TabletRecord;

const std::string merge_point = "replica.merge.before_merge";

// The tablet has split. If `has_moved`, slot 0 of the upper half has also moved away and back, so the halves
// have different incarnations there.
class MergeScenario : public Scenario {
 public:
  MergeScenario(std::uint32_t replication_factor, bool has_moved)
      : Scenario({.replication_factor = replication_factor}) {
    split();
    if (has_moved) {
      move_upper_half(destination_node, 0);
      move_upper_half(source_node, origin.shard);
    }
    workload.write_rows(50);
    halves = cluster.list_tablets(schema.id);
  }

  void split() {
    cluster.begin_split(schema.id, {});
    ASSERT_TRUE(run_until_clean(cluster));
  }

  void move_upper_half(std::size_t node_index, ShardIndex shard_index) {
    cluster.begin_move(schema.id, {1, 1}, 0, node_index, shard_index);
    ASSERT_TRUE(poll_until(
        cluster, [&] { return testing::AssertionResult(!cluster.list_tablets(schema.id)[1].move); }));
    run_for(100ms);
  }

  void commit_merge() {
    const std::vector<TabletRecord> tablets = cluster.list_tablets(schema.id);
    require(cluster.run_on_shard(get_client(), [&](server::Shard& shard) {
      return shard.catalog->change_tablets({make_merge(tablets[0], tablets[1]).value()}, {});
    }));
  }

  void hold_merge() {
    get_source().runtime.sync_points.hold(merge_point);
    commit_merge();
    ASSERT_TRUE(run_until_held(cluster, get_source(), merge_point));
  }

  std::vector<TabletRecord> halves;
};

class Merge : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {
 protected:
  MergeScenario scenario{std::get<0>(GetParam()), std::get<1>(GetParam())};
  SimulatedCluster& cluster = scenario.cluster;
  Workload& workload = scenario.workload;
};

INSTANTIATE_TEST_SUITE_P(Layouts, Merge, testing::Combine(testing::Values(1, 3), testing::Bool()));

// R13
TEST_P(Merge, HalvesServeTheMergedRecordButTakeNoFence) {
  workload.start();
  scenario.hold_merge();
  scenario.run_for(500ms);
  EXPECT_EQ(scenario.raise_fence(scenario.read_tablet()).error().code, ErrorCode::unavailable);
  const messages::ShardLoad load = require(scenario.call(scenario.origin, messages::LoadRequest{}));
  EXPECT_EQ(load.replicas.size(), 2);
  EXPECT_TRUE(load.lost_replicas.empty());
  workload.verify_table();
  workload.start(1ms);
  scenario.run_for(50ms);
  scenario.get_source().runtime.sync_points.release_all();
  scenario.run_for(200ms);
  scenario.verify();
  EXPECT_FALSE(require(scenario.raise_fence(scenario.read_tablet())).redirect);
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(Merge, KeepsTheHigherFenceAndRedirectsTheHalves) {
  const TabletRecord& upper = scenario.halves[1];
  ASSERT_FALSE(require(scenario.raise_fence(upper)).redirect);
  scenario.commit_merge();
  ASSERT_TRUE(run_until_clean(cluster));
  EXPECT_GE(scenario.find_replica(scenario.origin)->get_descriptor().fence, upper.version);
  for (const TabletRecord& half : scenario.halves) {
    EXPECT_EQ(require(scenario.raise_fence(half)).redirect->tablet->range.depth, 0);
  }
}

TEST_P(Merge, SurvivesACrashAtAnyTime) {
  workload.start(2ms);
  for (Duration delay = 0ms; delay < 4ms; delay += 500us) {
    scenario.hold_merge();
    scenario.run_for(20ms);
    scenario.get_source().runtime.sync_points.release_all();
    scenario.run_for(delay);
    cluster.restart_node(scenario.source_node);
    ASSERT_TRUE(run_until_merged(cluster, scenario.schema.id));
    scenario.split();
    if (std::get<1>(GetParam())) {
      scenario.move_upper_half(scenario.destination_node, 0);
      scenario.move_upper_half(scenario.source_node, scenario.origin.shard);
    }
  }
  scenario.verify();
}

TEST_P(Merge, IsDoneAtBootByAShardThatWasDown) {
  workload.start();
  cluster.crash_node(scenario.source_node);
  scenario.commit_merge();
  scenario.run_for(1s);
  cluster.restart_node(scenario.source_node);
  scenario.verify();
}

TEST_P(Merge, IsFollowedByAMove) {
  workload.start();
  scenario.commit_merge();
  ASSERT_TRUE(run_until_merged(cluster, scenario.schema.id));
  EXPECT_EQ(scenario.finish_move(scenario.begin_move()).stage, replica::MoveStage::done);
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

// A view that lags can show the merged record next to one child of the next split.
TEST_P(Merge, AlternatesWithSplitsWhileViewsLag) {
  cluster.get_metadata_server().set_max_watch_delay(300ms);
  workload.start(5ms);
  for (int round = 0; round < 5; ++round) {
    scenario.commit_merge();
    ASSERT_TRUE(run_until_merged(cluster, scenario.schema.id));
    scenario.split();
  }
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

// R26
TEST(MergeWithCleanup, EarlierUpperHalfNeitherServesNorIsMerged) {
  MergeScenario scenario(1, false);
  SyncPoints& points = scenario.get_source().runtime.sync_points;
  points.hold("replica.cleanup.before_remove");
  scenario.move_upper_half(scenario.destination_node, 0);
  scenario.workload.write_rows(50);
  scenario.move_upper_half(scenario.source_node, scenario.origin.shard);
  scenario.workload.start();
  scenario.commit_merge();
  scenario.run_for(500ms);
  EXPECT_EQ(scenario.get_source().storage->list_replicas().size(), 3);
  scenario.workload.verify_table();
  points.release_all();
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(MergeWithRebuild, WaitsForTheSurvivorsAndRemovesTheReplacedHalves) {
  MergeScenario scenario(3, true);
  scenario.workload.start();
  scenario.cluster.get_shard(scenario.halves[0].replicas[1]).runtime.sync_points.hold(merge_point);
  scenario.hold_merge();
  scenario.update_tablet(
      [&](TabletRecord& tablet) { replace_slot(scenario.cluster, tablet, 0, scenario.destination_node); });
  scenario.run_for(5s);
  EXPECT_FALSE(scenario.read_tablet().has_only_voters());
  scenario.cluster.get_shard(scenario.halves[0].replicas[1]).runtime.sync_points.release_all();
  scenario.get_source().runtime.sync_points.release_all();
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

}  // namespace
}  // namespace tabletdb::test
