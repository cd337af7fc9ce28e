#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

TEST(StoredFiles, AreReleasedWhileACaptureAndTheUploadsAreStalled) {
  BackupCluster cluster({.node_count = 1, .shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 1, 16, make_unsplit_options());
  cluster.write_rows(schema, generate_rows(0, 200, 1000));
  cluster.expect_complete(cluster.start_backup());
  cluster.write_rows(schema, generate_rows(200, 200, 100));
  cluster.set_upload_rate(stalled_rate);
  cluster.get_shard(0).runtime.sync_points.hold("backup.capture_flushed", SyncPoints::HoldMode::cancellable,
                                                1);
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(1s);
  EXPECT_GT(cluster.count_hits("backup.waiting_file_was_stored"), 0);
  ASSERT_FALSE(cluster.list_pins().empty());
  for (const storage::DurablePin& pin : cluster.list_pins()) {
    EXPECT_FALSE(cluster.get_store_disk().has_file(BackupCluster::get_object_path(pin.file.id)));
  }
  cluster.release_everywhere("backup.capture_flushed");
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events").size(), 400);
}

// The deletion raises the generation, so only the leader knows the keys of the stored files.
TEST(StoredFiles, OfAnEarlierGenerationAreReleasedWithTheirSparePinsWhileACaptureIsStalled) {
  BackupCluster cluster({.shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 3, 16, make_unsplit_options());
  const RowMap rows = generate_rows(0, 200, 1000);
  cluster.write_rows(schema, rows);
  // Node 0 is down during this backup, so it has other captures than the later ones.
  cluster.crash_node(0);
  cluster.expect_complete(cluster.start_backup());
  cluster.restart_node(0);
  cluster.expect_complete(cluster.start_backup());
  cluster.expect_complete(cluster.start_deletion(cluster.expect_complete(cluster.start_backup()).id));
  const std::vector<std::string> expected_files = cluster.list_stored_files();
  const std::size_t earlier_count = cluster.count_hits("backup.waiting_file_was_stored");
  cluster.set_upload_rate(stalled_rate);
  cluster.get_shard(0).runtime.sync_points.hold("backup.capture_flushed", SyncPoints::HoldMode::cancellable,
                                                1);
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(1s);
  ASSERT_EQ(cluster.get_job(backup).state, JobState::preparing);
  EXPECT_GT(cluster.count_hits("backup.waiting_file_was_stored"), earlier_count);  // The spare pins.
  for (const storage::DurablePin& pin : cluster.list_pins()) {
    EXPECT_FALSE(cluster.get_store_disk().has_file(BackupCluster::get_object_path(pin.file.id)));
  }
  cluster.release_everywhere("backup.capture_flushed");
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.list_stored_files(), expected_files);
  EXPECT_TRUE(cluster.restore_rows("events") == rows);
}

}  // namespace
}  // namespace tabletdb::backup
