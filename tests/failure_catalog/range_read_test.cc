// Range reads of one partition that concurrent clients write out of clustering order, while its replicas
// differ.
#include <algorithm>
#include <numeric>
#include <set>

#include <gtest/gtest.h>

#include "runtime/task_group.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using server::Shard;

constexpr std::int64_t partition_key = 7;
constexpr std::int64_t row_count = 1500;
constexpr std::size_t replica_count = 3;
constexpr std::size_t client_node_count = 2;
constexpr std::size_t writers_per_node = 3;

struct RangeQuery {
  std::int64_t first_position = 0;
  std::int64_t end_position = row_count;  // Exclusive.
  bool is_reversed = false;
  std::size_t limit = SIZE_MAX;
  std::uint32_t page_size = 5000;
};

class ConcurrentRangeRead : public testing::TestWithParam<std::uint64_t> {
 protected:
  ConcurrentRangeRead() {
    std::ranges::iota(unwritten_positions, 0);
    std::ranges::shuffle(unwritten_positions, random);
    // The clients use nodes without a replica, which no fault reaches.
    for (std::size_t count = 0; count < client_node_count; ++count) {
      Shard& shard = cluster.get_shard(cluster.add_node());
      TaskGroup& tasks = *clients.emplace_back(std::make_unique<TaskGroup>(shard.runtime.executor));
      for (std::size_t index = 0; index < writers_per_node; ++index) {
        tasks.spawn(run_writer(shard, tasks.get_stop_token()));
      }
      for (const bool is_reversed : {false, true}) {
        tasks.spawn(run_reader(shard, is_reversed, tasks.get_stop_token()));
      }
    }
  }

  ~ConcurrentRangeRead() override {
    for (std::size_t index = 0; index < clients.size(); ++index) {
      cluster.run_on_shard(cluster.get_shard(replica_count + index),
                           [&](Shard&) { return clients[index]->close(); });
    }
  }

  Task<> run_writer(Shard& shard, std::stop_token stop) {
    while (co_await sleep_for(1ms * (random() % 80), stop)) {
      if (unwritten_positions.empty()) {
        break;
      }
      const std::int64_t position = unwritten_positions.back();
      unwritten_positions.pop_back();
      const auto result =
          co_await write_row(shard, schema, partition_key, position, std::to_string(position));
      if (result) {
        acknowledged_positions.insert(position);
      }
    }
  }

  Task<> run_reader(Shard& shard, bool is_reversed, std::stop_token stop) {
    while (co_await sleep_for(1ms * (random() % 20), stop)) {
      const RangeQuery query = draw_query(is_reversed);
      std::vector<std::int64_t> expected(acknowledged_positions.lower_bound(query.first_position),
                                         acknowledged_positions.lower_bound(query.end_position));
      const auto actual = co_await read_positions(shard, query);
      if (actual && !HasFailure()) {
        check_positions(query, std::move(expected), *actual);
        ++read_counts[{is_reversed, actual->size() == query.limit, actual->size() > query.page_size}];
      }
    }
  }

  RangeQuery draw_query(bool is_reversed) {
    RangeQuery query{.is_reversed = is_reversed};
    if (random() % 4 != 0) {
      query.first_position = static_cast<std::int64_t>(random() % row_count);
      query.end_position = query.first_position + 100;
    }
    if (random() % 2 == 0) {
      query.limit = 1 + (random() % 30);
    }
    if (random() % 2 == 0) {
      const bool is_long = query.limit == SIZE_MAX && query.end_position - query.first_position == row_count;
      query.page_size = 1 + (random() % 8) + (is_long ? 100 : 0);
    }
    return query;
  }

  Bytes encode_position(std::int64_t position) const {
    return make_row_write(schema, partition_key, position, "", 1).rows[0].clustering_key;
  }

  // In the order of the read.
  Task<coordinator::RequestResult<std::vector<std::int64_t>>> read_positions(Shard& shard, RangeQuery query) {
    const PartitionKey key = make_partition_key(partition_key);
    ReadCommand command{
        .table = schema.id,
        .first_token = key.token,
        .last_token = key.token,
        .partition_key = key.bytes,
        .clustering_ranges = {{encode_position(query.first_position), encode_position(query.end_position)}},
        .is_reversed = query.is_reversed};
    std::vector<std::int64_t> positions;
    do {
      command.row_limit = std::min<std::size_t>(query.page_size, query.limit - positions.size());
      CO_ASSIGN_OR_RETURN(ReadResult page,
                          co_await shard.coordinator->read(schema, command, Consistency::quorum,
                                                           shard.runtime.executor.get_time() + 5s));
      RowMap rows;
      add_rows(schema, page, rows);
      const auto page_offset = std::ssize(positions);
      for (const auto& [id, value] : rows) {
        EXPECT_EQ(value, std::to_string(id.second));
        positions.push_back(id.second);
      }
      if (query.is_reversed) {
        std::reverse(positions.begin() + page_offset, positions.end());
      }
      command.resume_after = std::move(page.stopped_at);
    } while (command.resume_after && positions.size() < query.limit);
    // Merging the replicas' answers can give a page more rows than its row_limit.
    positions.resize(std::min(positions.size(), query.limit));
    co_return positions;
  }

  // `expected` is ascending: the rows of the range that were acknowledged before the read began.
  static void check_positions(const RangeQuery& query, std::vector<std::int64_t> expected,
                              std::vector<std::int64_t> actual) {
    if (actual.size() == query.limit) {
      std::erase_if(expected, [&](std::int64_t position) {
        return query.is_reversed ? position < actual.back() : position > actual.back();
      });
    }
    if (query.is_reversed) {
      std::ranges::reverse(actual);
    }
    SCOPED_TRACE(fmt::format("positions [{}, {}), is_reversed {}, limit {}, page_size {}",
                             query.first_position, query.end_position, query.is_reversed, query.limit,
                             query.page_size));
    ASSERT_EQ(std::ranges::adjacent_find(actual, std::greater_equal()), actual.end());
    ASSERT_TRUE(actual.empty() ||
                (actual.front() >= query.first_position && actual.back() < query.end_position));
    for (const std::int64_t position : expected) {
      ASSERT_TRUE(std::ranges::binary_search(actual, position)) << "the read misses position " << position;
    }
  }

  // Each link from a client to a replica gets its own delay, so the replicas see different write orders.
  void draw_link_delays() {
    for (std::size_t client = replica_count; client < cluster.get_node_count(); ++client) {
      for (std::size_t replica = 0; replica < replica_count; ++replica) {
        simulation.set_link_delay(SimulatedCluster::get_host(client), SimulatedCluster::get_host(replica),
                                  random() % 3 == 0 ? 50ms : 1ms);
      }
    }
  }

  SimulatedCluster cluster{{.seed = GetParam(), .node_count = replica_count}};
  simulation::Simulation& simulation = cluster.get_simulation();
  Random& random = simulation.get_random();
  TableSchema schema = cluster.create_table("wide", replica_count, 1);
  std::vector<std::int64_t> unwritten_positions = std::vector<std::int64_t>(row_count);
  std::set<std::int64_t> acknowledged_positions;
  // By direction, whether the limit was reached, and whether there were several pages.
  std::map<std::tuple<bool, bool, bool>, std::size_t> read_counts;
  std::vector<std::unique_ptr<TaskGroup>> clients;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentRangeRead, testing::Range<std::uint64_t>(1, 5));

TEST_P(ConcurrentRangeRead, ReturnsEveryAcknowledgedRowInOrder) {
  // Each replica in turn misses writes, and the next one goes down soon after it is back.
  for (std::size_t round = 0; !unwritten_positions.empty(); ++round) {
    draw_link_delays();
    simulation.run_for(random() % 2 == 0 ? 500ms : 20ms);
    cluster.crash_node(round % replica_count);
    simulation.run_for(700ms);
    cluster.restart_node(round % replica_count);
  }
  simulation.run_for(1s);

  EXPECT_GT(acknowledged_positions.size(), row_count * 9 / 10);
  EXPECT_GT(cluster.get_hit_counts()["coordinator.read.repaired"], 50);
  EXPECT_EQ(read_counts.size(), 8);
}

}  // namespace
}  // namespace tabletdb::test
