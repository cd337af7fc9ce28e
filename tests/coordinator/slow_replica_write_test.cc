// A quorum does not wait for its slowest member.
#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

// Node 0 coordinates, and node 2 is the degraded one.
class SlowReplicaWriteTest : public testing::Test {
 protected:
  static constexpr std::size_t concurrency = 64;
  // Their writes exceed the credit of one destination.
  static constexpr int group_count = 100;

  // Returns how long the group took.
  Duration write_group(Consistency consistency = Consistency::quorum) {
    const TimePoint start_time = get_time();
    const Partition partition = make_row_write(schema, ++last_key, 0, Bytes(4 * kibibyte, 'x'), 1);
    const auto results = cluster.run([&](server::Shard& shard) {
      std::vector<Task<coordinator::RequestResult<>>> writes;
      while (writes.size() < concurrency) {
        writes.push_back(shard.coordinator->write(schema, partition, consistency, start_time + 5s));
      }
      return wait_for_all(std::move(writes));
    });
    const auto failure = std::ranges::find_if(results, std::logical_not());
    EXPECT_TRUE(failure == results.end()) << failure->error().error.message;
    return get_time() - start_time;
  }

  // Returns the groups' latencies in ascending order.
  std::vector<Duration> write_groups() {
    std::vector<Duration> latencies(group_count);
    std::ranges::generate(latencies, [this] { return write_group(); });
    std::ranges::sort(latencies);
    return latencies;
  }

  // Starts a write of 1 KiB in each millisecond, and waits for all.
  void write_at_fixed_rate(Duration duration) {
    cluster.run([&](server::Shard& shard) -> Task<> {
      const auto write_row = [&](Partition partition) -> Task<> {
        EXPECT_TRUE(
            co_await shard.coordinator->write(schema, partition, Consistency::quorum, get_time() + 5s));
      };
      TaskGroup writes(shard.runtime.executor);
      for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) {
        writes.spawn(write_row(make_row_write(schema, ++last_key, 0, Bytes(kibibyte, 'x'), 1)));
        co_await sleep_for(1ms);
      }
      co_await writes.join();
    });
  }

  // The node answers heartbeats, but its writes wait once its log is full.
  SyncPoints& stall_flushes() {
    SyncPoints& points = cluster.get_shard(2).runtime.sync_points;
    points.hold("storage.flush.before_publish");
    return points;
  }

  std::size_t count_hits(const std::string& name) { return cluster.get_hit_counts()[name]; }
  TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }

  SimulatedCluster cluster{{.shard_count = 1, .disk_capacity_bytes = 256 * mebibyte}};
  TableSchema schema = cluster.create_table("table", 3, 1);
  std::int64_t last_key = 0;
};

TEST_F(SlowReplicaWriteTest, AReplicaWithAStalledDiskIsSkippedAndDelaysNoWrite) {
  const Duration steady_latency = write_groups()[group_count / 2];
  ASSERT_EQ(count_hits("coordinator.write.skipped_replica"), 0);
  SyncPoints& points = stall_flushes();
  const std::vector<Duration> latencies = write_groups();
  EXPECT_LE(latencies[group_count / 2], 2 * steady_latency);
  // Simulated latencies have random outliers, but a wait for the stalled replica would take seconds.
  EXPECT_LT(latencies.back(), 60ms);
  EXPECT_GT(count_hits("coordinator.write.skipped_replica"), 0);

  points.release_all();
  cluster.get_simulation().run_for(5s);
  const std::size_t skipped_count = count_hits("coordinator.write.skipped_replica");
  write_group();
  EXPECT_EQ(count_hits("coordinator.write.skipped_replica"), skipped_count);
}

TEST_F(SlowReplicaWriteTest, AReplicaWithoutCreditGetsTheWritesThatNeedIt) {
  SyncPoints& points = stall_flushes();
  write_groups();
  const std::size_t skipped_count = count_hits("coordinator.write.skipped_replica");
  points.release_all();
  write_group(Consistency::all);
  EXPECT_GT(count_hits("coordinator.write.skipped_replica"), skipped_count);
}

// The memory for its backlog would last for ten seconds of its work.
TEST_F(SlowReplicaWriteTest, ASaturatedReplicaAnswersTheWritesThatNeedItInTime) {
  cluster.get_shard(2).runtime.sync_points.hold("repair.catch_up.before_pull");  // It would share the link.
  cluster.get_simulation().set_link_bandwidth(SimulatedCluster::get_host(2), 300'000);
  write_at_fixed_rate(8s);
  EXPECT_LT(write_group(Consistency::all), 2500ms);

  cluster.get_simulation().set_link_bandwidth(SimulatedCluster::get_host(2), 100'000'000);
  cluster.get_simulation().run_for(1s);
  const std::size_t skipped_count = count_hits("coordinator.write.skipped_replica");
  write_at_fixed_rate(1s);
  EXPECT_EQ(count_hits("coordinator.write.skipped_replica"), skipped_count);
}

TEST_F(SlowReplicaWriteTest, AShortStallSkipsNoWrite) {
  write_group(Consistency::all);
  cluster.get_process(2).set_paused(true);
  write_at_fixed_rate(400ms);
  EXPECT_EQ(count_hits("coordinator.write.skipped_replica"), 0);
}

TEST_F(SlowReplicaWriteTest, TwoSlowReplicasAreNotSkippedInTurn) {
  const auto stall_replica = [&](std::size_t node_index) {
    cluster.get_process(node_index).set_paused(true);
    write_at_fixed_rate(800ms);
    cluster.get_process(node_index).set_paused(false);
    cluster.get_simulation().run_for(200ms);
    return count_hits("coordinator.write.skipped_replica");
  };
  write_group(Consistency::all);
  const std::size_t skipped_count = stall_replica(1);
  EXPECT_GT(skipped_count, 0);
  EXPECT_EQ(stall_replica(2), skipped_count);
}

TEST(UnansweredCalls, ACallThatWasOvertakenIsNoQueue) {
  coordinator::UnansweredCalls calls;
  for (int index = 0; index < 10; ++index) {
    calls.record_send(TimePoint(index * 1s));
  }
  EXPECT_TRUE(calls.has_queue_since(TimePoint(1s)));
  calls.record_end(TimePoint(2s));
  EXPECT_FALSE(calls.has_queue_since(TimePoint(3s)));
  EXPECT_TRUE(calls.has_queue_since(TimePoint(4s)));
  calls.record_end(TimePoint(6s));
  EXPECT_FALSE(calls.has_queue_since(TimePoint(20s)));
}

TEST_F(SlowReplicaWriteTest, ExcessWritesAreRefusedAtOnceIfNoQuorumHasCredit) {
  constexpr std::size_t waiting_count = 1024;
  constexpr std::size_t excess_count = 100;
  SyncPoints& points = stall_flushes();
  write_groups();
  cluster.kill_node(1);
  cluster.get_simulation().run_for(1s);
  const TimePoint start_time = get_time();
  std::size_t success_count = 0;
  std::vector<std::int64_t> refused_positions;
  const auto write_row = [&](server::Shard& shard, std::int64_t position) -> Task<bool> {
    const Partition partition = make_row_write(schema, 0, position, "value", 1);
    const auto result =
        co_await shard.coordinator->write(schema, partition, Consistency::quorum, start_time + 5s);
    if (result) {
      ++success_count;
      co_return true;
    }
    EXPECT_EQ(result.error().error.code, ErrorCode::overloaded);
    EXPECT_LT(get_time() - start_time, 10ms);
    refused_positions.push_back(position);
    if (refused_positions.size() == excess_count) {
      points.release_all();
    }
    co_return false;
  };
  cluster.run([&](server::Shard& shard) {
    std::vector<Task<bool>> writes;
    while (writes.size() < waiting_count + excess_count) {
      writes.push_back(write_row(shard, std::ssize(writes)));
    }
    return wait_for_all(std::move(writes));
  });
  EXPECT_EQ(success_count, waiting_count);
  const RowMap rows = cluster.read_all_rows(schema);
  for (const std::int64_t position : refused_positions) {
    EXPECT_FALSE(rows.contains({0, position}));
  }
}

TEST_F(SlowReplicaWriteTest, ASkippedReplicaReplacesOneThatPauses) {
  SyncPoints& points = stall_flushes();
  write_groups();
  const std::size_t skipped_count = count_hits("coordinator.write.skipped_replica");
  points.release_all();
  cluster.get_process(1).set_paused(true);
  write_group();
  EXPECT_GT(count_hits("coordinator.write.skipped_replica"), skipped_count);
}

TEST_F(SlowReplicaWriteTest, ARetryOmitsTheReplicasThatHaveTheWrite) {
  write_group(Consistency::all);
  const auto count_served_writes = [&] {
    return require(cluster.run([](server::Shard& shard) {
             return shard.rpc->call(shard.rpc->get_local_address(), messages::LoadRequest{});
           }))
        .replicas.at(0)
        .request_count;
  };
  const std::uint64_t initial_count = count_served_writes();
  cluster.kill_node(2);
  cluster.begin_restart_node(2);
  write_group(Consistency::all);
  EXPECT_GT(count_hits("coordinator.write.retried"), 0);
  EXPECT_EQ(count_served_writes() - initial_count, concurrency);
}

TEST_F(SlowReplicaWriteTest, AReplicaDropsAnExpiredWrite) {
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  const Partition partition = make_row_write(schema, 1, 0, "expired", 1);
  messages::WriteRequest request{
      .table = schema.id, .token = partition.key.token, .partition = encode(partition)};
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    EXPECT_FALSE(cluster.run_on_shard(cluster.get_shard(tablet.replicas[slot]), [&](server::Shard& shard) {
      return shard.coordinator->get_context().call_replica(tablet, slot, request, get_time());
    }));
  }
  cluster.get_simulation().run_for(1s);
  EXPECT_EQ(cluster.read_all_rows(schema), RowMap());
}

}  // namespace
}  // namespace tabletdb::test
