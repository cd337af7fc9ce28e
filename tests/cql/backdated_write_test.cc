// Writes that are older than purged tombstones or expired values, through CQL.
#include "repair/range_repair.h"
#include "repair/replica_pull.h"
#include "tests/cql/server_fixture.h"

namespace tabletdb::cql {
namespace {

class BackdatedWrite : public Server {
 protected:
  void create_table(std::string_view options, std::size_t tablet_count = 1) {
    run_statement(fmt::format(
        "CREATE TABLE k.b (p int, c int, s text STATIC, v text, PRIMARY KEY (p, c)) WITH {} AND tablets = "
        "{{'initial_count': {}}}",
        options, tablet_count));
    simulation.run_for(1s);
    table = cluster.get_shard(0).view.get_snapshot()->find_table("k", "b")->schema.id;
    old_timestamp = cluster.get_shard(0).coordinator->generate_timestamp();
    simulation.run_for(1s);
  }

  static std::string format_write(int key, Timestamp timestamp, std::string_view column = "v") {
    return fmt::format("UPDATE k.b USING TIMESTAMP {} SET {} = 'old' WHERE p = {}{}", timestamp, column, key,
                       column == "v" ? " AND c = 0" : "");
  }

  bool has_old_value(int key, std::string_view column = "v") {
    const CqlResult<Bytes> rows =
        client.run_query(fmt::format("SELECT {} FROM k.b WHERE p = {}", column, key));
    EXPECT_THAT(rows, SucceedsWithSuffix(""));
    return rows && rows->ends_with("old");
  }

  void repair_table() {
    simulation.run_for(2s);
    test::require(cluster.run([&](server::Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, table, {}, {});
    }));
    simulation.run_for(1s);
  }

  // Returns the number of files that are left.
  std::size_t compact_node(std::size_t node_index) {
    server::Shard& shard = cluster.get_shard(node_index);
    std::size_t file_count = 0;
    for (const auto& replica : shard.storage->list_replicas()) {
      if (replica->get_descriptor().table == table) {
        test::require(cluster.run_on_shard(shard, [&](server::Shard&) { return replica->flush({}); }));
        replica->get_compactions().request_major();
        simulation.run_for(1s);
        file_count += replica->get_file_count();
      }
    }
    return file_count;
  }

  std::size_t purge_table() {
    repair_table();
    return compact_node(0) + compact_node(1) + compact_node(2);
  }

  void delete_and_purge() {
    run_statement("DELETE FROM k.b WHERE p = 1");
    ASSERT_EQ(purge_table(), 0);
  }

  void delete_in_nanoseconds_on_last_slot(const topology::TabletRecord& tablet, PartitionKey key) {
    const Partition deletion{.key = std::move(key),
                             .deletion = {old_timestamp * 1000, convert_to_wall_seconds(old_timestamp)}};
    messages::WriteRequest request{
        .table = table, .token = deletion.key.token, .partition = encode(deletion)};
    test::require(cluster.run([&](server::Shard& shard) {
      return shard.coordinator->get_context().call_replica(tablet, 2, request,
                                                           shard.runtime.executor.get_deadline(5s));
    }));
  }

  void record_upgrade() {
    simulation.run_for(1s);
    const WallSeconds now = simulation.get_executor().get_wall_seconds();
    cluster.update_cluster([&](topology::ClusterRecord& record) { record.format.activation_time = now; });
    simulation.run_for(1s);
  }

  void expect_refusal(const std::string& statement) {
    EXPECT_THAT(client.run_query(statement), FailsWithCql(CqlErrorCode::invalid, "could bring back"))
        << statement;
  }

  void expect_old_write_is_refused() {
    expect_refusal(format_write(1, old_timestamp));
    EXPECT_FALSE(has_old_value(1));
  }

  TableId table;
  Timestamp old_timestamp = 0;
};

TEST_F(BackdatedWrite, IsRefusedAfterThePurgeOfItsDeletionAndAfterARestart) {
  create_table("gc_grace_seconds = 0");
  delete_and_purge();
  expect_old_write_is_refused();
  expect_refusal(format_write(1, old_timestamp, "s"));
  for (const std::size_t node_index : {1, 2}) {
    cluster.restart_node(node_index);
  }
  cluster.crash_node(0);
  simulation.run_for(5s);
  EXPECT_THAT(SimulatedClient(cluster, 1).run_query(format_write(1, old_timestamp)),
              FailsWithCql(CqlErrorCode::invalid, "could bring back"));
}

TEST_F(BackdatedWrite, PassesUnlessSomethingNewerWasPurgedAtItsToken) {
  create_table("gc_grace_seconds = 0");
  delete_and_purge();
  run_statement(format_write(2, old_timestamp));
  EXPECT_TRUE(has_old_value(2));
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", old_timestamp));
  run_statement(format_write(1, old_timestamp + 1'500'000));
  EXPECT_TRUE(has_old_value(1));
}

TEST_F(BackdatedWrite, AnImportIsCheckedOnceForEachRecordVersion) {
  create_table("gc_grace_seconds = 0");
  repair_table();
  for (int key = 0; key < 10; ++key) {
    run_statement(format_write(key, (old_timestamp / 2) - key));
    EXPECT_TRUE(has_old_value(key));
  }
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 0 AND c = 0");
  EXPECT_EQ(count_hits(0, "coordinator.backdated_write.checked"), 1);
}

TEST_F(BackdatedWrite, IsRefusedByReplicasThatCouldPurgeItsDeletion) {
  create_table("gc_grace_seconds = 0");
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = true; });
  run_statement("DELETE FROM k.b WHERE p = 1 AND c >= 0 AND c < 5");
  run_statement("DELETE s FROM k.b WHERE p = 1");
  repair_table();
  expect_old_write_is_refused();
  expect_refusal(format_write(1, old_timestamp, "s"));
  run_statement(
      fmt::format("UPDATE k.b USING TIMESTAMP {} SET v = 'old' WHERE p = 1 AND c = 5", old_timestamp));
  EXPECT_TRUE(has_old_value(1));
}

TEST_F(BackdatedWrite, IsHiddenWithinTheGracePeriod) {
  create_table("gc_grace_seconds = 3600");
  run_statement("DELETE FROM k.b WHERE p = 1");
  ASSERT_EQ(purge_table(), 3);
  run_statement(format_write(1, old_timestamp / 2));
  EXPECT_FALSE(has_old_value(1));
}

TEST_F(BackdatedWrite, ABatchWithARefusedPartWritesNothing) {
  create_table("gc_grace_seconds = 0");
  run_statement("BEGIN BATCH INSERT INTO k.t (p) VALUES (1); INSERT INTO k.t (p) VALUES (2); APPLY BATCH");
  delete_and_purge();
  for (const char* type : {"", "UNLOGGED"}) {
    expect_refusal(fmt::format("BEGIN {} BATCH {}; {}; APPLY BATCH", type, format_write(2, old_timestamp),
                               format_write(1, old_timestamp)));
  }
  simulation.run_for(30s);  // Includes a replay of the batch log.
  EXPECT_FALSE(has_old_value(1));
  EXPECT_FALSE(has_old_value(2));
}

TEST_F(BackdatedWrite, ALoggedBatchIsCheckedAgainAfterARepairHasOvertakenIt) {
  create_table("gc_grace_seconds = 5");
  run_statement("DELETE FROM k.b WHERE p = 1");
  SyncPoints& sync_points = cluster.get_shard(0).runtime.sync_points;
  sync_points.hold("batch.before_log");
  client.send_query(fmt::format("BEGIN BATCH USING TIMEOUT 1m {}; {}; APPLY BATCH",
                                format_write(2, old_timestamp), format_write(1, old_timestamp)));
  simulation.run_for(5s);
  ASSERT_EQ(sync_points.get_held_count("batch.before_log"), 1);
  ASSERT_EQ(purge_table(), 0);
  sync_points.release_all();
  EXPECT_THAT(client.receive_response(), FailsWithCql(CqlErrorCode::write_timeout, "could bring back"));
  simulation.run_for(30s);  // Includes a replay of the batch log.
  EXPECT_FALSE(has_old_value(1));
  EXPECT_FALSE(has_old_value(2));
}

TEST_F(BackdatedWrite, IsRefusedThroughANodeThatHasMissedTheRepair) {
  create_table("gc_grace_seconds = 0");
  run_statement("BEGIN BATCH INSERT INTO k.t (p) VALUES (1); INSERT INTO k.t (p) VALUES (2); APPLY BATCH");
  const std::array<std::size_t, 2> stale_nodes{cluster.add_node(), cluster.add_node()};
  simulation.run_for(1s);
  for (const std::size_t node_index : stale_nodes) {
    cluster.set_metadata_reachable(node_index, false);
  }
  delete_and_purge();
  const std::array statements{format_write(1, old_timestamp),
                              fmt::format("BEGIN BATCH INSERT INTO k.t (p) VALUES (3); {}; APPLY BATCH",
                                          format_write(1, old_timestamp))};
  for (const auto& [node_index, statement] : std::views::zip(stale_nodes, statements)) {
    EXPECT_THAT(SimulatedClient(cluster, node_index).run_query(statement),
                FailsWithCql(CqlErrorCode::invalid, "could bring back"));
  }
  simulation.run_for(30s);
  EXPECT_FALSE(has_old_value(1));
}

TEST_F(BackdatedWrite, VersionNumbersKeepTheirTombstones) {
  create_table("gc_grace_seconds = 0");
  for (int key = 0; key < 100; ++key) {
    run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP 7 WHERE p = {}", key));
  }
  ASSERT_EQ(purge_table(), 3);
  for (int key = 90; key < 110; ++key) {
    run_statement(format_write(key, 1));
    EXPECT_EQ(has_old_value(key), key >= 100) << key;
  }
}

TEST_F(BackdatedWrite, NanosecondTimestampsArePurgedAndChecked) {
  create_table("gc_grace_seconds = 0");
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", (old_timestamp + 1) * 1000));
  ASSERT_EQ(purge_table(), 0);
  expect_refusal(format_write(1, old_timestamp * 1000));
  run_statement(format_write(1, (old_timestamp + 2) * 1000));
  EXPECT_TRUE(has_old_value(1));
}

// The replicas keep the lifetime horizon that they computed with the shorter grace period.
TEST_F(BackdatedWrite, IsRefusedAfterTheGracePeriodWasRaised) {
  create_table("gc_grace_seconds = 3 AND default_time_to_live = 2");
  run_statement("DELETE FROM k.b WHERE p = 1");
  simulation.run_for(8s);
  run_statement("UPDATE k.b USING TTL 0 SET v = 'new' WHERE p = 2 AND c = 0");
  run_statement("ALTER TABLE k.b WITH gc_grace_seconds = 864000");
  expect_refusal(fmt::format("UPDATE k.b USING TTL 0 AND TIMESTAMP {} SET v = 'old' WHERE p = 1 AND c = 0",
                             old_timestamp));

  // A later deletion has the new grace period.
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 3", old_timestamp));
  simulation.run_for(8s);
  run_statement(format_write(3, old_timestamp));
  EXPECT_FALSE(has_old_value(3));
}

TEST_F(BackdatedWrite, ATableWithADefaultTtlKeepsTheTombstonesOfVersionNumbers) {
  create_table("gc_grace_seconds = 0 AND default_time_to_live = 600");
  run_statement("DELETE FROM k.b USING TIMESTAMP 10 WHERE p = 1");
  simulation.run_for(4s);
  run_statement(format_write(2, 5));
  ASSERT_EQ(purge_table(), 3);
  run_statement(format_write(1, 5));
  EXPECT_FALSE(has_old_value(1));
}

TEST_F(BackdatedWrite, ADeletionInSecondsOrMillisecondsIsPurgedOnlyOnceItsTimeHasPassed) {
  for (const Timestamp divisor : {Timestamp{1'000}, Timestamp{1'000'000}}) {
    for (const std::string_view options : {"", " AND default_time_to_live = 5"}) {
      create_table(fmt::format("gc_grace_seconds = 0{}", options));
      const Timestamp future_timestamp = (old_timestamp + 60'000'000) / divisor;
      run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", future_timestamp));
      EXPECT_EQ(purge_table(), 3) << divisor << options;
      simulation.run_for(60s);
      EXPECT_EQ(purge_table(), 0) << divisor << options;
      run_statement("DROP TABLE k.b");
    }
  }
}

// Node 0 has purged the deletion, and the others would hide the write.
TEST_F(BackdatedWrite, ACurrentWriteBelowAPurgeableNanosecondDeletionIsRefused) {
  create_table("gc_grace_seconds = 0");
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = true; });
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", old_timestamp * 1000));
  repair_table();
  const std::string write = "UPDATE k.b SET v = 'old' WHERE p = 1 AND c = 0";
  EXPECT_THAT(client.run_query(write), FailsWithCql(CqlErrorCode::invalid, "in nanoseconds"));
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = false; });
  ASSERT_EQ(purge_table(), 0);
  for (const std::size_t node_index : {1, 2}) {
    cluster.restart_node(node_index);
  }
  simulation.run_for(5s);
  EXPECT_THAT(client.run_query(write), FailsWithCql(CqlErrorCode::invalid, "in nanoseconds"));
  EXPECT_FALSE(has_old_value(1));
  run_statement("UPDATE k.b SET v = 'old' WHERE p = 2 AND c = 0");
  EXPECT_TRUE(has_old_value(2));
}

TEST_F(BackdatedWrite, ATabletWithOtherUnitsKeepsItsNanosecondDeletions) {
  create_table("gc_grace_seconds = 0");
  run_statement("UPDATE k.b SET v = 'old' WHERE p = 2 AND c = 0");
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", old_timestamp * 1000));
  ASSERT_EQ(purge_table(), 3);
  run_statement("UPDATE k.b SET v = 'old' WHERE p = 1 AND c = 0");
  EXPECT_FALSE(has_old_value(1));
  EXPECT_EQ(count_hits(0, "coordinator.backdated_write.checked"), 0);
}

// The state is dropped as a whole file, or by a rewrite of a file that has rows too.
TEST_F(BackdatedWrite, PurgedPaxosStateRefusesNoWrite) {
  for (const bool has_rows : {false, true}) {
    create_table("gc_grace_seconds = 0");
    if (has_rows) {
      run_statement(format_write(0, 1));
    }
    run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0 IF EXISTS");
    ASSERT_EQ(purge_table(), has_rows ? 3 : 0);
    run_statement(format_write(1, 2));
    EXPECT_TRUE(has_old_value(1));
    run_statement("DROP TABLE k.b");
  }
}

// The overwrite has timed out, and reaches the replicas only after the check of an older value without a TTL.
TEST_F(BackdatedWrite, StaysHiddenByAnExpiredOverwriteThatArrivesLate) {
  for (const bool is_metadata_reachable : {true, false}) {
    create_table("default_time_to_live = 2");
    const Timestamp overwrite_timestamp = old_timestamp + 1;
    simulation.run_for(8s);
    cluster.set_metadata_reachable(1, is_metadata_reachable);
    run_statement(fmt::format("UPDATE k.b USING TTL 0 AND TIMESTAMP {} SET v = 'old' WHERE p = 1 AND c = 0",
                              old_timestamp));
    const ReadCommand command{.table = table};
    const auto list_replicas = [&](server::Shard& shard) {
      auto replicas = shard.storage->list_replicas();
      std::erase_if(replicas, [&](const auto& replica) { return replica->get_descriptor().table != table; });
      return replicas;
    };
    ASSERT_EQ(compact_node(0) + compact_node(1) + compact_node(2), 3);
    Partition overwrite = test::require(cluster.run([&](server::Shard& shard) {
                            return list_replicas(shard).at(0)->read(command);
                          })).partitions.at(0);
    overwrite.rows.at(0).cells.at(0).liveness = {overwrite_timestamp, 2,
                                                 convert_to_wall_seconds(overwrite_timestamp) + 2s};
    test::require(cluster.run([&](server::Shard& shard) {
      return shard.coordinator->write_once(shard.view.get_snapshot()->find_tablet(table, 0), overwrite,
                                           messages::WriteOrigin::repair,
                                           shard.runtime.executor.get_deadline(5s));
    }));
    simulation.run_for(1s);
    for (std::size_t node_index = 0; node_index < 3; ++node_index) {
      test::require(cluster.run_on_shard(cluster.get_shard(node_index), [&](server::Shard& shard) {
        return list_replicas(shard).at(0)->flush({});
      }));
    }
    simulation.run_for(3s);
    for (std::size_t node_index = 0; node_index < 3; ++node_index) {
      const ReadResult stored =
          test::require(cluster.run_on_shard(cluster.get_shard(node_index), [&](server::Shard& shard) {
            return list_replicas(shard).at(0)->read(command);
          }));
      EXPECT_EQ(stored.partitions.at(0).rows.at(0).cells.at(0).liveness.timestamp, overwrite_timestamp)
          << node_index;
    }
    cluster.set_metadata_reachable(1, true);
    run_statement("DROP TABLE k.b");
  }
}

// The overwrite is in the memtables, and may have replaced a marker that the third replica has purged.
TEST_F(BackdatedWrite, AnUnflushedOverwriteIsNotCachedAsHarmless) {
  create_table("default_time_to_live = 10");
  simulation.run_for(20s);
  run_statement("UPDATE k.b USING TTL 0 SET v = 'new' WHERE p = 1 AND c = 0");
  run_statement(fmt::format("UPDATE k.b USING TTL 0 AND TIMESTAMP {} SET v = 'old' WHERE p = 1 AND c = 0",
                            old_timestamp));
  cluster.crash_node(2);
  simulation.run_for(3s);
  EXPECT_THAT(client.run_query(format_write(1, old_timestamp)),
              FailsWithCql(CqlErrorCode::unavailable, "must be checked by 3 replicas"));
}

TEST_F(BackdatedWrite, IsRefusedUnderAFutureDeletionThatAnEarlierReleaseMayHavePurged) {
  create_table("gc_grace_seconds = 0");
  const auto delete_key = [&](int key) {
    run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = {}",
                              (old_timestamp / 1000) + 600'000, key));
  };
  delete_key(1);
  record_upgrade();
  delete_key(2);
  repair_table();
  expect_refusal(format_write(1, old_timestamp / 1000));
  run_statement(format_write(2, old_timestamp / 1000));
  EXPECT_FALSE(has_old_value(2));
}

TEST_F(BackdatedWrite, AConditionalWriteBelowAPurgedNanosecondDeletionIsRefused) {
  create_table("gc_grace_seconds = 0");
  run_statement(
      fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1 AND c = 0", old_timestamp * 1000));
  ASSERT_EQ(purge_table(), 0);
  expect_refusal("INSERT INTO k.b (p, c, v) VALUES (1, 0, 'old') IF NOT EXISTS");
  EXPECT_FALSE(has_old_value(1));
  run_statement("INSERT INTO k.b (p, c, v) VALUES (2, 0, 'old') IF NOT EXISTS");
  EXPECT_TRUE(has_old_value(2));
}

// The earlier release has purged the deletion on two replicas, with a mark in microseconds.
TEST_F(BackdatedWrite, AMarkOfAnEarlierReleaseCountsAsNanosecondsInSuchATablet) {
  create_table("gc_grace_seconds = 3600");
  const topology::TabletRecord tablet = cluster.list_tablets(table).front();
  for (std::size_t slot = 0; slot < 3; ++slot) {
    test::require(cluster.run_on_shard(cluster.get_shard(tablet.replicas[slot]), [&](server::Shard& shard) {
      const auto replica = shard.storage->find_replica(tablet.replicas[slot].incarnation, 0);
      return replica->get_purges().add_history({.marks = {{.write_time = old_timestamp}}});
    }));
  }
  delete_in_nanoseconds_on_last_slot(tablet, test::make_partition_key(7));
  record_upgrade();
  repair_table();
  expect_refusal("UPDATE k.b SET v = 'old' WHERE p = 1 AND c = 0");
}

class PartlyPurgedNanoseconds : public BackdatedWrite {
 protected:
  // Only the last replica has the tombstone, as if an earlier release had purged it on the others.
  PartlyPurgedNanoseconds() {
    create_table("gc_grace_seconds = 0");
    run_statement("UPDATE k.b SET v = 'old' WHERE p = 2 AND c = 0");
    EXPECT_EQ(purge_table(), 3);
    const topology::TabletRecord tablet = cluster.list_tablets(table).front();
    const Bytes key = serialize_integer<std::int32_t>(1);
    delete_in_nanoseconds_on_last_slot(tablet, {compute_token(key), key});
    holder_index_ = cluster.get_node_index(tablet.replicas[2].node);
    record_upgrade();
  }

  void expect_hidden_write_on_other_replicas() {
    cluster.stop_node(holder_index_);
    SimulatedClient writer(cluster, (holder_index_ + 1) % 3);
    ASSERT_THAT(writer.run_query("UPDATE k.b SET v = 'old' WHERE p = 1 AND c = 0"), SucceedsWithSuffix(""));
    EXPECT_FALSE(writer.run_query("SELECT v FROM k.b WHERE p = 1").value().ends_with("old"))
        << "a read has returned a write that the last replica hides";
  }

 private:
  std::size_t holder_index_ = 0;
};

TEST_F(PartlyPurgedNanoseconds, HideAWriteOnAllReplicasAfterARepair) {
  repair_table();
  expect_hidden_write_on_other_replicas();
}

TEST_F(PartlyPurgedNanoseconds, DISABLED_HideAWriteOnAllReplicasBeforeARepair) {
  expect_hidden_write_on_other_replicas();
}

TEST_F(BackdatedWrite, PaxosStateDoesNotStopThePurgeOfNanoseconds) {
  create_table("gc_grace_seconds = 0");
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", old_timestamp * 1000));
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 2 AND c = 0 IF EXISTS");
  EXPECT_EQ(purge_table(), 0);
}

TEST_F(BackdatedWrite, AnEmptyTabletPurgesNanosecondsIfAnotherDoes) {
  create_table("gc_grace_seconds = 0", 4);
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", old_timestamp * 1000));
  repair_table();
  repair_table();
  EXPECT_TRUE(std::ranges::all_of(cluster.list_tablets(table), &topology::TabletRecord::purges_nanoseconds));
}

TEST_F(BackdatedWrite, ADeletionDatedInTheFutureIsKept) {
  create_table("gc_grace_seconds = 0");
  run_statement(fmt::format("DELETE FROM k.b USING TIMESTAMP {} WHERE p = 1", 2 * old_timestamp));
  ASSERT_EQ(purge_table(), 3);
  run_statement("UPDATE k.b SET v = 'old' WHERE p = 1 AND c = 0");
  EXPECT_FALSE(has_old_value(1));
}

TEST_F(BackdatedWrite, IsRefusedAfterThePurgeOfAnExpiredOverwrite) {
  create_table("default_time_to_live = 10");
  cluster.kill_node(2);
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0");
  simulation.run_for(20s);
  ASSERT_EQ(compact_node(0) + compact_node(1), 0);
  cluster.restart_node(2);
  cluster.crash_node(1);
  simulation.run_for(5s);
  expect_old_write_is_refused();
  EXPECT_EQ(count_hits(0, "topology.lifetime_bound_raised"), 0);

  // Late data of another key raises the bound, which must not end the check.
  run_statement(format_write(2, old_timestamp / 10 * 9));
  EXPECT_TRUE(has_old_value(2));
  expect_old_write_is_refused();
}

TEST_F(BackdatedWrite, LateDataWithinTheTtlIsNotChecked) {
  create_table("default_time_to_live = 10");
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0");
  simulation.run_for(20s);
  ASSERT_EQ(compact_node(0), 0);
  run_statement(format_write(1, cluster.get_shard(0).coordinator->generate_timestamp() - 8'000'000));
  EXPECT_TRUE(has_old_value(1));
  EXPECT_EQ(count_hits(0, "coordinator.backdated_write.checked"), 0);
}

// The first such timestamp ends the lifetime bound, and all of them are older than the first bound.
TEST_F(BackdatedWrite, SecondsMillisecondsAndVersionNumbersAreCheckedOnceInATableWithADefaultTtl) {
  for (const Timestamp divisor : {Timestamp{1'000}, Timestamp{1'000'000}, Timestamp{1'000'000'000'000}}) {
    create_table("default_time_to_live = 10");
    run_statement(format_write(0, old_timestamp / divisor));
    const std::size_t check_count = count_hits(0, "coordinator.backdated_write.checked");
    for (int key = 1; key < 10; ++key) {
      run_statement(format_write(key, (old_timestamp / divisor) + 10 - key));
      EXPECT_TRUE(has_old_value(key));
    }
    EXPECT_EQ(count_hits(0, "coordinator.backdated_write.checked"), check_count) << divisor;
    run_statement("DROP TABLE k.b");
  }
}

// Node 1 has purged the marker, and node 0 still has it.
TEST_F(BackdatedWrite, IsRefusedAfterTheLifetimeBoundHasEnded) {
  create_table("default_time_to_live = 10");
  cluster.crash_node(2);
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0");
  simulation.run_for(20s);
  ASSERT_EQ(compact_node(1), 0);
  cluster.restart_node(2);
  simulation.run_for(5s);
  cluster.crash_node(1);
  simulation.run_for(3s);
  run_statement(format_write(2, old_timestamp / 1000));
  ASSERT_EQ(cluster.get_shard(0).view.get_snapshot()->find_table(table)->lifetime_bound, unbounded_lifetime);
  expect_old_write_is_refused();
}

// The replica that is down may be the only one that knows of a purge.
TEST_F(BackdatedWrite, AnOverwrittenWriteOlderThanTheTtlNeedsEveryReplica) {
  create_table("default_time_to_live = 10");
  simulation.run_for(20s);
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0");
  run_statement(format_write(1, old_timestamp));
  cluster.crash_node(2);
  simulation.run_for(3s);
  EXPECT_THAT(client.run_query(format_write(1, old_timestamp)),
              FailsWithCql(CqlErrorCode::unavailable, "must be checked by 3 replicas"));
}

// The disk of node 2 can have lost a deletion that it shares only with node 1.
TEST_F(BackdatedWrite, NeedsEveryReplicaWhileOneIsUnconfirmed) {
  create_table("gc_grace_seconds = 0");
  repair_table();
  cluster.crash_node(1);
  cluster.restart_node(2);
  simulation.run_for(5s);
  EXPECT_THAT(client.run_query(format_write(1, old_timestamp / 2)),
              FailsWithCql(CqlErrorCode::unavailable, "must be checked by 3 replicas"));
  cluster.restart_node(1);
  simulation.run_for(5s);
  run_statement(format_write(1, old_timestamp / 2));
  EXPECT_TRUE(has_old_value(1));
}

TEST_F(BackdatedWrite, AnUnconfirmedReplicaPermitsNoPurgeOfExpiredValues) {
  create_table("default_time_to_live = 10");
  run_statement("UPDATE k.b SET v = 'new' WHERE p = 1 AND c = 0");
  cluster.crash_node(1);
  cluster.restart_node(2);
  simulation.run_for(20s);
  EXPECT_EQ(compact_node(0), 1);
  cluster.restart_node(1);
  simulation.run_for(5s);
  EXPECT_EQ(compact_node(0), 0);
}

TEST_F(BackdatedWrite, IsRefusedAfterEveryReplicaHasSplitMergedAndMoved) {
  create_table("gc_grace_seconds = 0");
  delete_and_purge();
  cluster.begin_split(table, {});
  ASSERT_TRUE(cluster.run_until_converged());
  ASSERT_EQ(cluster.list_tablets(table).size(), 2);
  expect_old_write_is_refused();

  const topology::TabletRecord lower = cluster.list_tablets(table).front();
  topology::TabletRecord requested = lower;
  requested.is_merge_requested = true;
  test::require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->change_tablets({{lower, {requested}}}, {}); }));
  simulation.run_for(10s);
  ASSERT_EQ(cluster.list_tablets(table).size(), 1);
  expect_old_write_is_refused();

  for (std::size_t slot = 0; slot < 3; ++slot) {
    cluster.begin_move(table, {}, slot, cluster.add_node());
    ASSERT_TRUE(cluster.run_until_converged());
  }
  for (const std::size_t node_index : {3, 4, 5}) {
    cluster.restart_node(node_index);
  }
  simulation.run_for(5s);
  expect_old_write_is_refused();
}

// Node 2 has no mark, so a rebuild that copies its files must take the marks of the other source.
TEST_F(BackdatedWrite, IsRefusedAfterEveryReplicaWasRebuilt) {
  create_table("default_time_to_live = 10", 8);
  cluster.crash_node(2);
  for (int key = 0; key < 16; ++key) {
    run_statement(fmt::format("UPDATE k.b SET v = 'new' WHERE p = {} AND c = 0", key));
  }
  simulation.run_for(20s);
  ASSERT_EQ(compact_node(0) + compact_node(1), 0);
  cluster.restart_node(2);
  simulation.run_for(5s);
  for (const std::size_t node_index : {0, 1}) {
    cluster.replace_disk(node_index);
    cluster.restart_node(node_index);
    simulation.run_for(30s);
    ASSERT_TRUE(std::ranges::all_of(cluster.list_tablets(table), &topology::TabletRecord::has_only_voters));
  }
  SimulatedClient new_client(cluster, 2);
  for (int key = 0; key < 16; ++key) {
    EXPECT_THAT(new_client.run_query(format_write(key, old_timestamp)),
                FailsWithCql(CqlErrorCode::invalid, "could bring back"));
  }
}

TEST_F(BackdatedWrite, IsRefusedAfterAnAcceptedLossWhoseOnlySourceHasNoFile) {
  create_table("gc_grace_seconds = 0");
  delete_and_purge();
  const topology::TabletRecord tablet = cluster.list_tablets(table).front();
  test::require(cluster.run([&](server::Shard& shard) {
    topology::TabletRecord damaged = tablet;
    damaged.is_data_loss_accepted = true;
    for (topology::ReplicaLocation& replica : damaged.replicas) {
      if (replica.node != cluster.get_node_id(2)) {
        replica = {.node = replica.node,
                   .incarnation = IncarnationId::generate(shard.runtime.random),
                   .role = topology::ReplicaRole::rebuilding};
      }
    }
    return shard.catalog->change_tablets({{tablet, {damaged}}}, {});
  }));
  simulation.run_for(10s);
  ASSERT_TRUE(cluster.list_tablets(table).front().has_only_voters());
  cluster.crash_node(2);
  simulation.run_for(3s);
  expect_old_write_is_refused();
}

// The pull is that of the repair before a replica is dropped, and is repeated after a failure as there.
TEST_F(BackdatedWrite, AMoveKeepsTheMarksThatItsSourceReceivesInTheLastRound) {
  create_table("gc_grace_seconds = 3600");
  const auto find_replica = [&](std::size_t slot) {
    const topology::ReplicaLocation location = cluster.list_tablets(table).front().replicas[slot];
    return cluster.get_shard(location).storage->find_replica(location.incarnation, 0);
  };
  const auto marked_replica = find_replica(0);
  test::require(cluster.run_on_shard(
      cluster.get_shard(cluster.list_tablets(table).front().replicas[0]), [&](server::Shard&) {
        return marked_replica->get_purges().add_history({.marks = {{.write_time = old_timestamp}}});
      }));
  const std::size_t destination = cluster.add_node();
  SyncPoints& sync_points = cluster.get_shard(destination).runtime.sync_points;
  const std::string point = "replica.incoming.before_request_handoff";
  sync_points.hold(point);
  cluster.begin_move(table, {}, 1, destination);
  ASSERT_TRUE(simulation.run_until([&] { return sync_points.get_held_count(point) > 0; }));
  const auto pull_marks = [&] {
    repair::PullPageRequest request{cluster.list_tablets(table).front(), 1, 0, make_dirty_range({})};
    request.tablet.is_shrinking = true;
    return cluster.run([&](server::Shard& shard) {
      return repair::request_page_pull(shard.coordinator->get_context(), request, {});
    });
  };
  const bool has_pulled = pull_marks().has_value();
  sync_points.release_all();
  ASSERT_TRUE(cluster.run_until_converged());
  ASSERT_EQ(cluster.list_tablets(table).front().replicas[1].node, cluster.get_node_id(destination));
  ASSERT_TRUE(has_pulled || pull_marks());
  EXPECT_EQ(find_replica(1)->get_purges().get_history().get_max_write_time(), old_timestamp);
}

// Node 2 has no mark, and keeps the only replica of some tablets.
TEST_F(BackdatedWrite, IsRefusedAfterTheReplicationFactorWasLowered) {
  create_table("default_time_to_live = 10", 8);
  cluster.crash_node(2);
  for (int key = 0; key < 32; ++key) {
    run_statement(fmt::format("UPDATE k.b SET v = 'new' WHERE p = {} AND c = 0", key));
  }
  simulation.run_for(20s);
  ASSERT_EQ(compact_node(0) + compact_node(1), 0);
  cluster.restart_node(2);
  simulation.run_for(5s);
  run_statement("ALTER KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
  simulation.run_for(60s);
  std::set<std::size_t> node_indexes;
  for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
    ASSERT_EQ(tablet.replicas.size(), 1);
    node_indexes.insert(cluster.get_node_index(tablet.replicas.front().node));
  }
  ASSERT_TRUE(node_indexes.contains(2));
  for (int key = 0; key < 32; ++key) {
    expect_refusal(format_write(key, old_timestamp));
  }
}

}  // namespace
}  // namespace tabletdb::cql
