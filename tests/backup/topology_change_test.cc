// Backups and restores while tables, slots, nodes and etcd change.
#include "backup/objects/capture_set.h"
#include "storage/files/file_registry.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;

class BackupTopology : public testing::Test {
 protected:
  BackupTopology() { cluster.write_rows(schema, rows); }

  void remove_node(std::size_t node_index) {
    const NodeId node = cluster.get_node_id(node_index);
    cluster.crash_node(node_index);
    const auto set_removed = [](topology::NodeRecord& record) {
      record.state = topology::NodeState::removed;
      return Result<>();
    };
    require(
        cluster.run([&](server::Shard& shard) { return shard.catalog->update_node(node, set_removed, {}); }));
  }

  BackupId start_stalled_backup() {
    cluster.set_upload_rate(stalled_rate);
    return cluster.run_until_transferring(cluster.start_backup()).id;
  }

  // The node coordinates a logged batch and is removed, and then `backup` loses all its captures.
  void expect_failure_after_batch_of_removed_node(BackupId backup, std::size_t node_index) {
    cluster.write_logged_batch(schema, generate_rows(10'000, 4, 10), node_index);
    remove_node(node_index);
    cluster.release_all_pins();
    cluster.set_upload_rate(0);
    const JobStatus job = cluster.run_until_finished(backup);
    ASSERT_NE(job.state, JobState::complete) << "the backup has ignored a logged batch";
    EXPECT_THAT(job.message, HasSubstr("a part of a later logged batch"));
  }

  std::map<std::string, Bytes> read_job_keys() {
    auto values = cluster.get_metadata_server().create_snapshot().values;
    std::erase_if(values, [](const auto& entry) { return !entry.first.starts_with("tabletdb/backup/"); });
    return values;
  }

  // What `metadata rebuild` leaves after etcd was wiped or restored: current records, but these job keys.
  void replace_job_keys(const std::map<std::string, Bytes>& values) {
    topology::Transaction transaction;
    for (const std::string& key : read_job_keys() | std::views::keys) {
      transaction.changes.push_back(
          {key, values.contains(key) ? std::optional(values.at(key)) : std::nullopt});
    }
    require(cluster.run(
        [&](server::Shard& shard) { return shard.catalog->get_store().commit(transaction, {}); }));
  }

  BackupCluster cluster{{.node_count = 4}};
  TableSchema schema = cluster.create_table("events", 3, 8, make_unsplit_options());
  RowMap rows = generate_rows(0, 200, 1000);
};

TEST_F(BackupTopology, FailsIfATableIsDroppedOrTruncatedBeforeItsCapture) {
  for (const bool is_dropped : {true, false}) {
    const TableSchema removed = cluster.create_table("removed", 3, 2, make_unsplit_options());
    cluster.write_rows(removed, rows);
    cluster.hold_everywhere("backup.capture_flushed");
    const BackupId backup = cluster.start_backup();
    cluster.run_until_held("backup.capture_flushed");
    require(cluster.run([&](server::Shard& shard) {
      return is_dropped ? shard.catalog->drop_table(removed.id, {})
                        : shard.catalog->truncate_table(removed.id, {});
    }));
    cluster.release_everywhere("backup.capture_flushed");
    const JobStatus job = cluster.run_until_finished(backup);
    EXPECT_EQ(job.state, JobState::failed);
    EXPECT_THAT(job.message, AllOf(HasSubstr("test_rf3.removed"), HasSubstr("dropped or truncated")));
  }
}

TEST_F(BackupTopology, ADecommissionWaitsUntilTheNodeHoldsNoFile) {
  const BackupId backup = start_stalled_backup();
  cluster.hold_everywhere("backup.handover.before_offer");
  const NodeId node = cluster.get_node_id(3);
  const auto set_decommissioning = [](topology::NodeRecord& record) {
    record.state = topology::NodeState::decommissioning;
    return Result<>();
  };
  require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->update_node(node, set_decommissioning, {}); }));
  const auto is_removed = [&] {
    return cluster.get_shard(0).view.get_snapshot()->find_node(node)->is_removed();
  };
  cluster.get_simulation().run_for(30s);
  ASSERT_FALSE(is_removed());
  EXPECT_THAT(cluster.get_shard(3).storage->list_replicas(), IsEmpty());
  cluster.release_everywhere("backup.handover.before_offer");
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_TRUE(cluster.get_simulation().run_until(is_removed));
}

TEST_F(BackupTopology, KeepsTheRowsOfATableThatIsDroppedAfterItsCapture) {
  const BackupId backup = start_stalled_backup();
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(schema.id, {}); }));
  cluster.get_simulation().run_for(1s);
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, DoesNotCaptureAgainAfterALoggedBatchOfARemovedNode) {
  expect_failure_after_batch_of_removed_node(start_stalled_backup(), 3);
}

TEST_F(BackupTopology, DoesNotCaptureAgainAfterALoggedBatchOfAnAddedAndRemovedNode) {
  const BackupId backup = start_stalled_backup();
  expect_failure_after_batch_of_removed_node(backup, cluster.add_node());
}

TEST_F(BackupTopology, CapturesAgainAlthoughANodeWasRemovedBeforeTheBackup) {
  cluster.write_logged_batch(schema, rows);
  remove_node(cluster.add_node());
  cluster.get_simulation().run_for(10s);
  const BackupId backup = start_stalled_backup();
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
}

TEST_F(BackupTopology, ReplacesTheCapturesOfARemovedNodeAtOnce) {
  const BackupId backup = start_stalled_backup();
  remove_node(3);
  cluster.set_upload_rate(0);
  const TimePoint start_time = cluster.get_time();
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("replaced by spare ones"));
  EXPECT_LT(cluster.get_time() - start_time, 30s);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

// The rows are on slots 0 and 1, and only the empty capture of slot 2 survives. After the change that replica
// has slot 1 and, through repair, the rows.
TEST(BackupSlots, DoesNotCountACaptureFromBeforeAChangeOfTheReplicationFactor) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  const RowMap rows = generate_rows(0, 1, 1000);
  cluster.write_to_slots(schema.id, test::make_row_write(schema, 0, 0, rows.begin()->second, 1), {0, 1});
  cluster.get_shard(tablet.replicas[1]).runtime.sync_points.hold("backup.capture_flushed");
  cluster.set_upload_rate(stalled_rate);
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.release_everywhere("backup.capture_flushed");

  const auto update = [](topology::KeyspaceRecord& keyspace) {
    keyspace.replication_factor = 2;
    return Result<>();
  };
  require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->update_keyspace("test_rf3", update, {}); }));
  cluster.run_until([&] { return cluster.list_replicas(schema.id).size() == 2; }, "two replicas remain");
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  const BackupManifest manifest = cluster.read_newest_manifest();
  ASSERT_EQ(manifest.tables.at(0).captures.size(), 2);
  for (const Capture& capture : manifest.tables[0].captures) {
    EXPECT_LT(capture.slot, 2);
    EXPECT_FALSE(capture.files.empty());
  }
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, CapturesOnlyVotersAndWaitsIfTheyAreNoMajority) {
  const TableSchema pairs = cluster.create_table("pairs", 2, 8, make_unsplit_options());
  cluster.write_rows(pairs, rows);
  cluster.hold_everywhere("replica.transfer.before_attach");
  remove_node(3);
  cluster.run_until_held("replica.transfer.before_attach");
  cluster.expect_complete(require(cluster.call_operator(StartBackupRequest{test_location, "test_rf3"})).id);
  const auto tablets = cluster.list_tablets(schema.id);
  EXPECT_FALSE(std::ranges::all_of(tablets, &topology::TabletRecord::has_only_voters));

  const BackupId backup = require(cluster.call_operator(StartBackupRequest{"/pairs", "test_rf2"})).id;
  cluster.run_until_job(backup,
                        [](const JobStatus& job) { return job.message.contains("until its rebuild ends"); });
  cluster.release_everywhere("replica.transfer.before_attach");
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, DoesNotCombineCapturesFromBeforeAndAfterAMerge) {
  const RowMap differing_rows = generate_rows(5000, 100, 10);
  cluster.write_to_majorities(schema, differing_rows);
  rows.insert_range(differing_rows);
  const BackupId backup = start_stalled_backup();
  cluster.hold_everywhere("replica.merge.before_merge");
  const topology::TabletRecord lower = cluster.list_tablets(schema.id).at(0);
  topology::TabletRecord requested = lower;
  requested.is_merge_requested = true;
  require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->change_tablets({{lower, {requested}}}, {}); }));
  cluster.run_until_held("replica.merge.before_merge");
  const topology::TabletRecord merged = cluster.list_tablets(schema.id).at(0);
  // Only one capture of the lower half survives, spare or not.
  cluster.release_pins(cluster.get_shard(merged.replicas[0]));
  cluster.release_pins(cluster.get_shard(merged.replicas[1]));
  cluster.set_upload_rate(0);
  // The replicas serve only halves, and the upper one cannot be captured.
  cluster.get_simulation().run_for(5s);
  EXPECT_EQ(cluster.get_job(backup).state, JobState::transferring);
  cluster.release_everywhere("replica.merge.before_merge");
  cluster.expect_complete(backup);
  const BackupManifest manifest = cluster.read_newest_manifest();
  const CaptureSet captures =
      cluster.run([&](server::Shard&) { return build_capture_set(manifest.tables.at(0).captures); });
  EXPECT_EQ(std::ranges::count(captures.find_overlapping(merged.range), merged.range, &Capture::range), 2);
  for (const Capture* capture : captures.find_overlapping(merged.range)) {
    EXPECT_EQ(capture->basis.slot_version, merged.version);
  }
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, OutlastsAnyNumberOfDroppedPins) {
  const BackupId backup = start_stalled_backup();
  for (int round = 0; round < 8; ++round) {
    cluster.release_all_pins();
    cluster.get_simulation().run_for(1s);
  }
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, ARestoreGoesOnWithoutARemovedNode) {
  cluster.expect_complete(cluster.start_backup());
  cluster.hold_everywhere("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.run_until_held("backup.import_started");
  remove_node(3);
  cluster.release_everywhere("backup.import_started");
  cluster.expect_complete(restore);
  EXPECT_EQ(cluster.read_table("restored", "events"), rows);
}

TEST_F(BackupTopology, ARestoreFailsIfATabletLosesItsQuorum) {
  cluster.expect_complete(cluster.start_backup());
  cluster.hold_everywhere("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.run_until_held("backup.import_started");
  remove_node(2);
  remove_node(3);
  cluster.release_everywhere("backup.import_started");
  const JobStatus job = cluster.run_until_finished(restore);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr("has only 1 of its 3 replicas"));
}

TEST_F(BackupTopology, NoPinOutlivesTheRecordOfItsJob) {
  start_stalled_backup();
  cluster.set_store_down(true);
  cluster.get_simulation().run_for(10s);
  ASSERT_THAT(cluster.list_pins(), testing::Not(IsEmpty()));
  replace_job_keys({});
  cluster.get_simulation().run_for(7s);
  EXPECT_THAT(cluster.list_pins(), IsEmpty());
}

TEST_F(BackupTopology, NoRestoringTableOutlivesTheRecordOfItsJob) {
  cluster.expect_complete(cluster.start_backup());
  cluster.hold_everywhere("backup.import_started");
  cluster.start_restore();
  cluster.run_until_held("backup.import_started");
  cluster.get_simulation().run_for(1min);
  replace_job_keys({});
  cluster.get_simulation().run_for(35s);
  for (server::Shard* shard : cluster.list_serving_shards()) {
    EXPECT_EQ(shard->storage->get_file_registry().get_space_usage().stream_bytes, 0);
    for (const auto& replica : shard->storage->list_replicas()) {
      EXPECT_EQ(replica->get_descriptor().table, schema.id);
    }
  }
  cluster.release_everywhere("backup.import_started");
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupTopology, OldRecordsOfFinishedJobsChangeNeitherTheBackupNorTheRestoredTable) {
  const BackupId backup = start_stalled_backup();
  const auto running_backup_keys = read_job_keys();
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  cluster.write_rows(schema, generate_rows(1000, 20, 100));
  replace_job_keys(running_backup_keys);
  cluster.expect_complete(backup);

  cluster.hold_everywhere("backup.import_started");
  const BackupId restore = cluster.run_until_transferring(cluster.start_restore()).id;
  const auto running_restore_keys = read_job_keys();
  cluster.release_everywhere("backup.import_started");
  cluster.expect_complete(restore);
  replace_job_keys(running_restore_keys);
  cluster.expect_complete(restore);
  EXPECT_EQ(cluster.read_table("restored", "events"), rows);
}

TEST_F(BackupTopology, RestoredFilesDoNotKeepTheEpochsOfTheirSource) {
  for (server::Shard* serving_shard : cluster.list_serving_shards()) {
    cluster.run_on_shard(*serving_shard, [](server::Shard& shard) -> Task<> {
      for (const auto& replica : shard.storage->list_replicas()) {
        require(co_await replica->raise_fence(1));
      }
    });
  }
  cluster.write_rows(schema, rows);
  // Captures with different overwritten values would count as unrepaired.
  cluster.get_simulation().run_for(20ms);  // Writes beyond the quorum are still in flight.
  cluster.flush_all_replicas();
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
      cluster.compact_replica(tablet, slot);
    }
  }
  cluster.expect_complete(cluster.start_backup());
  ASSERT_EQ(cluster.list_newest_files().at(0).epoch, 1);
  cluster.expect_complete(cluster.start_restore());
  const TableId table = cluster.get_shard(0).view.get_snapshot()->find_table("restored", "events")->schema.id;
  for (const auto& replica : cluster.list_replicas(table)) {
    const auto snapshot = require(replica->get_exporter().take_snapshot(storage::FileHolder::reader));
    ASSERT_FALSE(snapshot.files.empty());
    for (const storage::FilePin& file : snapshot.files) {
      EXPECT_EQ(file.get_info().epoch, 0);
    }
  }
}

RowMap fill_first_disk(BackupCluster& cluster, const TableSchema& schema, std::uint64_t used_bytes) {
  RowMap rows;
  std::int64_t key_count = 0;
  for (; cluster.get_shard(0).storage->get_budget().get_used_bytes() < used_bytes; key_count += 20) {
    const RowMap batch = generate_rows(key_count, 20, 4096);
    cluster.write_rows(schema, batch);
    rows.insert_range(batch);
    cluster.get_simulation().run_for(20ms);
  }
  return rows;
}

// Compactions rewrite the pinned files faster than they upload, so the disks fill again after the scale-out.
TEST(BackupAfterScaleOut, DropsNoPinAndRefusesNoWriteWhenBothThrottlesEnd) {
  constexpr std::uint64_t capacity_bytes = 16 * mebibyte;
  BackupCluster cluster(
      {.shard_count = 1, .disk_capacity_bytes = capacity_bytes, .is_balancer_paused = false});
  const TableSchema schema = cluster.create_table("events", 3, 128, make_unsplit_options());
  const RowMap rows = fill_first_disk(cluster, schema, capacity_bytes / 10 * 9);
  const auto set_rates = [&](std::uint64_t rate) {
    cluster.update_cluster([=](topology::ClusterRecord& record) {
      record.background_work.compaction_bytes_per_second = record.background_work.upload_bytes_per_second =
          rate;
    });
  };
  set_rates(stalled_rate);
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  for (const auto& replica : cluster.list_replicas(schema.id)) {
    replica->get_compactions().request_major();
  }
  cluster.add_node();
  ASSERT_TRUE(cluster.run_until_converged());
  const std::uint64_t relieved_bytes = cluster.get_disk(0).get_used_bytes();

  cluster.get_store_disk().set_bandwidth(2 * mebibyte);
  set_rates(0);
  std::uint64_t peak_bytes = 0;
  for (std::int64_t key = 0; key < 1000 && !cluster.get_job(backup).is_finished(); ++key) {
    cluster.write_rows(schema, {{{key, 0}, "changed"}});  // Aborts if a write is refused.
    cluster.get_simulation().run_for(100ms);
    peak_bytes = std::max(peak_bytes, cluster.get_disk(0).get_used_bytes());
  }
  EXPECT_GT(peak_bytes, relieved_bytes + (capacity_bytes / 20));
  EXPECT_LT(peak_bytes, capacity_bytes / 100 * 95);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.count_hits("backup.pins_dropped"), 0);
  BackupCluster target({.seed = 2, .shard_count = 1});
  target.copy_store_from(cluster);
  EXPECT_TRUE(target.restore_rows("events") == rows);
}

TEST(BackupStall, TenMinutesAtNinetyPercentRefuseNoWrite) {
  constexpr std::uint64_t capacity_bytes = 16 * mebibyte;
  BackupCluster cluster(
      {.shard_count = 1, .disk_capacity_bytes = capacity_bytes, .is_balancer_paused = false});
  const TableSchema schema = cluster.create_table("events", 3, 128, make_unsplit_options());
  RowMap rows = fill_first_disk(cluster, schema, capacity_bytes / 10 * 9);
  const BackupId backup = cluster.start_backup();
  cluster.set_store_down(true);
  cluster.run_until_transferring(backup);

  // Writes the same values again, so any later capture has the same rows.
  auto next_row = rows.begin();
  for (int second = 0; second < 600; ++second) {
    RowMap batch;
    for (; batch.size() < 8U; ++next_row) {
      next_row = next_row == rows.end() ? rows.begin() : next_row;
      batch.insert(*next_row);
    }
    cluster.write_rows(schema, batch);  // Aborts if a write is refused.
    if (second == 300) {
      cluster.add_node();
    }
    if (second % 200 == 100) {
      for (const auto& replica : cluster.list_replicas(schema.id)) {
        replica->get_compactions().request_major();
      }
    }
    cluster.get_simulation().run_for(1s);
  }
  EXPECT_GT(cluster.get_shard(3).storage->list_replicas().size(), 80);
  EXPECT_EQ(cluster.get_job(backup).state, JobState::transferring);
  cluster.set_store_down(false);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("dropped pins"));
  BackupCluster target({.seed = 2});
  target.copy_store_from(cluster);
  EXPECT_EQ(target.restore_rows("events"), rows);
}

}  // namespace
}  // namespace tabletdb::backup
