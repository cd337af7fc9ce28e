#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using BackupSchedule = BackupFixture;

TEST_F(BackupSchedule, WaitsForTheBackupOfTheScheduleThatItReplaced) {
  cluster.set_upload_rate(stalled_rate);
  for (const std::uint64_t retained_count : {7, 14}) {
    set_schedule(retained_count);
    cluster.get_simulation().run_for(5s);
  }
  EXPECT_EQ(require(cluster.call_operator(ListJobsRequest{})).backups.size(), 1);
  EXPECT_THAT(get_schedule().message, testing::HasSubstr("of an earlier schedule"));
  cluster.set_upload_rate(0);
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(cluster.list_backups().size(), 2);
  EXPECT_EQ(get_schedule().message, "");
}

TEST_F(BackupSchedule, ShowsWhyRetentionFails) {
  const BackupId corrupt_backup = take_backup();
  simulation::SimulatedDisk& store = cluster.get_store_disk();
  store.flip_bit(store.list_files(test_location + "/manifests").at(0), 30);
  set_schedule(1);
  cluster.get_simulation().run_for(10s);
  EXPECT_THAT(get_schedule().message,
              testing::HasSubstr(fmt::format("until backup {} is deleted", corrupt_backup)));
  cluster.expect_complete(cluster.start_deletion(corrupt_backup));
  cluster.get_simulation().run_for(20s);
  EXPECT_EQ(get_schedule().message, "");
  EXPECT_EQ(cluster.list_backups().size(), 1);
}

TEST_F(BackupSchedule, ContinuesWithoutADroppedTable) {
  const TableId table = cluster.create_table("accounts", 3, 1).id;
  require(
      cluster.call_operator(SetScheduleRequest{test_location, "test_rf3", 20s, 1, {"events", "accounts"}}));
  cluster.get_simulation().run_for(10s);
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(table, {}); }));
  cluster.get_simulation().run_for(20s);
  const JobStatus job = cluster.get_job(get_schedule().last_complete_backup.value());
  EXPECT_THAT(job.tables, testing::ElementsAre("test_rf3.events"));
  EXPECT_THAT(job.message, testing::HasSubstr("do not exist: test_rf3.accounts"));
  EXPECT_EQ(get_schedule().message, job.message);
  cluster.get_simulation().run_for(20s);
  const std::vector<BackupId> backups = cluster.list_backups();
  ASSERT_EQ(backups.size(), 2);
  EXPECT_THAT(cluster.get_job(backups[0]).tables, testing::Contains("test_rf3.accounts"));
}

}  // namespace
}  // namespace tabletdb::backup
