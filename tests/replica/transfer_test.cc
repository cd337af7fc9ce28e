// Moves and rebuilds over links and disks of limited bandwidth. All times are simulated.
#include "replica/transfer/snapshot_io.h"
#include "replica/transfer/transfer_messages.h"
#include "runtime/disk/disk_scheduler.h"
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

constexpr std::uint64_t link_rate = 40'000'000;
constexpr std::size_t transfer_row_bytes = 16 * kibibyte;

struct TransferCluster {
  static constexpr std::size_t destination = 3;

  // Nodes 0 to 2 have every table. The destination is empty.
  void create_tables(std::size_t table_count, std::uint64_t table_bytes) {
    tablet_bytes = table_bytes;
    for (std::int64_t key = 0; std::cmp_less(key * transfer_row_bytes, table_bytes); ++key) {
      rows[{key, 0}] = make_value(key, 0, transfer_row_bytes);
    }
    while (tables.size() < table_count) {
      tables.push_back(cluster.create_table(fmt::format("t{}", tables.size()), 3, 1, make_table_options()));
      // A replica that fell behind a burst would catch up by copying files, and so exceed tablet_bytes.
      for (const auto& batch : std::views::chunk(rows, 32)) {
        cluster.write_rows(tables.back(), RowMap(std::from_range, batch));
        simulation.run_for(10ms);
      }
      flush_table(cluster, tables.back().id);
    }
    cluster.add_node();
    simulation.run_for(5s);
    for (std::size_t node = 0; node <= destination; ++node) {
      set_link_rate(node, link_rate);
    }
  }

  void set_link_rate(std::size_t node, std::uint64_t bytes_per_second) {
    simulation.set_link_bandwidth(SimulatedCluster::get_host(node), bytes_per_second);
  }

  topology::TabletRecord read_tablet(std::size_t table) {
    return cluster.list_tablets(tables[table].id).at(0);
  }

  std::size_t find_slot(std::size_t table, std::size_t node) {
    const auto replicas = read_tablet(table).replicas;
    return std::ranges::find(replicas, cluster.get_node_id(node), &topology::ReplicaLocation::node) -
           replicas.begin();
  }

  MoveId begin_move(std::size_t table, std::size_t source, std::size_t target = destination) {
    return cluster.begin_move(tables[table].id, {}, find_slot(table, source), target);
  }

  void update_tablet(std::size_t table, const std::function<void(topology::TabletRecord&)>& update) {
    std::vector<topology::TabletChange> changes = {{read_tablet(table), {read_tablet(table)}}};
    update(changes[0].replacements[0]);
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  }

  void begin_rebuild(std::size_t table, std::size_t lost_node) {
    const std::size_t slot = find_slot(table, lost_node);
    update_tablet(table,
                  [&](topology::TabletRecord& tablet) { replace_slot(cluster, tablet, slot, destination); });
  }

  // A row that only one replica has.
  void write_to_node(std::size_t table, std::size_t node, std::int64_t key,
                     const std::string& value = "single") {
    const topology::TabletRecord tablet = read_tablet(table);
    const topology::ReplicaLocation& location = tablet.replicas[find_slot(table, node)];
    const Partition partition = make_row_write(tables[table], key, 0, rows[{key, 0}] = value, 1);
    const std::vector<Bytes> mutations = {encode(partition)};
    require(cluster.run_on_shard(cluster.get_shard(location), [&](server::Shard& shard) -> Task<Result<>> {
      const replica::ReplicaContext context{shard.runtime, *shard.storage, *shard.catalog, *shard.rpc,
                                            shard.replicas->get_unconfirmed_replicas()};
      co_return co_await replica::write_mutations(
          context, *shard.storage->find_replica(location.incarnation, 0), mutations, no_deadline);
    }));
  }

  bool has_vote(std::size_t table, std::size_t node = destination) {
    const auto tablet = cluster.get_shard(2).view.get_snapshot()->find_tablet(tables[table].id, 0);
    return std::ranges::any_of(tablet->replicas, [&](const topology::ReplicaLocation& location) {
      return location.node == cluster.get_node_id(node) && location.is_voter();
    });
  }

  // Returns the time as a multiple of that in which one link carries `table_count` tablets.
  double measure_transfers(std::size_t table_count) {
    const TimePoint start_time = simulation.get_executor().get_time();
    while (finished_tables.size() < table_count && simulation.get_executor().get_time() < start_time + 60s) {
      simulation.run_for(1ms);
      queue_delays.push_back(simulation.get_link_queue_delay(SimulatedCluster::get_host(observed_node)));
      for (std::size_t table = 0; table < tables.size(); ++table) {
        if (has_vote(table) && !std::ranges::contains(finished_tables, table)) {
          finished_tables.push_back(table);
          finish_bytes.push_back(count_received_bytes());
        }
      }
    }
    const std::chrono::duration<double> duration = simulation.get_executor().get_time() - start_time;
    return duration.count() * link_rate / static_cast<double>(table_count * tablet_bytes);
  }

  std::uint64_t count_sent_bytes(std::size_t source) {
    return simulation.get_sent_bytes(SimulatedCluster::get_host(source),
                                     SimulatedCluster::get_host(destination));
  }
  std::uint64_t count_received_bytes() {
    return count_sent_bytes(0) + count_sent_bytes(1) + count_sent_bytes(2);
  }

  void run_until_received(std::uint64_t byte_count) {
    ASSERT_TRUE(simulation.run_until([&] { return count_received_bytes() >= byte_count; }));
  }

  WallTime get_history_start_time(std::size_t table) {
    const topology::ReplicaLocation location = read_tablet(table).replicas.at(find_slot(table, destination));
    const auto replica = cluster.get_shard(location).storage->find_replica(location.incarnation, 0);
    return replica->get_descriptor().history_start_time;
  }

  // Reads the destination's replica on its own.
  void verify_destination(std::size_t table) {
    ASSERT_TRUE(run_until_clean(cluster));
    const topology::ReplicaLocation location = read_tablet(table).replicas.at(find_slot(table, destination));
    RowMap actual;
    for (const auto& [id, value] : rows) {
      const Token token = make_partition_key(id.first).token;
      const ReadCommand command{.table = tables[table].id, .first_token = token, .last_token = token};
      const auto read = [&](server::Shard& shard) {
        return shard.storage->find_replica(location.incarnation, 0)->read(command);
      };
      add_rows(tables[table], require(cluster.run_on_shard(cluster.get_shard(location), read)), actual);
    }
    EXPECT_TRUE(actual == rows) << actual.size() << " of " << rows.size() << " rows";
  }

  std::uint64_t seed = 1;
  SimulatedCluster cluster{{.seed = seed,
                            .shard_count = 1,
                            .disk_capacity_bytes = 4 * gibibyte,
                            .shard_memory_bytes = 64 * mebibyte}};
  simulation::Simulation& simulation = cluster.get_simulation();
  std::vector<TableSchema> tables;
  RowMap rows;  // Of each table.
  std::uint64_t tablet_bytes = 0;
  std::size_t observed_node = destination;
  std::vector<Duration> queue_delays;
  std::vector<std::size_t> finished_tables;
  std::vector<std::uint64_t> finish_bytes;  // Received when each table finished.
};

class Transfer : public testing::Test, protected TransferCluster {};

// The median of each figure over five seeds. One seed's figures change with every use of randomness in a
// node.
template <std::size_t figure_count>
std::array<double, figure_count> measure_transfer_medians(
    const std::function<std::array<double, figure_count>(TransferCluster&)>& measure) {
  std::vector<std::array<double, figure_count>> runs;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    TransferCluster run{.seed = seed};
    runs.push_back(measure(run));
  }
  std::array<double, figure_count> medians{};
  for (std::size_t index = 0; index < figure_count; ++index) {
    std::ranges::sort(runs, {}, [index](const auto& figures) { return figures[index]; });
    medians[index] = runs[runs.size() / 2][index];
  }
  return medians;
}

TEST_F(Transfer, FillsTheLinkButNotItsQueueAndFinishesInOrder) {
  const auto [floor_ratio, queue_p99_ms] = measure_transfer_medians<2>([](TransferCluster& run) {
    run.create_tables(6, 6 * mebibyte);
    for (std::size_t table = 0; table < run.tables.size(); ++table) {
      run.begin_move(table, table % 3);
    }
    const double ratio = run.measure_transfers(6);
    for (const auto& [index, byte_count] : std::views::enumerate(run.finish_bytes)) {
      EXPECT_LT(byte_count, (index + 2) * run.tablet_bytes);
    }
    run.verify_destination(5);
    std::ranges::sort(run.queue_delays);
    return std::array{ratio, run.queue_delays[run.queue_delays.size() * 99 / 100] /
                                 std::chrono::duration<double, std::milli>(1)};
  });
  EXPECT_LT(floor_ratio, 1.10);
  EXPECT_LT(queue_p99_ms, 3);
}

TEST_F(Transfer, LeavesNoStandingQueueOnceItKnowsTheRate) {
  const auto [floor_ratio, median_queue_ms] = measure_transfer_medians<2>([](TransferCluster& run) {
    run.create_tables(6, 8 * mebibyte);
    for (std::size_t table = 0; table < run.tables.size(); ++table) {
      run.begin_move(table, table % 3);
    }
    const double ratio = run.measure_transfers(6);
    std::ranges::sort(run.queue_delays);
    return std::array{
        ratio, run.queue_delays[run.queue_delays.size() / 2] / std::chrono::duration<double, std::milli>(1)};
  });
  EXPECT_LT(floor_ratio, 1.10);
  EXPECT_LT(median_queue_ms, 0.75);
}

TEST_F(Transfer, FillsTheLinkDespiteDelayThatItDoesNotCause) {
  const auto [floor_ratio, changed_source_count] = measure_transfer_medians<2>([](TransferCluster& run) {
    run.create_tables(6, 6 * mebibyte);
    run.set_link_rate(destination, link_rate / 4);
    const auto destination_host = SimulatedCluster::get_host(destination);
    for (std::size_t source = 0; source < destination; ++source) {
      run.simulation.set_link_delay(SimulatedCluster::get_host(source), destination_host, 10ms);
      run.simulation.set_link_delay(destination_host, SimulatedCluster::get_host(source), 10ms);
      run.simulation.set_propagation_delay(destination_host, SimulatedCluster::get_host(source), 3ms);
      run.begin_move(source, source);
      run.begin_move(source + 3, source);
    }
    return std::array{
        run.measure_transfers(6) / 4,
        static_cast<double>(run.cluster.get_hit_counts()["replica.incoming.adopted_other_voter"])};
  });
  EXPECT_LT(floor_ratio, 1.15);
  EXPECT_EQ(changed_source_count, 0);
}

TEST_F(Transfer, ServesTheFullestSourceFirst) {
  create_tables(2, 4 * mebibyte);
  storage::SpaceReservation filler(cluster.get_shard(1).storage->get_budget(),
                                   storage::SpacePriority::committed);
  require(filler.grow(gibibyte));
  begin_move(0, 0);
  begin_move(1, 1);
  measure_transfers(2);
  EXPECT_EQ(finished_tables, (std::vector<std::size_t>{1, 0}));
}

TEST_F(Transfer, KeepsTheQueueOfASourceShortForSeveralDestinations) {
  create_tables(2, 6 * mebibyte);
  observed_node = 0;
  begin_move(1, 0, cluster.add_node());
  begin_move(0, 0);
  measure_transfers(1);
  EXPECT_LT(std::ranges::max(queue_delays), 5ms);
}

TEST_F(Transfer, IsNotDelayedByASlowLinkOrDiskAtOtherDestinations) {
  create_tables(3, 12 * mebibyte);
  const std::size_t slow_link_node = cluster.add_node();
  const std::size_t slow_disk_node = cluster.add_node();
  simulation.run_for(5s);
  set_link_rate(slow_link_node, link_rate / 20);
  cluster.get_disk(slow_disk_node).set_bandwidth(link_rate / 20);
  begin_move(1, 0, slow_link_node);
  begin_move(2, 0, slow_disk_node);
  simulation.run_for(500ms);
  begin_move(0, 0);
  EXPECT_LT(measure_transfers(1), 1.3);
  EXPECT_TRUE(
      simulation.run_until([&] { return has_vote(1, slow_link_node) && has_vote(2, slow_disk_node); }));
}

TEST_F(Transfer, GivesTheLinkToOthersWhileASourceIsPaused) {
  create_tables(2, 12 * mebibyte);
  begin_move(0, 0);
  run_until_received(mebibyte);
  begin_move(1, 1);
  cluster.get_process(0).set_paused(true);
  EXPECT_LT(measure_transfers(1), 1.3);
  cluster.get_process(0).set_paused(false);
  verify_destination(0);
}

TEST_F(Transfer, TakesTheBulkOfASlowSourceFromAnotherVoter) {
  const auto [floor_ratio, sent_fraction] = measure_transfer_medians<2>([](TransferCluster& run) {
    run.create_tables(6, 6 * mebibyte);
    run.write_to_node(3, 0, -1);
    run.set_link_rate(0, link_rate / 10);
    for (std::size_t table = 0; table < run.tables.size(); ++table) {
      run.begin_move(table, table % 3);
    }
    const double ratio = run.measure_transfers(6);
    const double fraction =
        static_cast<double>(run.count_sent_bytes(0)) / static_cast<double>(run.tablet_bytes);
    run.verify_destination(3);
    EXPECT_TRUE(fraction >= 1 || run.get_history_start_time(3) > WallTime());
    return std::array{ratio, fraction};
  });
  EXPECT_LT(floor_ratio, 1.25);
  EXPECT_LT(sent_fraction, 0.25);
}

// Node 0 has a twelfth of its CPU time, and a row that no other replica has.
class TransferFromSlowCpu : public Transfer {
 protected:
  TransferFromSlowCpu() {
    create_tables(1, 4 * mebibyte);
    write_to_node(0, 0, -1);
    run_until_moved(10s);
  }

  void run_until_moved(Duration timeout) {
    for (int cycle = 0; cycle < timeout / 100ms && !has_vote(0); ++cycle) {
      for (const bool is_preempted : {true, false}) {
        cluster.get_process(0).set_preempted(is_preempted);
        simulation.run_for(is_preempted ? 92ms : 8ms);
      }
    }
  }
};

TEST_F(TransferFromSlowCpu, RequestsNoFileFromTheSource) {
  const std::uint64_t sent_bytes = count_sent_bytes(0);
  begin_move(0, 0);
  run_until_moved(3s);
  EXPECT_TRUE(has_vote(0));
  EXPECT_LT(count_sent_bytes(0) - sent_bytes, tablet_bytes / 20);
  verify_destination(0);
}

TEST_F(TransferFromSlowCpu, ComparesRowsWithoutWaitingForTheBackgroundWorkOfTheSource) {
  server::Shard& source = cluster.get_shard(read_tablet(0).replicas[find_slot(0, 0)]);
  TaskGroup busy_tasks(source.runtime.executor, SchedulingClass::streaming);
  simulation.set_step_duration(2us);
  for (int count = 0; count < 100'000; ++count) {
    busy_tasks.spawn([&]() -> Task<> {
      while (!busy_tasks.get_stop_token().stop_requested()) {
        co_await yield();
      }
    });
  }
  SyncPoints& sync_points = cluster.get_shard(destination).runtime.sync_points;
  sync_points.hold("replica.incoming.before_request_handoff");
  begin_move(0, 0);
  run_until_moved(3s);
  EXPECT_EQ(sync_points.get_held_count("replica.incoming.before_request_handoff"), 1);
  simulation.set_step_duration({});
  cluster.run_on_shard(source, [&](server::Shard&) { return busy_tasks.close(); });
  sync_points.release_all();
  verify_destination(0);
}

TEST_F(Transfer, RestartsTheHistoryOnlyIfTheCopyCanHideAnOverwrite) {
  create_tables(3, mebibyte);
  cluster.write_rows(tables[0], {{{-1, 0}, "only version"}});
  cluster.write_rows(tables[1], {{{-1, 0}, "first version"}});
  cluster.write_rows(tables[1], {{{-1, 0}, "overwritten in the memtable"}});
  const WallTime start_time = cluster.get_shard(0).runtime.cluster_clock.get_bounds().lower;
  begin_move(0, 0);
  begin_move(1, 0);
  begin_rebuild(2, 0);
  ASSERT_TRUE(simulation.run_until([&] { return has_vote(0) && has_vote(1) && has_vote(2); }));
  EXPECT_EQ(get_history_start_time(0), WallTime());
  for (const std::size_t table : {1, 2}) {
    EXPECT_GT(get_history_start_time(table), start_time);
    EXPECT_LT(get_history_start_time(table), WallTime::max());
  }
}

TEST_F(Transfer, NeverCompletesAPartOfAnotherVotersSnapshot) {
  create_tables(1, 8 * mebibyte);
  set_link_rate(0, link_rate / 40);
  server::Shard& shard = cluster.get_shard(destination);
  shard.runtime.sync_points.hold("replica.transfer.before_memtables");
  begin_move(0, 0);
  const IncarnationId first_incarnation = read_tablet(0).move->destination.incarnation;
  ASSERT_TRUE(run_until_held(cluster, shard, "replica.transfer.before_memtables"));
  cluster.restart_node(count_sent_bytes(1) > count_sent_bytes(2) ? 1 : 2);
  shard.runtime.sync_points.release_all();
  verify_destination(0);
  EXPECT_NE(read_tablet(0).replicas[find_slot(0, destination)].incarnation, first_incarnation);
  EXPECT_LT(count_received_bytes(), tablet_bytes * 12 / 10);
}

TEST_F(Transfer, RebuildReceivesOneCopyAndWhatItLacks) {
  create_tables(4, 6 * mebibyte);
  write_to_node(3, 1, -1);
  write_to_node(3, 2, -2);
  for (std::size_t table = 0; table < tables.size(); ++table) {
    begin_rebuild(table, 0);
  }
  EXPECT_LT(measure_transfers(4), 1.25);
  EXPECT_LT(count_received_bytes(), 4 * tablet_bytes * 11 / 10);
  verify_destination(3);
}

TEST_F(Transfer, ReceivesTheRowsOfAComparisonWithinTheWindow) {
  create_tables(1, mebibyte);
  for (std::int64_t key = 1000; key < 1256; ++key) {
    write_to_node(0, 1 + (key % 2), key, make_value(key, 0, transfer_row_bytes));
  }
  begin_rebuild(0, 0);
  measure_transfers(1);
  EXPECT_LT(std::ranges::max(queue_delays), 5ms);
  verify_destination(0);
}

// The extents that this link allows are about a tenth of a block.
TEST_F(Transfer, ReadsEachBlockOnceFromTheDiskOfTheSource) {
  create_tables(1, 8 * mebibyte);
  begin_move(0, 0);
  measure_transfers(1);
  const DiskStatistics statistics = cluster.get_shard(0).runtime.disk_scheduler.get_statistics();
  const DiskCost cost = statistics.classes[std::to_underlying(SchedulingClass::streaming)].cost;
  EXPECT_NEAR(cost.bytes, tablet_bytes, 0.05 * tablet_bytes);
  EXPECT_LT(cost.operations, 3 * tablet_bytes / replica::max_transfer_read_bytes);
  verify_destination(0);
}

TEST_F(Transfer, ReceivesForwardsInSmallBatches) {
  create_tables(1, mebibyte);
  server::Shard& shard = cluster.get_shard(destination);
  shard.runtime.sync_points.hold("replica.incoming.before_request_handoff");
  begin_move(0, 0);
  ASSERT_TRUE(run_until_held(cluster, shard, "replica.incoming.before_request_handoff"));
  for (std::int64_t key = 1000; key < 1032; ++key) {
    const std::uint64_t previous_bytes = count_sent_bytes(0);
    rows[{key, 0}] = make_value(key, 0, transfer_row_bytes);
    cluster.write_rows(tables[0], {{{key, 0}, rows[{key, 0}]}});
    simulation.run_for(10ms);
    EXPECT_LT(count_sent_bytes(0) - previous_bytes, 3 * transfer_row_bytes);
  }
  shard.runtime.sync_points.release_all();
  verify_destination(0);
}

TEST_F(Transfer, LeavesNoFileWhenAbandoned) {
  create_tables(1, 8 * mebibyte);
  for (const bool is_restarted : {false, true}) {
    begin_move(0, 0);
    run_until_received(count_received_bytes() + (tablet_bytes / 2));
    update_tablet(0, [](topology::TabletRecord& tablet) { tablet.move.reset(); });
    if (is_restarted) {
      cluster.restart_node(destination);
    }
    simulation.run_for(1s);
    EXPECT_FALSE(list_sstables(cluster, destination).empty());
    simulation.run_for(storage::ReceivedFiles::retention_time + 1s);
    EXPECT_TRUE(list_sstables(cluster, destination).empty());
  }
}

// A prefix that was trusted without being durable would fail the checksum, and that aborts the move.
TEST_F(Transfer, ResumesOnlyFromSyncedBytesAfterEachPowerLoss) {
  create_tables(1, 48 * mebibyte);
  begin_move(0, 0);
  for (std::uint64_t byte_count = 5 * mebibyte; byte_count < tablet_bytes; byte_count += 5 * mebibyte) {
    run_until_received(byte_count);
    cluster.restart_node(destination);
  }
  ASSERT_TRUE(simulation.run_until([&] { return has_vote(0); }));
  EXPECT_GE(cluster.get_hit_counts()["storage.stage.resumed_file"], 5);
  verify_destination(0);
}

TEST_F(Transfer, ReusesOnlyFilesThatTheNewSnapshotLists) {
  create_tables(1, mebibyte);
  server::Shard& shard = cluster.get_shard(destination);
  shard.runtime.sync_points.hold("replica.transfer.before_attach");
  begin_move(0, 0);
  ASSERT_TRUE(run_until_held(cluster, shard, "replica.transfer.before_attach"));
  update_tablet(0, [](topology::TabletRecord& tablet) { tablet.move.reset(); });
  const auto source =
      cluster.get_shard(0).storage->find_replica(read_tablet(0).replicas[find_slot(0, 0)].incarnation, 0);
  source->get_compactions().request_major();
  simulation.run_for(1s);
  const auto expected_ids = storage::collect_ids(require(replica::list_live_files(*source)));
  shard.runtime.sync_points.release_all();
  cluster.get_shard(0).runtime.sync_points.hold("replica.move.before_commit");
  begin_move(0, 0);
  ASSERT_TRUE(run_until_held(cluster, cluster.get_shard(0), "replica.move.before_commit"));
  const auto copy = shard.storage->find_replica(read_tablet(0).move->destination.incarnation, 0);
  EXPECT_EQ(storage::collect_ids(require(replica::list_live_files(*copy))), expected_ids);
}

TEST_F(Transfer, SendsNoFileThatHasExpiredWhole) {
  create_tables(1, 0);
  const WallSeconds expiry_time = cluster.get_shard(0).runtime.executor.get_wall_seconds() + 5s;
  for (std::int64_t key = 0; key < 64; ++key) {
    Partition partition = make_row_write(tables[0], key, 0, make_value(key, 0, transfer_row_bytes), 1);
    partition.rows[0].marker = partition.rows[0].cells[0].liveness = {1, 5, expiry_time};
    require(cluster.run([&](server::Shard& shard) { return write_partition(shard, tables[0], partition); }));
  }
  flush_table(cluster, tables[0].id);
  simulation.run_for(10s);
  // The move begins before the compaction that would drop the file.
  const auto source =
      cluster.get_shard(0).storage->find_replica(read_tablet(0).replicas[find_slot(0, 0)].incarnation, 0);
  source->get_compactions().set_paused(true);
  source->get_compactions().set_purge_horizon(expiry_time + 1s);
  ASSERT_FALSE(list_sstables(cluster, 0).empty());
  begin_move(0, 0);
  verify_destination(0);
  EXPECT_LT(count_received_bytes(), 16 * transfer_row_bytes);
}

enum class Interruption : std::uint8_t {
  source_power_loss,
  destination_power_loss,
  partition,
  abort,
  leader_change
};

class InterruptedTransfer
    : public Transfer,
      public testing::WithParamInterface<std::tuple<replica::TransferKind, Interruption>> {};

INSTANTIATE_TEST_SUITE_P(
    All, InterruptedTransfer,
    testing::Combine(testing::Values(replica::TransferKind::move, replica::TransferKind::rebuild),
                     testing::Values(Interruption::source_power_loss, Interruption::destination_power_loss,
                                     Interruption::partition, Interruption::abort,
                                     Interruption::leader_change)));

TEST_P(InterruptedTransfer, SendsUnderAFifthAgain) {
  const auto [kind, interruption] = GetParam();
  const auto begin_transfer = [&](std::size_t node) {
    kind == replica::TransferKind::move ? void(begin_move(0, 0)) : begin_rebuild(0, node);
  };
  create_tables(1, 24 * mebibyte);
  begin_transfer(0);
  run_until_received(tablet_bytes * 9 / 10);
  const std::size_t source =
      std::ranges::max({0UZ, 1UZ, 2UZ}, {}, [&](std::size_t node) { return count_sent_bytes(node); });
  if (interruption == Interruption::source_power_loss ||
      interruption == Interruption::destination_power_loss) {
    const std::size_t node = interruption == Interruption::source_power_loss ? source : destination;
    cluster.crash_node(node);
    simulation.run_for(5s);
    cluster.restart_node(node);
  } else if (interruption == Interruption::partition) {
    for (std::size_t node = 0; node < destination; ++node) {
      simulation.set_link_blocked(SimulatedCluster::get_host(node), SimulatedCluster::get_host(destination),
                                  true);
      simulation.set_link_blocked(SimulatedCluster::get_host(destination), SimulatedCluster::get_host(node),
                                  true);
    }
    simulation.run_for(10s);
    simulation.reset_connections(SimulatedCluster::get_host(destination));
    simulation.unblock_all_links();
  } else if (interruption == Interruption::abort) {
    update_tablet(0, [](topology::TabletRecord& tablet) { tablet.move.reset(); });
    begin_transfer(destination);
  } else {
    // Every lease expires, so a leader is elected anew while the transfer is unfinished.
    set_link_rate(destination, tablet_bytes / 500);
    cluster.get_metadata_server().set_available(false);
    simulation.run_for(20s);
    cluster.get_metadata_server().set_available(true);
    simulation.run_for(15s);
    set_link_rate(destination, link_rate);
  }
  verify_destination(0);
  EXPECT_LT(count_received_bytes(), tablet_bytes * 12 / 10);
}

}  // namespace
}  // namespace tabletdb::test
