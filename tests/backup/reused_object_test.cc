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

}  // namespace
}  // namespace tabletdb::backup
