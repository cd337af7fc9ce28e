// What a move carries, and at what cost.
#include <gmock/gmock.h>

#include "model/reconcile.h"
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using replica::MoveStage;
using testing::HasSubstr;

void write_partition_and_wait(Scenario& scenario, const Partition& partition) {
  require(scenario.cluster.run_on_shard(scenario.get_client(), [&](server::Shard& shard) {
    return write_partition(shard, scenario.schema, partition);
  }));
}

void set_stream_rate(Scenario& scenario, std::uint64_t bytes_per_second) {
  scenario.cluster.update_cluster([&](topology::ClusterRecord& cluster) {
    cluster.background_work.stream_bytes_per_second = bytes_per_second;
  });
}

TEST(Move, ReportsWhatItSentAndDropped) {
  Scenario scenario;
  const auto snapshot = [&] {
    return require(scenario.find_replica(scenario.origin)->get_exporter().take_snapshot({}));
  };
  std::vector<FileId> file_ids;
  std::uint64_t file_bytes = 0;
  for (const storage::FilePin& file : snapshot().files) {
    file_ids.push_back(file.get_info().id);
    file_bytes += file.get_info().size_bytes;
  }
  const MovePoint point{"replica.transfer.before_attach"};
  const MoveId move = scenario.hold_move(point);
  EXPECT_EQ(scenario.get_destination().replicas->get_status().incoming_move_count, 1);
  scenario.workload.write_rows(7);
  scenario.get_source().runtime.sync_points.hold("replica.cleanup.before_remove");
  scenario.release_move(point);
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_source(), "replica.cleanup.before_remove"));
  EXPECT_EQ(find_move_report(scenario.get_source(), move)->stage, MoveStage::cleanup);
  EXPECT_EQ(scenario.get_source().replicas->get_status().pending_cleanup_count, 1);
  scenario.get_source().runtime.sync_points.release_all();

  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.destination_shard, Scenario::destination_shard);
  EXPECT_GT(report.total_bytes, file_bytes + (50 * 64));
  EXPECT_EQ(report.sent_bytes, report.total_bytes);
  EXPECT_EQ(report.forwarded_write_count, 7);
  EXPECT_THAT(report.dropped_files, testing::UnorderedElementsAreArray(file_ids));
  EXPECT_TRUE(report.start_time < report.commit_time && report.commit_time < report.end_time);
  EXPECT_TRUE(report.handoff_duration > 0ms && report.handoff_duration < 50ms);
  EXPECT_FALSE(report.overlapped_flush || report.overlapped_backup_pin ||
               report.overlapped_major_compaction || report.overlapped_split_compaction);
  EXPECT_EQ(scenario.get_source().replicas->get_status().pending_cleanup_count, 0);
  scenario.verify();
}

TEST(Move, CarriesAnUnflushedRowAboveTheLargestWriteOfTheDestination) {
  SimulatedCluster cluster({.node_count = 1, .disk_capacity_bytes = 512 * mebibyte});
  const TableSchema schema = cluster.create_table("table", 1, 1, make_table_options());
  const std::size_t destination = cluster.begin_add_node(
      [](server::NodeOptions& options) { options.disk_capacity_bytes = 32 * mebibyte; });
  ASSERT_TRUE(cluster.get_simulation().run_until([&] { return cluster.is_serving(destination); }));
  Partition expected{make_partition_key(1)};
  for (std::uint32_t index = 0; index < 8; ++index) {
    Partition write = make_row_write(schema, 1, 0, make_value(1, index, 50 * kibibyte), 1);
    write.rows[0].cells[0].path = std::to_string(index);
    require(cluster.run([&](server::Shard& shard) { return write_partition(shard, schema, write); }));
    merge_partition(expected, write);
  }
  ASSERT_GT(estimate_size(expected), cluster.get_shard(destination).storage->get_max_write_bytes());
  server::Shard& source = cluster.get_shard(cluster.list_tablets(schema.id).at(0).replicas[0]);
  const MoveId move = cluster.begin_move(schema.id, {}, 0, destination);
  ASSERT_EQ(run_until_ended(cluster, source, move).stage, MoveStage::done);
  const topology::ReplicaLocation location = cluster.list_tablets(schema.id).at(0).replicas[0];
  const ReadCommand command{.table = schema.id};
  const ReadResult result =
      require(cluster.run_on_shard(cluster.get_shard(location), [&](server::Shard& shard) {
        return shard.storage->find_replica(location.incarnation, 0)->read(command);
      }));
  EXPECT_TRUE(result.partitions == std::vector{expected});
}

TEST(Move, ReportsABackupPinThatComesAndGoesDuringIt) {
  Scenario scenario;
  const MovePoint point{"replica.move.before_handoff"};
  const MoveId move = scenario.hold_move(point);
  require(scenario.cluster.run_on_shard(scenario.get_source(), [&](server::Shard& shard) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(
        auto snapshot,
        scenario.find_replica(scenario.origin)->get_exporter().take_snapshot(storage::FileHolder::reader));
    snapshot.files.erase(snapshot.files.begin() + 1, snapshot.files.end());
    storage::DurablePins& pins = shard.storage->get_durable_pins();
    CO_RETURN_IF_ERROR(co_await pins.add_pins({}, scenario.schema.id, snapshot.files));
    std::vector file_ids = {snapshot.files[0].get_info().id};
    co_return co_await pins.release_pins({}, std::move(file_ids));
  }));
  scenario.release_move(point);
  EXPECT_TRUE(scenario.finish_move(move).overlapped_backup_pin);
}

TEST(Move, StreamsLargeAndSmallFilesAtTheShardsShareOfTheLimit) {
  Scenario scenario({.disk_capacity_bytes = 4 * gibibyte});
  scenario.find_replica(scenario.origin)->get_compactions().set_paused(true);
  scenario.workload.write_rows(1500, 4 * kibibyte);
  for (int file = 0; file < 40; ++file) {
    flush_table(scenario.cluster, scenario.schema.id);
    scenario.workload.write_rows(2);
  }
  ASSERT_GT(scenario.find_replica(scenario.origin)->get_file_count(), 40);
  set_stream_rate(scenario, 4 * mebibyte);
  const replica::MoveReport report = scenario.finish_move(scenario.begin_move());
  ASSERT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  const double seconds = std::chrono::duration<double>(report.commit_time - report.start_time).count();
  EXPECT_NEAR(seconds, static_cast<double>(report.total_bytes) / (2 * mebibyte), 0.3);
  // A source that is the bottleneck is asked for the smallest window at a time.
  EXPECT_LE(scenario.cluster.get_hit_counts()["replica.transfer.source.before_read_file"],
            (report.total_bytes / replica::min_window_bytes) + (2 * report.dropped_files.size()));
  scenario.verify();
}

TEST(Move, LinksFilesBetweenShardsOfOneNode) {
  Scenario scenario;
  scenario.workload.write_rows(500, 4 * kibibyte);
  flush_table(scenario.cluster, scenario.schema.id);
  set_stream_rate(scenario, 1);
  scenario.run_for(5s);
  scenario.workload.start();
  simulation::SimulatedDisk& disk = scenario.cluster.get_disk(scenario.source_node);
  const std::uint64_t used_bytes = disk.get_used_bytes();
  scenario.get_source().runtime.sync_points.hold("replica.move.before_handoff");
  const ShardIndex other_shard = 1 - scenario.origin.shard;
  const MoveId move =
      scenario.cluster.begin_move(scenario.schema.id, {}, 0, scenario.source_node, other_shard);
  ASSERT_TRUE(run_until_held(scenario.cluster, scenario.get_source(), "replica.move.before_handoff"));
  scenario.run_for(100ms);
  EXPECT_LT(disk.get_used_bytes(), used_bytes + (200 * kibibyte));
  scenario.get_source().runtime.sync_points.release_all();
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  EXPECT_EQ(scenario.read_tablet().replicas[0].shard, other_shard);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

// R26: the origin's log still has the row, and its registry the old files, when the tablet returns.
TEST(Move, ReturnsToItsOriginWithoutRevivingDeletedRows) {
  Scenario scenario;
  const TableId table = scenario.schema.id;
  write_partition_and_wait(scenario, make_row_write(scenario.schema, -1, 0, "deleted", 1));
  auto pins =
      require(
          scenario.find_replica(scenario.origin)->get_exporter().take_snapshot(storage::FileHolder::reader))
          .files;
  scenario.workload.start();
  ASSERT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
  write_partition_and_wait(scenario, make_row_deletion(scenario.schema, -1, 0, {.timestamp = 2}));

  const MoveId move = scenario.cluster.begin_move(table, {}, 0, scenario.source_node, scenario.origin.shard);
  const replica::MoveReport report = run_until_ended(scenario.cluster, scenario.get_destination(), move);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  EXPECT_NE(scenario.read_tablet().replicas[0].incarnation, scenario.origin.incarnation);
  pins.clear();
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Move, CarriesEveryKindOfUnflushedData) {
  Scenario scenario;
  scenario.get_source().runtime.sync_points.hold("storage.flush.before_publish");
  for (std::int64_t position = 0; position < 200; ++position) {
    Partition partition = make_row_write(scenario.schema, -1, position, make_value(0, position, kibibyte), 9);
    partition.deletion = {.timestamp = 1};
    partition.static_cells = partition.rows[0].cells;
    partition.range_tombstones = {{{partition.rows[0].clustering_key}, {.timestamp = 2 + (position / 50)}}};
    write_partition_and_wait(scenario, partition);
  }
  write_partition_and_wait(scenario, {.key = make_partition_key(-2), .deletion = {.timestamp = 1}});
  const auto read_partitions = [&] {
    const topology::TabletRecord tablet = scenario.read_tablet();
    return require(scenario.read_replica(tablet.replicas[0], tablet.version)).result.partitions;
  };
  const std::vector<Partition> expected = read_partitions();
  ASSERT_EQ(expected.size(), Workload::key_count + 2);
  const replica::MoveReport report = scenario.finish_move(scenario.begin_move());
  ASSERT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  EXPECT_TRUE(read_partitions() == expected);
}

TEST(Move, CarriesAFenceThatIsRaisedBeforeOrDuringIt) {
  for (const bool is_raised_before : {true, false}) {
    Scenario scenario;
    topology::TabletRecord fenced = scenario.read_tablet();
    ASSERT_FALSE(require(scenario.raise_fence(fenced)).redirect);
    const MovePoint point{"replica.move.before_handoff"};
    const MoveId move = scenario.hold_move(point);
    if (!is_raised_before) {
      fenced = scenario.read_tablet();
      ASSERT_FALSE(require(scenario.raise_fence(fenced)).redirect);
    }
    scenario.release_move(point);
    ASSERT_EQ(scenario.finish_move(move).stage, MoveStage::done);
    scenario.cluster.restart_node(scenario.destination_node);
    EXPECT_EQ(scenario.find_replica(scenario.read_tablet().replicas[0])->get_descriptor().fence,
              fenced.version);
  }
}

TEST(Move, NeedsNoFreeSpaceAtTheSource) {
  Scenario scenario;
  simulation::SimulatedDisk& disk = scenario.cluster.get_disk(scenario.source_node);
  disk.set_capacity(disk.get_used_bytes());
  scenario.get_source().storage->get_budget().set_available_bytes(0);
  EXPECT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
  EXPECT_TRUE(list_sstables(scenario.cluster, scenario.source_node).empty());
  scenario.workload.verify_table();
}

void expect_abort(Scenario& scenario, MoveId move, const std::string& reason) {
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::aborted);
  EXPECT_THAT(report.abort_reason, HasSubstr(reason));
  scenario.get_destination().runtime.sync_points.release_all();
  ASSERT_TRUE(run_until_clean(scenario.cluster));
  EXPECT_EQ(scenario.read_tablet().replicas[0], scenario.origin);
}

TEST(Move, IsAbortedByAFullDestination) {
  Scenario scenario;
  simulation::SimulatedDisk& disk = scenario.cluster.get_disk(scenario.destination_node);
  disk.set_capacity(disk.get_used_bytes());
  scenario.get_destination().storage->get_budget().set_available_bytes(0);
  expect_abort(scenario, scenario.begin_move(), "the disk is full");
  scenario.workload.verify_table();
}

TEST(Move, IsAbortedByACorruptFile) {
  Scenario scenario;
  scenario.cluster.get_disk(scenario.source_node)
      .flip_bit(list_sstables(scenario.cluster, scenario.source_node).at(0), 100);
  expect_abort(scenario, scenario.begin_move(), "checksum");
}

TEST(Move, BeginsANewRoundWhenAStalledDestinationLeavesTheQueueFull) {
  Scenario scenario({.disk_capacity_bytes = gibibyte});
  scenario.get_destination().runtime.sync_points.hold("replica.incoming.before_forward");
  const MoveId move = scenario.hold_move({"replica.incoming.before_request_handoff"});
  scenario.workload.write_rows(2200, 16 * kibibyte);
  EXPECT_GT(scenario.cluster.get_hit_counts()["replica.move.discarded_forwards"], 0);
  scenario.get_destination().runtime.sync_points.release_all();
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  scenario.workload.verify_table();
}

TEST(Move, IsAbortedWhenItsDestinationStaysDown) {
  Scenario scenario;
  scenario.workload.start(100ms);
  const MoveId move = scenario.hold_move({"replica.transfer.before_attach"});
  scenario.cluster.crash_node(scenario.destination_node);
  EXPECT_EQ(run_until_ended(scenario.cluster, scenario.get_source(), move, 31s).stage, MoveStage::aborted);
  scenario.cluster.restart_node(scenario.destination_node);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Move, EndsWhileItsTabletIsWrittenFasterThanTheDestinationsLinkCarries) {
  Scenario scenario({.disk_capacity_bytes = gibibyte});
  scenario.cluster.get_simulation().set_link_bandwidth(SimulatedCluster::get_host(scenario.destination_node),
                                                       20 * mebibyte);
  const MovePoint point{"replica.transfer.before_memtables"};
  const MoveId move = scenario.hold_move(point);
  scenario.workload.write_rows(400, 16 * kibibyte);
  scenario.release_move(point);
  const auto get_stage = [&] { return find_move_report(scenario.get_source(), move)->stage; };
  // Clients fill the queue, write as much again while it drains, and go on during the other steps.
  for (int burst = 0; burst < 16 && get_stage() < MoveStage::done; ++burst) {
    scenario.workload.write_rows(500, 16 * kibibyte);
  }
  EXPECT_EQ(get_stage(), MoveStage::done);
  scenario.workload.verify_table();
}

TEST(Move, ForwardsMoreThanItsQueueHolds) {
  Scenario scenario({.disk_capacity_bytes = gibibyte});
  const MovePoint point{"replica.transfer.before_attach"};
  const MoveId move = scenario.hold_move(point);
  for (int burst = 0; burst < 22; ++burst) {
    scenario.workload.write_rows(100, 16 * kibibyte);
  }
  scenario.release_move(point);
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  EXPECT_EQ(report.forwarded_write_count, 2200);
  EXPECT_TRUE(report.overlapped_flush);
  scenario.workload.verify_table();
}

// R38
TEST(Move, PausesCompactionOnBothSidesUntilItEnds) {
  for (const bool is_committed : {true, false}) {
    Scenario scenario;
    const MovePoint point{"replica.move.before_handoff"};
    const MoveId move = scenario.hold_move(point);
    const topology::ReplicaLocation destination = scenario.read_tablet().move->destination;
    for (const topology::ReplicaLocation& location : {scenario.origin, destination}) {
      scenario.find_replica(location)->get_compactions().request_major();
      scenario.run_for(500ms);
      EXPECT_TRUE(scenario.find_replica(location)->get_compactions().is_major_pending());
    }
    if (is_committed) {
      scenario.release_move(point);
    } else {
      scenario.update_tablet([](topology::TabletRecord& tablet) { tablet.move.reset(); });
    }
    scenario.finish_move(move);
    scenario.run_for(1s);
    EXPECT_FALSE(scenario.find_replica(is_committed ? destination : scenario.origin)
                     ->get_compactions()
                     .is_major_pending());
  }
}

}  // namespace
}  // namespace tabletdb::test
