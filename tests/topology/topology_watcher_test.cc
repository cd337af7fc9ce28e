#include "topology/topology_watcher.h"

#include "tests/topology/metadata_fixture.h"

namespace tabletdb::topology {
namespace {

class TopologyWatcherTest : public MetadataFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  TopologyWatcherTest() : MetadataFixture(GetParam()) { create_cluster(); }
  ~TopologyWatcherTest() override { run(watcher.close()); }

  bool wait_until_views_match(TableId table) {
    return simulation.run_until(
        [&] {
          return std::ranges::all_of(views, [&](const TopologyView& view) {
            return view.get_snapshot()->get_schema_version() == client.get_topology().get_schema_version() &&
                   list_tablets(view, table) == list_tablets(client.view, table);
          });
        },
        5s);
  }

  void split_random_tablet(TableId table) {
    const auto token = static_cast<Token>(simulation.get_random()());
    ASSERT_TRUE(run(
        client.catalog.change_tablets({make_split(*client.get_topology().find_tablet(table, token))}, {})));
  }

  Revision write_heartbeat() {
    const KeyValue heartbeat = encode_entry(std::string(leader_key), simulation.get_random()());
    const Revision revision = run(client.store->commit({.changes = {heartbeat}}, {})).value();
    simulation.run_for(50ms);
    return revision;
  }

  std::optional<Topology> wait_for_records() {
    const Revision revision = write_heartbeat();
    return run(watcher.wait_for_records(revision, {}, peer.runtime.executor.get_deadline(5s)));
  }

  std::array<TopologyView, 2> views;
  TopologyWatcher watcher{
      peer.runtime,
      *peer.store,
      {{&peer.runtime.executor, views.data()}, {&peer.process.get_runtime(1).executor, &views[1]}}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, TopologyWatcherTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(TopologyWatcherTest, StartWaitsForEtcdAndFillsEveryView) {
  const TableId table = run(create_table(client, "trips")).value();
  peer.is_reachable = false;
  client.runtime.executor.add_timer(client.runtime.executor.get_deadline(30s),
                                    [&] { peer.is_reachable = true; });
  ASSERT_TRUE(run(watcher.start({})));
  EXPECT_EQ(list_tablets(views[1], table), list_tablets(client.view, table));
}

TEST_P(TopologyWatcherTest, TheViewsShareOneTrie) {
  const TableId table = run(create_table(client, "trips", 4096)).value();
  ASSERT_TRUE(run(watcher.start({})));
  for (int split_count = 0; split_count < 10; ++split_count) {
    split_random_tablet(table);
  }
  ASSERT_TRUE(wait_until_views_match(table));
  simulation.run_for(1s);
  for (const TabletPointer& tablet : views[1].get_snapshot()->list_tablets(table)) {
    ASSERT_EQ(tablet.use_count(), 2);  // One leaf, and this list.
  }
}

TEST_P(TopologyWatcherTest, ARewoundWatchForgetsLostChangesAndListsOnlyIfItsCheckpointIsLost) {
  ASSERT_TRUE(run(watcher.start({})));
  const auto snapshot_before_checkpoint = server.create_snapshot();
  const TableId table = run(create_table(client, "trips")).value();
  simulation.run_for(1s);
  write_heartbeat();
  const TopologyWatcher::Checkpoint checkpoint = watcher.get_checkpoint().value();
  const auto snapshot_after_checkpoint = server.create_snapshot();
  split_random_tablet(table);
  EXPECT_EQ(wait_for_records().value().list_tablets(table).size(), 5);

  server.restore_snapshot(snapshot_after_checkpoint);
  watcher.rewind_watch(checkpoint);
  EXPECT_EQ(wait_for_records().value().list_tablets(table).size(), 4);
  EXPECT_EQ(peer.runtime.sync_points.get_hit_count("topology.all_records_listed"), 1);

  server.restore_snapshot(snapshot_before_checkpoint);
  while (write_heartbeat() < checkpoint.next_revision) {
  }
  watcher.rewind_watch(checkpoint);
  EXPECT_FALSE(wait_for_records().value().find_table(table));
  EXPECT_EQ(peer.runtime.sync_points.get_hit_count("topology.checkpoint_lost"), 1);
}

TEST_P(TopologyWatcherTest, StartReportsARecordOfAnotherFormat) {
  ASSERT_TRUE(run(client.store->commit(
      {.changes = {{std::string(cluster_key), encode(newest_format_version + 1)}}}, {})));
  EXPECT_THAT(run(watcher.start({})), test::FailsWith(ErrorCode::unsupported, cluster_key));
}

TEST_P(TopologyWatcherTest, EverySnapshotTilesTheRingThroughOutagesAndCompactions) {
  const auto subscription = views[1].subscribe([&](const TopologyUpdate&) {
    for (const auto& [id, table] : views[1].get_snapshot()->get_tables()) {
      std::uint64_t covered_count = 0;
      for (const TabletRecord& tablet : list_tablets(views[1], id)) {
        covered_count += std::uint64_t{1} << (TabletRange::max_depth - tablet.range.depth);
      }
      EXPECT_EQ(covered_count, std::uint64_t{1} << TabletRange::max_depth);
    }
  });
  ASSERT_TRUE(run(watcher.start({})));
  for (int round = 0; round < 6; ++round) {
    peer.is_reachable = round % 3 == 0;
    const TableId table = run(create_table(client, fmt::format("table{}", round), 256)).value();
    for (int split_count = 0; split_count < 10; ++split_count) {
      split_random_tablet(table);
    }
    if (round % 3 == 2) {
      const Revision revision = run(client.store->list_prefix("none", {}))->revision;
      ASSERT_TRUE(run(client.store->compact_history(revision, {})));
    }
    peer.is_reachable = true;
    ASSERT_TRUE(wait_until_views_match(table));
  }
  EXPECT_EQ(peer.runtime.sync_points.get_hit_count("topology.watch_compacted"), 2);
}

}  // namespace
}  // namespace tabletdb::topology
