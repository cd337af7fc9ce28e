// Schema statements while the replication factor rises.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

TEST_F(Server, TruncateIsRefusedWhileAStaleNodeCanFormTheEarlierQuorum) {
  run_statement("CREATE KEYSPACE r WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
  run_statement("CREATE TABLE r.t (p int PRIMARY KEY) WITH tablets = {'initial_count': 1}");
  run_statement("INSERT INTO r.t (p) VALUES (1)");
  const TableId table = cluster.get_shard(0).view.get_snapshot()->find_table("r", "t")->schema.id;
  const std::size_t stale_node = cluster.get_node_index(cluster.list_tablets(table)[0].replicas[0].node);
  for (std::size_t node = 0; node < cluster.get_node_count(); ++node) {
    cluster.get_shard(node).runtime.sync_points.hold("replica.rebuild.before_vote");
  }
  run_statement("ALTER KEYSPACE r WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
  simulation.run_for(10s);
  const std::size_t new_node = cluster.get_node_index(cluster.list_tablets(table)[0].replicas.at(1).node);
  SyncPoints& points = cluster.get_shard(new_node).runtime.sync_points;
  ASSERT_EQ(points.get_held_count("replica.rebuild.before_vote"), 1);
  const auto set_partitioned = [&](bool is_partitioned) {
    cluster.set_metadata_reachable(stale_node, !is_partitioned);
    set_node_isolated(stale_node, (stale_node + 1) % 3, is_partitioned);
    set_node_isolated(stale_node, (stale_node + 2) % 3, is_partitioned);
  };
  set_partitioned(true);
  points.release("replica.rebuild.before_vote");
  simulation.run_for(5s);

  SimulatedClient other(cluster, new_node);
  EXPECT_THAT(other.run_query("TRUNCATE r.t"), FailsWithCql(CqlErrorCode::unavailable, "at most 0"));
  EXPECT_THAT(SimulatedClient(cluster, stale_node).run_query("INSERT INTO r.t (p) VALUES (2)"),
              SucceedsWithSuffix(""));
  set_partitioned(false);
  simulation.run_for(30s);
  EXPECT_THAT(other.run_query("SELECT sum(p) FROM r.t"), SucceedsWithSuffix(serialize_integer(3)));
  EXPECT_THAT(other.run_query("TRUNCATE r.t"), SucceedsWithSuffix(""));
}

}  // namespace
}  // namespace tabletdb::cql
