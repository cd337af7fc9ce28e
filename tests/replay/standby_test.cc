#include "tests/replay/standby_fixture.h"

namespace tabletdb::backup {
namespace {

TEST_F(Standby, FollowsRowsAndSchemaChanges) {
  start_standby();
  for (const auto& statements : keyspace_history) {
    run_statements(primary, statements);
    primary.write_new_rows(20, 100);
    wait_for_replay();
    EXPECT_EQ(dump_keyspace(second), dump_keyspace(primary));
    EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
  }
}

TEST_F(Standby, RefusesChangesAndMarksReadsUntilItIsPromoted) {
  EXPECT_THAT(get_error_message(second.call_operator(PromoteRequest{})), HasSubstr("not a standby"));
  start_standby();
  for (const std::string& text : std::vector<std::string>{
           std::string(insert), fmt::format("{} IF NOT EXISTS", insert),
           fmt::format("BEGIN BATCH {}; APPLY BATCH", insert), "TRUNCATE test_rf3.events",
           "DROP KEYSPACE test_rf3", "ALTER TABLE test_rf3.events ADD added int", keyspace_history[0][0]}) {
    const cql::CqlResult<Bytes> result = try_statement(second, text);
    EXPECT_THAT(result ? "no error" : result.error().message, HasSubstr("tabletdb promote")) << text;
  }
  EXPECT_THAT(get_error_message(start_recovery(second, std::nullopt, {.target_keyspace = "other"})),
              HasSubstr("tabletdb promote"));
  EXPECT_THAT(get_error_message(try_start_standby()), HasSubstr("already a standby"));
  EXPECT_THAT(try_statement(second, "SELECT * FROM test_rf3.events").value(), HasSubstr("Stale read"));
  EXPECT_THAT(try_statement(second, "SELECT key FROM system.local").value(), Not(HasSubstr("Stale read")));

  primary.write_new_rows(20, 100);
  const WallTime watermark = primary.run_until_archived();
  copy_new_objects();
  set_store_read_only(true);  // So the primary is not fenced.
  const StandbyRecord record = promote();
  set_store_read_only(false);
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_GE(record.replayed_time, watermark);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
  EXPECT_THAT(try_statement(second, "SELECT * FROM test_rf3.events").value(), Not(HasSubstr("Stale read")));
  run_statements(second, {std::string(insert)});
  EXPECT_THAT(get_error_message(try_start_standby()), HasSubstr("without tables"));

  run_statements(primary, {"DROP TABLE test_rf3.events"});
  ship_store();
  second.get_simulation().run_for(10s);
  EXPECT_EQ(find_record(), record);
  run_statements(second, {std::string(insert)});
}

TEST_F(Standby, LosesNoWriteInAPlannedSwitchover) {
  start_standby();
  wait_for_replay();
  primary.write_new_rows(20, 100);
  second.get_simulation().run_for(1s);
  const TimePoint start_time = second.get_time();
  expect_lossless_promotion();
  EXPECT_LT(second.get_time() - start_time, 1min);
}

TEST_F(Standby, StopsAtAGapAndCanBePromotedThere) {
  start_standby();
  primary.write_new_rows(20, 100);
  const RowMap rows_before_gap = primary.rows;
  create_gap();
  primary.write_new_rows(1, 100);
  ship_store();
  second.get_simulation().run_for(10s);
  EXPECT_THAT(find_record()->message, HasSubstr("stopped at a gap"));
  const StandbyRecord refusal = promote();
  EXPECT_EQ(refusal.state, StandbyState::following);
  EXPECT_THAT(refusal.message, HasSubstr("stopped at a gap"));
  const StandbyRecord record = promote({.accepts_data_loss = true});
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, HasSubstr("stopped at a gap"));
  EXPECT_TRUE(second.read_table("test_rf3", "events") == rows_before_gap);
}

TEST_F(Standby, SaysThatItsContinuousBackupHasEnded) {
  start_standby();
  require(primary.call_operator(archive::DisableRequest{}));
  primary.run_for(1min);
  copy_new_objects();
  second.get_simulation().run_for(2min);
  EXPECT_THAT(find_record()->message, HasSubstr("was disabled"));
  require(primary.call_operator(archive::EnableRequest{test_location}));
  ship_store();
  second.get_simulation().run_for(5s);
  EXPECT_THAT(find_record()->message, HasSubstr("was enabled again"));
}

TEST_F(Standby, IsPromotedWithoutItsStoreOnlyByForce) {
  start_standby();
  second.set_store_down(true);
  receives_objects = false;
  for (const bool accepts_data_loss : {false, true}) {
    const StandbyRecord refusal = promote({.accepts_data_loss = accepts_data_loss});
    EXPECT_EQ(refusal.state, StandbyState::following);
    EXPECT_THAT(refusal.message, HasSubstr("injected outage"));
  }
  EXPECT_FALSE(try_statement(second, insert));
  EXPECT_EQ(require(second.call_operator(PromoteRequest{.is_forced = true})).state, StandbyState::promoted);
  run_statements(second, {std::string(insert)});
}

TEST_F(Standby, LosesItsRoleIfItsRestoreIsCancelled) {
  ship_store();
  second.hold_everywhere("backup.table_created");
  const BackupId job = require(try_start_standby()).id;
  second.run_until_held("backup.table_created");
  EXPECT_THAT(get_error_message(second.call_operator(PromoteRequest{})), HasSubstr("has no data"));
  require(second.call_operator(CancelJobRequest{job}));
  second.release_everywhere("backup.table_created");
  EXPECT_EQ(second.run_until_finished(job).state, JobState::cancelled);
  EXPECT_EQ(find_record(), std::nullopt);
  start_standby();
}

// The deletion arrives first and has the later timestamp. The standby gets the write long after it.
TEST_F(Standby, KeepsATombstoneUntilItHasTheWritesThatItHides) {
  run_statements(primary, {"ALTER TABLE test_rf3.events WITH gc_grace_seconds = 600"});
  start_standby();
  const Timestamp timestamp = primary.get_wall_time().time_since_epoch().count();
  run_statements(primary,
                 {fmt::format("DELETE FROM test_rf3.events USING TIMESTAMP {} WHERE key = -1", timestamp)});
  wait_for_replay();
  run_statements(primary, {fmt::format("{} USING TIMESTAMP {}", insert, timestamp - 1)});
  second.get_simulation().run_for(30min);
  second.flush_all_replicas();
  const TableId table = second.get_shard(0).view.get_snapshot()->find_table("test_rf3", "events")->schema.id;
  for (const topology::TabletRecord& tablet : second.list_tablets(table)) {
    ASSERT_GT(tablet.repair_time, primary.get_wall_time() + 11min);
    for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
      second.compact_replica(tablet, slot);
    }
  }
  wait_for_replay();
  EXPECT_EQ(second.read_table("test_rf3", "events").size(), 0);
}

TEST_F(Standby, KeepsAnExpiredKeyUntilItHasTheWritesThatItHides) {
  start_standby();
  const Timestamp timestamp = primary.get_wall_time().time_since_epoch().count();
  run_statements(primary, {keyspace_history[0][0],
                           "CREATE TABLE k.b (p int PRIMARY KEY, v text) WITH default_time_to_live = 60",
                           "INSERT INTO k.b (p, v) VALUES (1, 'newer')"});
  wait_for_replay();
  run_statements(primary,
                 {fmt::format("INSERT INTO k.b (p, v) VALUES (1, 'hidden') USING TIMESTAMP {} AND TTL 86400",
                              timestamp)});
  second.get_simulation().run_for(10min);
  second.flush_all_replicas();
  const TableId table = second.get_shard(0).view.get_snapshot()->find_table("k", "b")->schema.id;
  for (const topology::TabletRecord& tablet : second.list_tablets(table)) {
    for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
      second.compact_replica(tablet, slot);
    }
  }
  wait_for_replay();
  EXPECT_THAT(try_statement(second, "SELECT * FROM k.b").value(), Not(HasSubstr("hidden")));
}

TEST_F(Standby, DoesNotStartOnAStreamThatHasEnded) {
  primary.run_until_archived();
  require(primary.call_operator(archive::DisableRequest{}));
  copy_new_objects();
  EXPECT_THAT(get_error_message(try_start_standby()), HasSubstr("was disabled"));
  primary.write_new_rows(20, 100);
  require(primary.call_operator(archive::EnableRequest{test_location}));
  copy_new_objects();
  EXPECT_THAT(get_error_message(try_start_standby()), HasSubstr("was enabled again"));
  const JobStatus restore = second.expect_complete(require(start_recovery(second, std::nullopt)).id);
  EXPECT_THAT(restore.message, HasSubstr("was enabled again"));
  run_statements(second, {"DROP KEYSPACE test_rf3"});

  primary.run_until_restorable();
  start_standby();
  expect_lossless_promotion();
}

TEST_F(Standby, DoesNotStartBeforeAGap) {
  primary.run_until_archived();
  primary.expect_complete(primary.start_restore());
  primary.run_until_progress([](const auto& progress) { return progress.last_gap_end_time.has_value(); },
                             1min);
  copy_new_objects();
  EXPECT_THAT(get_error_message(try_start_standby()), HasSubstr("has a gap"));
}

TEST_F(Standby, TakesNoBackupUntilItIsPromoted) {
  start_standby();
  EXPECT_THAT(get_error_message(second.call_operator(StartBackupRequest{"/other"})),
              HasSubstr("is a standby"));
  expect_lossless_promotion();
  second.expect_complete(second.start_backup("/other"));
}

TEST_F(Standby, FollowsTheReplicationClass) {
  start_standby();
  for (const std::string replication : {"{'class': 'SimpleStrategy', 'replication_factor': 3}",
                                        "{'class': 'NetworkTopologyStrategy', 'datacenter1': 3}"}) {
    run_statements(primary, {"CREATE KEYSPACE IF NOT EXISTS k WITH replication = " + replication,
                             "ALTER KEYSPACE k WITH replication = " + replication});
    wait_for_replay();
    EXPECT_EQ(dump_keyspace(second), dump_keyspace(primary));
  }
}

TEST_F(Standby, KeepsItsOwnDatacenter) {
  second.update_cluster([](topology::ClusterRecord& cluster) { cluster.datacenter = "west"; });
  run_statements(
      primary,
      {"CREATE KEYSPACE k WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3}"});
  start_standby();
  wait_for_replay();
  EXPECT_THAT(second.get_shard(0).view.get_snapshot()->find_keyspace("k")->replication,
              testing::Contains(testing::Pair("west", "3")));
}

TEST_F(Standby, ServesATruncatedTableWhileANodeIsDown) {
  run_statements(primary, {keyspace_history[0][0],
                           "CREATE TABLE k.b (p int PRIMARY KEY, v text) WITH consistency_floor = 'ONE'",
                           "INSERT INTO k.b (p, v) VALUES (1, 'truncated')"});
  start_standby();
  second.crash_node(2);
  run_statements(primary, {"TRUNCATE k.b", "INSERT INTO k.b (p, v) VALUES (2, 'later')"});
  wait_for_replay();
  second.get_simulation().run_for(1s);
  EXPECT_THAT(try_statement(second, "SELECT v FROM k.b").value_or("failed"),
              testing::AllOf(HasSubstr("later"), Not(HasSubstr("truncated"))));
}

TEST_F(Standby, FollowsTheChangesOfTheRolesThatItHas) {
  const topology::DataResource table{"test_rf3", "events"};
  const auto set_roles = [](BackupCluster& cluster, const topology::RoleMap& roles) {
    cluster.update_cluster([&](topology::ClusterRecord& record) { record.roles = roles; });
  };
  const auto get_roles = [this] {
    return second.list_serving_shards().front()->view.get_snapshot()->get_cluster().roles;
  };
  topology::RoleMap roles{
      {"admin",
       {.creation_version = 1, .password_hash = "primary", .can_login = true, .permissions = {{table, 8}}}},
      {"application",
       {.password_hash = "old",
        .can_login = true,
        .is_superuser = true,
        .granted_roles = {"group"},
        .permissions = {{table, 8 | 16}}}},
      {"group", {.creation_version = 2, .permissions = {{table, 4}}}}};
  set_roles(primary, roles);
  start_standby();
  roles["admin"].password_hash = "standby";
  roles["local"] = {.creation_version = 3,
                    .password_hash = "local",
                    .granted_roles = {"group"},
                    .permissions = {{table, 8}}};
  set_roles(second, roles);
  wait_for_replay();
  EXPECT_EQ(get_roles(), roles);

  const topology::RoleRecord application{
      .password_hash = "new", .can_login = true, .permissions = {{table, 8 | 2}}};
  set_roles(primary, {{"application", application}});
  wait_for_replay();
  EXPECT_EQ(
      get_roles(),
      (topology::RoleMap{{"admin", {.creation_version = 1, .password_hash = "standby", .can_login = true}},
                         {"application", application},
                         {"group", {.creation_version = 2}},
                         {"local", roles["local"]}}));
}

class StandbyRoles : public Standby {
 protected:
  void copy_roles(const topology::RoleMap& roles) {
    primary.update_cluster([&](topology::ClusterRecord& record) { record.roles = roles; });
    start_standby();
    second.expect_complete(require(start_recovery(second, std::nullopt, {.includes_roles = true})).id);
    ASSERT_EQ(get_roles().size(), roles.size());
  }
  static void set_password(BackupCluster& cluster, const std::string& role, const std::string& hash) {
    cluster.update_cluster(
        [&](topology::ClusterRecord& record) { record.roles.at(role).password_hash = hash; });
  }
  void drop_on_primary(const std::string& role) {
    primary.update_cluster([&](topology::ClusterRecord& record) { record.roles.erase(role); });
    wait_for_replay();
  }
  topology::RoleMap get_roles() { return second.get_shard(0).view.get_snapshot()->get_cluster().roles; }

  const topology::RoleRecord superuser{.password_hash = "first", .can_login = true, .is_superuser = true};
};

TEST_F(StandbyRoles, ACopyWhosePasswordWasChangedOnTheStandbyFollowsThePrimary) {
  copy_roles({{"employee", superuser}});
  set_password(second, "employee", "standby");
  wait_for_replay();
  EXPECT_EQ(get_roles().at("employee").password_hash, "standby");
  set_password(primary, "employee", "primary");
  wait_for_replay();
  EXPECT_EQ(get_roles().at("employee").password_hash, "primary");
  set_password(second, "employee", "standby");
  drop_on_primary("employee");
  EXPECT_FALSE(get_roles().contains("employee"));
}

TEST_F(StandbyRoles, ACopyWithoutAPasswordIsDropped) {
  copy_roles({{"group", {}}});
  drop_on_primary("group");
  EXPECT_FALSE(get_roles().contains("group"));
}

// An earlier release has recorded no copy.
TEST_F(StandbyRoles, ARoleThatWasRestoredTogetherWithACopyIsOne) {
  const topology::RoleMap roles{{"application", {.password_hash = "unchanged"}}, {"employee", superuser}};
  primary.update_cluster([&](topology::ClusterRecord& record) { record.roles = roles; });
  start_standby();
  second.update_cluster([&](topology::ClusterRecord& record) {
    record.roles = roles;
    record.roles.at("employee").password_hash = "standby";
  });
  drop_on_primary("employee");
  EXPECT_FALSE(get_roles().contains("employee"));
}

TEST_F(Standby, GivesNoRightToARoleWithoutAPassword) {
  const auto set_roles = [](BackupCluster& cluster, const topology::RoleMap& roles) {
    cluster.update_cluster([&](topology::ClusterRecord& record) { record.roles = roles; });
  };
  const topology::RoleMap roles{{"operators", {}}, {"owners", {.is_superuser = true}}};
  set_roles(primary, roles);
  start_standby();
  set_roles(second, roles);
  wait_for_replay();
  set_roles(primary, {{"operators", {.is_superuser = true, .permissions = {{{"test_rf3", "events"}, 8}}}}});
  wait_for_replay();
  EXPECT_EQ(second.list_serving_shards().front()->view.get_snapshot()->get_cluster().roles,
            (topology::RoleMap{{"operators", {}}, {"owners", {}}}));
}

TEST_F(Standby, DoesNotDropTheSuccessorOfAKeyspaceAfterAPause) {
  run_statements(primary, {keyspace_history[0][0]});
  start_standby();
  wait_for_replay();
  second.hold_everywhere("backup.standby_drops_keyspace");
  run_statements(primary, {"DROP KEYSPACE k"});
  ship_store();
  second.run_until_held("backup.standby_drops_keyspace");
  // As the next leader would.
  const auto find_keyspace = [this] { return second.get_shard(0).view.get_snapshot()->find_keyspace("k"); };
  const topology::KeyspaceRecord keyspace = *find_keyspace();
  require(second.run([](server::Shard& shard) { return shard.catalog->drop_keyspace("k", {}); }));
  require(second.run([&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); }));
  second.release_everywhere("backup.standby_drops_keyspace");
  second.get_simulation().run_for(500ms);
  EXPECT_NE(find_keyspace(), nullptr);
}

TEST_F(Standby, ServesATableWhoseFloorIsRaisedWhileANodeIsDown) {
  run_statements(primary, {keyspace_history[0][0],
                           "CREATE TABLE k.b (p int PRIMARY KEY, v text) WITH consistency_floor = 'ONE'",
                           "INSERT INTO k.b (p, v) VALUES (1, 'earlier')"});
  start_standby();
  second.crash_node(2);
  run_statements(primary, {"ALTER TABLE k.b WITH consistency_floor = 'QUORUM'"});
  wait_for_replay();
  EXPECT_THAT(try_statement(second, "SELECT v FROM k.b").value_or("failed"), HasSubstr("earlier"));
}

class SmallStandby : public Standby {
 protected:
  SmallStandby() : Standby(1, 1, 256 * mebibyte) {}
};

TEST_F(SmallStandby, HasAsManyReplicasAsNodes) {
  start_standby();
  run_statements(primary, keyspace_history[0]);
  wait_for_replay();
  EXPECT_EQ(dump_keyspace(second).at("SELECT * FROM k.a"), dump_keyspace(primary).at("SELECT * FROM k.a"));
  second.add_node();
  wait_for_replay();
  EXPECT_EQ(second.get_shard(0).view.get_snapshot()->find_keyspace("k")->replication_factor, 2);
}

TEST_F(SmallStandby, ReplaysAWriteThatExceedsItsCommitLog) {
  start_standby();
  primary.write_new_rows(1, second.get_shard(0).storage->get_max_write_bytes() + 1);
  expect_lossless_promotion();
}

class StandbyWithSmallDisks : public Standby {
 protected:
  StandbyWithSmallDisks() : Standby(1, 3, 256 * mebibyte) {}
};

TEST_F(StandbyWithSmallDisks, AReplicaThatMissesAWriteAsAFileCatchesUp) {
  start_standby();
  second.stop_node(2);
  primary.write_new_rows(1, second.get_shard(0).storage->get_max_write_bytes() + 1);
  wait_for_replay();
  second.restart_node(2);
  second.get_simulation().run_for(15s);
  const TableSchema table = second.get_shard(0).view.get_snapshot()->find_table("test_rf3", "events")->schema;
  const Token token = test::make_partition_key(0).token;
  const topology::TabletPointer tablet =
      second.get_shard(0).view.get_snapshot()->find_tablet(table.id, token);
  for (const topology::ReplicaLocation& location : tablet->replicas) {
    const auto replica = second.get_shard(location).storage->find_replica(location.incarnation, token);
    ASSERT_NE(replica, nullptr);
    const ReadCommand command{.table = table.id, .first_token = token, .last_token = token};
    const ReadResult result = require(second.run_on_shard(
        second.get_shard(location), [&](server::Shard&) { return replica->read(command); }));
    EXPECT_EQ(result.partitions.size(), 1) << "node " << second.get_node_index(location.node);
  }
}

class StandbyWithFaults : public Standby, public testing::WithParamInterface<std::uint64_t> {
 protected:
  StandbyWithFaults() : Standby(GetParam(), 4) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, StandbyWithFaults, testing::Values(1, 2, 3, 4));

// Each round crashes another node, one of which leads, at a random time of the replay.
TEST_P(StandbyWithFaults, HasEveryWriteAfterCrashesAndSplits) {
  Random random(GetParam());
  start_standby();
  const TableId table = second.get_shard(0).view.get_snapshot()->find_table("test_rf3", "events")->schema.id;
  for (const auto& [round, statements] : std::views::enumerate(keyspace_history)) {
    run_statements(primary, statements);
    primary.write_new_rows(300, 100);
    primary.run_until_archived();
    second.begin_split(table, second.list_tablets(table).at(2 * round).range);
    const std::size_t step_count = second.count_hits("backup.standby_step_started");
    copy_new_objects();
    second.run_until([&] { return second.count_hits("backup.standby_step_started") > step_count; },
                     "the replay has started");
    second.get_simulation().run_for(std::chrono::microseconds(random() % 100'000));
    const std::size_t node_index = (GetParam() + round) % 4;
    second.crash_node(node_index);
    second.get_simulation().run_for(20s);
    second.restart_node(node_index);
    wait_for_replay();
    EXPECT_EQ(dump_keyspace(second), dump_keyspace(primary));
  }
  EXPECT_EQ(promote().state, StandbyState::promoted);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

}  // namespace
}  // namespace tabletdb::backup
