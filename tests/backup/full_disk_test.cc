// Backups of replicas that cannot flush.
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

// Each replica has files, and memtables that overwrite and delete some of their rows.
class BackupOnFullDisks : public BackupFixture {
 protected:
  BackupOnFullDisks() {
    cluster.flush_all_replicas();
    set_disks_full(true);
    const RowMap new_rows = generate_rows(190, 20, 900);
    cluster.write_rows(schema, new_rows);
    for (const auto& [key, value] : new_rows) {
      rows[key] = value;
    }
    cluster.write_to_slots(schema.id, make_partition_deletion(7, cluster.get_wall_time()), {0, 1, 2});
    rows.erase({7, 0});
  }

  void set_disks_full(bool is_full) {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_disk(index).set_fault_hook([is_full](std::string_view operation, const std::string& path) {
        return is_full && operation == "write" && path.ends_with(".sst")
                   ? make_error(ErrorCode::disk_full, "No space left on device")
                   : Result<>();
      });
    }
  }

  void expect_rows_restored(BackupId backup) {
    cluster.get_simulation().run_for(150s);
    const JobStatus job = cluster.get_job(backup);
    ASSERT_EQ(job.state, JobState::complete) << job.message;
    set_disks_full(false);
    cluster.get_simulation().run_for(5s);
    EXPECT_TRUE(cluster.restore_rows("events") == rows);
  }
};

TEST_F(BackupOnFullDisks, UploadsTheMemtables) { expect_rows_restored(cluster.start_backup()); }

TEST_F(BackupOnFullDisks, SurvivesTheLossOfOneNodesPins) {
  cluster.set_upload_rate(10 * kibibyte);
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(1s);
  cluster.write_to_slots(schema.id, make_partition_deletion(8, cluster.get_wall_time()), {0, 1, 2});
  cluster.release_pins(cluster.get_shard(1, 0));
  cluster.release_pins(cluster.get_shard(1, 1));
  expect_rows_restored(backup);
}

TEST_F(BackupOnFullDisks, OutlastsTheTimeoutOfACapture) {
  cluster.set_upload_rate(600);
  const TimePoint start_time = cluster.get_time();
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  EXPECT_GT(cluster.get_time() - start_time, 20s);
  cluster.set_upload_rate(0);
  expect_rows_restored(backup);
}

}  // namespace
}  // namespace tabletdb::backup
