#include "repair/range_repair.h"
#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {
namespace {

using testing::HasSubstr;

class ReturningNodeTest : public RecoveryFixture {
 protected:
  using DiskImage = simulation::SimulatedDisk::Image;

  // Leaves all nodes without power. The last rows were acknowledged by node 2, which has lost them, and by
  // the nodes from 3 on, or by node 1 if there are none. No position on any disk or in etcd reveals that.
  void roll_back_without_witness(std::size_t node_count = 3) {
    create_idle_cluster(node_count, node_count);
    run_for(2s);
    for (std::size_t index = 0; index < node_count / 2; ++index) {
      cluster_->crash_node(index);
    }
    DiskImage image = cluster_->get_disk(2).create_image();
    write_new_rows();
    crash_all_nodes();
    restore_disks_without_positions(2, image);
    old_id_ = cluster_->get_node_id(2);
  }

  // The other nodes keep their writes, but not what they have noted of the rolled-back one.
  void restore_disks_without_positions(std::size_t rolled_back_index, const DiskImage& image) {
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      DiskImage disk = index == rolled_back_index ? image : cluster_->get_disk(index).create_image();
      disk.inode_numbers.erase("/data/positions");
      cluster_->replace_disk(index, disk);
    }
  }

  void create_idle_cluster(std::size_t node_count, std::uint32_t replication_factor) {
    RecoveryFixture::create_cluster(node_count, replication_factor);
    run_for(2s);
  }

  // Returns the index of a fourth node, which has no replica and has written the value "old".
  std::size_t create_cluster_with_coordinator() {
    cluster_.emplace(ClusterOptions{.seed = GetParam()});
    table_ = cluster_->create_table("rows", 3, 1);
    const std::size_t coordinator_index = cluster_->add_node();
    server::Shard& coordinator = cluster_->get_shard(coordinator_index);
    require(cluster_->run_on_shard(
        coordinator, [&](server::Shard& shard) { return write_row(shard, table_, 1, 0, "old"); }));
    run_for(3s);
    return coordinator_index;
  }

  // Gives node 2 `image`, connects it again, and ends the delays of the coordinator at `host`.
  void roll_back_isolated_node(const DiskImage& image, const std::string& host) {
    simulation::Simulation& simulation = cluster_->get_simulation();
    simulation.set_propagation_delay(host, SimulatedCluster::get_host(1), 0s);
    simulation.set_propagation_delay(SimulatedCluster::get_host(2), host, 0s);
    cluster_->replace_disk(2, image);
    cluster_->set_metadata_reachable(2, true);
    set_nodes_connected(2, 0, true);
    set_nodes_connected(2, 1, true);
  }

  void hold_sync_point(std::size_t node_index, const std::string& name) {
    for (Runtime* runtime : cluster_->get_process(node_index).get_runtimes()) {
      runtime->sync_points.hold(name);
    }
  }

  // Only the confirmations can then give a replica the rows that it has lost.
  void restart_all_without_catch_up() {
    const auto indexes = std::views::iota(0UZ, cluster_->get_node_count());
    for (const std::size_t index : indexes) {
      cluster_->begin_restart_node(index);
      hold_sync_point(index, "repair.catch_up.before_pull");
    }
    const auto is_node_confirmed = [&](std::size_t index) {
      return cluster_->is_serving(index) && is_confirmed(index);
    };
    ASSERT_TRUE(cluster_->get_simulation().run_until(
        [&] { return std::ranges::all_of(indexes, is_node_confirmed); }, 3s));
  }

  void flush_and_compact(std::size_t node_index) {
    for (const std::size_t shard_index : {0, 1}) {
      flush_shard(node_index, shard_index);
      for (const auto& replica : cluster_->get_shard(node_index, shard_index).storage->list_replicas()) {
        cluster_->run_on_shard(cluster_->get_shard(node_index, shard_index), [&](server::Shard&) -> Task<> {
          replica->get_compactions().request_major();
          co_return;
        });
      }
    }
    run_for(1s);
  }

  void restart_with_held_confirmation(std::size_t node_index) {
    cluster_->begin_restart_node(node_index);
    hold_sync_point(node_index, "repair.confirmation.before_pull");
    ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(node_index); }));
    run_for(1s);
  }

  void release_confirmation(std::size_t node_index) {
    for (Runtime* runtime : cluster_->get_process(node_index).get_runtimes()) {
      runtime->sync_points.release_all();
    }
    run_for(3s);
  }

  bool is_confirmed(std::size_t node_index) {
    return std::ranges::all_of(std::array{0, 1}, [&](std::size_t shard_index) {
      return cluster_->get_shard(node_index, shard_index).unconfirmed_replicas.is_empty();
    });
  }

  void expect_read_failure() {
    const auto rows = cluster_->run([&](server::Shard& shard) { return read_rows(shard, table_); });
    ASSERT_FALSE(rows) << rows->size() << " of " << rows_.size() << " rows were read";
    EXPECT_THAT(rows.error().error.message, HasSubstr("have yet to catch up after a restart"));
  }

  // Node 2 loses power long after node 1 has failed, and starts again but does not catch up.
  void lose_power_beside_dead_node() {
    run_for(10s);
    write_new_rows();
    cluster_->crash_node(2);
    restart_with_held_confirmation(2);
    ASSERT_FALSE(is_confirmed(2));
  }

  void set_nodes_connected(std::size_t first_index, std::size_t second_index, bool is_connected) {
    const std::string first = SimulatedCluster::get_host(first_index);
    const std::string second = SimulatedCluster::get_host(second_index);
    cluster_->get_simulation().set_link_blocked(first, second, !is_connected);
    cluster_->get_simulation().set_link_blocked(second, first, !is_connected);
  }

  void remove_node(NodeId node) { set_node_state(node, topology::NodeState::removed); }

  NodeId old_id_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReturningNodeTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(ReturningNodeTest, ReadsWaitForTheOnlyWitnessAndWritesDoNot) {
  roll_back_without_witness();
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  run_for(30s);
  expect_read_failure();
  write_new_rows();
  const auto lags = cluster_->get_shard(2).repair->list_replica_lags();
  EXPECT_THAT(lags, testing::Contains(testing::Field(&repair::ReplicaLag::error, HasSubstr("start node1"))));

  cluster_->restart_node(1);
  run_for(3s);
  ASSERT_EQ(cluster_->get_node_id(2), old_id_);
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, IdleTabletsAreConfirmedWithoutAComparison) {
  create_idle_cluster(3, 3);
  for (const std::size_t index : {0, 1, 2}) {
    flush_and_compact(index);
  }
  run_for(10s);
  crash_all_nodes();
  restart_all_without_catch_up();
  EXPECT_EQ(cluster_->get_hit_counts()["repair.confirmation.pulled"], 0);
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, ANodeServesClientsOnlyOnceItIsConfirmed) {
  create_idle_cluster(3, 3);
  cluster_->crash_node(2);
  write_new_rows();
  cluster_->restart_node(2);
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, TheConfirmationFindsLostRowsInCompactedFiles) {
  create_idle_cluster(3, 3);
  flush_and_compact(1);
  run_for(10s);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->crash_node(0);
  cluster_->set_metadata_reachable(2, false);
  const WallTime image_time = cluster_->get_shard(2).runtime.cluster_clock.get_lower_bound();
  const DiskImage image = cluster_->get_disk(2).create_image();
  write_new_rows();
  flush_and_compact(1);
  for (const auto& replica : cluster_->get_shard(1).storage->list_replicas()) {
    if (replica->get_live_bytes() > 0) {
      EXPECT_GT(replica->get_min_timestamp_since(image_time), replica->get_min_unrepaired_timestamp({}, 0));
    }
  }
  run_for(10s);
  crash_all_nodes();
  cluster_->set_metadata_reachable(2, true);
  restore_disks_without_positions(1, cluster_->get_disk(1).create_image());
  cluster_->replace_disk(2, image);
  restart_all_without_catch_up();
  ASSERT_EQ(cluster_->get_node_id(2), old_id);
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, ReadsAskAllVotersUntilTheCatchUpEnds) {
  roll_back_without_witness();
  for (const std::size_t index : {0, 1, 2}) {
    restart_with_held_confirmation(index);
  }
  ASSERT_EQ(cluster_->get_node_id(2), old_id_);
  cluster_->get_simulation().set_link_delay(SimulatedCluster::get_host(1), SimulatedCluster::get_host(0),
                                            50ms);
  expect_rows_on_every_node();
  EXPECT_FALSE(is_confirmed(2));
}

TEST_P(ReturningNodeTest, ADiskThatRefusesClientsIsConfirmed) {
  roll_back_without_witness();
  for (const std::size_t index : {0, 1, 2}) {
    cluster_->begin_restart_node(index);
    hold_sync_point(index, "repair.catch_up.before_pull");
    hold_sync_point(index, "repair.confirmation.before_pull");
  }
  run_for(10s);
  storage::DiskBudget& budget = cluster_->get_shard(2).storage->get_budget();
  storage::SpaceReservation filler(budget, storage::SpacePriority::committed);
  require(filler.grow(budget.get_limit_bytes(storage::SpacePriority::write) - budget.get_used_bytes() +
                      (64 * kibibyte)));
  ASSERT_FALSE(is_confirmed(2));
  release_confirmation(2);
  EXPECT_TRUE(is_confirmed(2));
}

TEST_P(ReturningNodeTest, ANodeIsNotReadyWhileItsConfirmationIsUnderWay) {
  const auto fetch_readiness = [&] {
    return require(cluster_->run([&](server::Shard& shard) -> Task<Result<Bytes>> {
      const topology::NodeRecord node = *shard.view.get_snapshot()->find_node(cluster_->get_node_id(2));
      CO_ASSIGN_OR_RETURN(const auto connection, co_await shard.runtime.transport.connect(
                                                     {node.host, node.admin_port}, no_deadline, {}));
      CO_RETURN_IF_ERROR(
          co_await connection->write("GET /readyz HTTP/1.1\r\nHost: " + node.host + "\r\n\r\n"));
      Bytes response(4096, '\0');
      CO_RETURN_IF_ERROR(co_await connection->read_some(response));
      co_return response;
    }));
  };
  create_idle_cluster(3, 3);
  restart_with_held_confirmation(2);
  EXPECT_THAT(fetch_readiness(), HasSubstr("HTTP/1.1 503"));
  release_confirmation(2);
  EXPECT_THAT(fetch_readiness(), HasSubstr("HTTP/1.1 200"));

  // Only an operator can end this wait, and the node serves writes meanwhile.
  cluster_->crash_node(1);
  cluster_->restart_node(2);
  run_for(10s);
  ASSERT_FALSE(is_confirmed(2));
  EXPECT_THAT(fetch_readiness(), HasSubstr("HTTP/1.1 200"));
}

TEST_P(ReturningNodeTest, NeitherAKillNorACleanStopConfirmsAnUnconfirmedReplica) {
  roll_back_without_witness();
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  for (const auto end_process :
       {&SimulatedCluster::kill_node, &SimulatedCluster::stop_node, &SimulatedCluster::crash_node}) {
    run_for(10s);
    for (const std::size_t index : {0, 2}) {
      std::invoke(end_process, *cluster_, index);
      cluster_->restart_node(index);
    }
    run_for(3s);
    EXPECT_FALSE(is_confirmed(2));
    expect_read_failure();
  }
}

TEST_P(ReturningNodeTest, AnAcceptedLossOfTheWitnessEndsTheWait) {
  create_idle_cluster(3, 3);
  crash_all_nodes();
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  expect_read_failure();
  const auto accept_loss = [](topology::NodeRecord& node) -> Result<> {
    node.is_data_loss_accepted = true;
    return {};
  };
  require(cluster_->run([&](server::Shard& shard) {
    return shard.catalog->update_node(cluster_->get_node_id(1), accept_loss, {});
  }));
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, AKilledOrStoppedNodeVotesAtOnceBesideADeadNode) {
  for (const auto end_process : {&SimulatedCluster::kill_node, &SimulatedCluster::stop_node}) {
    rows_.clear();
    create_idle_cluster(3, 3);
    cluster_->crash_node(1);
    for (int round = 0; round < 3; ++round) {
      write_new_rows();
      std::invoke(end_process, *cluster_, 2);
      restart_with_held_confirmation(2);
      EXPECT_TRUE(is_confirmed(2));
      expect_rows_on_every_node();
    }
  }
}

TEST_P(ReturningNodeTest, APowerLossNeedsNoNodeThatHasLongBeenDown) {
  create_idle_cluster(3, 3);
  cluster_->crash_node(1);
  run_for(10s);
  write_new_rows();
  crash_all_nodes();
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, ReadsDoNotWaitForTheCatchUpBesideADeadNode) {
  create_idle_cluster(3, 3);
  cluster_->crash_node(1);
  lose_power_beside_dead_node();
  expect_rows_on_every_node();
  EXPECT_THAT(cluster_->get_shard(2).repair->list_replica_lags(),
              testing::Each(testing::Field(&repair::ReplicaLag::lacks_witness, false)));
}

TEST_P(ReturningNodeTest, ANodeThatWasDownIsNoSubstituteForTheWitness) {
  create_idle_cluster(3, 3);
  cluster_->get_process(1).set_paused(true);
  lose_power_beside_dead_node();
  cluster_->crash_node(0);
  cluster_->get_process(1).set_paused(false);
  run_for(5s);
  expect_read_failure();
}

TEST_P(ReturningNodeTest, ARestartDuringTheCatchUpNeedsNoDeadNode) {
  for (const auto end_process :
       {&SimulatedCluster::kill_node, &SimulatedCluster::stop_node, &SimulatedCluster::crash_node}) {
    for (const Duration uptime : {0s, 10s}) {
      rows_.clear();
      create_idle_cluster(3, 3);
      cluster_->crash_node(1);
      lose_power_beside_dead_node();
      run_for(uptime);
      std::invoke(end_process, *cluster_, 2);
      cluster_->restart_node(2);
      run_for(5s);
      ASSERT_TRUE(is_confirmed(2));
      expect_rows_on_every_node();
    }
  }
}

TEST_P(ReturningNodeTest, AMoveDuringTheCatchUpNeedsNoDeadNode) {
  create_idle_cluster(3, 3);
  const std::size_t destination = cluster_->add_node();
  cluster_->crash_node(1);
  lose_power_beside_dead_node();
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    const auto replica =
        std::ranges::find(tablet.replicas, cluster_->get_node_id(2), &topology::ReplicaLocation::node);
    cluster_->begin_move(table_.id, tablet.range, replica - tablet.replicas.begin(), destination, 0);
  }
  run_for(10s);
  ASSERT_EQ(cluster_->get_shard(destination, 0).storage->list_replicas().size(), 8);
  ASSERT_TRUE(is_confirmed(destination));
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, EtcdConfirmsACleanStopAfterAStartWithoutIt) {
  create_idle_cluster(3, 3);
  for (const std::size_t index : {0, 1, 2}) {
    cluster_->stop_node(index);
  }
  for (const std::size_t index : {0, 2}) {
    cluster_->set_metadata_reachable(index, false);
    cluster_->begin_restart_node(index);
  }
  ASSERT_TRUE(cluster_->get_simulation().run_until(
      [&] { return cluster_->is_serving(0) && cluster_->is_serving(2); }));
  run_for(3s);
  expect_read_failure();
  for (const std::size_t index : {0, 2}) {
    cluster_->set_metadata_reachable(index, true);
  }
  run_for(10s);
  ASSERT_TRUE(is_confirmed(0) && is_confirmed(2));
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, ANodeThatHasStartedSinceTheImageIsAWitnessAgain) {
  create_idle_cluster(3, 3);
  cluster_->crash_node(1);
  run_for(10s);
  cluster_->set_metadata_reachable(2, false);
  run_for(2s);
  const DiskImage image = cluster_->get_disk(2).create_image();
  cluster_->crash_node(0);
  cluster_->restart_node(1);
  run_for(1s);
  write_new_rows();
  crash_all_nodes();
  cluster_->set_metadata_reachable(2, true);
  cluster_->replace_disk(2, image);
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  run_for(10s);
  expect_read_failure();
}

TEST_P(ReturningNodeTest, TheMachineRevealsTheRollbackOfASoleReplica) {
  create_idle_cluster(1, 1);
  cluster_->set_metadata_reachable(0, false);
  const DiskImage image = cluster_->get_disk(0).create_image();
  write_new_rows();
  cluster_->kill_node(0);
  cluster_->set_metadata_reachable(0, true);
  cluster_->replace_disk(0, image);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), HasSubstr("was rolled back"));
}

TEST_P(ReturningNodeTest, AMovedOrSplitReplicaStaysUnconfirmed) {
  roll_back_without_witness();
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  const std::size_t destination = cluster_->add_node();
  for (const std::size_t source : {0, 2}) {
    for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
      const auto replica =
          std::ranges::find(tablet.replicas, cluster_->get_node_id(source), &topology::ReplicaLocation::node);
      cluster_->begin_move(table_.id, tablet.range, replica - tablet.replicas.begin(),
                           source == 2 ? destination : source, 1 - replica->shard);
    }
    run_for(10s);
  }
  EXPECT_TRUE(is_confirmed(2)) << "its replicas have not left";
  cluster_->kill_node(destination);
  cluster_->restart_node(destination);
  EXPECT_FALSE(is_confirmed(destination));
  expect_read_failure();

  for (const std::size_t index : {0UZ, destination}) {
    hold_sync_point(index, "repair.confirmation.before_pull");
  }
  cluster_->restart_node(1);
  cluster_->begin_split(table_.id, cluster_->list_tablets(table_.id).front().range);
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(1); }));
  run_for(10s);
  ASSERT_EQ(cluster_->list_tablets(table_.id).size(), 9);
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    const auto replica = std::ranges::find(tablet.replicas, cluster_->get_node_id(destination),
                                           &topology::ReplicaLocation::node);
    EXPECT_FALSE(cluster_->get_shard(*replica).unconfirmed_replicas.is_confirmed(table_.id, tablet.range));
  }
  release_confirmation(0);
  release_confirmation(destination);
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, AnImageFromTheMiddleOfAMoveRegainsRepairedRows) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 1);
  // The source keeps the second rows in its memtable.
  for (const std::size_t flushed_node_count : {3, 2}) {
    write_new_rows();
    run_for(1s);
    for (std::size_t index = 0; index < flushed_node_count; ++index) {
      flush_shard(index, 0);
    }
  }
  require(cluster_->run([&](server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
  }));
  const std::size_t destination = cluster_->add_node();
  const NodeId destination_id = cluster_->get_node_id(destination);
  topology::TabletRecord tablet = cluster_->list_tablets(table_.id).front();
  const std::size_t slot =
      std::ranges::find(tablet.replicas, cluster_->get_node_id(2), &topology::ReplicaLocation::node) -
      tablet.replicas.begin();
  SyncPoints& points = cluster_->get_shard(destination).runtime.sync_points;
  points.hold("replica.transfer.before_memtables");
  cluster_->begin_move(table_.id, {}, slot, destination);
  run_for(2s);
  ASSERT_EQ(points.get_hit_count("replica.transfer.before_memtables"), 1);
  cluster_->set_metadata_reachable(destination, false);
  const DiskImage image = cluster_->get_disk(destination).create_image();
  points.release_all();
  run_for(2s);
  crash_all_nodes();
  cluster_->set_metadata_reachable(destination, true);
  restore_disks_without_positions(destination, image);
  cluster_->replace_disk(destination, image);
  restart_all_nodes();
  run_for(10s);

  tablet = cluster_->list_tablets(table_.id).front();
  ASSERT_EQ(tablet.replicas[slot].node, destination_id);
  messages::ReadRequest request{.command = {.table = table_.id}};
  const auto response = require(cluster_->run([&](server::Shard& shard) {
    return shard.coordinator->get_context().call_replica(tablet, slot, request,
                                                         shard.runtime.executor.get_deadline(5s));
  }));
  EXPECT_TRUE(response.is_confirmed);
  RowMap rows;
  add_rows(table_, response.result, rows);
  EXPECT_EQ(rows.size(), rows_.size());
}

TEST_P(ReturningNodeTest, ARebuildFromUnconfirmedVotersReadsAllOfThem) {
  roll_back_without_witness(5);
  const NodeId lost_node = cluster_->get_node_id(3);
  for (const std::size_t index : {0, 1, 2}) {
    restart_with_held_confirmation(index);
  }
  cluster_->add_node();
  remove_node(lost_node);
  run_for(30s);
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    EXPECT_FALSE(tablet.has_only_voters()) << "only node 4 has the last rows";
  }
  restart_with_held_confirmation(4);
  run_for(30s);
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    EXPECT_TRUE(tablet.has_only_voters());
  }
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, ADiskFromBeforeARepairIsRebuiltWithoutAWitness) {
  create_idle_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->set_metadata_reachable(2, false);
  const DiskImage image = cluster_->get_disk(2).create_image();
  require(cluster_->run([&](server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
  }));
  crash_all_nodes();
  cluster_->set_metadata_reachable(2, true);
  for (const std::size_t index : {0, 1, 2}) {
    DiskImage disk = index == 2 ? image : cluster_->get_disk(index).create_image();
    disk.inode_numbers.erase("/data/positions");
    cluster_->replace_disk(index, disk);
    cluster_->restart_node(index);
  }
  EXPECT_NE(cluster_->get_node_id(2), old_id);
  expect_rows_on_every_node();
}

// Node 2 takes node 1 for dead, although only the link between them is down.
TEST_P(ReturningNodeTest, ANodeThatAPeerHasHeardSinceIsAWitness) {
  for (const auto& [has_peer_crashed, is_isolated] :
       std::views::cartesian_product(std::array{true, false}, std::array{true, false})) {
    SCOPED_TRACE(fmt::format("has_peer_crashed {}, is_isolated {}", has_peer_crashed, is_isolated));
    rows_.clear();
    create_idle_cluster(3, 3);
    set_nodes_connected(1, 2, false);
    set_nodes_connected(0, 2, !is_isolated);
    run_for(8s);
    cluster_->set_metadata_reachable(2, false);
    const DiskImage image = cluster_->get_disk(2).create_image();
    if (has_peer_crashed) {
      cluster_->crash_node(0);
    }
    set_nodes_connected(0, 2, false);
    set_nodes_connected(1, 2, true);
    run_for(3s);
    for (std::int64_t key = 100; key < 120; ++key) {
      rows_[{key, 0}] = "late";
      require(cluster_->run_on_shard(cluster_->get_shard(2), [&](server::Shard& shard) {
        return write_row(shard, table_, key, 0, "late");
      }));
    }
    cluster_->crash_node(1);
    cluster_->replace_disk(2, image);
    set_nodes_connected(0, 2, true);
    cluster_->set_metadata_reachable(2, true);
    if (has_peer_crashed) {
      cluster_->restart_node(0);
    }
    cluster_->restart_node(2);
    run_for(10s);
    EXPECT_FALSE(is_confirmed(2));
    expect_read_failure();
  }
}

// Node 3 coordinates a write that node 2 acknowledges at once, and that reaches node 1 after the delay.
// Meanwhile node 2 loses it and restarts.
TEST_P(ReturningNodeTest, TheAcknowledgementOfAnEndedProcessCompletesNoQuorum) {
  for (const auto& [delay, is_start_announced] : {std::pair(20s, false), {4s, false}, {4s, true}}) {
    SCOPED_TRACE(fmt::format("delay {} s, is_start_announced {}", delay.count(), is_start_announced));
    const std::size_t coordinator_index = create_cluster_with_coordinator();
    server::Shard& coordinator = cluster_->get_shard(coordinator_index);
    const DiskImage image = cluster_->get_disk(2).create_image();
    simulation::Simulation& simulation = cluster_->get_simulation();
    const std::string host = SimulatedCluster::get_host(coordinator_index);
    set_nodes_connected(coordinator_index, 0, false);
    simulation.set_propagation_delay(host, SimulatedCluster::get_host(1), delay);
    // Only the response to node 3 has the position of the write, and that is delayed until after the start.
    simulation.set_propagation_delay(SimulatedCluster::get_host(2), host, is_start_announced ? 3s : 0s);
    cluster_->set_metadata_reachable(2, false);
    set_nodes_connected(2, 0, false);
    set_nodes_connected(2, 1, false);
    std::optional<bool> is_acknowledged;
    TaskGroup writes(coordinator.runtime.executor);
    cluster_->run_on_shard(coordinator, [&](server::Shard&) -> Task<> {
      writes.spawn([&]() -> Task<> {
        const Timestamp timestamp =
            coordinator.runtime.cluster_clock.get_upper_bound().time_since_epoch().count();
        const Partition partition = make_row_write(table_, 1, 0, "new", timestamp);
        is_acknowledged =
            (co_await coordinator.coordinator->write(table_, partition, Consistency::quorum,
                                                     coordinator.runtime.executor.get_deadline(60s)))
                .has_value();
      });
      co_return;
    });
    run_for(20ms);
    roll_back_isolated_node(image, host);
    set_nodes_connected(2, coordinator_index, is_start_announced);
    const NodeId old_id = cluster_->get_node_id(2);
    cluster_->begin_restart_node(2);
    hold_sync_point(2, "repair.catch_up.before_pull");
    hold_sync_point(0, "repair.catch_up.before_pull");
    ASSERT_TRUE(simulation.run_until([&] { return is_acknowledged.has_value(); }, 70s));
    cluster_->run_on_shard(coordinator, [&](server::Shard&) { return writes.close(); });
    ASSERT_TRUE(simulation.run_until([&] { return cluster_->is_serving(2) && is_confirmed(2); }));
    ASSERT_EQ(cluster_->get_node_id(2), old_id);
    cluster_->crash_node(1);
    if (*is_acknowledged) {
      EXPECT_EQ(cluster_->read_all_rows(table_).at({1, 0}), "new");
    }
  }
}

// Node 2 answers a read with an unacknowledged write, loses it and is confirmed. Only then does node 1 get
// the write and the read.
TEST_P(ReturningNodeTest, TheResponseOfAnEndedProcessCompletesNoRead) {
  for (const bool is_start_announced : {false, true}) {
    SCOPED_TRACE(fmt::format("is_start_announced {}", is_start_announced));
    const std::size_t coordinator_index = create_cluster_with_coordinator();
    server::Shard& coordinator = cluster_->get_shard(coordinator_index);
    const DiskImage image = cluster_->get_disk(2).create_image();
    const topology::TabletRecord tablet = cluster_->list_tablets(table_.id).front();
    const Partition partition =
        make_row_write(table_, 1, 0, "new", coordinator.coordinator->generate_timestamp());
    const auto write_locally = [&](std::size_t node_index) {
      const auto location = std::ranges::find(tablet.replicas, cluster_->get_node_id(node_index),
                                              &topology::ReplicaLocation::node);
      messages::WriteRequest request{
          .table = table_.id, .token = partition.key.token, .partition = encode(partition)};
      require(cluster_->run_on_shard(cluster_->get_shard(*location), [&](server::Shard& shard) {
        return shard.coordinator->get_context().call_replica(
            tablet, location - tablet.replicas.begin(), request, shard.runtime.executor.get_deadline(5s));
      }));
    };
    simulation::Simulation& simulation = cluster_->get_simulation();
    const std::string host = SimulatedCluster::get_host(coordinator_index);
    cluster_->set_metadata_reachable(2, false);
    set_nodes_connected(2, 0, false);
    set_nodes_connected(2, 1, false);
    set_nodes_connected(coordinator_index, 0, false);
    write_locally(2);
    simulation.set_propagation_delay(host, SimulatedCluster::get_host(1), 20s);
    // Only the response has the position of the write, and that is delayed until after the start.
    simulation.set_propagation_delay(SimulatedCluster::get_host(2), host, 3s);
    std::optional<RowMap> rows;
    TaskGroup reads(coordinator.runtime.executor);
    cluster_->run_on_shard(coordinator, [&](server::Shard&) -> Task<> {
      reads.spawn([&]() -> Task<> {
        const ReadCommand command{.table = table_.id};
        const auto result = co_await coordinator.coordinator->read(
            table_, command, Consistency::quorum, coordinator.runtime.executor.get_deadline(60s));
        add_rows(table_, result.value_or(ReadResult()), rows.emplace());
      });
      co_return;
    });
    run_for(200ms);
    roll_back_isolated_node(image, host);
    simulation.set_link_blocked(host, SimulatedCluster::get_host(2), !is_start_announced);
    const NodeId old_id = cluster_->get_node_id(2);
    cluster_->begin_restart_node(2);
    hold_sync_point(2, "repair.catch_up.before_pull");
    hold_sync_point(0, "repair.catch_up.before_pull");
    ASSERT_TRUE(simulation.run_until([&] { return cluster_->is_serving(2) && is_confirmed(2); }, 18s));
    ASSERT_EQ(cluster_->get_node_id(2), old_id);
    ASSERT_FALSE(rows);
    write_locally(1);
    ASSERT_TRUE(simulation.run_until([&] { return rows.has_value(); }, 70s));
    cluster_->run_on_shard(coordinator, [&](server::Shard&) { return reads.close(); });
    cluster_->crash_node(1);
    if (rows->contains({1, 0}) && rows->at({1, 0}) == "new") {
      EXPECT_EQ(cluster_->read_all_rows(table_).at({1, 0}), "new");
    }
  }
}

TEST_P(ReturningNodeTest, AReadWithALongTimeoutSucceedsIfEveryCallIsSlow) {
  create_idle_cluster(3, 3);
  run_for(10s);  // An uptime must exceed the delay of its response.
  for (const std::size_t index : {1, 2}) {
    cluster_->get_simulation().set_propagation_delay(SimulatedCluster::get_host(index),
                                                     SimulatedCluster::get_host(0), 6s);
  }
  const ReadCommand command{.table = table_.id};
  EXPECT_TRUE(cluster_->run([&](server::Shard& shard) {
    return shard.coordinator->read(table_, command, Consistency::quorum,
                                   shard.runtime.executor.get_deadline(50s));
  }));
}

TEST_P(ReturningNodeTest, AWriteWithALongTimeoutSucceedsIfEveryCallIsSlow) {
  create_idle_cluster(3, 3);
  for (const std::size_t index : {1, 2}) {
    cluster_->get_simulation().set_propagation_delay(SimulatedCluster::get_host(index),
                                                     SimulatedCluster::get_host(0), 7s);
  }
  const Partition partition = make_row_write(table_, 1, 7, "slow", 1);
  EXPECT_TRUE(cluster_->run([&](server::Shard& shard) {
    return shard.coordinator->write(table_, partition, Consistency::quorum,
                                    shard.runtime.executor.get_deadline(50s));
  }));
}

TEST_P(ReturningNodeTest, APowerLossDuringAnotherRestartNeedsNoDeadNode) {
  create_idle_cluster(3, 3);
  cluster_->crash_node(1);
  run_for(20s);
  cluster_->stop_node(0);
  run_for(8s);
  cluster_->crash_node(2);
  cluster_->restart_node(0);
  cluster_->restart_node(2);
  run_for(10s);
  EXPECT_TRUE(is_confirmed(2));
  expect_rows_on_every_node();
}

TEST_P(ReturningNodeTest, NoConfirmationIsUnderWayWhileUnconfirmedVotersNeedADeadNode) {
  create_idle_cluster(5, 5);
  crash_all_nodes();
  for (const std::size_t index : {0, 1, 2, 3}) {
    cluster_->begin_restart_node(index);
  }
  run_for(8s);
  ASSERT_FALSE(is_confirmed(0));
  EXPECT_FALSE(cluster_->get_shard(0, 0).repair->is_confirming());
  EXPECT_FALSE(cluster_->get_shard(0, 1).repair->is_confirming());
}

}  // namespace
}  // namespace tabletdb::test
