// A restored table refuses the writes that a deletion which its backup lacks would have hidden.
#include "repair/range_repair.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

TEST(PurgedDeletion, RefusesOlderWritesInARestoredTableAndInItsRestoredCopy) {
  BackupCluster cluster;
  TableSchema schema =
      cluster.create_table("events", 3, 1, {.gc_grace = 0s, .target_tablet_bytes = gibibyte});
  const Partition deletion = make_partition_deletion(3, cluster.get_wall_time());
  const auto write_partition = [&](const Partition& partition) {
    return cluster.run([&](server::Shard& shard) { return test::write_partition(shard, schema, partition); });
  };
  require(write_partition(deletion));
  cluster.get_simulation().run_for(3s);
  require(cluster.run([&](server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, schema.id, {}, {});
  }));
  cluster.flush_all_replicas();
  cluster.get_simulation().run_for(3s);

  for (const std::string keyspace : {"first_copy", "second_copy"}) {
    cluster.expect_complete(
        require(cluster.call_operator(StartBackupRequest{test_location, schema.keyspace})).id);
    ASSERT_THAT(cluster.list_newest_files(), testing::IsEmpty());
    cluster.expect_complete(cluster.start_restore(keyspace));
    schema = cluster.get_shard(0).view.get_snapshot()->find_table(keyspace, "events")->schema;
    const auto result =
        write_partition(test::make_row_write(schema, 3, 0, "old", deletion.deletion.timestamp));
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().error.code, ErrorCode::invalid_argument);
  }
  EXPECT_TRUE(write_partition(test::make_row_write(schema, 3, 0, "new", deletion.deletion.timestamp + 1)));
}

}  // namespace
}  // namespace tabletdb::backup
