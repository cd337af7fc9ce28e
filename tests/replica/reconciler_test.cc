// Creation, splits, fences and drops.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using replica::MoveStage;

void finish_split(Scenario& scenario) {
  ASSERT_TRUE(poll_until(scenario.cluster, [&] {
    return testing::AssertionResult(scenario.cluster.list_tablets(scenario.schema.id).size() == 2);
  }));
}

TEST(Creation, RequestWaitsForItsReplica) {
  SimulatedCluster cluster({.node_count = 1, .shard_count = 1});
  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  points.hold("replica.create.before_create");
  Workload workload(cluster, cluster.get_shard(0), cluster.create_table("new", 1, 4));
  workload.start();
  cluster.get_simulation().run_for(500ms);
  EXPECT_GT(points.get_hit_count("replica.request.early"), 0);
  points.release_all();
  workload.verify_table();
  EXPECT_GT(workload.get_write_count(), 0);
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST(Creation, SlowReplicaDelaysNoOther) {
  SimulatedCluster cluster({.node_count = 1, .shard_count = 1});
  cluster.get_shard(0).runtime.sync_points.hold("replica.create.before_create",
                                                SyncPoints::HoldMode::cancellable, 1);
  cluster.create_table("new", 1, 8);
  EXPECT_EQ(cluster.get_shard(0).storage->list_replicas().size(), 7);
}

TEST(Creation, CoversRestoringTables) {
  SimulatedCluster cluster;
  TableSchema schema = cluster.create_table("serving", 3, 4);
  schema.name = "restoring";
  require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::restoring, {TabletRange{}}, {});
  }));
  EXPECT_TRUE(run_until_clean(cluster));
}

TEST(Creation, NodeCatchesUpWithTablesCreatedAndDroppedWhileItWasDown) {
  SimulatedCluster cluster;
  const TableSchema dropped = cluster.create_table("dropped", 3, 4);
  cluster.write_rows(dropped, {{{1, 1}, "value"}});
  flush_table(cluster, dropped.id);
  cluster.crash_node(2);
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(dropped.id, {}); }));
  Workload workload(cluster, cluster.get_shard(0), cluster.create_table("created", 3, 4));
  workload.write_rows(20);
  cluster.restart_node(2);
  ASSERT_TRUE(run_until_clean(cluster));
  EXPECT_TRUE(list_sstables(cluster, 2).empty());
  cluster.crash_node(1);
  workload.verify_table();
}

// R7
TEST(Creation, StaleRecordDoesNotBringBackAReplica) {
  Scenario scenario;
  const topology::TabletRecord first = scenario.read_tablet();
  ASSERT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
  scenario.cluster.restart_node(scenario.source_node);
  scenario.get_source().view.apply(first);
  scenario.run_for(1s);
  EXPECT_TRUE(scenario.get_source().storage->list_replicas().empty());
  EXPECT_TRUE(require(scenario.read_replica(scenario.origin, first.version)).redirect);
}

TEST(Creation, LostReplicaIsNotReplacedByAnEmptyOne) {
  Scenario scenario;
  ASSERT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
  const topology::TabletRecord tablet = scenario.read_tablet();
  require(scenario.cluster.run_on_shard(scenario.get_destination(), [&](server::Shard& shard) {
    return shard.storage->remove_replica(scenario.find_replica(tablet.replicas[0]));
  }));
  scenario.cluster.restart_node(scenario.destination_node);
  EXPECT_EQ(scenario.read_replica(tablet.replicas[0], tablet.version).error().code, ErrorCode::unavailable);
  const messages::ShardLoad load = require(scenario.call(tablet.replicas[0], messages::LoadRequest{}));
  ASSERT_EQ(load.lost_replicas.size(), 1);
  EXPECT_EQ(load.lost_replicas[0].incarnation, tablet.replicas[0].incarnation);
}

TEST(Split, KeepsServing) {
  for (const std::uint32_t replication_factor : {1, 3}) {
    Scenario scenario({.replication_factor = replication_factor});
    scenario.workload.start();
    for (const TabletRange range : {TabletRange{0, 0}, TabletRange{1, 1}, TabletRange{2, 2}}) {
      scenario.cluster.begin_split(scenario.schema.id, range);
      ASSERT_TRUE(scenario.cluster.run_until_converged());
    }
    EXPECT_EQ(scenario.cluster.list_tablets(scenario.schema.id).size(), 4);
    scenario.verify();
    EXPECT_EQ(scenario.workload.get_failure_count(), 0);
  }
}

// R1, R10
TEST(Split, IsCancelledByAMoveAndResumedAtTheDestination) {
  const std::string point = "storage.compaction.split.before_publish";
  Scenario scenario;
  scenario.workload.start();
  scenario.get_source().runtime.sync_points.hold(point);
  scenario.cluster.begin_split(scenario.schema.id, {});
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_source(), point));
  const replica::MoveReport report = scenario.finish_move(scenario.begin_move());
  EXPECT_EQ(report.stage, MoveStage::done);
  EXPECT_TRUE(report.overlapped_split_compaction);
  finish_split(scenario);
  EXPECT_GT(scenario.get_destination().runtime.sync_points.get_hit_count(point), 0);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

// R9
TEST(Split, IsFinishedAtBootAfterTheChildrenHaveChanged) {
  Scenario scenario({.replication_factor = 3});
  scenario.workload.start();
  scenario.get_source().runtime.sync_points.hold("replica.split.before_finish");
  scenario.cluster.begin_split(scenario.schema.id, {});
  finish_split(scenario);
  scenario.cluster.crash_node(scenario.source_node);
  for (int update = 0; update < 5; ++update) {
    scenario.update_tablet([](topology::TabletRecord&) {});
  }
  scenario.cluster.begin_move(scenario.schema.id, {1, 0}, 1, scenario.destination_node);
  ASSERT_TRUE(scenario.cluster.run_until_converged());
  scenario.cluster.restart_node(scenario.source_node);

  // The right child's record stays older than the left child's, and still decides its cleanup.
  const MoveId move = scenario.cluster.begin_move(scenario.schema.id, {1, 1}, 0, scenario.destination_node);
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Split, ParentServesTheChildrenButTakesNeitherTheirFenceNorTheirMove) {
  Scenario scenario;
  scenario.workload.start();
  scenario.get_source().runtime.sync_points.hold("replica.split.before_finish");
  scenario.cluster.begin_split(scenario.schema.id, {});
  finish_split(scenario);
  const MoveId move = scenario.cluster.begin_move(scenario.schema.id, {1, 0}, 0, scenario.destination_node);
  EXPECT_EQ(scenario.raise_fence(scenario.read_tablet()).error().code, ErrorCode::unavailable);
  EXPECT_FALSE(find_move_report(scenario.get_source(), move));
  scenario.get_source().runtime.sync_points.release_all();
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  EXPECT_EQ(scenario.find_replica(scenario.origin, max_token)->get_descriptor().fence, 0);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

// R17
TEST(Fence, RefusesOlderVersionsAcrossARestartAndASplit) {
  Scenario scenario;
  scenario.workload.start(2ms);
  topology::TabletRecord fenced;
  for (int round = 0; round < 20; ++round) {
    scenario.update_tablet([](topology::TabletRecord&) {});
    fenced = scenario.read_tablet();
    ASSERT_FALSE(require(scenario.raise_fence(fenced)).redirect);
  }
  scenario.workload.stop();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
  scenario.cluster.restart_node(scenario.source_node);
  scenario.cluster.begin_split(scenario.schema.id, {});
  ASSERT_TRUE(scenario.cluster.run_until_converged());

  const Partition partition = make_row_write(scenario.schema, -1, 0, "refused", 1);
  const messages::WriteRequest write{.table = scenario.schema.id,
                                     .target = {scenario.origin.incarnation, fenced.version - 1},
                                     .token = partition.key.token,
                                     .partition = encode(partition)};
  const auto response = require(scenario.call(scenario.origin, messages::make_single_write_batch(write)));
  EXPECT_EQ(require(messages::summarize_write_batch(response)).redirect->tablet->range.depth, 1);
  EXPECT_TRUE(require(scenario.read_replica(scenario.origin, fenced.version - 1)).redirect);
  EXPECT_FALSE(require(scenario.read_replica(scenario.origin, fenced.version)).redirect);
  EXPECT_TRUE(require(scenario.raise_fence(fenced)).redirect);
  scenario.verify();
}

TEST(Drop, IsFencedWithoutEtcdAndAcrossARestart) {
  Scenario scenario;
  const topology::TabletRecord tablet = scenario.read_tablet();
  const auto fence_table = [&] {
    return scenario.call(
        scenario.origin,
        messages::FenceTableRequest{*scenario.get_client().view.get_snapshot()->find_table(tablet.table)});
  };
  EXPECT_EQ(fence_table().error().code, ErrorCode::invalid_argument);
  scenario.cluster.set_metadata_reachable(scenario.source_node, false);
  require(scenario.cluster.run_on_shard(scenario.get_client(), [&](server::Shard& shard) {
    return shard.catalog->drop_table(tablet.table, {});
  }));
  const messages::ReadRequest read{{scenario.origin.incarnation, tablet.version}, {.table = tablet.table}};
  EXPECT_TRUE(scenario.call(scenario.origin, read));
  require(fence_table());
  EXPECT_EQ(scenario.call(scenario.origin, read).error().code, ErrorCode::not_found);
  EXPECT_TRUE(list_sstables(scenario.cluster, scenario.source_node).empty());
  scenario.cluster.crash_node(scenario.source_node);
  scenario.cluster.set_metadata_reachable(scenario.source_node, true);
  scenario.cluster.restart_node(scenario.source_node);
  scenario.run_for(1s);
  EXPECT_EQ(scenario.call(scenario.origin, read).error().code, ErrorCode::not_found);
}

TEST(Load, CountsRequests) {
  Scenario scenario;
  const auto get_request_count = [&] {
    return require(scenario.call(scenario.origin, messages::LoadRequest{})).replicas.at(0).request_count;
  };
  const std::uint64_t initial_count = get_request_count();
  scenario.workload.write_rows(1);
  require(scenario.read_replica(scenario.origin, scenario.read_tablet().version));
  EXPECT_EQ(get_request_count(), initial_count + 2);
}

TEST(MajorCompaction, ThatIsRequestedDuringTheHandoffRunsAtTheDestination) {
  Scenario scenario;
  const MovePoint point{"replica.move.before_commit"};
  const MoveId move = scenario.hold_move(point);
  scenario.find_replica(scenario.origin)->get_compactions().request_major();
  scenario.get_destination().runtime.sync_points.hold("storage.compaction.major.before_publish");
  scenario.release_move(point);
  scenario.finish_move(move);
  EXPECT_TRUE(run_until_held(scenario.cluster, scenario.get_destination(),
                             "storage.compaction.major.before_publish"));
}

TEST(MajorCompaction, StaysPendingAfterARestartOfTheDestination) {
  for (const MovePoint& point :
       {MovePoint{"replica.transfer.before_attach"}, MovePoint{"replica.move.before_commit"}}) {
    Scenario scenario;
    scenario.cluster.update_cluster(
        [](auto& cluster) { cluster.background_work.is_compaction_paused = true; });
    const MoveId move = scenario.hold_move(point);
    scenario.find_replica(scenario.origin)->get_compactions().request_major();
    scenario.release_move(point);
    scenario.finish_move(move);
    scenario.run_for(1s);
    scenario.cluster.restart_node(scenario.destination_node);
    EXPECT_TRUE(
        scenario.find_replica(scenario.read_tablet().replicas[0])->get_compactions().is_major_pending());
  }
}

// R29
TEST(PurgeHorizon, IsNotRaisedDuringAMoveOfAnyReplica) {
  Scenario scenario({.replication_factor = 3});
  const topology::ReplicaLocation bystander = scenario.read_tablet().replicas[1];
  const Partition deletion = make_row_deletion(scenario.schema, -1, 0, {1, WallSeconds(10s)});
  require(scenario.cluster.run(
      [&](server::Shard& shard) { return write_partition(shard, scenario.schema, deletion); }));
  flush_table(scenario.cluster, scenario.schema.id);
  const auto has_tombstone_after_compaction = [&] {
    scenario.run_for(100ms);
    scenario.find_replica(bystander)->get_compactions().request_major();
    scenario.run_for(1s);
    return std::ranges::contains(require(scenario.read_replica(bystander, 1)).result.partitions, deletion.key,
                                 &Partition::key);
  };
  const MovePoint point{"replica.move.before_handoff"};
  const MoveId move = scenario.hold_move(point);
  scenario.update_tablet([](topology::TabletRecord& tablet) { tablet.purge_horizon = WallSeconds(20s); });
  EXPECT_TRUE(has_tombstone_after_compaction());
  scenario.release_move(point);
  scenario.finish_move(move);
  EXPECT_FALSE(has_tombstone_after_compaction());
}

}  // namespace
}  // namespace tabletdb::test
