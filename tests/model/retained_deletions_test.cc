#include "model/retained_deletions.h"

#include <gtest/gtest.h>

#include "model/reconcile.h"

namespace tabletdb {
namespace {

constexpr WallSeconds retained_deletion_time{100s};

// The same cell as a static and as a regular one.
Partition make_cell_write(CellKind kind, Timestamp timestamp, const Bytes& path, ColumnId column = {}) {
  const bool is_value = kind == CellKind::value;
  const Cell cell{column, kind, {timestamp, is_value ? 1U : 0U, retained_deletion_time}, path};
  return {.static_cells = {cell}, .rows = {{.cells = {cell}}}};
}

TEST(RetainedDeletions, HideOnlyOlderVersionsOfTheirCellAfterALaterValueIsPurged) {
  for (const Bytes& path : {Bytes(), Bytes("element")}) {
    Partition stored = make_cell_write(CellKind::deleted, 5, path);
    add_retained_deletions(stored, 0s);
    merge_partition(stored, make_cell_write(CellKind::value, 9, path));
    const WallSeconds now = retained_deletion_time + 20s;
    compact_partition(stored, {.now = now, .lifetime_horizon = make_lifetime_horizon(10s, now, 1h)});
    const auto count_added_cells = [&](const Partition& write) {
      Partition merged = stored;
      merge_partition(merged, write);
      return merged.static_cells.size() + merged.rows.at(0).cells.size() - 2;
    };
    EXPECT_EQ(count_added_cells(make_cell_write(CellKind::value, 5, path)), 0);
    EXPECT_EQ(count_added_cells(make_cell_write(CellKind::value, 6, path)), 2);
    EXPECT_EQ(count_added_cells(make_cell_write(CellKind::value, 4, path + "x")), 2);
    EXPECT_EQ(count_added_cells(make_cell_write(CellKind::value, 4, path, ColumnId{1})), 2);
    compact_partition(stored, {.now = now, .lifetime_horizon = make_lifetime_horizon(10s, now, 15s)});
    EXPECT_TRUE(stored.is_empty());
  }
}

TEST(RetainedDeletions, AreAddedOnceAndOnlyAboveTheDelay) {
  Partition partition = make_cell_write(CellKind::deleted, 5, "");
  add_retained_deletions(partition, 100s);
  EXPECT_EQ(partition.static_cells.size(), 1);
  add_retained_deletions(partition, 99s);
  add_retained_deletions(partition, 99s);
  EXPECT_EQ(partition.static_cells.size(), 2);
}

TEST(RetainedDeletions, MergeInAnyOrder) {
  std::vector<Partition> writes{
      make_cell_write(CellKind::deleted, 5, ""), make_cell_write(CellKind::deleted, 3, ""),
      make_cell_write(CellKind::value, 4, ""), make_cell_write(CellKind::value, 5, "")};
  add_retained_deletions(writes[0], 0s);
  writes[0].static_cells.erase(writes[0].static_cells.begin());  // Only the copy is left.
  std::array order{0, 1, 2, 3};
  do {
    Partition merged;
    for (const int index : order) {
      merge_partition(merged, writes[index]);
    }
    EXPECT_TRUE(merged == writes[0]);
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace tabletdb
