// List, verify, cancel, delete and the schedule.
#include "storage/files/file_registry.h"
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BackupMaintenance : public BackupFixture {
 protected:
  // Afterwards no earlier file is live.
  void replace_all_files() {
    const RowMap new_rows = generate_rows(0, 200, 100, ++write_count);
    cluster.write_rows(schema, new_rows);
    rows.insert_range(new_rows);
    cluster.flush_all_replicas();
    for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
      for (std::size_t slot = 0; slot < 3; ++slot) {
        cluster.compact_replica(tablet, slot);
      }
    }
  }

  void expect_only_newest_backup(BackupId backup) {
    EXPECT_THAT(cluster.list_backups(), ElementsAre(backup));
    EXPECT_THAT(cluster.list_stored_files(),
                testing::UnorderedElementsAreArray(cluster.list_newest_object_paths()));
    EXPECT_EQ(cluster.restore_rows("events"), rows);
  }

  void remove_object(const std::string& path) {
    FileSystem& file_system = cluster.get_process(0).mount_disk(cluster.get_store_disk());
    require(cluster.run([&](server::Shard&) { return file_system.remove_file(path); }));
  }

  void expect_cancelled(BackupId job) {
    require(cluster.call_operator(CancelJobRequest{job}));
    const TimePoint start_time = cluster.get_time();
    EXPECT_EQ(cluster.run_until_finished(job).state, JobState::cancelled);
    EXPECT_LT(cluster.get_time() - start_time, 2s);
  }

  std::int64_t write_count = 0;
};

TEST_F(BackupMaintenance, AFreshClusterListsCompleteIncompleteAndUnreadableBackups) {
  const BackupId corrupt_backup = take_backup();
  cluster.get_store_disk().flip_bit(cluster.get_store_disk().list_files(test_location + "/manifests").at(0),
                                    30);
  // The listing reads a manifest only after a job has found it corrupt.
  ASSERT_FALSE(cluster.call_operator(StartVerificationRequest{test_location, corrupt_backup}));
  const JobStatus job = cluster.get_job(take_backup());
  replace_all_files();
  cluster.set_upload_rate(stalled_rate);
  const BackupId running_backup = cluster.run_until_transferring(cluster.start_backup()).id;

  BackupCluster target({.seed = 2, .node_count = 1});
  target.copy_store_from(cluster);
  EXPECT_THAT(target.list_backups(), ElementsAre(job.id));
  EXPECT_THAT(target.list_backups(StoredBackupState::incomplete), ElementsAre(running_backup));
  EXPECT_THAT(target.list_backups(StoredBackupState::unreadable), ElementsAre(corrupt_backup));
  const StoredBackup listed = require(target.call_operator(ListBackupsRequest{test_location})).backups.at(1);
  EXPECT_EQ(listed.total_bytes, job.total_bytes);
  EXPECT_EQ(listed.start_time, job.start_time);
  EXPECT_THAT(listed.tables, ElementsAre("test_rf3.events"));
}

TEST_F(BackupMaintenance, VerificationUsesEveryNodeAndNamesDamagedObjects) {
  const BackupId backup = take_backup();
  const std::vector<std::string> files = cluster.list_stored_files();
  // The backup can have verified files too.
  const std::size_t earlier_count = cluster.count_hits("backup.file_verified");
  std::map<server::Shard*, std::size_t> earlier_counts;
  for (server::Shard* shard : cluster.list_serving_shards()) {
    earlier_counts[shard] = shard->runtime.sync_points.get_hit_count("backup.file_verified");
  }
  EXPECT_EQ(cluster.verify_backup(backup).state, JobState::complete);
  EXPECT_EQ(cluster.count_hits("backup.file_verified"), earlier_count + files.size());
  for (server::Shard* shard : cluster.list_serving_shards()) {
    EXPECT_GT(shard->runtime.sync_points.get_hit_count("backup.file_verified"), earlier_counts[shard]);
  }
  remove_object(files.at(0));
  cluster.get_store_disk().flip_bit(files.at(1), 1000);
  const JobStatus job = cluster.verify_backup(backup);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, AllOf(HasSubstr(fmt::format("2 of the {} files", files.size())),
                                 HasSubstr(files[0] + " is missing"), HasSubstr(files[1] + " is corrupt")));

  take_backup();
  EXPECT_EQ(cluster.verify_backup(backup).state, JobState::complete);
  EXPECT_THAT(cluster.get_store_disk().list_files(test_location + "/damaged"), IsEmpty());
}

TEST_F(BackupMaintenance, DeletionRemovesTheMarkerOfADamagedObject) {
  const BackupId backup = take_backup();
  cluster.get_store_disk().flip_bit(cluster.list_stored_files().at(0), 1000);
  EXPECT_EQ(cluster.run_until_finished(cluster.start_restore()).state, JobState::failed);
  EXPECT_EQ(cluster.get_store_disk().list_files(test_location + "/damaged").size(), 1);
  cluster.expect_complete(cluster.start_deletion(backup));
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
}

TEST_F(BackupMaintenance, VerificationOutlastsAnOutageAndANodeCrash) {
  take_backup();
  const BackupId job = require(cluster.call_operator(StartVerificationRequest{test_location})).id;
  cluster.get_store_disk().set_fault_hook([](std::string_view operation, const std::string& path) {
    return operation == "read" && path.ends_with(".sst") ? make_error(ErrorCode::io, "injected") : Result<>();
  });
  cluster.run_until_job(job, [](const JobStatus& status) { return status.message.contains("injected"); });
  cluster.crash_node(0);
  cluster.set_store_down(false);
  EXPECT_THAT(cluster.expect_complete(job).message, HasSubstr("are intact"));
}

TEST_F(BackupMaintenance, CancellingABackupDuringAnOutageFreesItsPinsAndDeletionItsFiles) {
  cluster.set_upload_rate(50 * kibibyte);
  const BackupId backup = cluster.start_backup();
  cluster.run_until([&] { return !cluster.list_stored_files().empty(); }, "a file is uploaded");
  cluster.set_store_down(true);
  EXPECT_THAT(get_error_message(cluster.call_operator(CancelJobRequest{})), HasSubstr("no job has the id"));
  ASSERT_THAT(cluster.list_pins(), testing::Not(IsEmpty()));
  expect_cancelled(backup);
  EXPECT_THAT(cluster.list_pins(), IsEmpty());
  cluster.get_simulation().run_for(1s);
  cluster.set_store_down(false);
  EXPECT_THAT(cluster.list_backups(), IsEmpty());
  cluster.expect_complete(cluster.start_deletion(backup));
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
}

TEST_F(BackupMaintenance, ABackupThatIsCancelledAtItsLastCheckGetsNoManifest) {
  cluster.hold_everywhere("backup.files_verified");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.files_verified");
  require(cluster.call_operator(CancelJobRequest{backup}));
  cluster.release_everywhere("backup.files_verified");
  EXPECT_EQ(cluster.run_until_finished(backup).state, JobState::cancelled);
  EXPECT_THAT(cluster.list_backups(), IsEmpty());
  EXPECT_THAT(get_error_message(cluster.call_operator(CancelJobRequest{take_backup()})),
              HasSubstr("has finished"));
}

TEST_F(BackupMaintenance, CancellingARestoreFreesItsStagedFilesAndItsNames) {
  const BackupId backup = take_backup();
  for (const std::string sync_point : {"backup.table_created", "backup.import_started"}) {
    cluster.hold_everywhere(sync_point);
    const BackupId restore = cluster.start_restore();
    cluster.run_until_held(sync_point);
    EXPECT_THAT(get_error_message(cluster.call_operator(StartDeletionRequest{test_location, backup})),
                HasSubstr("in use by the running restore"));
    expect_cancelled(restore);
    cluster.get_simulation().run_for(1s);
    for (server::Shard* shard : cluster.list_serving_shards()) {
      EXPECT_EQ(shard->storage->get_file_registry().get_space_usage().stream_bytes, 0);
      for (const auto& replica : shard->storage->list_replicas()) {
        EXPECT_EQ(replica->get_descriptor().table, schema.id);
      }
    }
    cluster.release_everywhere(sync_point);
  }
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(BackupMaintenance, DeletionKeepsSharedFilesAndOtherObjects) {
  const BackupId first_backup = take_backup();
  const BackupId second_backup = take_backup();
  const std::vector<std::string> shared_files = cluster.list_stored_files();
  EXPECT_EQ(cluster.expect_complete(cluster.start_deletion(first_backup)).total_bytes, 0);
  EXPECT_EQ(cluster.list_stored_files(), shared_files);
  EXPECT_THAT(get_error_message(cluster.call_operator(StartDeletionRequest{test_location, first_backup})),
              HasSubstr("there is no backup"));

  const std::string foreign_path = test_location + "/files/notes.txt";
  FileSystem& file_system = cluster.get_process(0).mount_disk(cluster.get_store_disk());
  require(
      cluster.run([&](server::Shard&) { return write_file_atomically(file_system, foreign_path, "text"); }));
  replace_all_files();
  const BackupId third_backup = take_backup();
  EXPECT_EQ(cluster.expect_complete(cluster.start_deletion(second_backup)).total_bytes,
            cluster.get_job(second_backup).total_bytes);
  ASSERT_TRUE(cluster.get_store_disk().has_file(foreign_path));
  remove_object(foreign_path);
  expect_only_newest_backup(third_backup);
}

TEST_F(BackupMaintenance, DeletionRemovesNoFileWhileAnotherManifestIsUnreadable) {
  const BackupId corrupt_backup = take_backup();
  cluster.get_store_disk().flip_bit(cluster.get_store_disk().list_files(test_location + "/manifests").at(0),
                                    30);
  const BackupId backup = take_backup();
  const std::vector<std::string> files = cluster.list_stored_files();
  EXPECT_THAT(cluster.run_until_finished(cluster.start_deletion(backup)).message,
              HasSubstr(fmt::format("until backup {} is deleted", corrupt_backup)));
  EXPECT_EQ(cluster.list_stored_files(), files);
  cluster.expect_complete(cluster.start_deletion(corrupt_backup));
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
}

TEST_F(BackupMaintenance, DeletionSparesTheFilesOfARunningBackup) {
  const BackupId old_backup = take_backup();
  const std::vector<std::string> files = cluster.list_stored_files();
  cluster.hold_everywhere("backup.files_verified");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.files_verified");
  EXPECT_THAT(get_error_message(cluster.call_operator(StartDeletionRequest{test_location, backup})),
              HasSubstr("in use by the running backup"));
  cluster.expect_complete(cluster.start_deletion(old_backup));
  EXPECT_EQ(cluster.list_stored_files(), files);
  cluster.release_everywhere("backup.files_verified");
  cluster.expect_complete(backup);
  expect_only_newest_backup(backup);
}

// The parameter is the step at which a deletion of the only backup is suspended during a whole new backup.
class SuspendedDeletion : public BackupMaintenance, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Steps, SuspendedDeletion,
                         testing::Values("backup.deletion_selected", "backup.manifests_deleted",
                                         "backup.garbage_confirmed"));

TEST_P(SuspendedDeletion, NeitherDelaysNorDamagesABackup) {
  cluster.hold_everywhere(GetParam());
  const BackupId deletion = cluster.start_deletion(take_backup());
  cluster.run_until_held(GetParam());
  const TimePoint start_time = cluster.get_time();
  const BackupId backup = start_stalled_backup();
  // After these overwrites, the loss of any capture fails the backup.
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  cluster.set_upload_rate(0);
  EXPECT_EQ(cluster.expect_complete(backup).message, "");
  EXPECT_LT(cluster.get_time() - start_time, 30s);
  cluster.get_simulation().run_for(30min);
  cluster.release_everywhere(GetParam());
  cluster.expect_complete(deletion);
  expect_only_newest_backup(backup);
}

TEST_P(SuspendedDeletion, IsFinishedByAnotherLeaderAndDelaysNoBackup) {
  cluster.hold_everywhere(GetParam());
  const BackupId deletion = cluster.start_deletion(take_backup());
  const std::size_t leader = cluster.run_until_held(GetParam());
  cluster.crash_node(leader);
  cluster.release_everywhere(GetParam());
  cluster.expect_complete(deletion);
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
  cluster.restart_node(leader);
  const BackupId backup = cluster.start_backup();
  cluster.run_until_job(backup, &JobStatus::is_finished, 1min);
  expect_only_newest_backup(backup);
}

TEST_F(BackupMaintenance, ARebuildOfTheMetadataRestoresTheNewestSchedule) {
  topology::SimulatedMetadataServer& etcd = cluster.get_metadata_server();
  const auto restore_and_rebuild = [&](const auto& snapshot) {
    etcd.restore_snapshot(snapshot);
    cluster.get_simulation().run_for(5s);
    require(cluster.call_operator(messages::RebuildMetadataRequest{}));
    cluster.get_simulation().run_for(30s);
    return require(cluster.call_operator(GetScheduleRequest{})).schedule;
  };
  const auto without_schedule = etcd.create_snapshot();
  set_schedule(1);
  const auto with_old_schedule = etcd.create_snapshot();
  set_schedule(5);
  EXPECT_EQ(restore_and_rebuild(with_old_schedule).value().retained_count, 5);
  EXPECT_TRUE(restore_and_rebuild(without_schedule).value().last_complete_backup);
  require(cluster.call_operator(ClearScheduleRequest{}));
  EXPECT_FALSE(restore_and_rebuild(with_old_schedule));
}

TEST_F(BackupMaintenance, TheScheduleKeepsItsNewestBackupsAndEveryManualOne) {
  const BackupId manual_backup = take_backup();
  EXPECT_THAT(get_error_message(cluster.call_operator(SetScheduleRequest{test_location, "", 20s, 0})),
              HasSubstr("keeps at least 1 backup"));
  set_schedule(2);
  cluster.get_simulation().run_for(10s);
  std::vector<BackupId> scheduled_backups;
  for (std::size_t round = 0; round < 4; ++round) {
    scheduled_backups.push_back(get_schedule().last_complete_backup.value());
    const TimePoint end_time = cluster.get_time() + 20s;
    replace_all_files();
    if (round == 1) {
      for (std::size_t node_index = 0; node_index < 3; ++node_index) {
        cluster.restart_node(node_index);
      }
    }
    cluster.get_simulation().run_for(end_time - cluster.get_time());
  }
  const BackupId newest_backup = get_schedule().last_complete_backup.value();
  EXPECT_EQ(require(cluster.call_operator(ListJobsRequest{})).backups.size(), 6);
  require(cluster.call_operator(ClearScheduleRequest{}));
  cluster.get_simulation().run_for(1min);
  EXPECT_FALSE(require(cluster.call_operator(GetScheduleRequest{})).schedule);
  EXPECT_THAT(cluster.list_backups(), ElementsAre(manual_backup, scheduled_backups.back(), newest_backup));
  for (const BackupId backup : {manual_backup, scheduled_backups.back()}) {
    EXPECT_EQ(cluster.verify_backup(backup).state, JobState::complete);
    cluster.expect_complete(cluster.start_deletion(backup));
  }
  expect_only_newest_backup(newest_backup);
}

TEST_F(BackupMaintenance, RetentionKeepsTheLastCompleteBackupWhileLaterOnesFail) {
  set_schedule(1);
  cluster.get_simulation().run_for(10s);
  const BackupId first_backup = get_schedule().last_complete_backup.value();
  replace_all_files();
  cluster.set_store_down(true);
  cluster.get_simulation().run_for(1min);
  EXPECT_THAT(get_schedule().message, HasSubstr("the last backup did not start"));
  cluster.set_upload_rate(stalled_rate);
  cluster.set_store_down(false);
  cluster.get_simulation().run_for(1min);
  expect_cancelled(get_schedule().running_backup.value());
  cluster.get_simulation().run_for(10s);
  EXPECT_THAT(cluster.list_backups(), ElementsAre(first_backup));
  EXPECT_EQ(cluster.verify_backup(first_backup).state, JobState::complete);

  cluster.set_upload_rate(0);
  cluster.get_simulation().run_for(25s);
  const Schedule schedule = get_schedule();
  require(cluster.call_operator(ClearScheduleRequest{}));
  cluster.get_simulation().run_for(5s);
  EXPECT_EQ(schedule.message, "");
  EXPECT_NE(schedule.last_complete_backup, first_backup);
  expect_only_newest_backup(schedule.last_complete_backup.value());
}

TEST_F(BackupMaintenance, TheNextDeletionRemovesTheFilesThatACancelledOneHasLeft) {
  const BackupId old_backup = take_backup();
  cluster.get_store_disk().set_fault_hook([](std::string_view operation, const std::string& path) {
    return operation == "remove" && path.ends_with(".sst") ? make_error(ErrorCode::io, "injected")
                                                           : Result<>();
  });
  const BackupId deletion = cluster.start_deletion(old_backup);
  cluster.run_until_job(deletion, [](const JobStatus& job) { return job.message.contains("injected"); });
  expect_cancelled(deletion);
  cluster.set_store_down(false);
  const BackupId backup = take_backup();
  cluster.expect_complete(cluster.start_deletion(old_backup));
  expect_only_newest_backup(backup);
}

}  // namespace
}  // namespace tabletdb::backup
