// Writes that wait for disk space several times within one timeout.
#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using coordinator::RequestResult;
using server::Shard;
using storage::SpacePriority;

constexpr Duration write_timeout = 2s;

class FullDiskWriteTest : public testing::Test {
 protected:
  // The nodes expect more space for the rest of the test, so writes wait for it.
  void fill_disks(std::uint64_t free_bytes) {
    for (const topology::ReplicaLocation& location : tablet.replicas) {
      storage::DiskBudget& budget = cluster.get_shard(location).storage->get_budget();
      require(fillers.emplace_back(budget, SpacePriority::committed)
                  .grow(budget.get_limit_bytes(SpacePriority::write) - budget.get_used_bytes() - free_bytes));
      budget.record_recovery_progress(get_time() + 1h);
    }
  }

  // A fence redirects the waiting writes, as the handoff of a move does.
  RequestResult<> write_under_repeated_fences() {
    const Partition partition = make_row_write(schema, 1, 0, "value", 1);
    // Without etcd, the writer learns each new record only from a redirect.
    cluster.set_metadata_reachable(1, false);
    Shard& writer = cluster.get_shard(1);
    std::optional<RequestResult<>> result;
    const auto write = [&]() -> Task<> {
      result = co_await writer.coordinator->write(schema, partition, Consistency::quorum,
                                                  get_time() + write_timeout);
    };
    spawn_detached({&writer.runtime.executor}, write());
    while (!result) {
      cluster.get_simulation().run_for(1ms);
      raise_fences();
    }
    EXPECT_GT(cluster.get_hit_counts()["coordinator.write.retried"], 20);
    EXPECT_GT(cluster.get_hit_counts()["replica.request.redirected"], 20);
    return *result;
  }

  void raise_fences() {
    topology::TabletRecord changed = tablet;
    changed.next_purge_horizon += 1s;
    const std::vector<topology::TabletChange> changes = {{tablet, {changed}}};
    require(cluster.run([&](Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
    tablet = cluster.list_tablets(schema.id).at(0);
    for (const topology::ReplicaLocation& location : tablet.replicas) {
      require(cluster.run_on_shard(cluster.get_shard(location), [&](Shard& shard) {
        return shard.storage->find_replica(location.incarnation, 0)->raise_fence(tablet.version);
      }));
    }
  }

  TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }

  SimulatedCluster cluster{{.disk_capacity_bytes = 512 * mebibyte}};
  TableSchema schema = cluster.create_table("table", 3, 1);
  topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  std::vector<storage::SpaceReservation> fillers;
};

TEST_F(FullDiskWriteTest, ARedirectedWriteIsRefusedWellBeforeItsDeadline) {
  fill_disks(0);
  const TimePoint start_time = get_time();
  const RequestResult<> result = write_under_repeated_fences();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().error.code, ErrorCode::disk_full) << result.error().error.message;
  EXPECT_LT(get_time() - start_time, write_timeout - 250ms);
}

TEST_F(FullDiskWriteTest, ARedirectedWriteThatFitsSucceedsWellBeforeItsDeadline) {
  // A write that fits at once would end before the first fence.
  fill_disks(0);
  const TimePoint start_time = get_time();
  cluster.get_simulation().get_executor().add_timer(start_time + 1s, [this] {
    fillers.clear();
    fill_disks(16 * kibibyte);
  });
  const RequestResult<> result = write_under_repeated_fences();
  ASSERT_TRUE(result) << result.error().error.message;
  EXPECT_LT(get_time() - start_time, write_timeout - 250ms);
}

TEST_F(FullDiskWriteTest, TheDelaysOfALargeBatchDoNotAddUpToItsTimeout) {
  fill_disks(mebibyte);
  std::vector<coordinator::Mutation> mutations;
  for (std::int64_t key = 0; key < 4096; ++key) {
    mutations.push_back({&schema, make_row_write(schema, key, 0, "", 1)});
  }
  const RequestResult<> result = cluster.run([&](Shard& shard) {
    return shard.coordinator->get_batch_coordinator().write_unlogged(mutations, Consistency::quorum,
                                                                     get_time() + write_timeout);
  });
  ASSERT_TRUE(result) << result.error().error.message;
}

TEST_F(FullDiskWriteTest, AWriteIsRetriedUntilTheExpectedSpaceIsFree) {
  fill_disks(0);
  cluster.get_simulation().get_executor().add_timer(get_time() + 1s, [this] { fillers.clear(); });
  const auto result = cluster.run([&](Shard& shard) { return write_row(shard, schema, 1, 0, "value"); });
  EXPECT_TRUE(result) << result.error().error.message;
  EXPECT_GT(cluster.get_hit_counts()["coordinator.write.retried"], 0);
}

// Space for about 8 writes is freed every 400 ms, so in arrival order none waits for more than 2 s.
TEST_F(FullDiskWriteTest, NewWritesDoNotStarveAWriteThatWaitsForSpace) {
  constexpr int release_count = 50;
  constexpr int client_count = 32;
  std::vector<std::vector<storage::SpaceReservation>> releases(release_count);
  TimePoint end_time = get_time();
  for (auto& release : releases) {
    for (const topology::ReplicaLocation& location : tablet.replicas) {
      storage::DiskBudget& budget = cluster.get_shard(location).storage->get_budget();
      require(release.emplace_back(budget, SpacePriority::committed).grow(32 * kibibyte));
    }
    end_time += 400ms;
    cluster.get_simulation().get_executor().add_timer(end_time, [&release] { release.clear(); });
  }
  fill_disks(0);
  cluster.get_simulation().get_executor().add_timer(end_time, [this] { fillers.clear(); });
  std::int64_t write_count = 0;
  int failure_count = 0;
  int running_count = client_count;
  Shard& writer = cluster.get_shard(1);
  const auto run_client = [&]() -> Task<> {
    while (get_time() <= end_time) {
      const Partition partition = make_row_write(schema, write_count++, 0, Bytes(4000, 'v'), 1);
      const auto result =
          co_await writer.coordinator->write(schema, partition, Consistency::quorum, get_time() + 5s);
      failure_count += result ? 0 : 1;
    }
    --running_count;
  };
  for (int index = 0; index < client_count; ++index) {
    spawn_detached({&writer.runtime.executor}, run_client());
  }
  cluster.get_simulation().run_for(30s);
  ASSERT_EQ(running_count, 0);
  EXPECT_GT(write_count, 6 * release_count);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(FullDiskWriteTest, OneFullReplicaDelaysNoWrite) {
  fill_disks(0);
  fillers.erase(fillers.begin() + 1, fillers.end());
  const std::vector<coordinator::Mutation> mutations(20'000, {&schema, make_row_write(schema, 1, 0, "", 1)});
  const TimePoint start_time = get_time();
  const RequestResult<> result = cluster.run([&](Shard& shard) {
    return shard.coordinator->get_batch_coordinator().write_unlogged(mutations, Consistency::quorum,
                                                                     start_time + 5s);
  });
  EXPECT_LT(get_time() - start_time, 1s);
  EXPECT_TRUE(result) << result.error().error.message;
  EXPECT_EQ(cluster.get_hit_counts()["coordinator.write.retried"], 0);
}

}  // namespace
}  // namespace tabletdb::test
