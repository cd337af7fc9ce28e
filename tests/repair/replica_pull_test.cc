#include "repair/replica_pull.h"

#include <gtest/gtest.h>

#include "coordinator/replica_writes.h"
#include "model/partition_split.h"
#include "model/reconcile.h"
#include "replica/sync/mutation_join.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

TEST(MutationJoin, RestoresEachPartition) {
  Partition partition{.deletion = {1}, .range_tombstones = {{{"x", "y"}, {2}}}};
  for (const Bytes path : {"a", "b", "c"}) {
    partition.static_cells.push_back({.liveness = {3}, .path = path, .value = Bytes(max_piece_bytes, 'v')});
  }
  partition.rows = {{"a", {3}}, {"b", {3}, {2}, partition.static_cells}, {"c", {3}}};
  std::vector<Bytes> pieces;
  std::vector<Bytes> expected;
  for (const Bytes key : {"first", "second"}) {
    partition.key.bytes = key;
    pieces.append_range(split_partition(partition) | std::views::transform(encode<Partition>));
    expected.push_back(encode(partition));
  }
  std::vector<Bytes> joined;
  for (const std::span<const Bytes> run : replica::group_by_partition(pieces)) {
    joined.push_back(require(replica::join_partition(run)));
  }
  EXPECT_TRUE(joined == expected);
}

// The first batch fits one page, and the second needs two. The third has a static value in each of its pages.
// The fourth is too large for one write.
TEST(ReplicaPull, NeverShowsAPartOfABatch) {
  SimulatedCluster cluster({.disk_capacity_bytes = 4 * gibibyte, .shard_memory_bytes = 32 * mebibyte});
  const TableSchema schema = cluster.create_table("table", 3, 1);
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  server::Shard& shard = cluster.get_shard(tablet.replicas[1]);
  const auto& context = shard.coordinator->get_context();
  for (const std::int64_t row_count : {100, 400, 600, 2000}) {
    Partition batch = make_row_write(schema, row_count, 0, "value", 1);
    if (row_count == 600) {
      batch.static_cells = batch.rows.front().cells;
      batch.static_cells.front().value = Bytes(1'200'000, 's');
    }
    for (std::int64_t position = 1; position < row_count; ++position) {
      merge_partition(batch, make_row_write(schema, row_count, position, Bytes(4000, 'v'), 1));
    }
    const std::array mutations{encode(batch)};
    ReadCommand command{schema.id, batch.key.token, batch.key.token, batch.key.bytes};
    command.byte_limit = 16 * mebibyte;
    repair::PullPageRequest request{tablet, 1, 0, make_dirty_range(tablet.range)};
    std::set<std::int64_t> seen_row_counts;
    cluster.run_on_shard(shard, [&](server::Shard&) -> Task<> {
      require(co_await coordinator::write_to_replica(context, tablet, 0, mutations,
                                                     messages::WriteOrigin::client,
                                                     shard.runtime.executor.get_deadline(5s), {}));
      TaskGroup pulls(shard.runtime.executor);
      pulls.spawn([&]() -> Task<> {
        while (request.resume_after != ReadPosition{request.range.last_token}) {
          request.resume_after = require(co_await repair::request_page_pull(context, request, {})).position;
        }
      });
      const auto replica = shard.storage->list_replicas().at(0);
      for (bool is_pulling = true; is_pulling;) {
        is_pulling = pulls.get_task_count() > 0;
        const PackedResult result = require(co_await replica->read_packed(command));
        seen_row_counts.emplace(result.partitions.empty() ? 0 : result.partitions[0].row_count);
        co_await sleep_for(50us);
      }
      co_await pulls.join();
    });
    EXPECT_EQ(seen_row_counts, (std::set<std::int64_t>{0, row_count}));
  }
}

}  // namespace
}  // namespace tabletdb::test
