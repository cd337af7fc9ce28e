// Writes share their calls to a replica according to the round trip.
#include <gtest/gtest.h>

#include "runtime/run_on.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

class BatchWindowTest : public testing::Test {
 protected:
  static constexpr Duration round_trip = 8ms;

  BatchWindowTest() { set_round_trip(round_trip); }

  void set_round_trip(Duration duration) {
    for (std::size_t node_index = 1; node_index < 3; ++node_index) {
      cluster.get_simulation().set_propagation_delay(SimulatedCluster::get_host(0),
                                                     SimulatedCluster::get_host(node_index), duration);
    }
    write_periodically(50, 3 * round_trip);
  }

  // Returns the latency.
  Task<Duration> write_row(TimePoint start_time, std::size_t value_bytes) {
    co_await sleep_until(start_time);
    const Partition partition = make_row_write(schema, ++last_key, 0, Bytes(value_bytes, 'x'), 1);
    server::Shard& shard = cluster.get_shard(last_key % coordinator_count);
    const auto result = co_await run_on(shard.runtime.executor, [&] {
      return shard.coordinator->write(schema, partition, Consistency::quorum, start_time + 5s);
    });
    EXPECT_TRUE(result.has_value());
    co_return get_time() - start_time;
  }

  // Returns the latencies in ascending order.
  std::vector<Duration> write_periodically(int write_count, Duration interval, std::size_t value_bytes = 8) {
    auto latencies = cluster.run([&](server::Shard& /*shard*/) {
      std::vector<Task<Duration>> writes;
      while (std::ssize(writes) < write_count) {
        writes.push_back(write_row(get_time() + (std::ssize(writes) * interval), value_bytes));
      }
      return wait_for_all(std::move(writes));
    });
    std::ranges::sort(latencies);
    return latencies;
  }

  std::size_t count_received_batches(std::size_t node_index = 1) {
    return cluster.get_shard(node_index).runtime.sync_points.get_hit_count("replica.write.batch");
  }
  TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }

  SimulatedCluster cluster{{.shard_count = 1, .disk_capacity_bytes = 256 * mebibyte}};
  TableSchema schema = cluster.create_table("table", 3, 1);
  std::int64_t last_key = 0;
  std::int64_t coordinator_count = 1;
};

TEST_F(BatchWindowTest, SmallWritesTakeOneCallForEachRoundTrip) {
  constexpr int round_trip_count = 50;
  const std::size_t initial_count = count_received_batches();
  const std::vector<Duration> latencies = write_periodically(20 * round_trip_count, round_trip / 20);
  EXPECT_LE(count_received_batches() - initial_count, round_trip_count + 2);
  EXPECT_LT(latencies[latencies.size() / 2], 2 * round_trip);
  EXPECT_EQ(cluster.read_all_rows(schema).size(), last_key);
}

TEST_F(BatchWindowTest, TheLocalReplicaTakesFewCallsWhileTheQuorumIsSlow) {
  constexpr int round_trip_count = 50;
  const std::size_t initial_count = count_received_batches(0);
  write_periodically(20 * round_trip_count, round_trip / 20);
  EXPECT_LE(count_received_batches(0) - initial_count, 3 * round_trip_count);
}

TEST_F(BatchWindowTest, AWriteToAnIdleReplicaIsNotDelayed) {
  EXPECT_LT(write_periodically(51, 2 * round_trip)[25], round_trip * 5 / 4);
}

TEST_F(BatchWindowTest, AWriteOnAShortNetworkWaitsForNoSyncOfAnEarlierBatch) {
  coordinator_count = 3;
  set_round_trip({});
  const Duration idle_latency = write_periodically(201, round_trip)[100];
  const Duration busy_latency = write_periodically(2001, 200us)[1000];
  // It still waits for the sync that is in progress on each replica.
  EXPECT_LT(busy_latency / 1us, idle_latency / 1us * 9 / 4);
}

TEST_F(BatchWindowTest, ABusyShardKeepsOneBatchInFlightOnAShortNetwork) {
  constexpr int write_count = 2000;
  set_round_trip({});
  cluster.get_simulation().set_step_duration(8us);
  const std::size_t initial_count = count_received_batches();
  write_periodically(write_count, 150us);
  cluster.get_simulation().set_step_duration({});
  EXPECT_LT(count_received_batches() - initial_count, write_count / 7);
}

TEST_F(BatchWindowTest, ASlowLocalDiskAddsNoCallsOnALongNetwork) {
  constexpr int round_trip_count = 50;
  cluster.get_simulation().get_disk(SimulatedCluster::get_host(0)).set_speed({.operations_per_second = 50});
  write_periodically(50, 3 * round_trip);
  const std::size_t initial_count = count_received_batches();
  write_periodically(20 * round_trip_count, round_trip / 20);
  EXPECT_LE(count_received_batches() - initial_count, round_trip_count + 2);
}

TEST_F(BatchWindowTest, ALargeWriteIsNotDelayed) {
  const std::size_t initial_count = count_received_batches();
  write_periodically(50, round_trip / 4, 16 * kibibyte);
  cluster.get_simulation().run_for(1s);
  EXPECT_EQ(count_received_batches() - initial_count, 50);
}

TEST(BatchWindow, AnUnansweredBatchDelaysTheNextForAFewRoundTrips) {
  coordinator::BatchWindow window;
  const TimePoint now = TimePoint() + 1h;
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(window.record_response(window.record_send(now), 1ms));
    ASSERT_LE(window.get_open_time(), now);
  }
  const std::uint64_t unanswered_sequence = window.record_send(now);
  EXPECT_GT(window.get_open_time(), now + 2ms);
  EXPECT_LE(window.get_open_time(), now + 3ms);
  std::ignore = window.record_send(now + 3ms);
  EXPECT_FALSE(window.record_response(unanswered_sequence, 5s));
  EXPECT_GT(window.get_open_time(), now + 5ms);
  std::ignore = window.record_send(now);
  EXPECT_LE(window.get_open_time(), now + coordinator::BatchWindow::max_delay);
}

}  // namespace
}  // namespace tabletdb::test
