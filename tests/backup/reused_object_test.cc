#include "backup/shard_messages.h"
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

class ReusedObject : public BackupFixture {
 protected:
  void fail_reads(const std::string& path_suffix) {
    cluster.get_store_disk().set_fault_hook(
        [path_suffix](std::string_view operation, const std::string& path) {
          return operation == "read" && path.ends_with(path_suffix) ? make_error(ErrorCode::io, "injected")
                                                                    : Result<>();
        });
  }

  void set_verification_response(std::size_t node_index, const Result<FileVerification>& response) {
    const NodeId node = cluster.get_shard(node_index).rpc->get_local_address().node;
    const auto return_response = [](Result<FileVerification> result, VerifyFileRequest,
                                    rpc::CallContext) -> Task<Result<FileVerification>> { co_return result; };
    for (server::Shard* shard : cluster.list_serving_shards()) {
      if (shard->rpc->get_local_address().node == node) {
        shard->rpc->register_handler<VerifyFileRequest>(std::bind_front(return_response, response));
      }
    }
  }
};

TEST_F(ReusedObject, IsReplacedIfItIsCorrupt) {
  take_backup();
  for (const std::string& path : cluster.list_stored_files()) {
    cluster.get_store_disk().flip_bit(path, 1000);
  }
  ASSERT_EQ(cluster.verify_backup(take_backup()).state, JobState::complete);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(ReusedObject, IsReplacedIfItStaysUnreadable) {
  take_backup();
  std::set<std::string> unreadable_paths(std::from_range, cluster.list_stored_files());
  cluster.get_store_disk().set_fault_hook([&](std::string_view operation, const std::string& path) {
    if (operation == "rename") {
      unreadable_paths.erase(path);
    }
    return operation == "read" && unreadable_paths.contains(path) ? make_error(ErrorCode::io, "injected")
                                                                  : Result<>();
  });
  take_backup();
  EXPECT_EQ(cluster.restore_rows("events"), rows);
  cluster.set_store_down(false);
}

TEST_F(ReusedObject, IsNotReadWhileBackupsArePaused) {
  take_backup();
  const std::size_t expected_count = cluster.count_hits("backup.file_verified");
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_upload_paused = true; });
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.count_hits("backup.file_verified"), expected_count);
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_upload_paused = false; });
  cluster.expect_complete(backup);
}

TEST_F(ReusedObject, IsKeptThroughTransientReadErrors) {
  take_backup();
  const std::map<std::string, Duration> faults{{"injected", 20s}, {"GET failed: HTTP 503", 5min}};
  for (const auto& [message, duration] : faults) {
    cluster.get_store_disk().set_fault_hook([&](std::string_view operation, const std::string& path) {
      return operation == "read" && path.ends_with(".sst") ? make_error(ErrorCode::io, "{}", message)
                                                           : Result<>();
    });
    const BackupId backup = cluster.start_backup();
    cluster.get_simulation().run_for(duration);
    cluster.set_store_down(false);
    EXPECT_EQ(cluster.expect_complete(backup).message, "") << message;
  }
}

TEST_F(ReusedObject, IsKeptThroughBriefReadErrorsAfterAnOutage) {
  take_backup();
  fail_reads(".sst");
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(5s);
  fail_reads("");
  cluster.get_simulation().run_for(40s);
  fail_reads(".sst");
  cluster.get_simulation().run_for(10s);
  cluster.set_store_down(false);
  EXPECT_EQ(cluster.expect_complete(backup).message, "");
}

TEST_F(ReusedObject, FailsAVerificationIfItStaysUnreadable) {
  const BackupId backup = take_backup();
  const std::string path = cluster.list_stored_files().at(0);
  fail_reads(path);
  const JobStatus job = cluster.verify_backup(backup);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, testing::HasSubstr(path + " is corrupt"));
}

TEST_F(ReusedObject, FailsAVerificationIfItStaysUnreadableAndOneNodeHasNoAccess) {
  const BackupId backup = take_backup();
  const std::string path = cluster.list_stored_files().at(0);
  fail_reads(path);
  set_verification_response(2, make_error(ErrorCode::io, "access denied"));
  EXPECT_THAT(cluster.verify_backup(backup).message, testing::HasSubstr(path + " is corrupt"));
}

TEST_F(ReusedObject, IsKeptIfTheOnlyNodeWithAccessCannotReadIt) {
  take_backup();
  fail_reads(cluster.list_stored_files().at(0));
  set_verification_response(1, make_error(ErrorCode::io, "access denied"));
  set_verification_response(2, make_error(ErrorCode::io, "access denied"));
  const BackupId job = require(cluster.call_operator(StartVerificationRequest{test_location})).id;
  cluster.get_simulation().run_for(1min);
  cluster.set_store_down(false);
  cluster.expect_complete(job);
}

TEST_F(ReusedObject, EndsARestoreIfItStaysUnreadable) {
  take_backup();
  fail_reads(cluster.list_stored_files().at(0));
  const BackupId restore = cluster.start_restore();
  cluster.get_simulation().run_for(10min);
  const JobStatus job = cluster.get_job(restore);
  ASSERT_TRUE(job.is_finished() || job.message.contains("injected")) << job.message;
  EXPECT_TRUE(job.is_finished()) << "the restore waits for the unreadable object";
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, testing::HasSubstr(cluster.list_stored_files().at(0) + " is corrupt"));
}

// One shard, whose first backup is complete.
class ThrottledReuse : public testing::Test {
 protected:
  static constexpr std::uint64_t bytes_per_second = 2000;

  ThrottledReuse() {
    cluster.write_rows(cluster.create_table("events", 1, 2, make_unsplit_options()),
                       generate_rows(0, 200, 1000));
    transfer_duration =
        std::chrono::seconds(cluster.expect_complete(cluster.start_backup()).total_bytes / bytes_per_second);
    cluster.set_upload_rate(bytes_per_second);
  }

  Duration measure_backup(const std::string& location) {
    const TimePoint start_time = cluster.get_time();
    EXPECT_EQ(cluster.run_until_finished(cluster.start_backup(location)).state, JobState::complete);
    return cluster.get_time() - start_time;
  }

  BackupCluster cluster{{.node_count = 1, .shard_count = 1}};
  Duration transfer_duration{};
};

TEST_F(ThrottledReuse, ReadsAtTheUploadLimit) {
  EXPECT_LT(std::chrono::abs(measure_backup(test_location) - transfer_duration), 5s);
}

TEST_F(ThrottledReuse, ReadsNoIntactObjectTwice) {
  cluster.get_store_disk().flip_bit(cluster.list_stored_files().at(0), 1000);
  EXPECT_LT(measure_backup(test_location), transfer_duration * 7 / 4);
}

// P6.
TEST_F(ThrottledReuse, DelaysNoUpload) {
  const BackupId reading_backup = cluster.start_backup();
  cluster.get_simulation().run_for(5s);
  EXPECT_LT(measure_backup("/other"), transfer_duration + 3s);
  EXPECT_THAT(cluster.get_job(reading_backup).message, testing::HasSubstr("remain to be verified"));
  cluster.expect_complete(reading_backup);
}

TEST_F(ThrottledReuse, DoesNotWaitForUploadsToAFailedStore) {
  cluster.run_until_transferring(cluster.start_backup("/other"));
  cluster.get_store_disk().set_fault_hook([](std::string_view, const std::string& path) {
    return path.starts_with("/other") ? make_error(ErrorCode::io, "injected") : Result<>();
  });
  EXPECT_LT(measure_backup(test_location), transfer_duration * 5 / 2);
}

}  // namespace
}  // namespace tabletdb::backup
