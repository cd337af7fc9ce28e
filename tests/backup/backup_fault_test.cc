#include "storage/files/file_registry.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::HasSubstr;

class BackupFault : public testing::Test {
 protected:
  BackupFault() { cluster.write_rows(schema, rows); }

  BackupId start_stalled_backup() {
    cluster.set_upload_rate(stalled_rate);
    const BackupId backup = cluster.start_backup();
    cluster.run_until_transferring(backup);
    return backup;
  }

  // Returns the final message.
  std::string expect_restorable(BackupId backup) {
    cluster.set_upload_rate(0);
    std::string message = cluster.expect_complete(backup).message;
    for (std::size_t node_index = 0; node_index < cluster.get_node_count(); ++node_index) {
      if (!cluster.is_serving(node_index)) {
        cluster.restart_node(node_index);
      }
    }
    EXPECT_EQ(cluster.restore_rows("events"), rows);
    return message;
  }

  void corrupt_pinned_file(BackupId backup) {
    const Capture capture = cluster.read_newest_manifest(backup).tables.at(0).captures.at(0);
    const std::size_t node_index = cluster.get_node_index(capture.node);
    const storage::FileInfo file = capture.files.decode_files().at(0);
    cluster.get_disk(node_index).flip_bit(cluster.find_file_path(node_index, file.id), file.size_bytes - 1);
    corrupt_file = file.id;
  }

  BackupCluster cluster;
  TableSchema schema = cluster.create_table("events", 3, 8, make_unsplit_options());
  RowMap rows = generate_rows(0, 400, 1000);
  FileId corrupt_file;
};

TEST_F(BackupFault, KeepsItsCapturesThroughAPowerLossOfAllNodes) {
  const BackupId backup = start_stalled_backup();
  cluster.write_rows(schema, generate_rows(1000, 50, 100));
  cluster.set_upload_rate(50 * kibibyte);
  cluster.run_until_job(backup,
                        [](const JobStatus& job) { return job.transferred_bytes > job.total_bytes / 2; });
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.crash_node(node_index);
  }
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.restart_node(node_index);
  }
  EXPECT_EQ(expect_restorable(backup), "");
  EXPECT_THAT(cluster.get_store_disk().list_files(test_location + "/temporary"), testing::IsEmpty());
}

TEST_F(BackupFault, AnotherLeaderWritesTheManifest) {
  cluster.hold_everywhere("backup.files_verified");
  const BackupId backup = cluster.start_backup();
  const std::size_t leader = cluster.run_until_held("backup.files_verified");
  EXPECT_THAT(get_error_message(cluster.call_operator(StartRestoreRequest{.location = test_location})),
              HasSubstr("there is no complete backup"));
  cluster.crash_node(leader);
  cluster.release_everywhere("backup.files_verified");
  EXPECT_EQ(expect_restorable(backup), "");
}

TEST_F(BackupFault, CapturesOtherReplicasWhenANodeStaysDown) {
  const BackupId backup = start_stalled_backup();
  cluster.crash_node(1);
  cluster.run_until_job(backup, [](const JobStatus& job) { return job.message.contains("does not answer"); });
  EXPECT_THAT(expect_restorable(backup), HasSubstr("were replaced by spare ones"));
  EXPECT_GT(cluster.count_hits("backup.pins_of_finished_job"), 0);
}

TEST_F(BackupFault, WaitsForAQuorum) {
  cluster.crash_node(1);
  cluster.crash_disk(2);
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(100s);
  const JobStatus job = cluster.get_job(backup);
  EXPECT_EQ(job.state, JobState::preparing);
  EXPECT_THAT(job.message, HasSubstr("waiting: a capture on node"));
  cluster.restart_node(2);
  EXPECT_THAT(expect_restorable(backup), testing::MatchesRegex("it can have [^;]* after its start"));
}

TEST_F(BackupFault, CapturesDuringAStoreOutageAndFinishesAfterIt) {
  const BackupId backup = cluster.start_backup();
  cluster.set_store_down(true);
  cluster.run_until_transferring(backup);
  cluster.write_rows(schema, generate_rows(1000, 50, 100));
  cluster.get_simulation().run_for(10min);
  const JobStatus job = cluster.get_job(backup);
  EXPECT_EQ(job.state, JobState::transferring);
  EXPECT_THAT(job.message, HasSubstr("cannot upload: injected outage"));
  cluster.set_store_down(false);
  EXPECT_EQ(expect_restorable(backup), "");
}

TEST_F(BackupFault, AnOutageOfOneLocationDoesNotStopAnother) {
  const BackupId blocked_backup = cluster.start_backup("/other");
  cluster.get_store_disk().set_fault_hook([](std::string_view, const std::string& path) {
    return path.starts_with("/other") ? make_error(ErrorCode::io, "injected outage") : Result<>();
  });
  EXPECT_EQ(cluster.run_until_finished(cluster.start_backup()).state, JobState::complete);
  cluster.set_store_down(false);
  EXPECT_EQ(expect_restorable(blocked_backup), "");
}

TEST_F(BackupFault, UsesAnotherReplicaInPlaceOfACorruptFile) {
  const BackupId backup = start_stalled_backup();
  corrupt_pinned_file(backup);
  EXPECT_THAT(expect_restorable(backup), HasSubstr("1 lost captures were replaced by spare ones"));
  EXPECT_FALSE(cluster.get_store_disk().has_file(BackupCluster::get_object_path(corrupt_file)));
}

TEST_F(BackupFault, UsesAnotherReplicaInPlaceOfAFileThatIsMissingAtARestart) {
  const BackupId backup = start_stalled_backup();
  const Capture capture = cluster.read_newest_manifest(backup).tables.at(0).captures.at(0);
  const std::size_t node_index = cluster.get_node_index(capture.node);
  const std::string path = cluster.find_file_path(node_index, capture.files.decode_files().at(0).id);
  require(cluster.run_on_shard(cluster.get_shard(node_index), [&](server::Shard& shard) {
    return shard.runtime.file_system.remove_file(path);
  }));
  cluster.kill_node(node_index);
  cluster.restart_node(node_index);
  EXPECT_THAT(expect_restorable(backup), HasSubstr("1 lost captures were replaced by spare ones"));
}

TEST_F(BackupFault, FailsIfTheOnlyCopyOfAFileIsCorrupt) {
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(schema.id, {}); }));
  cluster.write_rows(cluster.create_table("single", 1, 8, make_unsplit_options()), rows);
  const BackupId backup = start_stalled_backup();
  corrupt_pinned_file(backup);
  cluster.set_upload_rate(0);
  const JobStatus job = cluster.run_until_finished(backup);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr(fmt::format("file {} does not match its checksum", corrupt_file)));
  EXPECT_EQ(cluster.list_pins().size(), 0);
}

class UnreadableOnlyCopy : public BackupFault {
 protected:
  UnreadableOnlyCopy() {
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(schema.id, {}); }));
    schema = cluster.create_table("events", 1, 8, make_unsplit_options());
    cluster.write_rows(schema, rows);
    backup = start_stalled_backup();
    const FileId file = cluster.get_shard(0).storage->get_durable_pins().list_pins().at(0).file.id;
    cluster.get_disk(0).set_fault_hook([this, unreadable_path = cluster.find_file_path(0, file)](
                                           std::string_view operation, const std::string& path) {
      const bool is_failing = operation == "read" && path == unreadable_path && is_unreadable;
      return is_failing ? make_error(ErrorCode::io, "injected read error") : Result<>();
    });
    cluster.set_upload_rate(0);
  }

  void expect_wait_and_recovery(Duration fault_duration) {
    cluster.get_simulation().run_for(fault_duration);
    job = cluster.get_job(backup);
    ASSERT_NE(job.state, JobState::failed) << job.message;
    EXPECT_THAT(job.message, HasSubstr("injected read error"));
    is_unreadable = false;
    expect_restorable(backup);
  }

  BackupId backup;
  JobStatus job;  // At the end of the fault.
  bool is_unreadable = true;
};

TEST_F(UnreadableOnlyCopy, ShortFaultDelaysTheUpload) {
  expect_wait_and_recovery(8s);
  EXPECT_EQ(job.state, JobState::transferring);
}

TEST_F(UnreadableOnlyCopy, ShortFaultLosesNoCapture) {
  expect_wait_and_recovery(8s);
  EXPECT_EQ(cluster.count_hits("backup.captures_lost"), 0);
}

TEST_F(UnreadableOnlyCopy, LongFaultDelaysTheCapture) {
  expect_wait_and_recovery(5min);
  EXPECT_EQ(cluster.count_hits("storage.file_damaged"), 1);
}

TEST_F(UnreadableOnlyCopy, RepeatedFaultsDoNotFailTheBackup) {
  for (int fault_count = 0; fault_count < 3; ++fault_count) {
    cluster.get_simulation().run_for(40s);
    cluster.set_upload_rate(stalled_rate);
    is_unreadable = false;
    cluster.get_simulation().run_for(20s);
    is_unreadable = true;
    cluster.set_upload_rate(0);
  }
  expect_wait_and_recovery(40s);
}

// Each pin stands for a capture whose manifest edit was still in flight when the backup finished.
TEST_F(BackupFault, ReleasesThePinsOfEachLateCaptureWithinASecond) {
  const BackupId backup = cluster.start_backup();
  cluster.expect_complete(backup);
  cluster.get_simulation().run_for(10s);
  cluster.set_store_down(true);
  for (int capture_index = 0; capture_index < 3; ++capture_index) {
    cluster.run([&](server::Shard& shard) -> Task<> {
      for (const auto& replica : shard.storage->list_replicas()) {
        const auto snapshot =
            require(replica->get_exporter().take_snapshot(storage::FileHolder::durable_pin));
        if (!snapshot.files.empty()) {
          require(co_await shard.storage->get_durable_pins().add_pins(backup, schema.id, snapshot.files));
          break;
        }
      }
      EXPECT_FALSE(shard.storage->get_durable_pins().list_pins().empty());
    });
    cluster.get_simulation().run_for(1s);
    EXPECT_EQ(cluster.list_pins().size(), 0) << "capture_index " << capture_index;
  }
}

// R35: node 0 holds the pinned files of a table that has left it, and clients need that space.
TEST(BackupDiskSpace, DropsPinsBeforeClientWritesAreRefused) {
  BackupCluster cluster({.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 32 * mebibyte});
  const TableSchema leaving = cluster.create_table("leaving", 1, 32, make_unsplit_options());
  const RowMap rows = generate_rows(0, 3000, 4096);
  cluster.write_rows(leaving, rows);
  const BackupId backup = cluster.start_backup();
  cluster.set_store_down(true);
  cluster.run_until_transferring(backup);
  const TableSchema growing = cluster.create_table("growing", 1, 32, make_unsplit_options());
  cluster.add_node();
  cluster.hold_everywhere("backup.handover.before_offer");
  for (const topology::TabletRecord& tablet : cluster.list_tablets(leaving.id)) {
    cluster.begin_move(leaving.id, tablet.range, 0, 1);
  }
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_GT(cluster.get_shard(0).storage->get_file_registry().get_space_usage().pinned_bytes, 11 * mebibyte);

  for (std::int64_t first_key = 0; first_key < 6000; first_key += 50) {
    // Aborts if a write is refused.
    cluster.write_rows(growing, generate_rows(first_key, 50, 4096));
    cluster.get_simulation().run_for(50ms);
  }
  cluster.run_until_job(backup, [](const JobStatus& job) { return job.message.contains("dropped pins"); });

  cluster.set_store_down(false);
  EXPECT_THAT(cluster.expect_complete(backup).message,
              testing::AllOf(HasSubstr("dropped pins because its disk was nearly full"),
                             HasSubstr("captured again")));
  BackupCluster target({.seed = 2, .node_count = 1});
  target.copy_store_from(cluster);
  EXPECT_EQ(target.restore_rows("leaving"), rows);
}

// Starts a move or a split of a random tablet, unless it has one.
void change_random_tablet(BackupCluster& cluster, TableId table, Random& random) {
  const std::vector<topology::TabletRecord> tablets = cluster.list_tablets(table);
  const topology::TabletRecord& tablet = tablets[random() % tablets.size()];
  const std::size_t node_index = random() % cluster.get_node_count();
  if (tablet.move || tablet.is_splitting) {
    return;
  }
  if (random() % 3 == 0) {
    cluster.begin_split(table, tablet.range);
  } else if (!std::ranges::contains(tablet.replicas, cluster.get_node_id(node_index),
                                    &topology::ReplicaLocation::node)) {
    cluster.begin_move(table, tablet.range, random() % 3, node_index, random() % 2);
  }
}

void inject_random_fault(BackupCluster& cluster, Random& random) {
  const std::size_t node_index = random() % cluster.get_node_count();
  const Duration duration = std::chrono::milliseconds(random() % 8000);
  switch (random() % 4) {
    case 0:
      cluster.restart_node(node_index);
      break;
    case 1:
      cluster.get_process(node_index).set_paused(true);
      cluster.get_simulation().run_for(duration);
      cluster.get_process(node_index).set_paused(false);
      break;
    case 2:
      cluster.set_metadata_reachable(node_index, false);
      cluster.get_simulation().run_for(duration);
      cluster.set_metadata_reachable(node_index, true);
      break;
    default:
      cluster.set_store_down(true);
      cluster.get_simulation().run_for(duration);
      cluster.set_store_down(false);
  }
}

class BackupRandomized : public testing::TestWithParam<std::uint64_t> {};

// R33, R34. Each write and deletion reaches only a quorum, so no single replica has the expected rows.
TEST_P(BackupRandomized, RestoresCompletelyAfterMovesSplitsAndFaults) {
  BackupCluster cluster({.seed = GetParam(), .node_count = 5});
  Random random(GetParam());
  const TableSchema schema = cluster.create_table("events", 3, 8, make_unsplit_options());
  RowMap expected_rows;
  for (std::int64_t write_index = 0; write_index < 300; ++write_index) {
    const auto key = static_cast<std::int64_t>(random() % 150);
    const std::size_t slot = random() % 3;
    const WallTime time = cluster.get_wall_time();
    Partition partition = make_partition_deletion(key, time);
    expected_rows.erase({key, 0});
    if (random() % 5 != 0) {
      const Bytes& value = expected_rows[{key, 0}] = generate_rows(write_index, 1, 1000).begin()->second;
      partition = test::make_row_write(schema, key, 0, value, time.time_since_epoch().count());
    }
    cluster.write_to_slots(schema.id, partition, {slot, (slot + 1) % 3});
    if (random() % 100 == 0) {
      cluster.flush_all_replicas();
    }
  }
  cluster.set_upload_rate(8 * kibibyte);
  for (int change_count = 0; change_count < 8; ++change_count) {
    change_random_tablet(cluster, schema.id, random);
  }
  const BackupId backup = cluster.start_backup();
  for (int step = 0; step < 30; ++step) {
    change_random_tablet(cluster, schema.id, random);
    cluster.get_simulation().run_for(std::chrono::milliseconds(random() % (1 + (10 * step))));
    if (random() % 6 == 0) {
      inject_random_fault(cluster, random);
    }
  }
  cluster.expect_complete(backup);

  const BackupId restore = cluster.start_restore();
  for (int fault_count = 0; fault_count < 3; ++fault_count) {
    cluster.get_simulation().run_for(std::chrono::milliseconds(random() % 60));
    inject_random_fault(cluster, random);
  }
  cluster.expect_complete(restore);
  EXPECT_EQ(cluster.read_table("restored", "events"), expected_rows);
}

// Returns the number of deletions in the list of jobs, all of which have finished.
std::size_t run_concurrent_jobs(BackupCluster& cluster, const TableSchema& schema, const RowMap& rows,
                                Random& random) {
  require(cluster.call_operator(SetScheduleRequest{test_location, "", 2s, 1}));
  for (int step = 0; step < 40; ++step) {
    const auto key = static_cast<std::int64_t>(random() % 50);
    cluster.write_rows(schema, {*rows.find({key, 0})});
    // Requests are refused while they conflict with a running job.
    if (const std::vector<BackupId> backups = cluster.list_backups(); !backups.empty()) {
      std::ignore =
          cluster.call_operator(StartDeletionRequest{test_location, backups[random() % backups.size()]});
    }
    cluster.get_simulation().run_for(std::chrono::milliseconds(random() % 10));
    const auto job = cluster.call_operator(StartBackupRequest{test_location});
    cluster.get_simulation().run_for(std::chrono::milliseconds(random() % 30));
    if (job && random() % 3 == 0) {
      std::ignore = cluster.call_operator(CancelJobRequest{job->id});
    }
    if (random() % 5 == 0) {
      inject_random_fault(cluster, random);
    }
    cluster.get_simulation().run_for(std::chrono::milliseconds(random() % 1000));
  }
  require(cluster.call_operator(ClearScheduleRequest{}));
  cluster.get_simulation().run_for(1s);
  JobList jobs = require(cluster.call_operator(ListJobsRequest{}));
  const std::size_t deletion_count = jobs.deletions.size();
  jobs.backups.append_range(jobs.deletions);
  for (const JobStatus& job : jobs.backups) {
    const JobStatus finished = cluster.run_until_job(job.id, &JobStatus::is_finished, 2min);
    EXPECT_NE(finished.state, JobState::failed) << finished.message;
  }
  return deletion_count;
}

// Backups share most files, because only a few rows change between them.
TEST_P(BackupRandomized, EveryListedBackupIsIntactAfterConcurrentBackupsDeletionsAndFaults) {
  BackupCluster cluster({.seed = GetParam(), .node_count = 4, .shard_count = 1});
  Random random(GetParam());
  const TableSchema schema = cluster.create_table("events", 3, 4, make_unsplit_options());
  const RowMap rows = generate_rows(0, 50, 1000);
  cluster.write_rows(schema, rows);
  // A fault can make one deletion wait, and block all others, for the rest of a round.
  std::size_t deletion_count = 0;
  for (int round = 0; round < 4 && deletion_count <= 5; ++round) {
    deletion_count = run_concurrent_jobs(cluster, schema, rows, random);
  }
  EXPECT_GT(deletion_count, 5);
  const std::vector<BackupId> backups = cluster.list_backups();
  for (const BackupId backup : backups) {
    EXPECT_THAT(cluster.verify_backup(backup).message, HasSubstr("are intact"));
  }
  cluster.expect_complete(cluster.run_until_job(cluster.start_backup(), &JobStatus::is_finished, 2min).id);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
  for (const BackupId backup : cluster.list_backups()) {
    cluster.expect_complete(cluster.start_deletion(backup));
  }
  for (const BackupId backup : cluster.list_backups(StoredBackupState::incomplete)) {
    cluster.expect_complete(cluster.start_deletion(backup));
  }
  EXPECT_THAT(cluster.list_stored_files(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupRandomized, testing::Range<std::uint64_t>(1, 21));

TEST_F(BackupFault, AnAdmissionWithAnUnknownOutcomeKeepsTheEntryOfTheBackup) {
  cluster.set_upload_rate(stalled_rate);
  topology::SimulatedMetadataServer& metadata = cluster.get_metadata_server();
  const auto has_job = [&] {
    return std::ranges::any_of(metadata.create_snapshot().values,
                               [](const auto& entry) { return entry.first.ends_with("newest_job"); });
  };
  // A commit that times out is applied or lost, at random. This test needs one that is applied.
  const TimePoint deadline = cluster.get_time() + 10min;
  while (!has_job()) {
    cluster.get_simulation().run_for(1min);
    ASSERT_THAT(cluster.list_backups(StoredBackupState::incomplete), testing::IsEmpty());
    ASSERT_LT(cluster.get_time(), deadline);
    metadata.set_commit_timeout_probability(1);
    const auto status =
        cluster.run_on_shard(cluster.get_shard(2), [&](server::Shard& shard) -> Task<Result<JobStatus>> {
          TaskGroup faults(shard.runtime.executor);
          faults.spawn([&]() -> Task<> {
            while (!has_job() && !faults.get_stop_token().stop_requested()) {
              co_await sleep_for(1ms, faults.get_stop_token());
            }
            cluster.set_metadata_reachable(2, false);
            metadata.set_commit_timeout_probability(0);
          });
          const StartBackupRequest request{test_location};
          const rpc::CallOptions options{.timeout = 30s};
          auto result = co_await shard.rpc->call(shard.rpc->get_local_address(), request, options);
          co_await faults.close();
          co_return result;
        });
    ASSERT_THAT(get_error_message(status), testing::HasSubstr("is unknown"));
    cluster.set_metadata_reachable(2, true);
  }
  const std::vector<BackupId> backups = cluster.list_backups(StoredBackupState::incomplete);
  ASSERT_EQ(backups.size(), 1);
  expect_restorable(backups[0]);
}

TEST_F(BackupFault, AnAdmissionWithAnUnknownOutcomeAndNoRecordLeavesNoObject) {
  constexpr auto commit_point = "backup.job_creation_checked";
  SyncPoints& points = cluster.get_shard(2).runtime.sync_points;
  const auto disconnect_before_commit = [&]() -> Task<> {
    while (points.get_held_count(commit_point) == 0) {
      co_await sleep_for(1ms);
    }
    cluster.set_metadata_reachable(2, false);
    points.release(commit_point);
  };
  // An unreachable etcd refuses a request or lets it time out, at random. Only a timeout has an unknown
  // outcome.
  const TimePoint deadline = cluster.get_time() + 10min;
  for (bool is_outcome_unknown = false; !is_outcome_unknown;) {
    ASSERT_THAT(cluster.list_stored_objects(), testing::IsEmpty());
    cluster.set_metadata_reachable(2, true);
    points.hold(commit_point);
    const auto status =
        cluster.run_on_shard(cluster.get_shard(2), [&](server::Shard& shard) -> Task<Result<JobStatus>> {
          TaskGroup tasks(shard.runtime.executor);
          tasks.spawn(disconnect_before_commit());
          const StartBackupRequest request{test_location};
          const rpc::CallOptions options{.timeout = 30s};
          auto response = co_await shard.rpc->call(shard.rpc->get_local_address(), request, options);
          co_await tasks.join();
          co_return response;
        });
    ASSERT_FALSE(status);
    ASSERT_LT(cluster.get_time(), deadline);
    is_outcome_unknown = status.error().code == ErrorCode::timeout;
  }
  cluster.get_simulation().run_for(20s);
  ASSERT_EQ(cluster.list_backups(StoredBackupState::incomplete).size(), 1);
  cluster.set_metadata_reachable(2, true);
  cluster.get_simulation().run_for(10s);
  EXPECT_THAT(cluster.list_stored_objects(), testing::IsEmpty());
}

}  // namespace
}  // namespace tabletdb::backup
