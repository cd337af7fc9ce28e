// What a promotion accepts as evidence that the standby has every write.
#include "tests/replay/standby_fixture.h"

namespace tabletdb::backup {
namespace {

class Promotion : public Standby {
 protected:
  void stop_primary_nodes(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      primary.stop_node(index);
    }
    copy_new_objects();
  }
  void expect_refusal(const std::string& cause, const std::function<void()>& step = [] {}) {
    const StandbyRecord record = promote({}, step);
    EXPECT_EQ(record.state, StandbyState::following);
    EXPECT_THAT(record.message, HasSubstr(cause));
    EXPECT_FALSE(try_statement(second, insert));
  }
  // Bypasses the check of the CQL server.
  bool try_write_through(std::size_t node_index) {
    const RowMap rows = generate_rows(std::ssize(primary.rows), 1, 100);
    const auto result = primary.run_on_shard(primary.get_shard(node_index), [&](server::Shard& shard) {
      return test::write_row(shard, primary.schema, rows.begin()->first.first, 0, rows.begin()->second);
    });
    if (result) {
      primary.rows.insert_range(rows);
    }
    return result.has_value();
  }
  void restart_primary_nodes() {
    for (std::size_t index = 0; index < 3; ++index) {
      primary.begin_restart_node(index);
    }
    primary.run_until([&] { return primary.list_serving_shards().size() == 6; }, "all nodes serve");
  }
};

class PromotionAfterNodeLoss : public Promotion, public testing::WithParamInterface<std::size_t> {};

// One of the nodes leads.
INSTANTIATE_TEST_SUITE_P(Nodes, PromotionAfterNodeLoss, testing::Values(0, 1, 2));

TEST_P(PromotionAfterNodeLoss, WaitsForTheNextLeaderOfThePrimary) {
  start_standby();
  wait_for_replay();
  second.get_simulation().run_for(5s);
  primary.crash_node(GetParam());
  primary.write_new_rows(20, 100);
  expect_lossless_promotion();
}

TEST_F(Promotion, DoesNotTakeTheSilenceBeforeTheFirstRestoreAsEvidence) {
  ship_store();
  second.get_simulation().run_for(2min);
  second.expect_complete(require(try_start_standby()).id);
  primary.write_new_rows(20, 100);
  expect_lossless_promotion();
}

TEST_F(Promotion, DoesNotDependOnTheClockOfTheStandby) {
  start_standby();
  primary.run_for(1min);
  primary.write_new_rows(20, 100);
  copy_new_objects();
  expect_lossless_promotion();
}

TEST_F(Promotion, DoesNotReuseTheEvidenceOfAnEarlierPromotion) {
  start_standby();
  set_store_read_only(true);  // So the primary is not fenced.
  const StandbyRecord record = promote();
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, testing::StartsWith("the old primary is not fenced"));
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
  set_store_read_only(false);
  run_statements(second, {"DROP KEYSPACE test_rf3"});
  second.expect_complete(require(try_start_standby()).id);
  primary.write_new_rows(20, 100);
  expect_lossless_promotion();
}

TEST_F(Promotion, WaitsForTheBacklogAfterAnOutageOfTheStore) {
  start_standby();
  primary.set_store_down(true);
  second.set_store_down(true);
  primary.write_for(150s);
  second.get_simulation().run_for(150s);
  primary.set_store_down(false);
  second.set_store_down(false);
  expect_lossless_promotion();
}

TEST_F(Promotion, AfterTheLossOfThePrimaryMustAcceptTheLossOfData) {
  start_standby();
  primary.write_new_rows(20, 100);
  const WallTime watermark = primary.run_until_archived();
  for (std::size_t index = 0; index < primary.get_node_count(); ++index) {
    primary.crash_node(index);
  }
  expect_refusal("no evidence");
  EXPECT_GE(find_record()->replayed_time, watermark);

  const TimePoint start_time = second.get_time();
  const StandbyRecord record = promote({.accepts_data_loss = true});
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, HasSubstr("no evidence"));
  EXPECT_LT(second.get_time() - start_time, 5s);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(Promotion, DoesNotResumeAfterARefusal) {
  start_standby();
  primary.set_store_down(true);
  expect_refusal("no evidence");
  primary.set_store_down(false);
  for (int count = 0; count < 4; ++count) {
    wait_for_replay();
  }
  EXPECT_EQ(find_record()->state, StandbyState::following);
  expect_lossless_promotion();
}

TEST_F(Promotion, IsRefusedWhileThePrimaryTakesWrites) {
  start_standby();
  expect_refusal("still takes writes", [this] { primary.write_new_rows(1, 100); });
  primary.write_logged_batch(primary.schema, primary.rows);
  expect_lossless_promotion();
}

TEST_F(Promotion, IsRefusedWhileThePrimaryTakesAWriteEveryEightSeconds) {
  start_standby();
  for (int phase = 0; phase < 8; ++phase) {
    primary.write_new_rows(1, 100);
    expect_refusal("still takes writes", [this, second_count = phase]() mutable {
      if (++second_count % 8 == 0) {
        primary.write_new_rows(1, 100);
      }
    });
  }
}

TEST_F(Promotion, DoesNotTakeRepairsForClients) {
  start_standby();
  const Partition deletion = make_partition_deletion(-1, primary.get_wall_time());
  const auto write_repair = [&](server::Shard& shard) {
    return shard.coordinator->write_once(
        shard.view.get_snapshot()->find_tablet(primary.schema.id, deletion.key.token), deletion,
        messages::WriteOrigin::repair, primary.get_time() + 5s);
  };
  EXPECT_EQ(promote({}, [&] { EXPECT_TRUE(primary.run(write_repair)); }).state, StandbyState::promoted);
}

// A node of the previous release takes each poll for a new command, and leaves the message.
TEST_F(Promotion, StaysRefusedIfAPollStartsItAgain) {
  start_standby();
  expect_refusal("still takes writes", [this] { primary.write_new_rows(1, 100); });
  second.update_cluster(
      [](topology::ClusterRecord& cluster) { cluster.standby->state = StandbyState::promoting; });
  second.get_simulation().run_for(3s);
  EXPECT_EQ(find_record()->state, StandbyState::following);
  EXPECT_THAT(find_record()->message, testing::StartsWith("the promotion was refused"));
}

TEST_F(Promotion, HasTheLastWritesAndTablesOfAStoppedPrimary) {
  start_standby();
  run_statements(primary, keyspace_history[0]);
  const auto dump = dump_keyspace(primary);
  primary.write_new_rows(20, 100);
  stop_primary_nodes(3);
  expect_lossless_promotion();
  EXPECT_EQ(dump_keyspace(second), dump);
}

TEST_F(Promotion, AcceptsTheShutdownOfAPrimaryThatHadLostANode) {
  start_standby();
  primary.crash_node(2);
  primary.write_for(40s);
  stop_primary_nodes(2);
  expect_lossless_promotion();
}

TEST_F(Promotion, DoesNotAcceptAShutdownThatAStartHasFollowed) {
  start_standby();
  stop_primary_nodes(3);
  restart_primary_nodes();
  primary.write_for(500ms);
  for (std::size_t index = 0; index < 3; ++index) {
    primary.crash_node(index);
  }
  copy_new_objects();
  expect_refusal("no evidence");
}

TEST_F(Promotion, ByForceEndsTheStepOfTheReplay) {
  start_standby();
  wait_for_replay();
  primary.write_new_rows(20, 100);
  primary.run_until_archived();
  copy_new_objects();
  bool has_failed = false;
  second.get_store_disk().set_fault_hook([&](std::string_view, const std::string& path) {
    has_failed |= path.contains("/segments-");
    return path.contains("/segments-") ? make_error(ErrorCode::io, "injected outage") : Result<>();
  });
  second.run_until([&] { return has_failed; }, "a step reads a segment");
  EXPECT_EQ(promote({.is_forced = true}).state, StandbyState::promoted);
  second.set_store_down(false);
  second.get_simulation().run_for(30s);
  EXPECT_EQ(second.read_table("test_rf3", "events").size(), 0);
}

// As a shard receives it that was paused during the promotion.
TEST_F(Promotion, RefusesTheLateRequestsOfAStep) {
  start_standby();
  promote({.is_forced = true});
  const TableSchema table = second.get_shard(0).view.get_snapshot()->find_table("test_rf3", "events")->schema;
  const Bytes partition = encode(test::make_row_write(table, 1, 0, "late", 1));
  BlockBuilder block;
  block.add_write({.table = primary.schema.id, .partition = partition});
  const ReplayScope scope{.tables = {{primary.schema.id, {table.id, table.next_column_id}}}};
  EXPECT_THAT(get_error_message(second.call_operator(ReplayWritesRequest{scope, block.take_block()})),
              HasSubstr("has been promoted"));
  EXPECT_EQ(second.read_table("test_rf3", "events").size(), 0);
}

TEST_F(Promotion, DoesNotAcceptTheStopOfOneNodeOfAClusterWithoutTables) {
  start_standby();
  run_statements(primary, {"DROP TABLE test_rf3.events"});
  primary.run_until_archived();
  primary.stop_node(2);
  EXPECT_FALSE(primary.get_store_disk().has_file(test_location + "/" + get_shutdown_key(primary.stream)));
}

TEST_F(Promotion, DoesNotAcceptAShutdownThatCheckpointsHaveFollowed) {
  start_standby();
  const StreamShutdown shutdown{primary.get_wall_time()};
  primary.use_store([&](ObjectStore& store) {
    return write_archive_object(store, get_shutdown_key(primary.stream), shutdown, {});
  });
  wait_for_replay();
  primary.write_new_rows(20, 100);
  expect_lossless_promotion();
}

TEST_F(Promotion, FencesThePrimaryUntilItsContinuousBackupIsDisabled) {
  start_standby();
  expect_lossless_promotion();
  for (const std::string_view statement : {insert, std::string_view("DROP TABLE test_rf3.events")}) {
    EXPECT_THAT(try_statement(primary, statement),
                cql::FailsWithCql(cql::CqlErrorCode::invalid, "is fenced"));
  }
  EXPECT_THAT(try_statement(primary, "SELECT * FROM test_rf3.events").value_or(""), HasSubstr("Stale read"));
  EXPECT_THAT(get_error_message(start_recovery(primary, std::nullopt, {.target_keyspace = "other"})),
              HasSubstr("is fenced"));
  primary.set_store_down(true);
  primary.restart_node(0);
  EXPECT_FALSE(try_statement(primary, insert));
  primary.set_store_down(false);
  require(primary.call_operator(archive::DisableRequest{}));
  primary.run_for(1s);
  EXPECT_TRUE(try_statement(primary, insert));
}

// The client resumes once the primary has been idle for long enough, and writes for as long as it can.
TEST_F(Promotion, HasTheWritesThatRaceWithTheFence) {
  start_standby();
  const std::string path = test_location + "/" + get_stream_directory(primary.stream, "stops/fence");
  const StandbyRecord record = promote({}, [&] {
    if (second.get_store_disk().has_file(path)) {
      try_write_through(0);
    }
  });
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_FALSE(try_write_through(0));
  EXPECT_FALSE(primary.rows.empty());
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(Promotion, FencesACoordinatorThatHasMissedTheFence) {
  start_standby();
  const auto set_cut = [this](bool is_cut) {
    for (const std::size_t index : {0, 1}) {
      primary.get_simulation().set_link_blocked(primary.get_host(2), primary.get_host(index), is_cut);
      primary.get_simulation().set_link_blocked(primary.get_host(index), primary.get_host(2), is_cut);
    }
  };
  primary.set_metadata_reachable(2, false);
  set_cut(true);
  expect_lossless_promotion();
  set_cut(false);
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_FALSE(try_write_through(2));
    primary.run_for(500ms);
  }
}

TEST_F(Promotion, FencesAStoppedPrimaryBeforeItsFirstWrite) {
  start_standby();
  stop_primary_nodes(3);
  expect_lossless_promotion();
  restart_primary_nodes();
  EXPECT_FALSE(try_write_through(0));
  EXPECT_THAT(try_statement(primary, "CREATE TABLE test_rf3.later (p int PRIMARY KEY)"),
              cql::FailsWithCql(cql::CqlErrorCode::invalid, "is fenced"));
  primary.run_for(30s);
  EXPECT_THAT(try_statement(primary, insert), cql::FailsWithCql(cql::CqlErrorCode::invalid, "is fenced"));
}

TEST_F(Promotion, DISABLED_FencesAStoppedPrimaryThatStartsWithoutTheStore) {
  start_standby();
  stop_primary_nodes(3);
  expect_lossless_promotion();
  primary.set_store_down(true);
  restart_primary_nodes();
  EXPECT_FALSE(try_write_through(0)) << "the old primary has acknowledged a write";
}

TEST_F(Promotion, FencesALostPrimaryThatReturns) {
  start_standby();
  for (std::size_t index = 0; index < 3; ++index) {
    primary.crash_node(index);
  }
  const StandbyRecord record = promote({.accepts_data_loss = true});
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, HasSubstr("not fenced until it reads the request"));
  restart_primary_nodes();
  EXPECT_FALSE(try_write_through(0));
}

TEST_F(Promotion, FencesAPrimaryThatHasLostItsEtcd) {
  start_standby();
  for (std::size_t index = 0; index < 3; ++index) {
    primary.set_metadata_reachable(index, false);
  }
  EXPECT_EQ(promote({.accepts_data_loss = true}).state, StandbyState::promoted);
  primary.run_for(11s);
  EXPECT_FALSE(try_write_through(0));
  EXPECT_THAT(try_statement(primary, "SELECT * FROM test_rf3.events").value_or(""), HasSubstr("Stale read"));
}

TEST_F(Promotion, DoesNotFenceAPrimaryThatTakesWrites) {
  start_standby();
  const StandbyRecord record =
      promote({.accepts_data_loss = true}, [this] { primary.write_new_rows(1, 100); });
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, HasSubstr("not fenced"));
  primary.run_for(10s);
  EXPECT_TRUE(try_statement(primary, insert));
}

TEST_F(Promotion, ByForceSaysThatItHasSetNoFence) {
  start_standby();
  EXPECT_THAT(promote({.is_forced = true}).message, HasSubstr("not fenced"));
}

TEST_F(Promotion, SaysThatAStandbyWithoutWriteAccessHasSetNoFence) {
  start_standby();
  set_store_read_only(true);
  expect_refusal("still takes writes", [this] { primary.write_new_rows(1, 100); });
  const StandbyRecord record = promote();
  EXPECT_EQ(record.state, StandbyState::promoted);
  EXPECT_THAT(record.message, testing::AllOf(HasSubstr("not fenced"), HasSubstr("read-only file system")));
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

}  // namespace
}  // namespace tabletdb::backup
