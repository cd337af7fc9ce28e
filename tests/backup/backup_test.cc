#include "runtime/task_group.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(Backup, RestoresFlushedAndUnflushedWritesAndDeletions) {
  BackupCluster cluster;
  const TableSchema events = cluster.create_table("events", 3, 8);
  cluster.create_table("empty", 3, 2);
  RowMap rows = generate_rows(0, 200, 100);
  cluster.write_rows(events, rows);
  cluster.flush_all_replicas();
  cluster.write_rows(events, generate_rows(150, 100, 200));
  rows.erase(rows.find({150, 0}), rows.end());
  rows.merge(generate_rows(150, 100, 200));
  cluster.write_to_slots(events.id, make_partition_deletion(7, cluster.get_wall_time()), {1, 2});
  rows.erase({7, 0});

  const JobStatus job = cluster.expect_complete(cluster.start_backup());
  EXPECT_THAT(job.tables, testing::ElementsAre("test_rf3.empty", "test_rf3.events"));
  EXPECT_EQ(job.message, "");
  EXPECT_GT(job.end_time, job.start_time);
  cluster.write_rows(events, generate_rows(1000, 10, 100));

  EXPECT_EQ(cluster.restore_rows("events"), rows);
  EXPECT_EQ(cluster.read_table("restored", "empty"), RowMap());
  EXPECT_THAT(cluster.list_stored_objects(),
              testing::Each(testing::AnyOf(HasSubstr("/files/"), HasSubstr("/manifests/"))));
}

TEST(Backup, UploadsNoFileTwice) {
  BackupCluster cluster({.node_count = 4});
  const TableSchema schema = cluster.create_table("events", 3, 8, make_unsplit_options());
  RowMap rows = generate_rows(0, 200, 1000);
  cluster.write_rows(schema, rows);
  cluster.get_store_disk().set_fault_hook([&](std::string_view operation, const std::string& path) {
    EXPECT_FALSE(operation == "rename" && path.ends_with(".sst") && cluster.get_store_disk().has_file(path))
        << path;
    return Result<>();
  });
  cluster.set_upload_rate(stalled_rate);
  const BackupId first_backup = cluster.start_backup();
  const BackupId concurrent_backup = cluster.start_backup();
  cluster.run_until_transferring(first_backup);
  cluster.run_until_transferring(concurrent_backup);
  cluster.set_upload_rate(0);
  cluster.expect_complete(first_backup);
  const std::uint64_t first_bytes = cluster.expect_complete(concurrent_backup).total_bytes;

  // Under this limit the backup reaches its verification only if it uploads nothing.
  cluster.set_upload_rate(stalled_rate);
  const BackupId reusing_backup = cluster.start_backup();
  cluster.run_until_job(reusing_backup,
                        [](const JobStatus& job) { return job.message.contains("remain to be verified"); });
  cluster.run_until([&] { return cluster.list_pins().empty(); }, "every pin has ended", 10s);
  cluster.set_upload_rate(0);
  EXPECT_EQ(cluster.expect_complete(reusing_backup).total_bytes, first_bytes);

  cluster.write_rows(schema, generate_rows(200, 20, 1000));
  rows.merge(generate_rows(200, 20, 1000));
  cluster.expect_complete(cluster.start_backup());
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST(Backup, CapturesAQuorumOf1200ReplicasEvenly) {
  BackupCluster cluster({.node_count = 6, .disk_capacity_bytes = 512 * mebibyte});
  const TableSchema first = cluster.create_table("first", 3, 256, make_unsplit_options());
  const TableSchema second = cluster.create_table("second", 3, 128, make_unsplit_options());
  cluster.create_table("third", 3, 16, make_unsplit_options());
  cluster.write_rows(first, generate_rows(0, 1000, 16));
  cluster.write_rows(second, generate_rows(0, 500, 16));
  const TimePoint start_time = cluster.get_time();
  const BackupId backup = cluster.start_backup();
  cluster.run_until_transferring(backup);
  EXPECT_LT(cluster.get_time() - start_time, 3s);
  cluster.expect_complete(backup);

  std::map<NodeId, int> capture_counts;
  for (const TableBackup& table : cluster.read_newest_manifest().tables) {
    EXPECT_EQ(table.captures.size(), 2 * table.ranges.size());
    for (const Capture& capture : table.captures) {
      ++capture_counts[capture.node];
    }
  }
  EXPECT_THAT(capture_counts,
              AllOf(testing::SizeIs(6),
                    testing::Each(testing::Pair(testing::_, AllOf(testing::Ge(130), testing::Le(137))))));
}

// R34: both captures are held before their snapshots while the tablet moves and splits.
TEST(Backup, FollowsATabletThatMovesAndSplitsDuringItsCapture) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  const RowMap rows = generate_rows(0, 100, 100);
  cluster.write_rows(schema, rows);
  cluster.add_node();
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.capture_flushed");
  cluster.begin_move(schema.id, {}, 0, 3);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.begin_split(schema.id, {});
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.release_everywhere("backup.capture_flushed");

  cluster.expect_complete(backup);
  EXPECT_GE(cluster.count_hits("backup.capture_redirected"), 2);
  EXPECT_EQ(cluster.read_newest_manifest().tables.at(0).ranges.size(), 2);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

// Slot 0 is captured while it lacks a tombstone, which the others purge before their capture.
TEST(Backup, DoesNotMergeCapturesFromBeforeAndAfterAPurge) {
  BackupCluster cluster;
  const TableSchema schema =
      cluster.create_table("events", 3, 1, {.gc_grace = 0s, .target_tablet_bytes = gibibyte});
  RowMap rows = generate_rows(0, 10, 100);
  cluster.write_rows(schema, rows);
  cluster.get_simulation().run_for(1s);
  const Partition deletion = make_partition_deletion(3, cluster.get_wall_time());
  cluster.write_to_slots(schema.id, deletion, {1, 2});
  rows.erase({3, 0});
  cluster.get_simulation().run_for(3s);

  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  cluster.hold_everywhere("backup.capture_flushed");
  cluster.get_shard(tablet.replicas[0]).runtime.sync_points.release("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until([&] { return !cluster.list_pins().empty(); }, "slot 0 is captured");

  cluster.write_to_slots(schema.id, deletion, {0});
  topology::TabletRecord repaired_tablet = tablet;
  repaired_tablet.purge_horizon = repaired_tablet.next_purge_horizon = deletion.deletion.deletion_time + 2s;
  require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->change_tablets({{tablet, {repaired_tablet}}}, {});
  }));
  cluster.get_simulation().run_for(100ms);
  cluster.flush_all_replicas();
  cluster.compact_replica(tablet, 1);
  cluster.compact_replica(tablet, 2);
  cluster.release_everywhere("backup.capture_flushed");

  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST(Backup, CapturesEveryReplicaOfATableWithFloorOne) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 4, {.consistency_floor = Consistency::one});
  const RowMap rows = generate_rows(0, 30, 100);
  for (const auto& [key, value] : rows) {
    cluster.write_to_slots(schema.id, test::make_row_write(schema, key.first, 0, value, 1),
                           {static_cast<std::size_t>(key.first % 3)});
  }
  EXPECT_EQ(cluster.expect_complete(cluster.start_backup()).message, "");
  EXPECT_EQ(cluster.restore_rows("events"), rows);

  cluster.crash_node(2);
  const BackupId backup = require(cluster.call_operator(StartBackupRequest{test_location, "test_rf3"})).id;
  cluster.get_simulation().run_for(2min);
  EXPECT_THAT(cluster.get_job(backup).message, HasSubstr("waiting: a capture on node"));
  cluster.restart_node(2);
  EXPECT_THAT(cluster.expect_complete(backup).message,
              testing::MatchesRegex("it can have [^;]* after its start"));
  cluster.expect_complete(cluster.start_restore("second"));
  EXPECT_EQ(cluster.read_table("second", "events"), rows);
}

TEST(Backup, FailsAndEndsItsPinsIfEveryTableIsDroppedBeforeItsCapture) {
  BackupCluster cluster({.node_count = 2, .shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 1, 4);
  cluster.write_rows(schema, generate_rows(0, 100, 100));
  cluster.set_upload_rate(stalled_rate);
  cluster.get_shard(1).runtime.sync_points.hold("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until([&] { return !cluster.list_pins().empty(); }, "node 0 is captured");
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(schema.id, {}); }));
  cluster.get_simulation().run_for(1s);
  cluster.release_everywhere("backup.capture_flushed");

  const JobStatus job = cluster.run_until_finished(backup);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr("test_rf1.events can no longer be captured"));
  cluster.get_simulation().run_for(1s);
  EXPECT_EQ(cluster.list_pins().size(), 0);
  EXPECT_THAT(cluster.list_stored_objects(), testing::IsEmpty());
}

// The fence of a TRUNCATE sends only the dropped record, which can overtake the responses of etcd.
TEST(Backup, IncludesATableThatIsTruncatedDuringItsAdmission) {
  BackupCluster cluster({.shard_count = 1});
  const TableId id = cluster.create_table("events", 3, 1).id;
  cluster.create_table("other", 3, 1);
  cluster.get_metadata_server().set_max_watch_delay(1h);
  server::Shard& shard = cluster.get_shard(1);
  const std::string point = "backup.tables_refreshed";
  shard.runtime.sync_points.hold(point);
  const auto truncate_table = [&](server::Shard& first) -> Task<> {
    co_await sleep_for(1s, {});
    EXPECT_EQ(shard.runtime.sync_points.get_held_count(point), 1);
    require(co_await first.catalog->truncate_table(id, {}));
    shard.view.apply({.tables = {first.view.get_snapshot()->find_table(id)}});
    shard.runtime.sync_points.release(point);
  };
  const auto start_backup = [&](server::Shard& first) -> Task<Result<JobStatus>> {
    TaskGroup tasks(first.runtime.executor);
    tasks.spawn(truncate_table(first));
    const StartBackupRequest request{test_location};
    const rpc::CallOptions options{.timeout = 30s};
    const Result<JobStatus> job = co_await first.rpc->call(shard.rpc->get_local_address(), request, options);
    co_await tasks.close();
    co_return job;
  };
  EXPECT_THAT(require(cluster.run_on_shard(cluster.get_shard(0), start_backup)).tables,
              testing::ElementsAre("test_rf3.events", "test_rf3.other"));
}

TEST(Backup, RefusesBadRequests) {
  BackupCluster cluster;
  const auto get_start_error = [&](std::string location, std::string keyspace = "") {
    return get_error_message(
        cluster.call_operator(StartBackupRequest{std::move(location), std::move(keyspace)}));
  };
  EXPECT_THAT(get_start_error(test_location), HasSubstr("the cluster has no table"));
  cluster.create_table("events", 3, 2);
  EXPECT_THAT(get_start_error(test_location, "missing"), HasSubstr("the keyspace 'missing' does not exist"));
  EXPECT_THAT(get_start_error("backups/today"), HasSubstr("'backups/today' is a relative path"));
  EXPECT_THAT(get_start_error("s3://bucket/prefix"), HasSubstr("AWS_ACCESS_KEY_ID"));
  cluster.set_store_down(true);
  EXPECT_THAT(get_start_error(test_location), HasSubstr("injected outage at /backups/"));
  // What a node sees if the directory is not shared.
  cluster.get_store_disk().set_fault_hook([](std::string_view operation, const std::string& path) {
    return operation == "read" ? make_error(ErrorCode::not_found, "{} does not exist", path) : Result<>();
  });
  EXPECT_THAT(get_start_error(test_location), HasSubstr("every node must reach the location"));
  EXPECT_THAT(require(cluster.call_operator(ListJobsRequest{})).backups, testing::IsEmpty());
  EXPECT_THAT(cluster.get_store_disk().list_files(test_location), testing::IsEmpty());
}

}  // namespace
}  // namespace tabletdb::backup
