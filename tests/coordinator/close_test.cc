#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

// Once close() has begun, a write can still join an open batch, but cannot open one for its other replicas.
TEST(CoordinatorClose, WriteThatJoinsTooFewBatchesReportsTheShutdown) {
  SimulatedCluster cluster({.shard_count = 1});
  const TableSchema unreplicated = cluster.create_table("unreplicated", 1, 1);
  const TableSchema replicated = cluster.create_table("replicated", 3, 1);
  const auto result = cluster.run([&](server::Shard& shard) -> Task<coordinator::RequestResult<>> {
    coordinator::WriteCoordinator writes(shard.coordinator->get_context());
    const TimePoint deadline = shard.runtime.executor.get_deadline(5s);
    const auto write_to_table = [&](const TableSchema& table,
                                    coordinator::RequestResult<>& outcome) -> Task<> {
      const Partition partition = make_row_write(table, 1, 0, "value", 1);
      outcome = co_await writes.write(table, partition, Consistency::quorum, deadline);
    };
    coordinator::RequestResult<> first_outcome;
    coordinator::RequestResult<> second_outcome;
    // All three start before the sender of the first write's batch.
    TaskGroup tasks(shard.runtime.executor);
    tasks.spawn(write_to_table(unreplicated, first_outcome));
    tasks.spawn(writes.close());
    tasks.spawn(write_to_table(replicated, second_outcome));
    co_await tasks.join();
    EXPECT_TRUE(first_outcome);
    co_return second_outcome;
  });
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().error.may_be_applied());  // One replica has received the write.
  EXPECT_TRUE(is_transient(result.error().error.code));
  EXPECT_THAT(result.error().error.message, testing::HasSubstr("shutting down"));
}

}  // namespace
}  // namespace tabletdb::test
