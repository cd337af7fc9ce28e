// Statements that meet a TRUNCATE, which gives their table a new id.
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class ConcurrentTruncate : public Server {
 protected:
  void hold_truncate() {
    points.hold("topology.tablets_written");
    client.send_query("TRUNCATE k.t");
    ASSERT_TRUE(simulation.run_until([&] { return points.get_held_count("topology.tablets_written") > 0; }));
  }

  topology::TablePointer find_table() {
    return cluster.get_shard(0).view.get_snapshot()->find_table("k", "t");
  }

  // Starts `statement` at many points within the transaction of a TRUNCATE.
  void race_with_truncate(std::string_view statement, const std::function<void()>& check_and_reset) {
    constexpr int step_count = 20;
    hold_truncate();
    const topology::TablePointer table = find_table();
    const TimePoint start_time = simulation.get_executor().get_time();
    points.release("topology.tablets_written");
    ASSERT_TRUE(simulation.run_until([&] { return find_table() != table; }));
    const Duration commit_duration = simulation.get_executor().get_time() - start_time;
    ASSERT_THAT(client.receive_response(), SucceedsWithSuffix(""));
    for (int step = 0; step < step_count && !HasFailure(); ++step) {
      hold_truncate();
      points.release("topology.tablets_written");
      simulation.run_for(commit_duration * step / step_count);
      ASSERT_THAT(other.run_query(statement), SucceedsWithSuffix(""));
      std::ignore = client.receive_response();
      check_and_reset();
    }
  }

  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  SimulatedClient other{cluster, 1};
};

TEST_F(ConcurrentTruncate, DoesNotVoidAConditionalDrop) {
  race_with_truncate("DROP TABLE IF EXISTS k.t", [&] {
    ASSERT_EQ(find_table(), nullptr);
    run_statement("CREATE TABLE k.t (p int PRIMARY KEY) WITH tablets = {'initial_count': 1}");
  });
}

TEST_F(ConcurrentTruncate, DoesNotVoidAConditionalAlteration) {
  race_with_truncate("ALTER TABLE IF EXISTS k.t WITH default_time_to_live = 5", [&] {
    ASSERT_EQ(find_table()->schema.options.default_ttl, 5s);
    run_statement("ALTER TABLE k.t WITH default_time_to_live = 0");
  });
}

// The fence of a TRUNCATE sends only the dropped record, which can overtake the responses of etcd.
TEST_F(ConcurrentTruncate, DoesNotVoidAStatementWhoseViewLacksTheSuccessor) {
  cluster.get_metadata_server().set_max_watch_delay(1h);
  server::Shard& shard = cluster.get_shard(1);
  const auto run_without_successor = [&](std::string_view statement) {
    constexpr auto point = "cql.schema_statement_refreshed";
    shard.runtime.sync_points.hold(point);
    other.send_query(statement);
    ASSERT_TRUE(simulation.run_until([&] { return shard.runtime.sync_points.get_held_count(point) > 0; }));
    const TableId id = find_table()->schema.id;
    test::require(cluster.run_on_shard(
        cluster.get_shard(0), [&](server::Shard& first) { return first.catalog->truncate_table(id, {}); }));
    shard.view.apply({.tables = {cluster.get_shard(0).view.get_snapshot()->find_table(id)}});
    ASSERT_EQ(shard.view.get_snapshot()->find_table("k", "t"), nullptr);
    shard.runtime.sync_points.release(point);
    EXPECT_THAT(other.receive_response(), SucceedsWithSuffix("")) << statement;
  };
  run_without_successor("ALTER TABLE IF EXISTS k.t WITH default_time_to_live = 5");
  EXPECT_EQ(find_table()->schema.options.default_ttl, 5s);
  run_without_successor("ALTER TABLE IF EXISTS k.t ADD added int");
  EXPECT_NE(find_table()->schema.find_column("added"), nullptr);
  run_without_successor("TRUNCATE k.t");
  run_without_successor("DROP TABLE IF EXISTS k.t");
  EXPECT_EQ(find_table(), nullptr);
}

TEST_F(ConcurrentTruncate, SharesTheEffectOfAnotherTruncate) {
  run_statement("INSERT INTO k.t (p) VALUES (1)");
  hold_truncate();
  ASSERT_THAT(other.run_query("TRUNCATE k.t"), SucceedsWithSuffix(""));
  ASSERT_THAT(other.run_query("INSERT INTO k.t (p) VALUES (2)"), SucceedsWithSuffix(""));
  points.release("topology.tablets_written");
  EXPECT_THAT(client.receive_response(), SucceedsWithSuffix(""));
  EXPECT_THAT(client.run_query("SELECT sum(p) FROM k.t"), SucceedsWithSuffix(serialize_integer(2)));
}

TEST_F(ConcurrentTruncate, KeepsAnAlterationThatOvertakesIt) {
  run_statement("INSERT INTO k.t (p) VALUES (1)");
  hold_truncate();
  ASSERT_THAT(other.run_query("ALTER TABLE k.t WITH comment = 'new'"), SucceedsWithSuffix(""));
  points.release("topology.tablets_written");
  EXPECT_THAT(client.receive_response(), SucceedsWithSuffix(""));
  EXPECT_EQ(find_table()->schema.options.comment, "new");
  EXPECT_THAT(client.run_query("SELECT sum(p) FROM k.t"), SucceedsWithSuffix(serialize_integer(0)));
}

TEST_F(ConcurrentTruncate, SurvivesAWriteThatRaisesTheLifetimeBound) {
  run_statement("ALTER TABLE k.t WITH default_time_to_live = 3600");
  run_statement("TRUNCATE k.t");
  hold_truncate();
  const Lifetime bound = find_table()->lifetime_bound;
  ASSERT_THAT(other.run_query("INSERT INTO k.t (p) VALUES (1) USING TTL 0"), SucceedsWithSuffix(""));
  ASSERT_TRUE(simulation.run_until([&] { return find_table()->lifetime_bound > bound; }));
  points.release("topology.tablets_written");
  EXPECT_THAT(client.receive_response(), SucceedsWithSuffix(""));
}

}  // namespace
}  // namespace tabletdb::cql
