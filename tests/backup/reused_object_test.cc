#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using ReusedObject = BackupFixture;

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
  cluster.update_cluster([](topology::ClusterRecord& record) { record.is_upload_paused = true; });
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.count_hits("backup.file_verified"), expected_count);
  cluster.update_cluster([](topology::ClusterRecord& record) { record.is_upload_paused = false; });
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

}  // namespace
}  // namespace tabletdb::backup
