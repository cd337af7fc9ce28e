#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using FullStore = BackupFixture;

TEST_F(FullStore, RefusesADeletionAndKeepsTheBackup) {
  const BackupId backup = take_backup();
  cluster.get_store_disk().set_fault_hook([](std::string_view operation, const std::string&) {
    return operation == "rename" ? make_error(ErrorCode::io, "quota exceeded") : Result<>();
  });
  EXPECT_THAT(get_error_message(cluster.call_operator(StartDeletionRequest{test_location, backup})),
              testing::HasSubstr("quota exceeded"));
  cluster.get_simulation().run_for(5s);
  EXPECT_THAT(cluster.list_backups(), testing::ElementsAre(backup));
}

}  // namespace
}  // namespace tabletdb::backup
