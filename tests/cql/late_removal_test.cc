// A late TRUNCATE or DROP after a change that no later statement has committed.
#include "tests/cql/statement_order_fixture.h"

namespace tabletdb::cql {
namespace {

using LateRemoval = StatementOrderTest;

TEST_F(LateRemoval, StalledTruncateDoesNotCommitAfterARepetitionThatSharedATruncation) {
  SimulatedClient stalled_client(cluster, 1, encode_driver_startup("DataStax Python Driver"));
  SimulatedClient first_client(cluster, 2);
  const WallTime first_send_time = get_time();
  simulation.run_for(4s);
  SyncPoints& last_points = cluster.get_shard(0).runtime.sync_points;
  last_points.hold("topology.tablets_written");
  const WallTime last_send_time = get_time();
  send_with_timestamp(client, "TRUNCATE k.t", last_send_time);
  ASSERT_TRUE(
      simulation.run_until([&] { return last_points.get_held_count("topology.tablets_written") > 0; }));
  send_with_timestamp(first_client, "TRUNCATE k.t", first_send_time);
  ASSERT_TRUE(first_client.receive_response());
  SyncPoints& stalled_points = cluster.get_shard(1).runtime.sync_points;
  stalled_points.hold("topology.tablets_written");
  send_with_timestamp(stalled_client, "TRUNCATE k.t", first_send_time + 2s);
  ASSERT_TRUE(
      simulation.run_until([&] { return stalled_points.get_held_count("topology.tablets_written") > 0; }));
  last_points.release("topology.tablets_written");
  ASSERT_THAT(client.receive_response(), SucceedsWithSuffix(""));
  run_statement("INSERT INTO k.t (p, v) VALUES (1, 0x2a)");
  stalled_points.release("topology.tablets_written");
  EXPECT_THAT(stalled_client.receive_without_retry(), IsNotRun());
  expect_row();
  send_with_timestamp(stalled_client, "TRUNCATE k.t", last_send_time);
  EXPECT_THAT(stalled_client.receive_response(), FailsWithCql(CqlErrorCode::unavailable, "a copy of it"));
  EXPECT_THAT(client.run_query("SELECT v FROM k.t"), SucceedsWithSuffix(encode_long_string("*")));
}

TEST_F(LateRemoval, RemovesNoDataThatIsRestoredAfterItWasSent) {
  auto& shard = cluster.get_shard(0);
  const TableSchema schema = shard.view.get_snapshot()->find_table("k", "t")->schema;
  const auto serve_table = [](topology::TableRecord& record) -> Result<> {
    record.state = topology::TableState::serving;
    return {};
  };
  for (const char* statement :
       {"TRUNCATE k.t", "ALTER TABLE k.t DROP v", "DROP TABLE k.t", "DROP KEYSPACE k"}) {
    SCOPED_TRACE(statement);
    SimulatedClient delayed_client(cluster, 2);
    run_statement("DROP TABLE IF EXISTS k.t");
    simulation.run_for(2s);
    const WallTime send_time = get_time();
    simulation.run_for(2s);
    const TableId table = test::require(simulation.run(shard.runtime.executor, [&] {
      return shard.catalog->create_table(schema, topology::TableState::restoring, {}, {});
    }));
    ASSERT_TRUE(simulation.run(shard.runtime.executor,
                               [&] { return shard.catalog->update_table(table, serve_table, {}); }));
    run_statement(insert);
    EXPECT_THAT(deliver_abandoned(delayed_client, statement, send_time), IsNotRun());
    expect_row();
    send_with_timestamp(delayed_client, statement, get_time());
    EXPECT_THAT(delayed_client.receive_response(), SucceedsWithSuffix(""));
  }
}

}  // namespace
}  // namespace tabletdb::cql
