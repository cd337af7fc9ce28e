// Writes that are under way while their table is truncated or dropped.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

// The write, and the statement that removes the rows of its table.
class InterruptedWrite : public Server,
                         public testing::WithParamInterface<std::tuple<std::string, std::string>> {
 protected:
  void set_responses_blocked(bool is_blocked) {
    for (const std::size_t node : {0, 1}) {
      simulation.set_link_blocked(cluster.get_host(node), cluster.get_host(2), is_blocked);
    }
  }

  CqlResult<Bytes> count_rows() {
    return SimulatedClient(cluster, 1).run_query("SELECT count(*) FROM k.w WHERE p = 1");
  }
};

// Node 2 coordinates the write, and gets no response from the other replicas. It is not the leader, which
// can complete the drop itself, and then has the proof of dropped_writes.h that acknowledges the write.
TEST_P(InterruptedWrite, IsNeitherRepeatedNorRefusedAfterItWasRead) {
  const auto& [write, removal] = GetParam();
  const bool is_counter = write.contains("+ 1");
  run_statement(fmt::format("CREATE TABLE k.w (p int PRIMARY KEY, v {})", is_counter ? "counter" : "bigint"));
  run_statement("BEGIN BATCH DELETE FROM k.t WHERE p = 0 DELETE FROM k.t WHERE p = 2 APPLY BATCH");
  SimulatedClient writer(cluster, 2);
  SyncPoints& points = cluster.get_shard(2).runtime.sync_points;
  const bool is_transaction = is_counter || write.contains(" IF ");
  if (is_transaction || write.starts_with("BEGIN BATCH")) {
    points.hold(is_transaction ? "coordinator.paxos.before_proposal" : "batch.logged");
    writer.send_query(write);
    simulation.run_for(50ms);
    set_responses_blocked(true);
    points.release_all();
  } else {
    set_responses_blocked(true);
    writer.send_query(write);
  }
  simulation.run_for(50ms);
  ASSERT_THAT(count_rows(), SucceedsWithSuffix(serialize_integer<std::int64_t>(1)));

  ASSERT_THAT(SimulatedClient(cluster, 1).run_query(removal), SucceedsWithSuffix(""));
  simulation.reset_connections(cluster.get_host(0));
  simulation.reset_connections(cluster.get_host(1));
  set_responses_blocked(false);
  if (write.starts_with("BEGIN BATCH") && removal.starts_with("TRUNCATE")) {
    EXPECT_THAT(writer.receive_response(), SucceedsWithSuffix(""));
  } else {
    EXPECT_THAT(writer.receive_response(), FailsWithCql(CqlErrorCode::write_timeout, ""));
  }
  if (removal.starts_with("TRUNCATE")) {
    simulation.run_for(30s);
    EXPECT_THAT(count_rows(), SucceedsWithSuffix(serialize_integer<std::int64_t>(0)));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Cases, InterruptedWrite,
    testing::Combine(
        testing::Values(
            "INSERT INTO k.w (p, v) VALUES (1, 1)", "UPDATE k.w SET v = v + 1 WHERE p = 1",
            "INSERT INTO k.w (p, v) VALUES (1, 1) IF NOT EXISTS",
            "BEGIN UNLOGGED BATCH INSERT INTO k.w (p) VALUES (1) INSERT INTO k.w (p) VALUES (2) "
            "APPLY BATCH",
            "BEGIN UNLOGGED BATCH INSERT INTO k.w (p) VALUES (1) INSERT INTO k.t (p) VALUES (1) "
            "APPLY BATCH",
            "BEGIN BATCH INSERT INTO k.w (p) VALUES (1) INSERT INTO k.t (p) VALUES (1) APPLY BATCH"),
        testing::Values("TRUNCATE k.w", "DROP TABLE k.w")));

class WriteBesideTruncate : public Server, public testing::WithParamInterface<std::string> {};

// The TRUNCATE meets the write in each of its steps.
TEST_P(WriteBesideTruncate, DoesNotFailWithoutAFault) {
  run_statement(fmt::format("CREATE TABLE k.w (p int PRIMARY KEY, v {})",
                            GetParam().contains("+ 1") ? "counter" : "bigint"));
  SimulatedClient writer(cluster, 1);
  for (int round = 0; round < 40; ++round) {
    run_statement(GetParam());
    client.send_query("TRUNCATE k.w");
    simulation.run_for(round * 70us);
    for (int count = 0; count < 30; ++count) {
      ASSERT_THAT(writer.run_query(GetParam()), SucceedsWithSuffix("")) << round;
    }
    ASSERT_THAT(client.receive_response(), SucceedsWithSuffix(""));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Cases, WriteBesideTruncate,
    testing::Values(
        "INSERT INTO k.w (p, v) VALUES (1, 1)", "UPDATE k.w SET v = v + 1 WHERE p = 1",
        "BEGIN UNLOGGED BATCH INSERT INTO k.w (p) VALUES (1) INSERT INTO k.w (p) VALUES (2) APPLY BATCH"));

}  // namespace
}  // namespace tabletdb::cql
