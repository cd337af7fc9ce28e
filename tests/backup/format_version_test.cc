#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

TEST(BackupFormatVersion, BackupOfAnUnfinalizedClusterHasThePreviousVersion) {
  BackupCluster cluster({.node_count = 1, .binary_version = newest_format_version - 1});
  cluster.write_rows(cluster.create_table("rows", 1, 2), generate_rows(0, 10, 100));
  cluster.set_binary_version(newest_format_version);
  cluster.restart_node(0);
  cluster.expect_complete(cluster.start_backup());
  EXPECT_EQ(cluster.read_newest_manifest().stored_format_version, newest_format_version - 1);
}

TEST(BackupFormatVersion, FileListKeepsItsGenerationsInEveryRollingVersion) {
  const FileId file{1, 2};
  const GenerationMap generations{{file, 7}};
  const FileList list({{.id = file}, {.id = {3, 4}}}, generations);
  for (FormatVersion version = first_rolling_version; version <= newest_format_version; ++version) {
    EXPECT_EQ(decode_stored<FileList>(encode_stored(list, version)).value().decode_generations(), generations)
        << version;
  }
}

TEST(BackupFormatVersion, UnfinalizedClusterRefusesANewerBackup) {
  BackupCluster source({.node_count = 1});
  source.write_rows(source.create_table("rows", 1, 2), generate_rows(0, 10, 100));
  source.expect_complete(source.start_backup());
  BackupCluster target({.seed = 2, .node_count = 1, .binary_version = newest_format_version - 1});
  target.copy_store_from(source);
  EXPECT_THAT(get_error_message(target.call_operator(StartRestoreRequest{.location = test_location})),
              testing::HasSubstr(fmt::format("needs format version {}", newest_format_version)));
}

}  // namespace
}  // namespace tabletdb::backup
