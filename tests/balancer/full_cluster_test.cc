// Scale-out and scale-in of whole simulated nodes whose disks are nearly or completely full.
#include <gmock/gmock.h>

#include "tests/support/node_commands.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::balancer {
namespace {

constexpr std::uint64_t node_capacity_bytes = 32 * mebibyte;

class FullClusterTest : public testing::Test {
 protected:
  explicit FullClusterTest(std::size_t node_count = 3, std::uint32_t tablet_count = 128)
      : cluster({.node_count = node_count,
                 .disk_capacity_bytes = node_capacity_bytes,
                 .is_balancer_paused = false}),
        schema(cluster.create_table("trips", 3, tablet_count)) {}

  // Returns false if any of the writes was refused; `rows` gets the acknowledged ones.
  bool write_batch() {
    test::RowMap batch;
    while (batch.size() < 16) {
      Bytes& value = batch[{next_key++, 0}];
      for (ByteWriter writer(value); value.size() < 4 * kibibyte;) {
        writer.write_little_endian(simulation.get_random()());
      }
    }
    const std::size_t expected_count = rows.size() + batch.size();
    test::require(cluster.run([&](server::Shard& shard) {
      return for_each_concurrently(batch, batch.size(), [&](const auto& row) -> Task<Result<>> {
        const auto result = co_await test::write_row(shard, schema, row.first.first, 0, row.second);
        if (result) {
          rows.insert(row);
        }
        co_return {};
      });
    }));
    return rows.size() == expected_count;
  }

  double get_disk_level(std::size_t node_index) {
    const auto load = cluster.run_on_shard(cluster.get_shard(node_index), [](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), messages::LoadRequest{});
    });
    return static_cast<double>(test::require(load).node_used_bytes) / node_capacity_bytes;
  }

  // Stops when `level` is reached, or when writes are still refused after flushes and compactions have ended.
  void fill_disks(double level) {
    for (bool is_accepted = true; is_accepted && get_disk_level(0) < level;) {
      simulation.run_for(2s);
      is_accepted = write_batch();
      while (is_accepted && get_disk_level(0) < level && write_batch()) {
      }
    }
  }

  void expect_relief() {
    cluster.add_node();
    ASSERT_TRUE(cluster.run_until_converged());
    for (std::size_t node_index = 0; node_index < 4; ++node_index) {
      EXPECT_NEAR(get_disk_level(node_index), 0.73, 0.05);
    }
    EXPECT_TRUE(write_batch());
    const test::RowMap stored_rows = cluster.read_all_rows(schema);
    EXPECT_TRUE(std::ranges::includes(stored_rows, rows));
  }

  test::SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  TableSchema schema;
  test::RowMap rows;
  std::int64_t next_key = 0;
};

TEST_F(FullClusterTest, ScalesOutFromNinetyFivePercent) {
  fill_disks(0.95);
  ASSERT_GE(get_disk_level(0), 0.95);
  expect_relief();
}

TEST_F(FullClusterTest, ScalesOutWhileWritesAreRefused) {
  fill_disks(1);
  ASSERT_GE(get_disk_level(0), 0.95);
  ASSERT_FALSE(write_batch());
  expect_relief();
}

class FullScaleInTest : public FullClusterTest {
 protected:
  static constexpr std::size_t node_count = 6;

  FullScaleInTest() : FullClusterTest(node_count, 256) {}

  double compute_mean_level(std::size_t first_node_index) {
    double total = 0;
    for (std::size_t offset = 0; offset < node_count; ++offset) {
      total += get_disk_level(first_node_index + offset);
    }
    return total / node_count;
  }
};

TEST_F(FullScaleInTest, FillsInOneStepAndReturnsToNinetyPercentOnEqualNodes) {
  while (compute_mean_level(0) < 0.9) {
    ASSERT_TRUE(write_batch()) << "at a mean level of " << compute_mean_level(0);
  }
  cluster.add_node();
  cluster.add_node();
  ASSERT_TRUE(cluster.run_until_converged());
  for (const std::size_t node_index : {0, 1}) {
    test::require(cluster.run_on_shard(cluster.get_shard(2), [&](server::Shard& shard) {
      return test::run_decommission_command(shard, cluster.get_node_id(node_index));
    }));
  }
  ASSERT_TRUE(cluster.run_until_converged());
  for (const std::size_t node_index : {0, 1}) {
    EXPECT_TRUE(
        cluster.get_shard(2).view.get_snapshot()->find_node(cluster.get_node_id(node_index))->is_removed());
  }
  EXPECT_GE(compute_mean_level(2), 0.89);
  EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
}

}  // namespace
}  // namespace tabletdb::balancer
