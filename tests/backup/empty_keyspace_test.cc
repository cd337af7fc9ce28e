#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using EmptyKeyspace = BackupFixture;

TEST_F(EmptyKeyspace, IsRestoredWithItsTypes) {
  topology::KeyspaceRecord keyspace = *cluster.get_shard(0).view.get_snapshot()->find_keyspace("test_rf3");
  keyspace.name = "tenant";
  const topology::KeyspaceRecord keyspace_without_types = keyspace;
  keyspace.user_types["point"] = {
      TypeKind::user_defined, {{TypeKind::bigint}}, false, "tenant", "point", {"x"}};
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); }));
  take_backup();
  EXPECT_EQ(cluster.restore_rows("events"), rows);

  for (const std::string selected_keyspace : {"", "tenant"}) {
    BackupCluster target({.seed = 2});
    target.copy_store_from(cluster);
    if (!selected_keyspace.empty()) {
      require(target.run(
          [&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace_without_types, {}); }));
    }
    const StartRestoreRequest request{.location = test_location, .keyspace = selected_keyspace};
    target.expect_complete(require(target.call_operator(request)).id);
    ASSERT_NE(target.get_shard(0).view.get_snapshot()->find_user_type("tenant", "point"), nullptr);
  }
}

}  // namespace
}  // namespace tabletdb::backup
