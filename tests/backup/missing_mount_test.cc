// The nodes see an empty mount point in place of the backup directory.
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

class MissingMount : public BackupFixture {
 protected:
  // Calls `resume_job` while the mount is missing.
  void expect_wait_for_mount(BackupId job, const std::function<void()>& resume_job) {
    const auto image = cluster.get_store_disk().create_image();
    cluster.get_store_disk().restore_image({.directories = {test_location}});
    resume_job();
    cluster.get_simulation().run_for(10s);
    EXPECT_THAT(cluster.get_job(job).message, testing::HasSubstr("may not be mounted"));
    ASSERT_THAT(cluster.get_store_disk().list_files(test_location), testing::IsEmpty());
    cluster.get_store_disk().restore_image(image);
    cluster.expect_complete(job);
  }
};

TEST_F(MissingMount, DelaysABackup) {
  expect_wait_for_mount(start_stalled_backup(), [&] { cluster.set_upload_rate(0); });
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(MissingMount, DelaysARestore) {
  take_backup();
  expect_wait_for_mount(cluster.start_restore(), [] {});
  EXPECT_EQ(cluster.read_table("restored", "events").size(), rows.size());
}

TEST_F(MissingMount, DelaysTheImportsOfARestore) {
  take_backup();
  cluster.hold_everywhere("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.run_until_held("backup.import_started");
  expect_wait_for_mount(restore, [&] { cluster.release_everywhere("backup.import_started"); });
}

TEST_F(MissingMount, DelaysADeletion) {
  expect_wait_for_mount(cluster.start_deletion(take_backup()), [] {});
  EXPECT_THAT(cluster.list_stored_objects(), testing::IsEmpty());
}

TEST_F(MissingMount, ThatReturnsDuringADeletionCostsNoFileOfAnotherBackup) {
  cluster.hold_everywhere("backup.manifests_deleted");
  cluster.hold_everywhere("backup.garbage_confirmed");
  const BackupId deletion = cluster.start_deletion(take_backup());
  cluster.run_until_held("backup.manifests_deleted");
  const BackupId backup = take_backup();
  const auto image = cluster.get_store_disk().create_image();
  cluster.get_store_disk().erase();
  cluster.release_everywhere("backup.manifests_deleted");
  cluster.get_simulation().run_for(2s);
  cluster.get_store_disk().restore_image(image);
  cluster.release_everywhere("backup.garbage_confirmed");
  cluster.expect_complete(deletion);
  EXPECT_EQ(cluster.verify_backup(backup).state, JobState::complete);
}

}  // namespace
}  // namespace tabletdb::backup
