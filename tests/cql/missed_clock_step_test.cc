// Requests through a node that was cut off while the cluster time stepped forward.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class MissedClockStep : public Server {
 protected:
  // Node 0 misses a step of 30 s, and exchanges no time until resume_exchanges().
  MissedClockStep() {
    simulation.run_for(11s);
    points.hold("clock.before_exchange");
    simulation.run_for(10ms);
    set_cut(true);
    for (const std::size_t node : {1, 2}) {
      cluster.get_process(node).set_wall_clock_offset(30s);
    }
    simulation.run_for(5s);
    EXPECT_THAT(other.run_query("INSERT INTO k.t (p, v) VALUES (1, 0x01)"), SucceedsWithSuffix(""));
  }

  void set_cut(bool is_cut) {
    set_node_isolated(0, 1, is_cut);
    set_node_isolated(0, 2, is_cut);
  }

  void resume_exchanges() {
    points.release_all();
    simulation.run_for(2s);
  }

  bool has_row() {
    return other.run_query("SELECT count(*) FROM k.t WHERE p = 1")
        .value()
        .ends_with(serialize_integer<std::int64_t>(1));
  }

  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  SimulatedClient second_client{cluster, 0};
  SimulatedClient other{cluster, 1};
};

TEST_F(MissedClockStep, DeletionAfterTheCutIsNotLost) {
  set_cut(false);
  simulation.run_for(1s);
  const bool is_acknowledged = client.run_query("DELETE FROM k.t WHERE p = 1").has_value();
  EXPECT_NE(has_row(), is_acknowledged);
  resume_exchanges();
  run_statement("DELETE FROM k.t WHERE p = 1");
  EXPECT_FALSE(has_row());
}

TEST_F(MissedClockStep, DeletionThatIsStampedDuringTheCutIsNotLost) {
  client.send_query("DELETE FROM k.t WHERE p = 1");
  simulation.run_for(100ms);
  set_cut(false);
  resume_exchanges();
  EXPECT_THAT(client.receive_response(), FailsWithCql(CqlErrorCode::write_timeout, "was executed"));
  EXPECT_TRUE(has_row());
}

TEST_F(MissedClockStep, RowWithATtlThatIsStampedDuringTheCutIsNotAcknowledged) {
  for (const std::string_view ttl : {"20", "0"}) {
    SimulatedClient& writer = ttl == "0" ? second_client : client;
    writer.send_query(
        fmt::format("INSERT INTO k.t (p, v) VALUES ({0}, 0x01) USING TIMESTAMP 1 AND TTL {0}", ttl));
  }
  simulation.run_for(100ms);
  set_cut(false);
  resume_exchanges();
  EXPECT_THAT(client.receive_response(), FailsWithCql(CqlErrorCode::write_timeout, "may be too early"));
  EXPECT_THAT(second_client.receive_response(), SucceedsWithSuffix(""));
}

TEST_F(MissedClockStep, ConditionalWriteTakesNoTimeFromBeforeTheStep) {
  const auto read_value = [&](int key) {
    const Bytes body = other.run_query(fmt::format("SELECT v FROM k.t WHERE p = {}", key)).value();
    return body.substr(body.size() - sizeof(Timestamp));
  };
  constexpr std::string_view insert =
      "INSERT INTO k.t (p, v) VALUES ({}, bigintAsBlob(toUnixTimestamp(now()))) {}";
  ASSERT_THAT(other.run_query(fmt::format(insert, 2, "")), SucceedsWithSuffix(""));
  client.send_query(fmt::format(insert, 3, "IF NOT EXISTS"));
  simulation.run_for(100ms);
  set_cut(false);
  resume_exchanges();
  ASSERT_THAT(client.receive_response(), SucceedsWithSuffix(""));
  EXPECT_GT(read_value(3), read_value(2));
}

// The round cannot tell whether the step preceded its request.
TEST_F(Server, ConditionalWriteWhoseRoundLearnsOfAStepIsDatedAfterIt) {
  simulation.run_for(11s);
  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  points.hold("coordinator.paxos.before_proposal");
  client.send_query("INSERT INTO k.t (p, v) VALUES (2, 0x01) IF NOT EXISTS");
  simulation.run_for(100ms);
  for (const std::size_t node : {0, 1, 2}) {
    cluster.get_process(node).set_wall_clock_offset(30s);
  }
  simulation.run_for(3s);
  SimulatedClient other(cluster, 1);
  ASSERT_THAT(other.run_query("INSERT INTO k.t (p, v) VALUES (1, 0x01)"), SucceedsWithSuffix(""));
  points.release_all();
  ASSERT_TRUE(client.receive_response().has_value());
  const auto read_write_time = [&](int key) {
    const auto body = other.run_query(fmt::format("SELECT writetime(v) FROM k.t WHERE p = {}", key)).value();
    return body.substr(body.size() - sizeof(Timestamp));
  };
  EXPECT_GT(read_write_time(2), read_write_time(1));
}

// As if the only node of an epoch had stopped right after it announced that.
TEST_F(Server, EpochThatNoSourceHasIsGivenUp) {
  cluster.get_shard(0).runtime.cluster_clock.observe_epoch(std::numeric_limits<std::int64_t>::max());
  simulation.run_for(1s);
  EXPECT_FALSE(cluster.get_shard(1).runtime.cluster_clock.get_bounds().is_synchronized);
  simulation.run_for(12s);
  for (std::size_t node = 0; node < cluster.get_node_count(); ++node) {
    EXPECT_TRUE(cluster.get_shard(node).runtime.cluster_clock.get_bounds().is_synchronized);
  }
}

}  // namespace
}  // namespace tabletdb::cql
