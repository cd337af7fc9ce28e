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

}  // namespace
}  // namespace tabletdb::backup
