// A slow node frees the files of its departed replicas, although their destinations have copied other
// replicas and the uploads are stalled.
#include "repair/range_repair.h"
#include "storage/files/file_registry.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

constexpr std::size_t no_node = SIZE_MAX;

// Three racks have a node that is two thirds full and an empty one. No capture has all rows, and after the
// overwrites no tablet can be captured again. The parameter is the index of a node that is lost in the end.
class CaptureMirrors : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::size_t moved_tablet_count = 3;

  CaptureMirrors() { cluster.write_rows(schema, rows); }

  void start_backup(bool is_repaired) {
    if (is_repaired) {
      cluster.flush_all_replicas();
      require(cluster.run([&](server::Shard& shard) {
        return repair::repair_range(*shard.coordinator, *shard.catalog, schema.id, {}, {});
      }));
    }
    const RowMap differing_rows = generate_rows(2000, 600, 20);
    cluster.write_to_majorities(schema, differing_rows);
    rows.insert_range(differing_rows);
    cluster.update_cluster(
        [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = true; });
    cluster.set_upload_rate(stalled_rate);
    backup = cluster.run_until_transferring(cluster.start_backup()).id;
    cluster.write_rows(schema, generate_rows(0, 200, 8));
    while (cluster.get_node_count() < 6) {
      cluster.add_node();
    }
  }

  [[nodiscard]] std::size_t find_slot(const topology::TabletRecord& tablet, std::size_t node_index) {
    return std::ranges::find(tablet.replicas, cluster.get_node_id(node_index),
                             &topology::ReplicaLocation::node) -
           tablet.replicas.begin();
  }

  // To the empty node of its rack. Returns 3 s after the moves.
  void move_from_slow_node(std::size_t node_index) {
    const std::string host = BackupCluster::get_host(node_index);
    cluster.get_simulation().set_link_bandwidth(host, 80'000);
    const std::size_t copy_count = cluster.count_hits("replica.incoming.adopted_other_voter");
    for (const auto& tablet : cluster.list_tablets(schema.id) | std::views::take(moved_tablet_count)) {
      cluster.begin_move(schema.id, tablet.range, find_slot(tablet, node_index), node_index + 3);
    }
    ASSERT_TRUE(cluster.run_until_converged());
    ASSERT_GT(cluster.count_hits("replica.incoming.adopted_other_voter"), copy_count);
    cluster.get_simulation().run_for(3s);
  }

  [[nodiscard]] std::uint64_t get_held_bytes(std::size_t node_index) {
    return cluster.get_shard(node_index).storage->get_budget().get_pinned_bytes();
  }
  [[nodiscard]] std::uint64_t get_live_bytes(std::size_t node_index) {
    return cluster.get_shard(node_index).storage->get_file_registry().get_space_usage().live_bytes;
  }

  void remove_link_limits() {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.get_simulation().set_link_bandwidth(BackupCluster::get_host(index), gibibyte);
    }
  }

  JobStatus finish_backup() {
    remove_link_limits();
    if (GetParam() != no_node) {
      cluster.crash_node(GetParam());
    }
    cluster.set_upload_rate(0);
    const JobStatus job = cluster.run_until_finished(backup);
    EXPECT_EQ(job.state, JobState::complete) << job.message;
    if (job.state == JobState::complete) {
      BackupCluster target({.seed = 2, .shard_count = 1});
      target.copy_store_from(cluster);
      EXPECT_TRUE(target.restore_rows("events") == rows);
    }
    return job;
  }

  BackupCluster cluster{{.shard_count = 1, .disk_capacity_bytes = 16 * mebibyte, .rack_count = 3}};
  TableSchema schema = cluster.create_table("events", 3, 16, make_unsplit_options());
  RowMap rows = generate_rows(0, 1200, 8000);
  BackupId backup;
};

INSTANTIATE_TEST_SUITE_P(LostNodes, CaptureMirrors, testing::Values(no_node, 0, 1, 2, 4, 5));

TEST_P(CaptureMirrors, FetchNoRepairedData) {
  start_backup(/*is_repaired=*/true);
  move_from_slow_node(1);
  EXPECT_EQ(get_held_bytes(1), 0);
  EXPECT_LT(get_held_bytes(4), get_live_bytes(4) / 10);
  const JobStatus job = finish_backup();
  EXPECT_TRUE(GetParam() != no_node || job.message.empty()) << job.message;
}

TEST_P(CaptureMirrors, FetchAWholeCaptureIfNothingIsRepaired) {
  start_backup(/*is_repaired=*/false);
  move_from_slow_node(1);
  EXPECT_EQ(get_held_bytes(1), 0);
  EXPECT_GT(get_held_bytes(4), get_live_bytes(4) / 4);
  finish_backup();
}

TEST_P(CaptureMirrors, FreeTwoSlowReplicasOfOneTablet) {
  start_backup(/*is_repaired=*/true);
  move_from_slow_node(1);
  move_from_slow_node(2);
  EXPECT_EQ(get_held_bytes(1) + get_held_bytes(2), 0);
  EXPECT_LT(get_held_bytes(4) + get_held_bytes(5), get_live_bytes(4) / 5);
  const JobStatus job = finish_backup();
  EXPECT_TRUE(GetParam() != no_node || job.message.empty()) << job.message;
}

TEST_P(CaptureMirrors, NeedNoStateOfTheFormerLeader) {
  start_backup(/*is_repaired=*/true);
  move_from_slow_node(1);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.restart_node(index);
  }
  cluster.get_simulation().run_for(10s);
  move_from_slow_node(2);
  EXPECT_EQ(get_held_bytes(1) + get_held_bytes(2), 0);
  finish_backup();
}

TEST_P(CaptureMirrors, DoNotReturnACopyToTheNodeThatHasCompactedIt) {
  start_backup(/*is_repaired=*/false);
  {
    storage::SpaceReservation filler(cluster.get_shard(4).storage->get_budget(),
                                     storage::SpacePriority::committed);
    require(filler.grow(8 * mebibyte));
    cluster.update_cluster(
        [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = false; });
    const topology::TabletRecord tablet = cluster.list_tablets(schema.id).front();
    cluster.flush_all_replicas();
    cluster.compact_replica(tablet, find_slot(tablet, 1));
    cluster.get_simulation().run_for(20s);
    EXPECT_GT(get_held_bytes(4), 0);
    EXPECT_EQ(cluster.count_hits("backup.captures_mirrored"), 0);
  }
  finish_backup();
}

TEST_P(CaptureMirrors, NeedNoFileThatWasUploadedAndDeleted) {
  // The later compactions then leave the large files alone.
  cluster.flush_all_replicas();
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    for (const std::size_t slot : {0, 1, 2}) {
      cluster.compact_replica(tablet, slot);
    }
  }
  start_backup(/*is_repaired=*/true);
  std::vector<storage::DurablePin> large_pins = cluster.list_pins();
  std::erase_if(large_pins, [](const storage::DurablePin& pin) { return pin.file.size_bytes < 50'000; });
  cluster.get_store_disk().set_fault_hook([&](std::string_view, const std::string& path) {
    const auto has_path = [&](const storage::DurablePin& pin) {
      return path.contains(fmt::to_string(pin.file.id));
    };
    return std::ranges::any_of(large_pins, has_path) ? make_error(ErrorCode::io, "injected") : Result<>();
  });
  for (int flush_count = 0; flush_count < 10; ++flush_count) {
    cluster.write_rows(schema, generate_rows(0, 200, 8));
    cluster.flush_all_replicas();
  }
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = false; });
  cluster.set_upload_rate(0);
  cluster.get_simulation().run_for(2min);
  cluster.set_upload_rate(stalled_rate);
  cluster.get_store_disk().set_fault_hook({});
  move_from_slow_node(1);
  EXPECT_EQ(get_held_bytes(1), 0);
  EXPECT_LT(get_held_bytes(4), get_live_bytes(4) / 10);
  finish_backup();
}

// The spare capture that replaces a released one is released too.
TEST_P(CaptureMirrors, SurviveAChangeOfTheLeaderDuringTheReplacement) {
  start_backup(/*is_repaired=*/true);
  move_from_slow_node(1);
  move_from_slow_node(2);
  cluster.get_simulation().run_for(20s);
  remove_link_limits();
  cluster.hold_everywhere("backup.pending_manifest_written");
  cluster.set_upload_rate(0);
  while (true) {
    const std::size_t leader_index = cluster.run_until_held("backup.pending_manifest_written");
    if (cluster.count_hits("backup.captures_lost") > 0) {
      cluster.restart_node(leader_index);
      break;
    }
    cluster.release_everywhere("backup.pending_manifest_written");
    cluster.get_simulation().run_for(1ms);
    cluster.hold_everywhere("backup.pending_manifest_written");
  }
  cluster.release_everywhere("backup.pending_manifest_written");
  finish_backup();
}

TEST_P(CaptureMirrors, WaitForNoListingOfTheStore) {
  start_backup(/*is_repaired=*/true);
  cluster.set_store_down(true);
  move_from_slow_node(1);
  EXPECT_EQ(get_held_bytes(1), 0);
  cluster.set_store_down(false);
  finish_backup();
}

}  // namespace
}  // namespace tabletdb::backup
