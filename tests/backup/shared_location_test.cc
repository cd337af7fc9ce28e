// A second cluster sees the location as it is while a job of the first one runs.
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

class SharedLocation : public BackupFixture {
 protected:
  // The copy is never renewed, as if the first cluster were lost.
  void expect_protection_until_expiry(BackupId backup) {
    cluster.get_simulation().run_for(1s);
    BackupCluster other({.seed = 2, .node_count = 1, .shard_count = 1});
    other.copy_store_from(cluster);
    const std::vector<std::string> expected_objects = other.get_store_disk().list_files(test_location);
    EXPECT_THAT(other.run_until_finished(other.start_deletion(backup)).message,
                testing::HasSubstr("in use by another cluster"));
    ASSERT_EQ(other.get_store_disk().list_files(test_location), expected_objects);
    other.get_simulation().run_for(11min);
    other.expect_complete(other.start_deletion(backup));
    EXPECT_THAT(other.get_store_disk().list_files(test_location), testing::IsEmpty());
  }
};

TEST_F(SharedLocation, KeepsABackupThatAnotherClusterRestores) {
  const BackupId backup = take_backup();
  cluster.hold_everywhere("backup.import_started");
  cluster.start_restore();
  expect_protection_until_expiry(backup);
}

TEST_F(SharedLocation, KeepsABackupThatAnotherClusterWrites) {
  cluster.hold_everywhere("backup.files_verified");
  expect_protection_until_expiry(cluster.start_backup());
}

TEST_F(SharedLocation, KeepsTheUploadsOfABackupThatAnotherClusterPrepares) {
  const BackupId old_backup = take_backup();
  cluster.write_rows(schema, generate_rows(200, 200, 100));
  cluster.get_shard(0).runtime.sync_points.hold("backup.capture_flushed");
  cluster.start_backup();
  cluster.get_simulation().run_for(1s);
  BackupCluster other({.seed = 2, .node_count = 1});
  other.copy_store_from(cluster);
  const BackupId deletion = other.start_deletion(old_backup);
  other.get_simulation().run_for(5s);
  EXPECT_THAT(other.get_job(deletion).message, testing::HasSubstr("has not listed its files yet"));
  EXPECT_EQ(other.list_stored_files(), cluster.list_stored_files());
}

TEST_F(SharedLocation, ABackupDoesNotStartWithoutItsLease) {
  cluster.get_store_disk().set_fault_hook([](std::string_view operation, const std::string& path) {
    return operation == "rename" && path.contains("/leases/") ? make_error(ErrorCode::io, "injected")
                                                              : Result<>();
  });
  EXPECT_THAT(get_error_message(cluster.call_operator(StartBackupRequest{test_location})),
              testing::HasSubstr("does not accept the lease"));
  EXPECT_THAT(cluster.get_store_disk().list_files(test_location), testing::IsEmpty());
}

}  // namespace
}  // namespace tabletdb::backup
