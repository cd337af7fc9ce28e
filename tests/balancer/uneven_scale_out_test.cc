// A scale-out copies each replica at most once and nearly the minimum of bytes, also in uneven clusters.
#include <random>
#include <ranges>

#include <gtest/gtest.h>

#include "tests/balancer/planned_cluster.h"

namespace tabletdb::balancer {
namespace {

constexpr double fill_fraction = 0.88;

// Disks differ by up to 4 times, racks by up to 3 times in node count, and tablets by over 100 times.
class UnevenScaleOutTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::uint64_t draw_between(std::uint64_t min, std::uint64_t max) {
    return std::uniform_int_distribution(min, max)(cluster.get_random());
  }

  void add_node(std::size_t rack) {
    const std::uint64_t size_factor = 1 << draw_between(0, 2);
    const auto shard_count = static_cast<ShardIndex>(size_factor * draw_between(1, 2));
    racks[rack].push_back(
        cluster.add_nodes(1, {std::to_string(rack), shard_count, size_factor * 100 * gibibyte})[0]);
  }

  void scale_tablets(double factor) {
    for (std::uint64_t& byte_count : cluster.tablet_bytes | std::views::values) {
      byte_count = static_cast<std::uint64_t>(static_cast<double>(byte_count) * factor);
    }
  }

  // Settles the cluster with its fullest node at about fill_fraction, and forgets those moves.
  void fill_cluster() {
    cluster.add_table(3, 2048, 0.3);
    cluster.add_table(3, 512, 0.1);
    for (std::uint64_t& byte_count : cluster.tablet_bytes | std::views::values) {
      byte_count >>= draw_between(0, 6);
    }
    for (const double fraction : {fill_fraction / 2, fill_fraction, fill_fraction}) {
      scale_tablets(fraction / std::ranges::max(cluster.compute_levels() | std::views::values));
      ASSERT_TRUE(cluster.run_until_converged());
      cluster.now += 24h;
    }
    ASSERT_TRUE(cluster.run_until_converged());
    for (const topology::TabletPointer& tablet : cluster.list_tablets()) {
      cluster.update_tablet(*tablet, [](topology::TabletRecord& record) {
        for (topology::ReplicaLocation& replica : record.replicas) {
          replica.is_initial = true;
        }
      });
    }
    cluster.statistics = {};
  }

  // The bytes that must arrive at nodes with `initial_levels` to bring each to its rack's present level.
  double compute_min_moved_bytes(std::map<NodeId, double> initial_levels) {
    const std::map<NodeId, double> levels = cluster.compute_levels();
    double moved_bytes = 0;
    for (const std::vector<NodeId>& rack : racks) {
      double byte_count = 0;
      double capacity = 0;
      for (const NodeId node : rack) {
        byte_count += levels.at(node) * cluster.get_capacity(node);
        capacity += cluster.get_capacity(node);
      }
      for (const NodeId node : rack) {
        moved_bytes +=
            std::max((byte_count / capacity) - initial_levels[node], 0.0) * cluster.get_capacity(node);
      }
    }
    return moved_bytes;
  }

  PlannedCluster cluster{GetParam()};
  std::vector<std::vector<NodeId>> racks = std::vector<std::vector<NodeId>>(1 + (GetParam() % 6));
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnevenScaleOutTest, testing::Range<std::uint64_t>(40, 46));
INSTANTIATE_TEST_SUITE_P(RackChoices, UnevenScaleOutTest, testing::Values(157, 189, 243));
// Moves some replicas twice. tests/known_bugs runs it as an expected failure.
INSTANTIATE_TEST_SUITE_P(DISABLED_OpenBug, UnevenScaleOutTest, testing::Values(101));

TEST_P(UnevenScaleOutTest, CopiesEachReplicaOnceAndNearlyTheMinimumBytes) {
  cluster.should_check_load_order = false;
  for (std::size_t rack = 0; rack < racks.size(); ++rack) {
    for (std::size_t count = draw_between(12, 36) / racks.size(); count > 0; --count) {
      add_node(rack);
    }
  }
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  const std::map<NodeId, double> levels = cluster.compute_levels();
  for (std::size_t count = draw_between(1, levels.size()); count > 0; --count) {
    add_node(draw_between(0, racks.size() - 1));
  }
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_EQ(cluster.statistics.repeated_bytes, 0);
  EXPECT_LE(cluster.statistics.moved_bytes, 1.05 * compute_min_moved_bytes(levels));
  for (const std::vector<NodeId>& rack : racks) {
    EXPECT_LE(cluster.compute_max_deviation(rack), 0.02);
  }
}

}  // namespace
}  // namespace tabletdb::balancer
