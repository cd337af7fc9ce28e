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

// As format version 2 stored it beside the tombstone of a cell in column 0.
Partition make_retained_deletion(Timestamp timestamp, const Bytes& path) {
  return make_cell_write(CellKind::deleted, timestamp, Bytes(4, '\0') + path, retained_deletion_column);
}

TEST(RetainedDeletions, HideOnlyOlderVersionsOfTheirCellAfterALaterValueIsPurged) {
  for (const Bytes& path : {Bytes(), Bytes("element")}) {
    Partition stored = make_cell_write(CellKind::deleted, 5, path);
    merge_partition(stored, make_retained_deletion(5, path));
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

TEST(RetainedDeletions, MergeInAnyOrder) {
  std::vector<Partition> writes{make_retained_deletion(5, ""), make_cell_write(CellKind::deleted, 3, ""),
                                make_cell_write(CellKind::value, 4, ""),
                                make_cell_write(CellKind::value, 5, "")};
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
