// A backup that has to capture a range again completes only if that loses no earlier write.
#include "model/overwrites.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::HasSubstr;

// A stalled backup has captured `rows` on two of three replicas, and has a spare capture on the third.
class LateCapture : public testing::Test {
 protected:
  explicit LateCapture(TableOptions options = make_unsplit_options())
      : schema(cluster.create_table("events", 3, 1, options)) {
    // An overwrite from before the backup is harmless.
    cluster.write_rows(schema, {{{0, 0}, "first version"}});
    cluster.write_rows(schema, rows);
    const RowMap differing_rows = generate_rows(47, 3, 10, 1);
    cluster.write_to_majorities(schema, differing_rows);
    rows.insert_range(differing_rows);
    cluster.get_simulation().run_for(1s);  // The writes reach the third replica.
    cluster.flush_all_replicas();
    cluster.set_upload_rate(stalled_rate);
    backup = cluster.run_until_transferring(cluster.start_backup()).id;
    cluster.get_simulation().run_for(1s);
  }

  void delete_partition(std::int64_t key) {
    cluster.write_to_slots(schema.id, make_partition_deletion(key, cluster.get_wall_time()), {0, 1, 2});
  }

  void compact_all_replicas() {
    cluster.flush_all_replicas();
    for (std::size_t slot = 0; slot < 3; ++slot) {
      cluster.compact_replica(cluster.list_tablets(schema.id).at(0), slot);
    }
  }

  void replace_damaged_file(const topology::ReplicaLocation& location) {
    server::Shard& shard = cluster.get_shard(location);
    const std::size_t node_index = cluster.get_node_index(location.node);
    const FileId file = shard.storage->get_durable_pins().list_pins().at(0).file.id;
    cluster.get_disk(node_index).flip_bit(cluster.find_file_path(node_index, file), 100);
    const auto replica = shard.storage->find_replica(location.incarnation, 0);
    ASSERT_FALSE(cluster.run_on_shard(
        shard, [&](server::Shard&) { return replica->get_exporter().verify_files({}); }));
    cluster.run_until([&] { return !replica->is_corrupt(); }, "the file is rebuilt");
  }

  void expect_failure_after_lost_pins(const std::string& reason) {
    cluster.release_all_pins();
    cluster.set_upload_rate(0);
    const JobStatus job = cluster.run_until_finished(backup);
    EXPECT_EQ(job.state, JobState::failed);
    EXPECT_THAT(job.message, testing::AllOf(HasSubstr("the table test_rf3.events can no longer be captured"),
                                            HasSubstr(reason)));
    EXPECT_THAT(cluster.list_backups(), testing::IsEmpty());
    cluster.run_until([&] { return cluster.list_pins().empty(); }, "every pin has ended", 10s);
  }

  BackupCluster cluster;
  TableSchema schema;
  std::vector<topology::ReplicaLocation> replicas = cluster.list_tablets(schema.id).at(0).replicas;
  RowMap rows = generate_rows(0, 50, 1000);
  BackupId backup;
};

TEST_F(LateCapture, IsAcceptedAfterNewRowsAndRewrittenEqualValues) {
  rows.merge(generate_rows(0, 60, 100, 1));
  cluster.flush_all_replicas();
  cluster.write_rows(schema, rows);
  compact_all_replicas();
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, IsAcceptedAfterAMergeOfEarlierOverwrites) {
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  const RowMap overwrites{{{7, 0}, "before the second backup"}};
  cluster.write_rows(schema, overwrites);
  cluster.get_simulation().run_for(1s);  // The write reaches the third replica.
  cluster.flush_all_replicas();
  ASSERT_GT(cluster.list_replicas(schema.id).at(0)->get_file_count(), 1);
  cluster.set_upload_rate(stalled_rate);
  backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(1s);
  compact_all_replicas();
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  rows[{7, 0}] = overwrites.at({7, 0});
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

// The third replica applies an earlier overwrite after the captures, and cannot tell it from a later one.
TEST_F(LateCapture, OfALaggingReplicaIsRefusedOrRestoresTheAcknowledgedValue) {
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  rows[{7, 0}] = generate_rows(0, 1, 50'000).begin()->second;
  const Partition overwrite =
      test::make_row_write(schema, 7, 0, rows.at({7, 0}), cluster.get_wall_time().time_since_epoch().count());
  cluster.write_to_slots(schema.id, overwrite, {0, 1});
  cluster.set_upload_rate(stalled_rate);
  backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(1s);
  cluster.write_to_slots(schema.id, overwrite, {2});
  compact_all_replicas();
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  if (const JobStatus job = cluster.run_until_finished(backup); job.state != JobState::complete) {
    EXPECT_THAT(job.message, HasSubstr("were overwritten or deleted"));
    EXPECT_THAT(cluster.list_backups(), testing::Not(testing::Contains(backup)));
    cluster.expect_complete(cluster.start_backup());
  }
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, IsAcceptedFromAReplicaThatLacksEarlierRows) {
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  rows[{70, 0}] = generate_rows(0, 1, 50'000).begin()->second;
  cluster.write_to_slots(schema.id,
                         test::make_row_write(schema, 70, 0, rows.at({70, 0}),
                                              cluster.get_wall_time().time_since_epoch().count()),
                         {0, 1});
  cluster.set_upload_rate(stalled_rate);
  backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(1s);
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, AvoidsAReplicaWhoseDamagedFileWasReplaced) {
  replace_damaged_file(replicas[2]);
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  EXPECT_THAT(cluster.read_newest_manifest().tables.at(0).captures,
              testing::Each(testing::Field(&Capture::slot, testing::Ne(2))));
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, FailsAfterAMajorityReplacedDamagedFilesAndThenMovedSplitAndRestarted) {
  for (const std::size_t slot : {0, 1}) {
    replace_damaged_file(replicas[slot]);
    cluster.begin_move(schema.id, {}, slot, cluster.add_node());
    ASSERT_TRUE(cluster.run_until_converged());
  }
  cluster.begin_split(schema.id, {});
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.restart_node(cluster.get_node_count() - 1);
  expect_failure_after_lost_pins("may have been rebuilt");
}

TEST_F(LateCapture, FailsAfterAnOverwriteInAnotherFile) {
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = true; });
  cluster.write_rows(schema, {{{7, 0}, "later"}});
  expect_failure_after_lost_pins("were overwritten or deleted");
}

TEST_F(LateCapture, FailsAfterACompactedOverwrite) {
  cluster.write_rows(schema, {{{7, 0}, "later"}});
  compact_all_replicas();
  cluster.write_rows(schema, generate_rows(100, 10, 100));
  compact_all_replicas();
  expect_failure_after_lost_pins("were overwritten or deleted");
}

// The remaining replica may never have had a value that was overwritten since.
TEST_F(LateCapture, FailsAfterAMajorityWasRebuilt) {
  for (const topology::ReplicaLocation& location : replicas | std::views::take(2)) {
    const std::size_t node_index = cluster.get_node_index(location.node);
    cluster.replace_disk(node_index);
    cluster.restart_node(node_index);
    cluster.get_simulation().run_for(30s);
  }
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.run_until_finished(backup).message, HasSubstr("may have been rebuilt"));
  EXPECT_THAT(cluster.list_backups(), testing::IsEmpty());
}

TEST_F(LateCapture, FailsAfterADeletion) {
  delete_partition(7);
  expect_failure_after_lost_pins("were overwritten or deleted");
}

TEST_F(LateCapture, FailsAfterATruncate) {
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->truncate_table(schema.id, {}); }));
  expect_failure_after_lost_pins("it was dropped or truncated");
}

TEST_F(LateCapture, FailsAfterADroppedColumn) {
  const auto drop_column = [](topology::TableRecord& table) {
    table.schema.dropped_column_ids.push_back(table.schema.columns.back().id);
    table.schema.columns.pop_back();
    return Result<>();
  };
  require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->update_table(schema.id, drop_column, {}); }));
  expect_failure_after_lost_pins("one of its columns was dropped");
}

TEST_F(LateCapture, FailsAfterALoggedBatch) {
  cluster.write_logged_batch(schema, generate_rows(100, 4, 10));
  expect_failure_after_lost_pins("a part of a later logged batch");
}

TEST_F(LateCapture, IsNotNeededAfterTheLossOfOneReplica) {
  delete_partition(7);
  compact_all_replicas();
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->truncate_table(schema.id, {}); }));
  cluster.release_pins(cluster.get_shard(replicas[1]));
  cluster.restart_node(cluster.get_node_index(replicas[2].node));
  cluster.set_upload_rate(0);
  EXPECT_EQ(cluster.expect_complete(backup).message, "1 lost captures were replaced by spare ones");
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, IsDiscardedInFavorOfThePinsOfANodeThatReturns) {
  const std::size_t node_index = cluster.get_node_index(replicas[1].node);
  cluster.release_pins(cluster.get_shard(replicas[2]));
  delete_partition(7);
  cluster.crash_node(node_index);
  cluster.set_upload_rate(0);
  cluster.get_simulation().run_for(5min);
  EXPECT_EQ(cluster.count_hits("backup.late_captures_discarded"), 1);
  EXPECT_THAT(cluster.get_job(backup).message, HasSubstr("does not answer"));
  cluster.restart_node(node_index);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(LateCapture, IsDiscardedInFavorOfASpareCaptureWhoseNodeStopsAfterTheLoss) {
  const std::size_t node_index = cluster.get_node_index(replicas[2].node);
  // Another node becomes the leader.
  cluster.crash_node(node_index);
  cluster.get_simulation().run_for(4s);
  cluster.restart_node(node_index);
  cluster.get_simulation().run_for(2s);
  const std::string spare_file =
      fmt::to_string(cluster.get_shard(replicas[2]).storage->get_durable_pins().list_pins().at(0).file.id);
  cluster.get_store_disk().set_fault_hook([&](std::string_view, const std::string& path) -> Result<> {
    return path.contains(spare_file) ? make_error(ErrorCode::io, "injected") : Result<>();
  });
  delete_partition(7);
  cluster.release_pins(cluster.get_shard(replicas[1]));
  cluster.set_upload_rate(0);
  cluster.run_until([&] { return cluster.count_hits("backup.captures_lost") > 0; }, "the loss is found");
  cluster.crash_node(node_index);
  cluster.get_store_disk().set_fault_hook({});
  cluster.get_simulation().run_for(5min);
  cluster.restart_node(node_index);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

class LateCaptureWithoutGrace : public LateCapture {
 protected:
  LateCaptureWithoutGrace() : LateCapture({.gc_grace = 0s, .target_tablet_bytes = gibibyte}) {}
};

TEST_F(LateCaptureWithoutGrace, FailsAfterAPurgeThatLeftNoFile) {
  for (std::int64_t key = 0; key < 50; ++key) {
    delete_partition(key);
  }
  const WallTime deletion_time = cluster.get_wall_time();
  while (cluster.list_tablets(schema.id).at(0).purge_horizon <= deletion_time) {
    cluster.get_simulation().run_for(10s);
  }
  compact_all_replicas();
  ASSERT_EQ(cluster.list_replicas(schema.id).at(0)->get_file_count(), 0);
  expect_failure_after_lost_pins("may have purged later deletions");
}

// A major compaction takes the oldest time windows first, and leaves the deletions in the newest.
TEST(LateCaptureOfTimeWindows, FailsAfterACompactionThatLeftNoFile) {
  constexpr std::int64_t window_count = 40;
  constexpr std::int64_t deleted_window_count = 32;
  BackupCluster cluster({.node_count = 1, .shard_count = 1});
  TableOptions options = make_unsplit_options();
  options.compaction.strategy = CompactionStrategy::time_window;
  const TableSchema schema = cluster.create_table("events", 1, 1, options);
  for (std::int64_t key = 0; key < window_count; ++key) {
    const WallTime time = cluster.get_wall_time() - ((window_count - key) * 24h);
    const Bytes value = generate_rows(key, 1, 1000).begin()->second;
    cluster.write_to_slots(schema.id,
                           test::make_row_write(schema, key, 0, value, time.time_since_epoch().count()), {0});
    cluster.flush_all_replicas();
  }
  cluster.set_upload_rate(stalled_rate);
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(1s);
  for (std::int64_t key = 0; key < deleted_window_count; ++key) {
    const Tombstone deletion = make_partition_deletion(key, cluster.get_wall_time()).deletion;
    cluster.write_to_slots(schema.id, test::make_row_deletion(schema, key, 0, deletion), {0});
  }
  cluster.flush_all_replicas();
  cluster.compact_replica(cluster.list_tablets(schema.id).at(0), 0);
  ASSERT_GT(cluster.count_hits("storage.compaction.read_shadows"), 0);
  cluster.release_all_pins();
  cluster.restart_node(0);
  cluster.set_upload_rate(0);
  const JobStatus job = cluster.run_until_finished(backup);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr("can no longer be captured"));
}

TEST(FirstCapture, ThatHasWaitedForAQuorumSetsAndReportsTheSnapshotTime) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_rows(schema, generate_rows(0, 10, 100));
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(2min);
  cluster.write_rows(schema, {{{7, 0}, "later"}});
  cluster.flush_all_replicas();
  cluster.set_upload_rate(stalled_rate);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.run_until_transferring(backup);
  cluster.write_rows(schema, {{{7, 0}, "after the captures"}});
  cluster.set_upload_rate(0);
  const std::string message = cluster.expect_complete(backup).message;
  EXPECT_THAT(message, testing::ContainsRegex("deletions from up to 12[0-9] s after its start"));
  EXPECT_EQ(require(cluster.call_operator(ListBackupsRequest{test_location})).backups.at(0).message, message);
  EXPECT_THAT(cluster.expect_complete(cluster.start_restore()).message, HasSubstr(message));
  EXPECT_EQ(cluster.read_table("restored", "events").at({7, 0}), "later");
}

TEST(FirstCapture, IsRepeatedAfterAPowerLossOfAllNodesLateInTheFirstMinute) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_rows(schema, {{{0, 0}, "first version"}});
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(50s);
  const RowMap rows{{{0, 0}, "second version"}};
  cluster.write_rows(schema, rows);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
  }
  cluster.get_simulation().run_for(15s);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.restart_node(index);
  }
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST(FirstCapture, CompletesUnderLoggedBatchesIfEachAttemptTakesFiftySeconds) {
  BackupCluster cluster({.node_count = 1, .shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 1, 1, make_unsplit_options());
  cluster.write_logged_batch(schema, generate_rows(0, 2, 10));
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  for (std::int64_t attempt = 1; attempt <= 2; ++attempt) {
    cluster.run_until_held("backup.tables_captured");
    cluster.write_logged_batch(schema, generate_rows(2 * attempt, 2, 10));
    cluster.get_simulation().run_for(50s);
    cluster.release_everywhere("backup.tables_captured");
    cluster.hold_everywhere("backup.tables_captured");
    cluster.get_simulation().run_for(100ms);
  }
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.count_hits("backup.batch_missed"), 1);
  EXPECT_EQ(cluster.restore_rows("events").size(), 6);
}

// Node 0 is captured before a batch, and the other nodes after it.
class BatchDuringCaptures : public testing::TestWithParam<std::tuple<bool, Duration>> {};

TEST_P(BatchDuringCaptures, IsRestoredWhole) {
  const auto [has_earlier_batch, capture_delay] = GetParam();
  BackupCluster cluster({.shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 1, 8, make_unsplit_options());
  RowMap rows;
  if (has_earlier_batch) {
    rows = generate_rows(100, 5, 10);
    cluster.write_logged_batch(schema, rows);
  }
  cluster.hold_everywhere("backup.capture_flushed");
  cluster.get_shard(0).runtime.sync_points.release("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.capture_flushed");
  cluster.get_simulation().run_for(100ms);
  RowMap batch = generate_rows(0, 40, 10);
  cluster.write_logged_batch(schema, batch);
  rows.merge(batch);
  cluster.flush_all_replicas();
  cluster.get_simulation().run_for(capture_delay);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.count_hits("backup.batch_missed") == 0, has_earlier_batch && capture_delay < 30s);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

INSTANTIATE_TEST_SUITE_P(Delays, BatchDuringCaptures,
                         testing::Combine(testing::Bool(), testing::Values(100ms, 8s, 45s)));

TEST(FirstCapture, FailsIfARestoreCouldNotSendItsBatches) {
  BackupCluster cluster({.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 8 * gibibyte});
  const TableSchema schema = cluster.create_table("events", 1, 1, make_unsplit_options());
  cluster.write_logged_batch(schema, generate_rows(0, 2, 10));
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.capture_flushed");
  for (std::int64_t first_key = 0; first_key < 260; first_key += 2) {
    cluster.write_logged_batch(schema, generate_rows(first_key, 2, 512 * kibibyte));
  }
  cluster.release_everywhere("backup.capture_flushed");
  EXPECT_THAT(cluster.run_until_finished(backup).message, HasSubstr("logged batches wrote over"));
  EXPECT_THAT(cluster.list_backups(), testing::IsEmpty());
}

// The parameter is true if the new table is the successor of a truncated one.
class BatchToANewTable : public testing::TestWithParam<bool> {};

TEST_P(BatchToANewTable, FailsTheBackup) {
  BackupCluster cluster({.shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_logged_batch(schema, generate_rows(0, 2, 10));
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.tables_captured");
  if (GetParam()) {
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->truncate_table(schema.id, {}); }));
  } else {
    cluster.create_table("other", 3, 1);
  }
  cluster.get_simulation().run_for(10s);
  const auto new_table =
      cluster.get_shard(0).view.get_snapshot()->find_table(schema.keyspace, GetParam() ? "events" : "other");
  const std::vector<coordinator::Mutation> mutations{
      {&schema, test::make_row_write(schema, 5, 0, "value", 1)},
      {&new_table->schema, test::make_row_write(new_table->schema, 5, 0, "value", 1)}};
  if (GetParam()) {
    cluster.write_logged_batch(new_table->schema, generate_rows(0, 2, 10));
  } else {
    ASSERT_TRUE(cluster.run([&](server::Shard& shard) {
      return shard.coordinator->get_batch_coordinator().write_logged(
          *shard.catalog, mutations, Consistency::quorum, cluster.get_time() + 5s);
    }));
  }
  cluster.release_everywhere("backup.tables_captured");
  EXPECT_THAT(cluster.run_until_finished(backup).message, HasSubstr("it was dropped or truncated"));
  EXPECT_THAT(cluster.list_backups(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Tables, BatchToANewTable, testing::Bool());

TEST(FirstCapture, DISABLED_IgnoresABatchThatWritesOnlyToANewTable) {
  BackupCluster cluster({.shard_count = 1});
  cluster.write_logged_batch(cluster.create_table("events", 3, 1), generate_rows(0, 2, 10));
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.tables_captured");
  cluster.write_logged_batch(cluster.create_table("other", 3, 1), generate_rows(0, 2, 10));
  cluster.release_everywhere("backup.tables_captured");
  const JobStatus job = cluster.run_until_finished(backup);
  EXPECT_EQ(job.state, JobState::complete) << job.message;
}

TEST(FirstCapture, DISABLED_NeedsNoLinkFromTheLeaderToACoordinatorOfBatches) {
  BackupCluster cluster({.shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_logged_batch(schema, generate_rows(0, 2, 10));
  cluster.hold_everywhere("backup.files_verified");
  const BackupId first_backup = cluster.start_backup();
  const std::size_t leader_index = cluster.run_until_held("backup.files_verified");
  cluster.release_everywhere("backup.files_verified");
  cluster.expect_complete(first_backup);
  const std::size_t coordinator_index = (leader_index + 1) % 3;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.set_link_blocked(cluster.get_host(leader_index), cluster.get_host(coordinator_index), true);
  simulation.set_link_blocked(cluster.get_host(coordinator_index), cluster.get_host(leader_index), true);
  simulation.run_for(5s);
  cluster.start_backup();
  const TimePoint end_time = cluster.get_time() + 50s;
  for (std::int64_t key = 2; cluster.get_time() < end_time; key += 2) {
    cluster.write_logged_batch(schema, generate_rows(key, 2, 10), coordinator_index);
    simulation.run_for(5ms);
  }
  EXPECT_THAT(cluster.list_backups(), testing::SizeIs(2)) << "the backup is not complete after 50 s";
}

TEST(FirstCapture, IgnoresALoggedBatchOfATableThatWasTruncatedEarlier) {
  BackupCluster cluster({.shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  for (server::Shard* shard : cluster.list_serving_shards()) {
    require(cluster.run_on_shard(*shard, [](server::Shard& local) -> Task<Result<>> {
      co_await local.coordinator->get_batch_coordinator().get_log_retention().retain_entries(BackupId(), 1min,
                                                                                             {}, no_deadline);
      co_return {};
    }));
  }
  cluster.write_logged_batch(schema, generate_rows(0, 2, 10));
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->truncate_table(schema.id, {}); }));
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.expect_complete(cluster.start_backup()).message, "");
}

TEST(Overwrites, AreOnlyWritesThatHideOrShortenAValue) {
  const auto make_write = [](Timestamp timestamp, Bytes value, std::uint32_t ttl_seconds = 0,
                             Bytes key = "a") {
    const Liveness liveness{timestamp, ttl_seconds, WallSeconds(std::chrono::seconds(ttl_seconds))};
    return Partition{.rows = {{.clustering_key = std::move(key),
                               .marker = liveness,
                               .cells = {{.liveness = liveness, .value = std::move(value)}}}}};
  };
  const auto is_overwritten_by = [&](Partition other) {
    return has_overwritten_values(std::array{make_write(5, "x", 100), std::move(other)});
  };
  EXPECT_FALSE(is_overwritten_by(make_write(6, "x", 200)));
  EXPECT_FALSE(is_overwritten_by(make_write(6, "y", 100, "b")));
  EXPECT_FALSE(is_overwritten_by({.deletion = {4}}));
  EXPECT_FALSE(is_overwritten_by({.range_tombstones = {{{"b", "c"}, {6}}}}));
  EXPECT_TRUE(is_overwritten_by(make_write(6, "y", 100)));
  EXPECT_TRUE(is_overwritten_by(make_write(6, "x", 50)));
  EXPECT_TRUE(is_overwritten_by({.deletion = {5}}));
  EXPECT_TRUE(is_overwritten_by({.range_tombstones = {{{"a", "b"}, {6}}}}));
  EXPECT_TRUE(is_overwritten_by({.rows = {{.clustering_key = "a", .deletion = {6}}}}));
}

TEST(FirstCapture, IsRepeatedIfTheLeaderFailsWhileTheBackupIsPreparing) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_rows(schema, {{{0, 0}, "first version"}});
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.capture_flushed");
  cluster.set_store_down(true);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.get_simulation().run_for(1s);
  cluster.write_rows(schema, {{{0, 0}, "second version"}});
  ASSERT_EQ(cluster.get_job(backup).state, JobState::preparing);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
  }
  cluster.set_store_down(false);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.restart_node(index);
  }
  cluster.expect_complete(backup);
}

struct UnsynchronizedTimeSource final : ClusterTimeSource {
  [[nodiscard]] ClockBounds get_bounds() const override { return {.is_synchronized = false}; }
};

TEST(FirstCapture, IsNotLateBecauseTheLeaderBrieflyLacksTheClusterTime) {
  const UnsynchronizedTimeSource unsynchronized_source;
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  cluster.write_rows(schema, {{{0, 0}, "first version"}});
  cluster.flush_all_replicas();
  cluster.write_rows(schema, {{{0, 0}, "second version"}});
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.capture_flushed");
  const auto set_time_source = [&](const ClusterTimeSource* source) {
    for (server::Shard* shard : cluster.list_serving_shards()) {
      shard->runtime.cluster_clock.set_source(source);
    }
  };
  set_time_source(&unsynchronized_source);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.get_simulation().run_for(3s);
  set_time_source(nullptr);
  cluster.expect_complete(backup);
}

}  // namespace
}  // namespace tabletdb::backup
