// A higher replication factor on disks that are partly full.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TableSchema create_filled_table(test::SimulatedCluster& cluster) {
  TableSchema schema = cluster.create_table("trips", 1, 32);
  test::RowMap rows;
  for (std::int64_t key = 0; key < 1000; ++key) {  // One disk.
    Bytes& value = rows[{key, 0}];
    while (value.size() < 64 * kibibyte) {
      ByteWriter(value).write_little_endian(cluster.get_simulation().get_random()());
    }
  }
  cluster.write_rows(schema, rows);
  cluster.get_simulation().run_for(30s);
  return schema;
}

TEST(ReplicationSpace, FactorWhoseReplicasCannotFitIsRefused) {
  test::SimulatedCluster cluster({.shard_count = 1, .is_balancer_paused = false});
  const TableSchema schema = create_filled_table(cluster);
  SimulatedClient client(cluster, 0);
  const auto set_factor = [&](int factor) {
    return client.run_query(fmt::format(
        "ALTER KEYSPACE {} WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': {}}}",
        schema.keyspace, factor));
  };

  ASSERT_THAT(set_factor(3), FailsWithCql(CqlErrorCode::invalid, "would not fit"));
  ASSERT_THAT(set_factor(2), SucceedsWithSuffix(""));
  cluster.get_simulation().run_for(10s);
  ASSERT_TRUE(cluster.run_until_converged());
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    EXPECT_EQ(tablet.get_counted_slot_count(), 2);
  }
}

TEST(ReplicationSpace, FactorThatCannotFitTheSmallestRackIsRefused) {
  test::SimulatedCluster cluster({.shard_count = 1, .rack_count = 2});
  const TableSchema schema = create_filled_table(cluster);
  EXPECT_THAT(SimulatedClient(cluster, 0)
                  .run_query("ALTER KEYSPACE " + schema.keyspace +
                             " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}"),
              FailsWithCql(CqlErrorCode::invalid, "but its nodes can take"));
}

}  // namespace
}  // namespace tabletdb::cql
