// Schema changes by nodes that have missed the changes that a restore of etcd has lost.
#include "messages/recovery_messages.h"
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

// Node 0 commits the branch that etcd loses, and node 1, which is no quorum, the later one.
class ForkedSchema : public testing::TestWithParam<std::uint64_t> {
 protected:
  ForkedSchema() {
    run_statement(
        0, "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
  }

  CqlResult<Bytes> run_query(std::size_t node_index, std::string_view text) {
    return SimulatedClient(cluster, node_index).run_query(text);
  }

  void run_statement(std::size_t node_index, std::string_view text) {
    EXPECT_THAT(run_query(node_index, text), SucceedsWithSuffix("")) << text;
  }

  TableSchema get_table(std::size_t node_index) {
    return cluster.get_shard(node_index).view.get_snapshot()->find_table("k", "t")->schema;
  }

  void begin_lost_branch() {
    simulation.run_for(1s);
    cluster.crash_node(1);
    snapshot = cluster.get_metadata_server().create_snapshot();
  }

  void begin_later_branch() {
    simulation.run_for(1s);
    cluster.crash_node(0);
    cluster.get_metadata_server().restore_snapshot(snapshot);
    cluster.restart_node(1);
  }

  void commit_without_quorum(std::size_t node_index,
                             const std::function<Task<Result<>>(topology::Catalog&)>& change) {
    server::Shard& shard = cluster.get_shard(node_index);
    topology::Catalog catalog(shard.runtime, *shard.unguarded_metadata_store, shard.view);
    test::require(cluster.run_on_shard(shard, [&](server::Shard&) { return change(catalog); }));
  }

  // `statement` is refused. `change` then makes it like a commit that has passed its check before the
  // restore.
  void commit_later_branch(std::string_view statement,
                           const std::function<Task<Result<>>(topology::Catalog&)>& change) {
    EXPECT_THAT(run_query(1, statement), FailsWithCql(CqlErrorCode::unavailable, "needs most nodes"));
    commit_without_quorum(1, change);
  }

  void create_later_table(const TableSchema& schema) {
    commit_later_branch(
        "CREATE TABLE k.t (p int PRIMARY KEY)", [&](topology::Catalog& catalog) -> Task<Result<>> {
          CO_RETURN_IF_ERROR(co_await catalog.create_table(schema, topology::TableState::serving, {}, {}));
          co_return {};
        });
  }

  std::vector<std::string> rebuild_metadata() {
    cluster.restart_node(0);
    simulation.run_for(2s);
    const auto call_rebuild = [](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), messages::RebuildMetadataRequest{},
                             {.timeout = 60s});
    };
    const messages::RebuildReport report =
        test::require(cluster.run_on_shard(cluster.get_shard(GetParam() % 2), call_rebuild));
    simulation.run_for(90s);  // Includes a garbage collection.
    return report.diverged_records;
  }

  // Nodes 0 and 1 store a value that raises the bound. Nodes 1 and 2 miss the raise, and the others crash.
  void lose_raise_of_lifetime_bound(std::size_t node_count) {
    run_statement(0,
                  "CREATE TABLE k.t (p int PRIMARY KEY, v text) WITH default_time_to_live = 10 AND tablets = "
                  "{'initial_count': 1}");
    for (std::size_t index = 2; index < node_count; ++index) {
      cluster.add_node();
    }
    const auto set_metadata_reachable = [&](bool is_reachable) {
      for (std::size_t index = 1; index < node_count && index <= 2; ++index) {
        cluster.set_metadata_reachable(index, is_reachable);
      }
    };
    simulation.run_for(1s);
    snapshot = cluster.get_metadata_server().create_snapshot();
    set_metadata_reachable(false);
    // A quorum that saved the raise would freeze the metadata after the restore.
    commit_without_quorum(0, [&](topology::Catalog& catalog) {
      return catalog.raise_lifetime_bound(get_table(0).id, 2000s, {});
    });
    simulation.run_for(100ms);
    run_statement(0, "INSERT INTO k.t (p, v) VALUES (1, 'value') USING TTL 1000");
    run_statement(0, "INSERT INTO k.t (p, v) VALUES (1, 'new')");  // Its marker must outlive that value.
    cluster.crash_node(0);
    for (std::size_t index = 3; index < node_count; ++index) {
      cluster.crash_node(index);
    }
    cluster.get_metadata_server().restore_snapshot(snapshot);
    set_metadata_reachable(true);
  }

  void expect_marker_after_compaction() {
    simulation.run_for(120s);
    const topology::TabletRecord tablet = cluster.list_tablets(get_table(1).id).front();
    const auto location =
        std::ranges::find(tablet.replicas, cluster.get_node_id(1), &topology::ReplicaLocation::node);
    ASSERT_NE(location, tablet.replicas.end());
    server::Shard& shard = cluster.get_shard(*location);
    const auto replica = shard.storage->list_replicas().front();
    test::require(cluster.run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
    replica->get_compactions().request_major();
    simulation.run_for(1s);
    EXPECT_EQ(replica->get_file_count(), 1) << "the marker was purged";
  }

  test::SimulatedCluster cluster{{.seed = GetParam(), .node_count = 2}};
  simulation::Simulation& simulation = cluster.get_simulation();
  topology::SimulatedMetadataServer::Snapshot snapshot;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ForkedSchema, testing::Range<std::uint64_t>(1, 4));

TEST_P(ForkedSchema, DuplicateTableIsRenamed) {
  begin_lost_branch();
  run_statement(0, "CREATE TABLE k.t (p int PRIMARY KEY, v text)");
  const TableSchema lost = get_table(0);
  const std::string new_name = "t_diverged_" + lost.id.to_string().substr(0, 8);
  begin_later_branch();
  create_later_table(lost);
  const TableId later_id = get_table(1).id;
  EXPECT_THAT(rebuild_metadata(), testing::ElementsAre("table k.t, renamed to " + new_name));
  EXPECT_EQ(get_table(0).id, later_id);
  run_statement(0, fmt::format("INSERT INTO k.{} (p, v) VALUES (1, 'value')", new_name));
  run_statement(0, "DROP TABLE k.t");
  for (const std::size_t node_index : {0, 1}) {
    EXPECT_THAT(run_query(node_index, "SELECT v FROM k.t"), FailsWithCql(CqlErrorCode::invalid, ""));
    EXPECT_THAT(run_query(node_index, "SELECT v FROM k." + new_name), SucceedsWithSuffix("value"));
  }
}

TEST_P(ForkedSchema, HalfOfTheNodesNeitherAddAColumnNorTruncate) {
  run_statement(0, "CREATE TABLE k.t (p int PRIMARY KEY)");
  begin_lost_branch();
  for (const char* text : {"ALTER TABLE k.t ADD v text", "TRUNCATE k.t"}) {
    EXPECT_THAT(run_query(0, text), FailsWithCql(CqlErrorCode::unavailable, "do not answer")) << text;
  }
}

TEST_P(ForkedSchema, DroppedColumnStaysDropped) {
  const std::size_t third_index = cluster.add_node();
  run_statement(0, "CREATE TABLE k.t (p int PRIMARY KEY, v text)");
  begin_lost_branch();
  run_statement(0, "ALTER TABLE k.t DROP v");
  cluster.crash_node(third_index);
  begin_later_branch();
  const auto set_comment = [](topology::TableRecord& table) {
    table.schema.options.comment = "later";
    return Result<>();
  };
  commit_later_branch("ALTER TABLE k.t WITH comment = 'later'", [&](topology::Catalog& catalog) {
    return catalog.update_table(get_table(1).id, set_comment, {});
  });
  cluster.restart_node(third_index);
  EXPECT_THAT(rebuild_metadata(), testing::Contains("table k.t"));
  EXPECT_EQ(get_table(1).find_column("v"), nullptr);
}

TEST_P(ForkedSchema, LostDropOfAKeyspaceDoesNotDeleteALaterTable) {
  begin_lost_branch();
  run_statement(0, "DROP KEYSPACE k");
  begin_later_branch();
  create_later_table(test::make_test_schema("k", "t"));
  EXPECT_THAT(rebuild_metadata(), testing::ElementsAre("keyspace k"));
  run_statement(0, "SELECT * FROM k.t");
}

TEST_P(ForkedSchema, NodeThatMissedARaiseOfTheLifetimeBoundPurgesNothing) {
  lose_raise_of_lifetime_bound(2);
  expect_marker_after_compaction();
}

TEST_P(ForkedSchema, HalfOfTheNodesPurgeNothingAfterARestart) {
  lose_raise_of_lifetime_bound(4);
  cluster.kill_node(1);
  cluster.restart_node(1);
  expect_marker_after_compaction();
}

TEST_P(ForkedSchema, MostNodesPurgeNothingAfterARestart) {
  lose_raise_of_lifetime_bound(3);
  cluster.kill_node(1);
  cluster.restart_node(1);
  expect_marker_after_compaction();
}

TEST_P(ForkedSchema, MostNodesPurgeNothingAfterAnAlter) {
  lose_raise_of_lifetime_bound(3);
  run_statement(1, "ALTER TABLE k.t WITH comment = 'later'");
  expect_marker_after_compaction();
}

TEST_P(ForkedSchema, NodesPurgeNothingAfterANewOneHasJoined) {
  lose_raise_of_lifetime_bound(3);
  cluster.kill_node(1);
  cluster.restart_node(1);
  cluster.add_node();
  expect_marker_after_compaction();
}

// Of the replicas that run, only node 1 has had the value with the long TTL.
TEST_P(ForkedSchema, ReplicaThatMissedTheOverwrittenValuePurgesNothing) {
  const std::size_t third_index = cluster.add_node();
  run_statement(0,
                "CREATE KEYSPACE k3 WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
  run_statement(0,
                "CREATE TABLE k3.t (p int PRIMARY KEY, v text) WITH default_time_to_live = 10 AND tablets = "
                "{'initial_count': 1}");
  simulation.run_for(1s);
  snapshot = cluster.get_metadata_server().create_snapshot();
  cluster.set_metadata_reachable(1, false);
  cluster.kill_node(third_index);
  const TableId table = cluster.get_shard(0).view.get_snapshot()->find_table("k3", "t")->schema.id;
  commit_without_quorum(
      0, [&](topology::Catalog& catalog) { return catalog.raise_lifetime_bound(table, 2000s, {}); });
  simulation.run_for(100ms);
  run_statement(0, "INSERT INTO k3.t (p, v) VALUES (1, 'value') USING TTL 1000");
  run_statement(0, "INSERT INTO k3.t (p, v) VALUES (1, 'new')");
  cluster.crash_node(0);
  cluster.get_metadata_server().restore_snapshot(snapshot);
  cluster.restart_node(third_index);
  simulation.run_for(2s);
  run_statement(third_index, "INSERT INTO k3.t (p, v) VALUES (1, 'newer')");
  simulation.run_for(120s);
  std::size_t file_count = 0;
  for (const std::size_t shard_index : {0, 1}) {
    server::Shard& shard = cluster.get_shard(third_index, shard_index);
    for (const auto& replica : shard.storage->list_replicas()) {
      test::require(cluster.run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
      replica->get_compactions().request_major();
      simulation.run_for(1s);
      file_count += replica->get_file_count();
    }
  }
  EXPECT_EQ(file_count, 1) << "the marker was purged";
}

TEST_P(ForkedSchema, NodeThatKnowsALostColumnConfirmsNoOtherOne) {
  const std::size_t third_index = cluster.add_node();
  run_statement(0, "CREATE TABLE k.t (p int PRIMARY KEY)");
  simulation.run_for(5s);
  const auto set_isolated = [&](bool is_isolated) {
    cluster.set_metadata_reachable(1, !is_isolated);
    for (const std::size_t index : {0UZ, third_index}) {
      cluster.set_metadata_reachable(index, is_isolated);
      simulation.set_link_blocked(cluster.get_host(1), cluster.get_host(index), is_isolated);
      simulation.set_link_blocked(cluster.get_host(index), cluster.get_host(1), is_isolated);
    }
  };
  set_isolated(true);
  simulation.run_for(5s);
  snapshot = cluster.get_metadata_server().create_snapshot();
  run_statement(0, "ALTER TABLE k.t ADD a text");
  cluster.get_metadata_server().restore_snapshot(snapshot);
  set_isolated(false);
  simulation.run_for(5s);
  EXPECT_THAT(run_query(1, "ALTER TABLE k.t ADD b text"), FailsWithCql(CqlErrorCode::unavailable, ""));
}

}  // namespace
}  // namespace tabletdb::cql
