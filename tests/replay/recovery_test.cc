// Restores to a point in time.
#include "tests/replay/replay_fixture.h"

namespace tabletdb::backup {
namespace {

class Recovery : public ReplayFixture {};

TEST_F(Recovery, UndoesADeletionAndADropInTheLiveCluster) {
  primary.write_new_rows(50, 100);
  const WallTime before_deletion = pause_primary();
  require(primary.run([&](server::Shard& shard) {
    return test::write_partition(shard, primary.schema, make_partition_deletion(7, primary.get_wall_time()));
  }));
  const WallTime before_drop = pause_primary();
  run_statements(primary, {"DROP TABLE test_rf3.events"});
  primary.run_until_archived();

  primary.expect_complete(
      require(start_recovery(primary, before_deletion, {.target_keyspace = "restored"})).id);
  EXPECT_TRUE(primary.read_table("restored", "events") == primary.rows);
  const StartRestoreRequest one_partition{.target_table = "one", .partitions = {R"({"key": 7})"}};
  primary.expect_complete(require(start_recovery(primary, before_deletion, one_partition)).id);
  EXPECT_TRUE(primary.read_table("test_rf3", "one") == (RowMap{{{7, 0}, primary.rows.at({7, 0})}}));

  primary.expect_complete(require(start_recovery(primary, before_drop)).id);
  primary.rows.erase({7, 0});
  EXPECT_TRUE(primary.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(Recovery, RestoresTheLatestTimeAsSoonAsTheFirstBaseBackupIsComplete) {
  ASSERT_LT(primary.get_status().progress.watermark_time, primary.list_bases().at(0).end_time);
  primary.expect_complete(require(start_recovery(primary, std::nullopt, {.target_keyspace = "restored"})).id);
}

TEST_F(Recovery, FailsAndFreesItsSpaceIfTheReplayedWritesDoNotFit) {
  for (int count = 0; count < 36; ++count) {
    primary.write_new_rows(20, 50'000);
    primary.run_for(500ms);
  }
  const WallTime time = pause_primary();
  primary.run_until_archived();
  const BackupId restore = require(start_recovery(primary, time, {.target_keyspace = "restored"})).id;
  const JobStatus status = primary.run_until_job(restore, &JobStatus::is_finished, 2min);
  EXPECT_EQ(status.state, JobState::failed);
  EXPECT_THAT(status.message, HasSubstr("do not fit"));
  primary.run_for(10s);
  primary.write_new_rows(20, 50'000);
}

TEST_F(Recovery, HasTheSchemaAndTheRowsOfEachTime) {
  std::map<WallTime, std::map<std::string, Bytes>> dumps;
  for (const auto& statements : keyspace_history | std::views::take(3)) {
    run_statements(primary, statements);
    dumps[pause_primary()] = dump_keyspace(primary);
  }
  run_statements(primary, keyspace_history.back());
  ship_store();
  for (const auto& [time, dump] : dumps) {
    second.expect_complete(require(start_recovery(second, time, {.keyspace = "k"})).id);
    EXPECT_EQ(dump_keyspace(second), dump);
    run_statements(second, {"DROP KEYSPACE k"});
  }
  EXPECT_THAT(get_error_message(start_recovery(second, std::nullopt, {.keyspace = "k"})),
              HasSubstr("has no keyspace 'k'"));
}

TEST_F(Recovery, AltersTheTablesOfItsBaseBackup) {
  run_statements(primary, keyspace_history[0]);
  primary.write_new_rows(20, 100);
  create_gap();
  run_statements(primary, keyspace_history[1]);
  primary.write_new_rows(20, 100);
  ship_store();
  second.expect_complete(require(start_recovery(second, std::nullopt)).id);
  EXPECT_EQ(dump_keyspace(second), dump_keyspace(primary));
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(Recovery, HasALoggedBatchWholeOrNotAtAll) {
  const WallTime start = pause_primary();
  const RowMap batch = generate_rows(0, 20, 16);
  primary.write_logged_batch(primary.schema, batch);
  const TimeInterval interval{start, ship_store()};
  std::set<WallTime> arrival_times;
  for (const SegmentInfo& info : primary.plan_replay(interval).segments) {
    const Bytes segment =
        primary.use_store([&](ObjectStore& store) { return read_segment(store, info, {}); });
    for (const BytesView frame : require(split_segment(segment))) {
      const Bytes block = require(decompress_block(frame));
      for (const ArchivedWrite& write : require(parse_block(block))) {
        arrival_times.insert(write.arrival_time);
      }
    }
  }
  ASSERT_GT(arrival_times.size(), 2);
  const WallTime first_arrival = *arrival_times.begin();
  second.expect_complete(require(start_recovery(second, first_arrival - 1us, {.target_keyspace = "no"})).id);
  EXPECT_EQ(second.read_table("no", "events").size(), 0);
  second.expect_complete(require(start_recovery(second, first_arrival, {.target_keyspace = "all"})).id);
  EXPECT_TRUE(second.read_table("all", "events") == batch);
}

TEST_F(Recovery, AppliesOneOfTheCopiesOfAWrite) {
  primary.write_new_rows(500, 100);
  ship_store();
  second.expect_complete(require(start_recovery(second, std::nullopt)).id);
  std::uint64_t request_count = 0;
  for (server::Shard* shard : second.list_serving_shards()) {
    const auto load = second.run_on_shard(*shard, [](server::Shard& local) {
      return local.rpc->call(local.rpc->get_local_address(), messages::LoadRequest{});
    });
    for (const messages::ReplicaLoad& replica : load.value().replicas) {
      request_count += replica.request_count;
    }
  }
  EXPECT_GE(request_count, 2 * 500);
  EXPECT_LE(request_count, 3 * 500);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

// The leader can see a new column later than a replica gets a write to it.
TEST_F(Recovery, SkipsAColumnThatTheSchemaOfTheCutLacks) {
  const TableSchema target = second.create_table("events", 3, 1);
  second.update_cluster([](topology::ClusterRecord& cluster) { cluster.standby.emplace(); });
  Partition partition = test::make_row_write(primary.schema, 1, 0, "kept", 1);
  Cell later_cell = partition.rows.at(0).cells.at(0);
  later_cell.column = ColumnId{target.next_column_id};
  later_cell.value = "written after the cut";
  partition.rows[0].cells.push_back(later_cell);
  BlockBuilder block;
  block.add_write({.table = primary.schema.id, .partition = encode(partition)});
  const ReplayScope scope{.tables = {{primary.schema.id, {target.id, target.next_column_id}}}};
  require(second.call_operator(ReplayWritesRequest{scope, block.take_block()}));
  require(second.call_operator(PromoteRequest{}));
  run_statements(second, {"ALTER TABLE test_rf3.events ADD added text"});
  EXPECT_THAT(try_statement(second, "SELECT * FROM test_rf3.events").value(),
              testing::AllOf(HasSubstr("kept"), Not(HasSubstr(later_cell.value))));
}

TEST_F(Recovery, NeverTakesTheHistoryOfAnotherClusterByAccident) {
  primary.write_new_rows(10, 100);
  ship_store();
  const StreamInfo other{StreamId{1, 1}, ClusterId{1, 1}, primary.start_time};
  const BaseBackup own_base = primary.list_bases().at(0);
  BaseBackup other_base = own_base;
  other_base.end_time += 1s;
  primary.use_store([&](ObjectStore& store) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(
        co_await write_archive_object(store, fmt::format("{}/other", streams_directory), other, {}));
    co_return co_await write_archive_object(store, get_stream_directory(other.id, "bases") + "/other",
                                            other_base, {});
  });
  copy_new_objects();
  EXPECT_THAT(get_error_message(start_recovery(second, std::nullopt)), HasSubstr("several clusters"));
  primary.expect_complete(require(start_recovery(primary, std::nullopt, {.target_keyspace = "own"})).id);
  EXPECT_TRUE(primary.read_table("own", "events") == primary.rows);
}

// Otherwise a replay could have an accepted write, and its base backup lack the tombstone that hides it.
TEST_F(Recovery, SourcePurgesATombstoneOnlyLongAfterItRefusesTheWritesThatItHides) {
  run_statements(primary, {"ALTER TABLE test_rf3.events WITH gc_grace_seconds = 600"});
  std::vector<topology::TabletRecord> history;
  for (int minute = 0; minute < 45; ++minute) {
    history.push_back(primary.list_tablets(primary.schema.id).front());
    primary.run_for(1min);
  }
  for (const auto& [earlier, later] : std::views::zip(history, history | std::views::drop(9))) {
    EXPECT_LE(later.purge_horizon, earlier.next_purge_horizon);
  }
  EXPECT_GT(history.back().purge_horizon, primary.start_time);
}

TEST_F(Recovery, SkipsAHiddenWriteWhoseTombstoneALateCaptureLacks) {
  run_statements(primary, {keyspace_history[0][0],
                           "CREATE TABLE k.t (p int PRIMARY KEY, v text) WITH gc_grace_seconds = 60 AND "
                           "tablets = {'initial_count': 1}"});
  const auto insert_row = [timestamp = pause_primary().time_since_epoch().count()](int key,
                                                                                   std::string_view value) {
    return fmt::format("INSERT INTO k.t (p, v) VALUES ({}, '{}') USING TIMESTAMP {}", key, value, timestamp);
  };
  run_statements(primary, {"DELETE FROM k.t WHERE p = 1"});
  primary.run_for(2 * max_arrival_spread);  // Or the deletion would be replayed too.
  primary.hold_everywhere("backup.capture_flushed");
  const BackupId base = primary.start_backup();
  run_statements(primary,
                 {insert_row(1, "hidden"), fmt::format("BEGIN BATCH {}; {}; APPLY BATCH",
                                                       insert_row(1, "hidden"), insert_row(2, "early"))});
  primary.run_for(22min);
  primary.flush_all_replicas();
  const topology::TabletRecord tablet =
      primary.list_tablets(primary.get_shard(0).view.get_snapshot()->find_table("k", "t")->schema.id).at(0);
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    primary.compact_replica(tablet, slot);
  }
  ASSERT_FALSE(try_statement(primary, insert_row(1, "hidden")));
  primary.release_everywhere("backup.capture_flushed");
  primary.expect_complete(base);
  run_statements(primary, {insert_row(3, "late")});
  primary.run_for(5s);
  ship_store();
  second.expect_complete(require(start_recovery(second, std::nullopt, {.backup = base})).id);
  EXPECT_THAT(try_statement(second, "SELECT v FROM k.t").value(),
              testing::AllOf(HasSubstr("early"), HasSubstr("late"), Not(HasSubstr("hidden"))));
}

TEST_F(Recovery, RefusesATimeThatItLacksAndNamesThoseThatItHas) {
  EXPECT_THAT(get_error_message(start_recovery(second, std::nullopt)), HasSubstr("no continuous backup"));
  primary.write_new_rows(10, 100);
  const WallTime before_gap = pause_primary();
  const RowMap rows_before_gap = primary.rows;
  create_gap();
  const WallTime watermark = ship_store();
  const std::vector<BaseBackup> bases = primary.list_bases();
  ASSERT_EQ(bases.size(), 2);
  const auto names_interval_of = [](const BaseBackup& base) {
    return HasSubstr("the times from " + format_wall_time(base.end_time));
  };
  EXPECT_THAT(get_error_message(start_recovery(second, bases[0].end_time - 1us)),
              names_interval_of(bases[0]));
  EXPECT_THAT(
      get_error_message(start_recovery(second, bases[1].end_time - 1us)),
      testing::AllOf(HasSubstr("has a gap"), names_interval_of(bases[0]), names_interval_of(bases[1])));
  EXPECT_THAT(get_error_message(start_recovery(second, watermark + 1h)),
              testing::AllOf(HasSubstr("ends at"), names_interval_of(bases[1])));
  second.expect_complete(require(start_recovery(second, before_gap)).id);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == rows_before_gap);
}

// Damages the segments that `node_count` nodes have uploaded.
void damage_segments(archive::ArchiveCluster& cluster, std::size_t node_count) {
  const TimeInterval interval{cluster.start_time, cluster.run_until_archived()};
  for (const SegmentInfo& segment : cluster.plan_replay(interval).segments) {
    for (std::size_t index = 0; index < node_count; ++index) {
      if (segment.key.contains(fmt::to_string(cluster.get_node_id(index)))) {
        cluster.use_store([&](ObjectStore& store) {
          return store.put_whole_object(segment.key, Bytes(segment.size_bytes, 'x'), {});
        });
      }
    }
  }
}

TEST_F(Recovery, UsesTheOtherCopiesOfADamagedSegment) {
  primary.write_new_rows(10, 100);
  damage_segments(primary, 1);
  ship_store();
  second.expect_complete(require(start_recovery(second, std::nullopt)).id);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
  EXPECT_EQ(second.verify_backup(primary.list_bases().at(0).id).state, JobState::complete);
}

TEST_F(Recovery, DoesNotSkipADamagedSegmentBesideAHole) {
  primary.write_new_rows(10, 100);
  primary.restart_node(2);
  damage_segments(primary, 1);
  ship_store();
  EXPECT_EQ(second.run_until_finished(require(start_recovery(second, std::nullopt)).id).state,
            JobState::failed);
}

TEST_F(Recovery, FailsAndDropsItsTablesIfASegmentIsCorrupt) {
  primary.write_new_rows(10, 100);
  damage_segments(primary, 2);
  ship_store();
  const JobStatus verification = second.verify_backup(primary.list_bases().at(0).id);
  EXPECT_EQ(verification.state, JobState::failed);
  EXPECT_THAT(verification.message, HasSubstr("/segments-"));
  const JobStatus job = second.run_until_finished(require(start_recovery(second, std::nullopt)).id);
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr("/segments-"));
  EXPECT_FALSE(try_statement(second, "SELECT * FROM test_rf3.events"));
}

class LostObjects : public Recovery {
 protected:
  LostObjects() {
    primary.write_for(10s);
    const WallTime time = primary.get_wall_time();
    primary.write_for(10s);
    primary.run_until_archived();
    for (const std::string& key : list_keys("/checkpoints-")) {
      if (parse_checkpoint_key(key).value().interval.contains(time)) {
        checkpoint_keys.push_back(key);
      }
    }
  }

  std::vector<std::string> list_keys(std::string_view part) {
    std::vector<std::string> keys;
    for (const std::string& path : primary.get_store_disk().list_files(test_location)) {
      if (path.contains(part)) {
        keys.push_back(path.substr(test_location.size() + 1));
      }
    }
    return keys;
  }
  void delete_objects(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      primary.use_store([&](ObjectStore& store) { return store.delete_object(key, {}); });
    }
  }
  void expect_complete_restore() {
    ship_store();
    second.expect_complete(require(start_recovery(second, std::nullopt)).id);
    EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
  }

  const BackupId base = primary.list_bases().at(0).id;
  std::vector<std::string> checkpoint_keys;  // Of one time.
};

TEST_F(LostObjects, OneMissingCheckpointLosesNoWrite) {
  delete_objects({checkpoint_keys.at(0)});
  expect_complete_restore();
  EXPECT_EQ(second.verify_backup(base).state, JobState::complete);
}

TEST_F(LostObjects, OneMissingEntryOfAnHourLosesNoWrite) {
  delete_objects({std::ranges::min(list_keys("/hours/"))});
  copy_new_objects();
  second.expect_complete(require(start_recovery(second, std::nullopt)).id);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(LostObjects, OneDamagedCheckpointAndSchemaLoseNoWrite) {
  primary.get_store_disk().flip_bit(test_location + "/" + std::ranges::min(checkpoint_keys), 20);
  primary.get_store_disk().flip_bit(test_location + "/" + std::ranges::min(list_keys("/schemas/")), 20);
  expect_complete_restore();
  EXPECT_EQ(second.verify_backup(base).state, JobState::complete);
}

TEST_F(LostObjects, BothCopiesOfACheckpointFailTheVerificationAndStartABaseBackup) {
  delete_objects(checkpoint_keys);
  const JobStatus verification = primary.verify_backup(base);
  EXPECT_EQ(verification.state, JobState::failed);
  EXPECT_THAT(verification.message, HasSubstr("has lost the checkpoints"));
  primary.run_for(90s);
  EXPECT_EQ(primary.get_status().progress.last_gap_cause, "the store has lost checkpoints");
  EXPECT_GT(primary.get_status().progress.earliest_restore_time, primary.start_time);
  expect_complete_restore();
}

TEST_F(LostObjects, TheEntriesOfTheStreamAndOfItsHourAreStoredAgain) {
  delete_objects(list_keys("/hours/"));
  delete_objects(list_keys("/streams/"));
  primary.run_for(90s);
  primary.write_new_rows(10, 100);
  expect_complete_restore();
}

TEST_F(Recovery, ContinuesAfterACrashOfTheLeader) {
  for (int step = 0; step < 3; ++step) {
    primary.write_new_rows(200, 100);
    primary.run_for(max_replay_step);
  }
  ship_store();
  second.hold_everywhere("backup.replay_step_applied");
  const BackupId job = require(start_recovery(second, std::nullopt)).id;
  const std::size_t first_leader = second.run_until_held("backup.replay_step_applied");
  second.crash_node(first_leader);
  second.release_everywhere("backup.replay_step_applied");
  second.get_simulation().run_for(20s);
  second.restart_node(first_leader);
  second.expect_complete(job);
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

TEST_F(Recovery, IgnoresTheDamagedEntriesOfAnEarlierStream) {
  require(primary.call_operator(archive::DisableRequest{}));
  require(primary.call_operator(archive::EnableRequest{test_location}));
  primary.run_until_restorable();
  primary.write_new_rows(20, 100);
  ship_store();
  for (const std::string& path :
       {fmt::format("{}/{}/{}", test_location, get_stream_directory(primary.stream, "bases"),
                    primary.list_bases().at(0).id),
        fmt::format("{}/{}/{}", test_location, streams_directory, primary.stream)}) {
    second.get_store_disk().flip_bit(path, 20);
    second.expect_complete(require(start_recovery(second, std::nullopt)).id);
    EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
    run_statements(second, {"DROP KEYSPACE test_rf3"});
  }
}

TEST_F(Recovery, TakesTheLaterOfTwoStreamsThatHaveEnded) {
  primary.run_until_archived();
  primary.set_store_down(true);
  require(primary.call_operator(archive::DisableRequest{}));
  primary.set_store_down(false);
  primary.write_new_rows(20, 100);
  require(primary.call_operator(archive::EnableRequest{test_location}));
  primary.run_until_restorable();
  ship_store();
  require(primary.call_operator(archive::DisableRequest{}));
  copy_new_objects();
  EXPECT_THAT(second.expect_complete(require(start_recovery(second, std::nullopt)).id).message,
              HasSubstr("was disabled"));
  EXPECT_TRUE(second.read_table("test_rf3", "events") == primary.rows);
}

}  // namespace
}  // namespace tabletdb::backup
