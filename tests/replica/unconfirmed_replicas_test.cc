#include "replica/unconfirmed_replicas.h"

#include <gtest/gtest.h>

namespace tabletdb::replica {
namespace {

TEST(UnconfirmedReplicas, AConfirmationCoversExactlyItsRange) {
  const TableId table{};
  UnconfirmedReplicas replicas;
  replicas.add_range({.table = table, .range = {1, 1}, .version = 7});
  replicas.confirm_range(table, {3, 5});
  for (std::uint64_t index = 0; index < 8; ++index) {
    const TabletRange range{3, index};
    const bool is_confirmed = index < 4 || index == 5;
    EXPECT_EQ(replicas.is_confirmed(table, range), is_confirmed) << index;
    EXPECT_EQ(replicas.get_min_version(table, range.get_last_token()), is_confirmed ? 0 : 7) << index;
  }
  EXPECT_FALSE(replicas.is_confirmed(table, {2, 2})) << "a merge with an unconfirmed half";
  replicas.confirm_range(table, {});
  EXPECT_TRUE(replicas.is_empty());
}

TEST(UnconfirmedReplicas, AMergedRangeHasTheWindowsOfBothHalves) {
  const TableId table{};
  const topology::NodeRecord node{.id = {1, 1}, .boot_count = 3};
  UnconfirmedReplicas replicas;
  replicas.add_range({table, {1, 0}, 0, {WallTime(2s), {{node.id, node.boot_count}}}, true});
  replicas.add_range({table, {1, 1}, 0, {WallTime(1s)}});
  const LossWindow lower = replicas.find_window(table, {1, 0}).value();
  const LossWindow merged = replicas.find_window(table, {}).value();
  EXPECT_EQ(merged.start_time, WallTime(1s));
  EXPECT_TRUE(replicas.is_possible_witness(lower, node)) << "its boot count can be outdated";
  replicas.handle_registration(/*is_disk_current=*/true);
  EXPECT_FALSE(replicas.is_confirmed(table, {1, 0})) << "the disk of the source is not confirmed";
  EXPECT_TRUE(replicas.is_confirmed(table, {1, 1}));
  EXPECT_FALSE(replicas.is_possible_witness(lower, node));
  EXPECT_TRUE(replicas.is_possible_witness(merged, node));
}

}  // namespace
}  // namespace tabletdb::replica
