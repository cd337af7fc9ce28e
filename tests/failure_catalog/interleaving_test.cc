// The interleavings of docs/testing/failure-catalog.md that no module's own tests force.
#include <gmock/gmock.h>

#include "tests/replica/scenario.h"
#include "topology/placement.h"

namespace tabletdb::test {
namespace {

using replica::MoveStage;
using server::Shard;
using testing::IsEmpty;
using topology::ReplicaLocation;
using topology::TabletRecord;

const MovePoint before_handoff{"replica.move.before_handoff"};
const std::string split_point = "storage.compaction.split.before_publish";
const std::string cleanup_point = "replica.cleanup.before_remove";

// Keys that Workload does not write.
constexpr std::int64_t flushed_key = -1;
constexpr std::int64_t unflushed_key = -2;

void write_through_client(Scenario& scenario, const Partition& partition) {
  require(scenario.cluster.run_on_shard(scenario.get_client(), [&](Shard& shard) {
    return write_partition(shard, scenario.schema, partition);
  }));
}

void insert_row(Scenario& scenario, std::int64_t key) {
  write_through_client(scenario, make_row_write(scenario.schema, key, 0, "value", 1));
}

void delete_row(Scenario& scenario, std::int64_t key) {
  write_through_client(scenario, make_row_deletion(scenario.schema, key, 0, {.timestamp = 2}));
}

// Tombstones count. Reads past the coordinator, which would repair what it returns.
bool has_partition(Scenario& scenario, const ReplicaLocation& location, std::int64_t key) {
  const ReadCommand command{.table = scenario.schema.id};
  const ReadResult result =
      require(scenario.cluster.run_on_shard(scenario.cluster.get_shard(location), [&](Shard&) {
        return scenario.find_replica(location)->read(command);
      }));
  return std::ranges::contains(result.partitions, make_partition_key(key), &Partition::key);
}

void raise_purge_horizon(Scenario& scenario) {
  const WallSeconds now = scenario.get_client().runtime.executor.get_wall_seconds();
  scenario.update_tablet([&](TabletRecord& tablet) { tablet.purge_horizon = now; });
  scenario.run_for(100ms);
}

void flush_and_compact(Scenario& scenario, const ReplicaLocation& location) {
  const auto replica = scenario.find_replica(location);
  require(scenario.cluster.run_on_shard(scenario.cluster.get_shard(location),
                                        [&](Shard&) { return replica->flush({}); }));
  replica->get_compactions().request_major();
  scenario.run_for(1s);
}

void expect_no_sstables(SimulatedCluster& cluster) {
  ASSERT_TRUE(run_until_clean(cluster));
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    EXPECT_THAT(list_sstables(cluster, index), IsEmpty()) << "node " << index;
  }
}

// Returns when the split compaction has written its output, and cannot be cancelled.
void hold_split(Scenario& scenario) {
  scenario.get_source().runtime.sync_points.hold(split_point, SyncPoints::HoldMode::uncancellable);
  scenario.cluster.begin_split(scenario.schema.id, {});
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_source(), split_point));
}

// The source learns of the change first.
void set_time_window_strategy(Scenario& scenario) {
  const auto update = [](topology::TableRecord& table) {
    table.schema.options.compaction = {CompactionStrategy::time_window, 10s};
    return Result<>();
  };
  require(scenario.cluster.run_on_shard(scenario.get_source(), [&](Shard& shard) {
    return shard.catalog->update_table(scenario.schema.id, update, {});
  }));
}

// R6, R33
TEST(ClosingReplica, IsSkippedBySnapshotsSchemaChangesAndADrop) {
  Scenario scenario;
  Shard& source = scenario.get_source();
  const auto replica = scenario.find_replica(scenario.origin);
  hold_split(scenario);
  scenario.begin_move();
  ASSERT_TRUE(scenario.cluster.get_simulation().run_until([&] { return !replica->is_open(); }));
  EXPECT_THAT(source.storage->list_replicas(), IsEmpty());
  ASSERT_EQ(source.replicas->get_status().pending_cleanup_count, 1);
  EXPECT_EQ(replica->get_exporter().take_snapshot(storage::FileHolder::durable_pin).error().code,
            ErrorCode::closed);

  set_time_window_strategy(scenario);
  scenario.workload.verify_table();
  require(scenario.cluster.run_on_shard(
      source, [&](Shard& shard) { return shard.catalog->drop_table(scenario.schema.id, {}); }));
  scenario.run_for(100ms);
  ASSERT_EQ(source.runtime.sync_points.get_held_count(split_point), 1);
  source.runtime.sync_points.release_all();
  expect_no_sstables(scenario.cluster);
}

// R10
TEST(SplittingTablet, MovesWhileSplitCompactionsAreHeldOnBothSides) {
  Scenario scenario;
  scenario.workload.start();
  scenario.get_destination().runtime.sync_points.hold(split_point);
  scenario.get_source().runtime.sync_points.hold(split_point);
  scenario.cluster.begin_split(scenario.schema.id, {});
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_source(), split_point));
  const MoveId move = scenario.begin_move();
  EXPECT_EQ(run_until_ended(scenario.cluster, scenario.get_source(), move, 250ms).stage, MoveStage::done);
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_destination(), split_point));
  scenario.get_destination().runtime.sync_points.release_all();
  scenario.verify();
  EXPECT_EQ(scenario.cluster.list_tablets(scenario.schema.id).size(), 2);
}

// R11
TEST(StalledMove, DelaysNoSplitOfAnotherTabletOnItsShard) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  const TableId table = scenario.schema.id;
  cluster.begin_split(table, {});
  ASSERT_TRUE(run_until_clean(cluster));
  scenario.workload.start();
  scenario.get_source().runtime.sync_points.hold(before_handoff.name);
  const MoveId move = cluster.begin_move(table, {1, 0}, 0, scenario.destination_node);
  ASSERT_TRUE(run_until_held(cluster, scenario.get_source(), before_handoff.name));

  cluster.begin_split(table, {1, 1});
  EXPECT_TRUE(poll_until(
      cluster, [&] { return testing::AssertionResult(cluster.list_tablets(table).size() == 3); }, 5s));
  EXPECT_EQ(find_move_report(scenario.get_source(), move)->stage, MoveStage::streaming);
  scenario.release_move(before_handoff);
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  scenario.verify();
}

// R16
TEST(AbandonedStream, DeliversNoPurgedRowAfterARetryToTheSameShard) {
  for (const MovePoint& point : list_move_points() | std::views::filter(&MovePoint::is_at_destination)) {
    SCOPED_TRACE(point.name);
    Scenario scenario;
    insert_row(scenario, flushed_key);
    flush_table(scenario.cluster, scenario.schema.id);
    insert_row(scenario, unflushed_key);
    SyncPoints& points = scenario.get_destination().runtime.sync_points;
    points.hold(point.name, SyncPoints::HoldMode::uncancellable, 1);
    const MoveId abandoned = scenario.begin_move();
    ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_destination(), point.name));
    scenario.update_tablet([](TabletRecord& tablet) { tablet.move.reset(); });
    ASSERT_EQ(scenario.finish_move(abandoned).stage, MoveStage::aborted);

    delete_row(scenario, flushed_key);
    delete_row(scenario, unflushed_key);
    raise_purge_horizon(scenario);
    flush_and_compact(scenario, scenario.origin);
    ASSERT_FALSE(has_partition(scenario, scenario.origin, flushed_key));
    ASSERT_FALSE(has_partition(scenario, scenario.origin, unflushed_key));
    ASSERT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);

    ASSERT_EQ(points.get_held_count(point.name), 1);
    points.release_all();
    scenario.run_for(1s);
    scenario.verify();  // Fails on any row that Workload did not write.
  }
}

// R19
TEST(MovingTablet, ServesWithItsDestinationAndOneReplicaPaused) {
  Scenario scenario({.replication_factor = 3});
  SimulatedCluster& cluster = scenario.cluster;
  const std::array paused_nodes{scenario.destination_node,
                                cluster.get_node_index(scenario.read_tablet().replicas[1].node)};
  const MoveId move = scenario.hold_move(before_handoff);
  for (const std::size_t node_index : paused_nodes) {
    cluster.get_process(node_index).set_paused(true);
  }
  const Clock& clock = cluster.get_simulation().get_executor();
  const TimePoint start_time = clock.get_time();
  for (int count = 0; count < 20; ++count) {
    const auto row = scenario.workload.add_attempted_row(32);
    ASSERT_TRUE(cluster.run_on_shard(scenario.get_client(), [&](Shard& shard) {
      return write_row(shard, scenario.schema, row.first.first, row.first.second, row.second);
    }));
  }
  EXPECT_LT(clock.get_time() - start_time, 250ms);
  EXPECT_EQ(find_move_report(scenario.get_source(), move)->stage, MoveStage::streaming);
  for (const std::size_t node_index : paused_nodes) {
    cluster.get_process(node_index).set_paused(false);
  }
  scenario.release_move(before_handoff);
  scenario.verify();
}

// R20
TEST(MovingTablet, ForwardsACatchUpWriteThatArrivesAfterItsFiles) {
  Scenario scenario({.replication_factor = 3});
  simulation::Simulation& simulation = scenario.cluster.get_simulation();
  // The client must not be the leader, which would abort a move whose source it cannot reach.
  scenario.cluster.set_metadata_reachable(scenario.client_node, false);
  scenario.run_for(10s);
  scenario.cluster.set_metadata_reachable(scenario.client_node, true);
  const MoveId move = scenario.hold_move(before_handoff);
  simulation.set_link_blocked(SimulatedCluster::get_host(scenario.client_node),
                              SimulatedCluster::get_host(scenario.source_node), true);
  insert_row(scenario, unflushed_key);
  SyncPoints& source_points = scenario.cluster.get_shard(scenario.origin).runtime.sync_points;
  source_points.hold("repair.catch_up.before_pull");
  // The reset discards a sent request and an unsent one times out, so only the catch-up can deliver the row.
  simulation.reset_connections(SimulatedCluster::get_host(scenario.client_node));
  scenario.run_for(6s);
  ASSERT_FALSE(has_partition(scenario, scenario.origin, unflushed_key));
  simulation.unblock_all_links();
  source_points.release("repair.catch_up.before_pull");
  ASSERT_TRUE(simulation.run_until([&] { return source_points.get_hit_count("repair.caught_up") > 0; }));

  scenario.release_move(before_handoff);
  const replica::MoveReport report = scenario.finish_move(move);
  ASSERT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  EXPECT_EQ(report.forwarded_write_count, 1);
  EXPECT_TRUE(has_partition(scenario, scenario.read_tablet().replicas[0], unflushed_key));
}

// R21
TEST(Cleanup, SparesTheSameRangeWhileItMovesBack) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  Shard& origin = scenario.get_source();
  origin.runtime.sync_points.hold(cleanup_point);
  const MoveId outgoing = scenario.begin_move();
  ASSERT_TRUE(run_until_held(cluster, origin, cleanup_point));
  scenario.workload.start();
  scenario.get_destination().runtime.sync_points.hold(before_handoff.name);
  const MoveId returning =
      cluster.begin_move(scenario.schema.id, {}, 0, scenario.source_node, scenario.origin.shard);
  ASSERT_TRUE(run_until_held(cluster, scenario.get_destination(), before_handoff.name));
  ASSERT_EQ(origin.storage->list_replicas().size(), 2);

  origin.runtime.sync_points.release_all();
  EXPECT_EQ(scenario.finish_move(outgoing).stage, MoveStage::done);
  EXPECT_EQ(origin.storage->list_replicas().size(), 1);
  scenario.get_destination().runtime.sync_points.release_all();
  EXPECT_EQ(run_until_ended(cluster, scenario.get_destination(), returning).stage, MoveStage::done);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

// R24
TEST(Truncate, LeavesNoRowOfATabletThatIsMovingAndSplitting) {
  for (const MovePoint& point : list_move_points()) {
    SCOPED_TRACE(point.name);
    Scenario scenario;
    SimulatedCluster& cluster = scenario.cluster;
    hold_split(scenario);
    scenario.hold_move(point);
    require(cluster.run_on_shard(scenario.get_client(), [&](Shard& shard) {
      return shard.catalog->truncate_table(scenario.schema.id, {});
    }));
    scenario.release_move(point);
    scenario.get_source().runtime.sync_points.release_all();
    expect_no_sstables(cluster);

    const auto topology = scenario.get_client().view.get_snapshot();
    const TableSchema& schema = topology->find_table(scenario.schema.keyspace, scenario.schema.name)->schema;
    const RowMap rows{{{flushed_key, 0}, "after truncate"}};
    cluster.write_rows(schema, rows);
    EXPECT_EQ(cluster.read_all_rows(schema), rows);
  }
}

// R15, R25
TEST(LeavingNode, ReceivesNoNewTableAndNoMove) {
  for (const auto state : {topology::NodeState::decommissioning, topology::NodeState::removed}) {
    SimulatedCluster cluster({.node_count = 4});
    const NodeId leaving = cluster.get_node_id(3);
    const auto set_state = [&](topology::NodeRecord& node) {
      node.state = state;
      return Result<>();
    };
    require(cluster.run([&](Shard& shard) { return shard.catalog->update_node(leaving, set_state, {}); }));
    // Placement is called directly, because the balancer would drain a misplaced replica.
    const auto topology = cluster.get_shard(0).view.get_snapshot();
    Random& random = cluster.get_simulation().get_random();
    const TableSchema schema = cluster.create_table("created", 3, 16);
    const auto place_tablets = [&](Shard&) {
      return topology::place_tablets(*topology, schema, 3, {}, random);
    };
    for (const auto& tablet : require(cluster.run(place_tablets))) {
      EXPECT_FALSE(std::ranges::contains(tablet->replicas, leaving, &ReplicaLocation::node));
    }
    const TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
    const auto moving =
        topology::add_move(*cluster.get_shard(0).view.get_snapshot(), tablet, 0, leaving, 0, random);
    ASSERT_FALSE(moving);
    EXPECT_THAT(moving.error().message, testing::HasSubstr("decommissioning or removed"));
  }
}

// R29
TEST(IncomingReplica, KeepsATombstoneThatArrivesBeforeItsRow) {
  Scenario scenario;
  insert_row(scenario, flushed_key);
  flush_table(scenario.cluster, scenario.schema.id);
  raise_purge_horizon(scenario);
  const MovePoint point{"replica.transfer.before_attach"};
  const MoveId move = scenario.hold_move(point);
  const ReplicaLocation destination = scenario.read_tablet().move->destination;
  delete_row(scenario, flushed_key);  // The source forwards it within a second.
  scenario.run_for(1100ms);
  ASSERT_EQ(scenario.find_replica(destination)->get_file_count(), 0);
  flush_and_compact(scenario, destination);
  EXPECT_TRUE(has_partition(scenario, destination, flushed_key));

  scenario.release_move(point);
  ASSERT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  // The tombstone was purgeable all the time: now it goes, together with its row.
  flush_and_compact(scenario, destination);
  EXPECT_FALSE(has_partition(scenario, destination, flushed_key));
  scenario.verify();
}

// R32
TEST(ExpiredWindows, AreFreedAlthoughAFileWithOlderLiveRowsOverlapsThem) {
  Scenario scenario;
  set_time_window_strategy(scenario);
  flush_table(scenario.cluster, scenario.schema.id);
  const auto replica = scenario.find_replica(scenario.origin);
  // Not rounded to blocks, because a compaction may cut the live rows into other files.
  const auto sum_file_bytes = [&] {
    const auto snapshot = require(replica->get_exporter().take_snapshot(storage::FileHolder::stream));
    return std::ranges::fold_left(snapshot.files, 0UZ, [](std::size_t sum, const auto& file) {
      return sum + file.get_info().size_bytes;
    });
  };
  const std::uint64_t initial_bytes = sum_file_bytes();
  for (std::int64_t window = 1; window <= 3; ++window) {
    scenario.run_for(10s);
    Shard& client = scenario.get_client();
    for (std::int64_t key = 0; key < Workload::key_count; ++key) {
      const Liveness liveness{client.coordinator->generate_timestamp(), 60,
                              client.runtime.executor.get_wall_seconds() + 60s};
      Partition partition = make_row_write(scenario.schema, key, -window,
                                           make_value(key, window, 4 * kibibyte), liveness.timestamp);
      partition.rows[0].marker = partition.rows[0].cells[0].liveness = liveness;
      write_through_client(scenario, partition);
    }
    flush_table(scenario.cluster, scenario.schema.id);
  }
  ASSERT_GT(sum_file_bytes(), initial_bytes + (300 * kibibyte));
  scenario.run_for(62s);
  raise_purge_horizon(scenario);
  scenario.run_for(10s);
  EXPECT_LE(sum_file_bytes(), initial_bytes);
  scenario.verify();
}

// R36
TEST(PagedRead, HoldsNoFileAfterCleanupAndResumesAtTheDestination) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  const RowMap expected = cluster.read_all_rows(scenario.schema);
  ReadCommand command{.table = scenario.schema.id, .row_limit = 10};
  RowMap rows;
  const auto read_page = [&] {
    const ReadResult page = require(cluster.run_on_shard(scenario.get_client(), [&](Shard& shard) {
      return shard.coordinator->read(scenario.schema, command, Consistency::quorum,
                                     shard.runtime.executor.get_time() + 5s);
    }));
    add_rows(scenario.schema, page, rows);
    command.resume_after = page.stopped_at;
  };
  read_page();
  ASSERT_TRUE(command.resume_after);

  ASSERT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
  std::uint64_t log_bytes = 0;
  for (std::size_t shard_index = 0; shard_index < ClusterOptions().shard_count; ++shard_index) {
    log_bytes += cluster.get_shard(scenario.source_node, shard_index).storage->get_statistics().log_bytes;
  }
  scenario.run_for(100ms);
  std::uint64_t record_bytes = 0;
  for (const char* path : {"/data/records-0", "/data/records-1", "/data/positions", "/data/identity"}) {
    record_bytes += storage::round_up_to_blocks(
        cluster.get_disk(scenario.source_node).get_file_contents(path).value_or("").size());
  }
  EXPECT_EQ(scenario.get_source().storage->get_budget().get_used_bytes(), log_bytes + record_bytes);
  EXPECT_THAT(list_sstables(cluster, scenario.source_node), IsEmpty());
  while (command.resume_after) {
    read_page();
  }
  EXPECT_EQ(rows, expected);
}

}  // namespace
}  // namespace tabletdb::test
