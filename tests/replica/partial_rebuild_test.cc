// The replacement of damaged files by a replica that keeps its slot.
#include "model/reconcile.h"
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using topology::TabletRecord;

const std::string publish_point = "storage.replace_files.before_publish";

// One tablet on three of the nodes. Replicas are written directly, so that they differ.
class PartialRebuild : public testing::Test {
 protected:
  explicit PartialRebuild(std::size_t node_count = 4)
      : cluster({.node_count = node_count, .shard_count = 1, .disk_capacity_bytes = 32 * mebibyte}) {
    EXPECT_TRUE(cluster.run_until_converged());
  }

  static TableOptions make_options() {
    TableOptions options = make_table_options();
    options.gc_grace = 1h;
    return options;
  }

  TabletRecord read_tablet() { return cluster.list_tablets(schema.id).at(0); }
  std::size_t get_node(std::size_t slot) { return cluster.get_node_index(first.replicas[slot].node); }
  server::Shard& get_shard(std::size_t slot) { return cluster.get_shard(get_node(slot)); }
  std::shared_ptr<storage::TabletReplica> get_replica(std::size_t slot) {
    return get_shard(slot).storage->list_replicas().at(0);
  }

  void update_tablet(const std::function<void(TabletRecord&)>& update) {
    const TabletRecord tablet = read_tablet();
    std::vector<topology::TabletChange> changes = {{tablet, {tablet}}};
    update(changes[0].replacements[0]);
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  }
  void accept_data_loss() {
    update_tablet([](TabletRecord& tablet) { tablet.is_data_loss_accepted = true; });
  }

  void write_slots(const std::vector<std::size_t>& slots, const Partition& partition) {
    const Bytes encoded = encode(partition);
    for (const std::size_t slot : slots) {
      cluster.run_on_shard(get_shard(slot), [&](server::Shard& shard) -> Task<> {
        const std::array inputs{storage::WriteInput{first.replicas[slot].incarnation, encoded}};
        auto logged_writes = require(co_await shard.storage->log_writes(inputs, no_deadline));
        require(get_replica(slot)->apply(require(std::move(logged_writes.front()))));
      });
    }
  }

  RowMap write_rows(const std::vector<std::size_t>& slots, std::size_t row_count,
                    std::size_t value_bytes = 64) {
    RowMap rows;
    for (; rows.size() < row_count; ++next_key) {
      const Bytes& value = rows[{next_key, 0}] = make_value(next_key, 0, value_bytes);
      write_slots(slots, make_row_write(schema, next_key, 0, value, next_key));
    }
    expected_rows.insert(rows.begin(), rows.end());
    return rows;
  }

  // Returns the path of a new file.
  std::string flush_slot(std::size_t slot) {
    const std::vector<std::string> old_paths = list_sstables(cluster, get_node(slot));
    require(
        cluster.run_on_shard(get_shard(slot), [&](server::Shard&) { return get_replica(slot)->flush({}); }));
    std::vector<std::string> paths = list_sstables(cluster, get_node(slot));
    std::erase_if(paths, [&](const std::string& path) { return std::ranges::contains(old_paths, path); });
    return paths.at(0);
  }

  void compact_slot(std::size_t slot) {
    get_replica(slot)->get_compactions().request_major();
    ASSERT_TRUE(wait_until([&] { return !get_replica(slot)->get_compactions().is_major_pending(); }));
  }

  void corrupt_file(std::size_t slot, const std::string& path) {
    cluster.get_disk(get_node(slot)).flip_bit(path, 20);
  }
  void detect_damage(std::size_t slot) {
    EXPECT_FALSE(cluster.run_on_shard(
        get_shard(slot), [&](server::Shard&) { return get_replica(slot)->get_exporter().verify_files({}); }));
  }

  testing::AssertionResult wait_until(const std::function<bool()>& is_satisfied) {
    return poll_until(cluster, [&] { return testing::AssertionResult(is_satisfied()); });
  }

  void expect_rebuilt(std::size_t slot) {
    ASSERT_TRUE(wait_until([&] { return !get_replica(slot)->is_corrupt(); }));
    EXPECT_EQ(read_tablet().replicas[slot], first.replicas[slot]);
    RowMap rows;
    ReadCommand command{.table = schema.id};
    do {
      ReadResult result = require(cluster.run_on_shard(
          get_shard(slot), [&](server::Shard&) { return get_replica(slot)->read(command); }));
      for (Partition& partition : result.partitions) {
        remove_dead_data(partition, get_shard(slot).runtime.executor.get_wall_seconds());
      }
      add_rows(schema, result, rows);
      command.resume_after = result.stopped_at;
    } while (command.resume_after);
    EXPECT_TRUE(rows == expected_rows)
        << "slot " << slot << " has " << rows.size() << " of " << expected_rows.size() << " rows";
  }

  // Slot 0 has every other row of `rows` in one file and its tombstone in the returned one. The others have
  // purged both.
  std::string delete_and_purge(const RowMap& rows) {
    const WallSeconds horizon = get_shard(0).runtime.executor.get_wall_seconds() - 1h;
    for (const auto& id : rows | std::views::keys | std::views::stride(2)) {
      write_slots({0, 1, 2}, make_row_deletion(schema, id.first, id.second, {next_key, horizon - 1h}));
      expected_rows.erase(id);
    }
    ++next_key;
    get_shard(0).runtime.sync_points.hold("storage.compaction.regular.before_publish");
    std::string path = flush_slot(0);
    update_tablet([&](TabletRecord& tablet) { tablet.purge_horizon = tablet.next_purge_horizon = horizon; });
    cluster.get_simulation().run_for(100ms);
    for (const std::size_t slot : {1, 2}) {
      flush_slot(slot);
      // The first compaction keeps a tombstone while an input that it covers is still live.
      compact_slot(slot);
      compact_slot(slot);
      cluster.run_on_shard(get_shard(slot), [&](server::Shard&) -> Task<> {
        const auto snapshot =
            require(get_replica(slot)->get_exporter().take_snapshot(storage::FileHolder::reader));
        for (const storage::FilePin& file : snapshot.files) {
          EXPECT_EQ(file.get_info().min_expiry_time, WallSeconds::max());
        }
        co_return;
      });
    }
    return path;
  }

  SimulatedCluster cluster;
  TableSchema schema = cluster.create_table("damaged", 3, 1, make_options());
  TabletRecord first = read_tablet();
  std::int64_t next_key = 1;  // Also the next timestamp.
  RowMap expected_rows;
};

TEST_F(PartialRebuild, RestoresEveryQuorumWriteOfTheFile) {
  write_rows({0, 1}, 20);
  flush_slot(1);
  write_rows({0, 2}, 20);
  corrupt_file(0, flush_slot(0));
  write_rows({0, 1}, 20);
  detect_damage(0);
  expect_rebuilt(0);
  cluster.restart_node(get_node(0));
  expect_rebuilt(0);
  EXPECT_TRUE(run_until_clean(cluster));
}

TEST_F(PartialRebuild, KeepsTheIntactDataIfASecondReplicaIsLost) {
  write_rows({0, 1, 2}, 20);
  corrupt_file(0, flush_slot(0));
  write_rows({0, 1}, 20);
  flush_slot(0);
  write_rows({0, 1}, 20);
  get_shard(0).runtime.sync_points.hold("replica.rebuild.before_fence");
  detect_damage(0);
  ASSERT_TRUE(run_until_held(cluster, get_shard(0), "replica.rebuild.before_fence"));
  cluster.get_simulation().run_for(5s);
  cluster.crash_node(get_node(1));
  const auto remove_node = [](topology::NodeRecord& node) -> Result<> {
    node.state = topology::NodeState::removed;
    node.is_data_loss_accepted = true;
    return {};
  };
  require(cluster.run([&](server::Shard& shard) {
    return shard.catalog->update_node(first.replicas[1].node, remove_node, {});
  }));
  // The new replica can get the rows of slots 0 and 1 only from the corrupt one.
  ASSERT_TRUE(wait_until([&] {
    const TabletRecord tablet = read_tablet();
    return tablet.replicas[1].node != first.replicas[1].node && tablet.replicas[1].is_voter();
  }));
  EXPECT_EQ(cluster.read_all_rows(schema).size(), expected_rows.size());
  get_shard(0).runtime.sync_points.release_all();
  expect_rebuilt(0);
}

TEST_F(PartialRebuild, LongReadErrorsDuringTheLossOfASecondReplicaLoseNoRow) {
  write_rows({0, 1}, 20);
  simulation::SimulatedDisk& disk = cluster.get_disk(get_node(0));
  disk.set_fault_hook([unreadable_path = flush_slot(0)](std::string_view operation, const std::string& path) {
    return operation == "read" && path == unreadable_path ? make_error(ErrorCode::io, "injected")
                                                          : Result<>();
  });
  cluster.replace_disk(get_node(1));
  cluster.restart_node(get_node(1));
  detect_damage(0);
  ASSERT_TRUE(wait_until([&] { return get_replica(0)->is_corrupt(); }));
  cluster.get_simulation().run_for(30s);
  disk.set_fault_hook([](std::string_view, const std::string&) { return Result<>(); });
  expect_rebuilt(0);
  ASSERT_TRUE(wait_until([&] { return read_tablet().has_only_voters(); }));
  cluster.crash_node(get_node(0));
  EXPECT_TRUE(cluster.read_all_rows(schema) == expected_rows);
}

TEST_F(PartialRebuild, TwoReplicasWithDisjointDamageNeedNoOperator) {
  write_rows({0, 1}, 1);
  corrupt_file(0, flush_slot(0));
  flush_slot(1);
  write_rows({0, 1}, 1);
  flush_slot(0);
  corrupt_file(1, flush_slot(1));
  detect_damage(0);
  detect_damage(1);
  expect_rebuilt(0);
  expect_rebuilt(1);
}

TEST_F(PartialRebuild, TwoReplicasWithOverlappingDamageExchangeTheirIntactFilesAfterAcceptance) {
  write_rows({0, 1}, 20);
  corrupt_file(0, flush_slot(0));
  flush_slot(1);
  write_rows({0, 1}, 20);
  flush_slot(0);
  corrupt_file(1, flush_slot(1));
  detect_damage(0);
  detect_damage(1);
  cluster.get_simulation().run_for(10s);
  const TabletRecord tablet = read_tablet();
  cluster.get_simulation().run_for(30s);
  EXPECT_EQ(read_tablet(), tablet);
  EXPECT_TRUE(get_replica(0)->is_corrupt() && get_replica(1)->is_corrupt());
  accept_data_loss();
  expect_rebuilt(0);
  expect_rebuilt(1);
}

TEST_F(PartialRebuild, AnAcceptanceHoldsIfTheBalancerDoesNotYetKnowOfTheDamage) {
  write_rows({0, 1, 2}, 20);
  corrupt_file(0, flush_slot(0));
  corrupt_file(1, flush_slot(1));
  detect_damage(0);
  detect_damage(1);
  accept_data_loss();
  expect_rebuilt(0);
  expect_rebuilt(1);
}

TEST_F(PartialRebuild, ARowWhosePurgedTombstoneWasInTheFileStaysDeleted) {
  const RowMap rows = write_rows({0, 1, 2}, 20);
  flush_slot(0);
  corrupt_file(0, delete_and_purge(rows));
  write_rows({0, 1}, 20);
  detect_damage(0);
  expect_rebuilt(0);
}

TEST_F(PartialRebuild, ARowWhosePurgedTombstoneWasInTheLostBlockStaysDeleted) {
  const RowMap rows = write_rows({0, 1, 2}, 100);
  flush_slot(0);
  write_rows({0, 1, 2}, 50, kibibyte);
  corrupt_file(0, delete_and_purge(rows));
  get_shard(0).runtime.sync_points.hold(publish_point);
  cluster.crash_node(get_node(2));
  detect_damage(0);
  cluster.get_simulation().run_for(10s);
  accept_data_loss();
  cluster.restart_node(get_node(2));
  ASSERT_TRUE(run_until_held(cluster, get_shard(0), publish_point));
  EXPECT_TRUE(read_tablet().is_data_loss_accepted);
  get_shard(0).runtime.sync_points.release(publish_point);
  expect_rebuilt(0);
}

TEST_F(PartialRebuild, ACorruptSourceSendsNoRowWhoseTombstoneMayBePurged) {
  const RowMap rows = write_rows({0, 1, 2}, 20);
  flush_slot(0);
  corrupt_file(0, delete_and_purge(rows));
  write_rows({0, 1}, 20);
  get_shard(0).runtime.sync_points.hold("replica.rebuild.before_fence");
  detect_damage(0);
  ASSERT_TRUE(run_until_held(cluster, get_shard(0), "replica.rebuild.before_fence"));
  update_tablet([&](TabletRecord& tablet) {
    replace_slot(cluster, tablet, 1, get_node(1));
    tablet.is_data_loss_accepted = true;
  });
  ASSERT_TRUE(wait_until([&] { return read_tablet().has_only_voters(); }));
  EXPECT_EQ(cluster.read_all_rows(schema), expected_rows);
}

// Such a read could return an unacknowledged write from a readable block of the damaged file.
TEST_F(PartialRebuild, RefusesReadsDuringAnAttempt) {
  write_rows({0, 1, 2}, 20);
  corrupt_file(0, flush_slot(0));
  get_shard(0).runtime.sync_points.hold(publish_point);
  detect_damage(0);
  ASSERT_TRUE(run_until_held(cluster, get_shard(0), publish_point));
  const messages::ReplicaTarget target{first.replicas[0].incarnation, read_tablet().version};
  EXPECT_GT(target.version, first.version);
  EXPECT_EQ(get_replica(1)->get_descriptor().fence, target.version);
  const auto is_serving = [&] {
    return cluster
        .run_on_shard(get_shard(0),
                      [&](server::Shard& shard) {
                        return shard.replicas->find_serving_replica(schema.id, target, 0, {});
                      })
        .has_value();
  };
  EXPECT_FALSE(is_serving());
  EXPECT_EQ(cluster.read_all_rows(schema), expected_rows);
  get_shard(0).runtime.sync_points.release_all();
  EXPECT_TRUE(wait_until(is_serving));
}

// The tablet takes 5% of each disk, and no node can take an evicted replica.
class PartialRebuildOfLargeTablet : public PartialRebuild {
 protected:
  PartialRebuildOfLargeTablet() : PartialRebuild(3) {
    const RowMap rows = write_rows({0, 1, 2}, 40, 4 * kibibyte);
    write_rows({0, 1, 2}, 400, 4 * kibibyte);
    flush_slot(0);
    compact_slot(0);
    corrupt_file(0, delete_and_purge(rows));
  }
};

TEST_F(PartialRebuildOfLargeTablet, FitsOnADiskThatRefusesClientWrites) {
  storage::DiskBudget& budget = get_shard(0).storage->get_budget();
  ASSERT_GT(get_replica(0)->get_live_bytes(), budget.get_capacity_bytes() / 20);
  storage::SpaceReservation filler(budget, storage::SpacePriority::committed);
  require(filler.grow(budget.get_limit_bytes(storage::SpacePriority::write) - budget.get_used_bytes()));
  detect_damage(0);
  expect_rebuilt(0);
}

TEST_F(PartialRebuildOfLargeTablet, SurvivesAPowerLossAfterEachFragment) {
  std::size_t edit_count = 1;
  for (;; ++edit_count) {
    SyncPoints& points = get_shard(0).runtime.sync_points;
    const auto verified = cluster.run_on_shard(
        get_shard(0), [&](server::Shard&) { return get_replica(0)->get_exporter().verify_files({}); });
    if (verified) {
      break;
    }
    ASSERT_TRUE(cluster.get_simulation().run_until(
        [&] { return points.get_hit_count(publish_point) > edit_count || !get_replica(0)->is_corrupt(); },
        60s));
    const std::size_t node = get_node(0);
    cluster.begin_restart_node(node);
    ASSERT_TRUE(cluster.get_simulation().run_until([&] { return cluster.is_serving(node); }));
  }
  EXPECT_GT(edit_count, 5);
  expect_rebuilt(0);
  EXPECT_TRUE(run_until_clean(cluster));
}

TEST_F(PartialRebuild, ScrubFindsADamagedFileThatNothingReads) {
  cluster.configure_node(get_node(0), [](server::NodeOptions& options) { options.scrub_period = 1h; });
  cluster.restart_node(get_node(0));
  ASSERT_TRUE(cluster.run_until_converged());
  write_rows({0, 1, 2}, 100);
  const std::string path = flush_slot(0);
  corrupt_file(0, path);
  // The scrub begins after 10 minutes, with the files of the hour before the start.
  cluster.get_simulation().run_for(11min);
  EXPECT_EQ(get_shard(0).runtime.sync_points.get_hit_count("storage.file_damaged"), 1);
  EXPECT_FALSE(std::ranges::contains(list_sstables(cluster, get_node(0)), path));
  expect_rebuilt(0);
}

}  // namespace
}  // namespace tabletdb::test
