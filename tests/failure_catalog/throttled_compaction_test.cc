// A scale-out by the balancer while every compaction is throttled to last over 20 minutes.
#include <set>

#include <gmock/gmock.h>

#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using testing::Contains;
using testing::Each;
using testing::Not;
using ReplicaPointer = std::shared_ptr<storage::TabletReplica>;

constexpr Duration max_move_duration = 250ms;
constexpr Duration max_deletion_delay = 2s;
constexpr Duration min_compaction_duration = 20min;
constexpr std::size_t old_node_count = 3;
constexpr std::size_t tablet_count = 8;
constexpr std::uint64_t compaction_bytes_per_second = 100;

// Each shard has four replicas of about 400 KiB, so all their compactions run at once.
class ThrottledCompaction : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::vector<server::Shard*> list_shards() {
    std::vector<server::Shard*> shards;
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      for (std::size_t shard = 0; cluster.is_serving(index) && shard < ClusterOptions().shard_count;
           ++shard) {
        shards.push_back(&cluster.get_shard(index, shard));
      }
    }
    return shards;
  }

  std::vector<ReplicaPointer> list_replicas() {
    std::vector<ReplicaPointer> replicas;
    for (const server::Shard* shard : list_shards()) {
      std::ranges::copy(shard->storage->list_replicas(), std::back_inserter(replicas));
    }
    return replicas;
  }

  // By the index of the source node.
  std::multimap<std::size_t, replica::MoveReport> list_moves() {
    std::multimap<std::size_t, replica::MoveReport> moves;
    for (const server::Shard* shard : list_shards()) {
      for (const replica::MoveReport& report : shard->replicas->get_status().moves) {
        moves.emplace(cluster.get_node_index(shard->rpc->get_local_address().node), report);
      }
    }
    return moves;
  }

  std::size_t count_pending_compactions() {
    return std::ranges::count_if(
        list_replicas(), [](const auto& replica) { return replica->get_compactions().is_major_pending(); });
  }

  void set_compaction_rate(std::uint64_t bytes_per_second) {
    cluster.update_cluster(
        [&](auto& record) { record.background_work.compaction_bytes_per_second = bytes_per_second; });
  }

  void write_rows(std::size_t row_count, std::size_t value_bytes) {
    RowMap batch;
    while (batch.size() < row_count) {
      const auto key = static_cast<std::int64_t>(rows.size() + batch.size());
      batch[{key, 0}] = make_value(key, 0, value_bytes);
    }
    cluster.write_rows(schema, batch);
    rows.merge(batch);
  }

  void start_throttled_compactions() {
    for (int file = 0; file < 3; ++file) {
      write_rows(512, 2 * kibibyte);
      flush_table(cluster, schema.id);
    }
    simulation.run_for(1s);
    set_compaction_rate(compaction_bytes_per_second);
    for (const ReplicaPointer& replica : list_replicas()) {
      replica->get_compactions().request_major();
    }
    simulation.run_for(1s);
  }

  // Without directories, because a moved file keeps its name.
  std::set<std::string> list_live_file_names() {
    std::set<std::string> names;
    for (const ReplicaPointer& replica : list_replicas()) {
      for (const storage::FilePin& file : require(replica->get_exporter().take_snapshot({})).files) {
        names.insert(file.get_info().id.to_string());
      }
    }
    return names;
  }

  // Writes meanwhile. Checks each move once, shortly before max_deletion_delay has passed since its commit.
  void run_scale_out() {
    cluster.add_node();
    for (std::size_t index = 0; index < old_node_count; ++index) {
      initial_used_bytes[index] = cluster.get_disk(index).get_used_bytes();
    }
    cluster.update_cluster([](auto& record) { record.background_work.is_balancer_paused = false; });
    for (int step = 0; step < 1000; ++step) {
      write_rows(1, 8);
      simulation.run_for(10ms);
      const WallTime now = simulation.get_executor().get_wall_time();
      for (const auto& [node_index, move] : list_moves()) {
        if (move.stage == replica::MoveStage::done && now - move.commit_time >= max_deletion_delay - 50ms &&
            checked_moves.insert(move.id).second) {
          expect_space_is_returned(node_index, move);
        }
      }
    }
  }

  void expect_space_is_returned(std::size_t node_index, const replica::MoveReport& move) {
    if (move.destination_node == cluster.get_node_id(node_index)) {
      return;  // The other shard has hard links to the files.
    }
    EXPECT_FALSE(move.dropped_files.empty());
    for (const FileId file : move.dropped_files) {
      EXPECT_THAT(list_sstables(cluster, node_index), Not(Contains(testing::HasSubstr(file.to_string()))));
    }
    // An open descriptor would keep the blocks of an unlinked file. total_bytes includes the memtables.
    moved_bytes[node_index] += move.total_bytes * 95 / 100;
    EXPECT_LE(cluster.get_disk(node_index).get_used_bytes() + moved_bytes[node_index],
              initial_used_bytes.at(node_index));
  }

  SimulatedCluster cluster{{.seed = GetParam(), .node_count = old_node_count}};
  simulation::Simulation& simulation = cluster.get_simulation();
  TableSchema schema = cluster.create_table("compacting", 3, tablet_count, make_table_options());
  RowMap rows;
  std::set<MoveId> checked_moves;
  std::map<std::size_t, std::uint64_t> initial_used_bytes;  // By node index.
  std::map<std::size_t, std::uint64_t> moved_bytes;         // By node index.
};
INSTANTIATE_TEST_SUITE_P(Seeds, ThrottledCompaction, testing::Values(1, 2));

TEST_P(ThrottledCompaction, DelaysNoMoveHoldsNoSpaceAndIsRedone) {
  start_throttled_compactions();
  const std::set<std::string> input_names = list_live_file_names();
  run_scale_out();
  ASSERT_TRUE(cluster.run_until_converged(1s));

  const auto moves = list_moves();
  ASSERT_GE(moves.size(), 4);
  EXPECT_EQ(checked_moves.size(), moves.size());
  for (const replica::MoveReport& move : std::views::values(moves)) {
    EXPECT_EQ(move.stage, replica::MoveStage::done) << move.abort_reason;
    EXPECT_TRUE(move.overlapped_major_compaction);
    // The whole move is an upper bound of its wait for a compaction, wherever that wait might occur.
    EXPECT_LT(move.end_time - move.start_time, max_move_duration);
  }

  simulation.run_for(min_compaction_duration);
  EXPECT_EQ(count_pending_compactions(), old_node_count * tablet_count);
  EXPECT_TRUE(std::ranges::includes(list_live_file_names(), input_names));

  set_compaction_rate(0);
  ASSERT_TRUE(simulation.run_until([&] { return count_pending_compactions() == 0; }));
  EXPECT_THAT(list_live_file_names(), Each(Not(testing::AnyOfArray(input_names))));
  EXPECT_TRUE(run_until_clean(cluster));
  EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
}

}  // namespace
}  // namespace tabletdb::test
