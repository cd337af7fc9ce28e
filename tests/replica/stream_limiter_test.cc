// The stream limit of a shard that is the source of rebuilds and of moves.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

constexpr std::uint64_t bytes_per_second = 256 * kibibyte;
constexpr std::size_t row_bytes = 4 * kibibyte;
constexpr std::size_t rows_per_second = bytes_per_second / row_bytes;

// Three nodes that have every table.
class StreamLimit : public testing::Test {
 protected:
  TableSchema create_table(const std::string& name, std::uint32_t tablet_count, std::int64_t row_count) {
    TableSchema schema = cluster.create_table(name, 3, tablet_count, make_table_options());
    RowMap rows;
    for (std::int64_t key = 0; key < row_count; ++key) {
      rows[{key, 0}] = make_value(key, 0, row_bytes);
    }
    cluster.write_rows(schema, rows);
    flush_table(cluster, schema.id);
    cluster.get_simulation().run_for(5s);
    return schema;
  }

  void limit_streams() {
    cluster.update_cluster(
        [](auto& record) { record.background_work.stream_bytes_per_second = bytes_per_second; });
  }

  Duration measure_wait(const std::function<bool()>& is_satisfied) {
    const Clock& clock = cluster.get_simulation().get_executor();
    const TimePoint start_time = clock.get_time();
    EXPECT_TRUE(poll_until(cluster, [&] { return testing::AssertionResult(is_satisfied()); }));
    return clock.get_time() - start_time;
  }

  SimulatedCluster cluster{{.shard_count = 1, .disk_capacity_bytes = 256 * mebibyte}};
};

TEST_F(StreamLimit, MovesHardlyDelayTheReplacementOfDamagedFilesAndStillProgress) {
  create_table("damaged", 16, 8 * rows_per_second);
  const auto replicas = cluster.get_shard(0).storage->list_replicas();
  const std::vector<std::string> paths = list_sstables(cluster, 0);
  const TableId moving_table = create_table("moving", 4, 80 * rows_per_second).id;
  const std::size_t new_node = cluster.add_node();
  limit_streams();
  std::vector<MoveId> moves;
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    const topology::TabletRecord tablet = cluster.list_tablets(moving_table).at(node_index);
    const auto source =
        std::ranges::find(tablet.replicas, cluster.get_node_id(node_index), &topology::ReplicaLocation::node);
    moves.push_back(
        cluster.begin_move(moving_table, tablet.range, source - tablet.replicas.begin(), new_node));
  }
  for (const std::string& path : paths) {
    cluster.get_disk(0).flip_bit(path, 20);
  }
  for (const auto& replica : replicas) {
    ASSERT_FALSE(cluster.run_on_shard(
        cluster.get_shard(0), [&](server::Shard&) { return replica->get_exporter().verify_files({}); }));
  }
  // Four fifths of the rate of one source at a time would take 20 s.
  const Duration duration =
      measure_wait([&] { return std::ranges::none_of(replicas, &storage::TabletReplica::is_corrupt); });
  EXPECT_LT(duration, 13s);
  for (const auto& [node_index, move] : std::views::enumerate(moves)) {
    const replica::MoveReport report = find_move_report(cluster.get_shard(node_index), move).value();
    EXPECT_EQ(report.stage, replica::MoveStage::streaming);
    EXPECT_GT(report.sent_bytes, 0);
  }
}

TEST_F(StreamLimit, BoundsWhatASourceSendsToSeveralRebuilds) {
  const TableId table = create_table("rebuilt", 4, 8 * rows_per_second).id;
  limit_streams();
  std::vector<topology::TabletChange> changes;
  for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
    const auto lost =
        std::ranges::find(tablet.replicas, cluster.get_node_id(0), &topology::ReplicaLocation::node);
    replace_slot(cluster, changes.emplace_back(tablet, std::vector{tablet}).replacements[0],
                 lost - tablet.replicas.begin(), cluster.add_node());
  }
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  const Duration duration = measure_wait([&] {
    return std::ranges::all_of(cluster.list_tablets(table), &topology::TabletRecord::has_only_voters);
  });
  for (const std::size_t source : {1, 2}) {
    std::uint64_t sent_bytes = 0;
    for (std::size_t node = 3; node < cluster.get_node_count(); ++node) {
      sent_bytes += cluster.get_simulation().get_sent_bytes(SimulatedCluster::get_host(source),
                                                            SimulatedCluster::get_host(node));
    }
    // Frame headers, heartbeats and hashes are not limited.
    EXPECT_LT(sent_bytes, bytes_per_second * (duration / 1.0s) * 1.05);
  }
  EXPECT_GT(duration, 3950ms);  // Two sources send one copy.
}

}  // namespace
}  // namespace tabletdb::test
