#include "replica/split_mutation.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "model/reconcile.h"

namespace tabletdb::replica {
namespace {

TEST(SplitMutation, PiecesFitAndMergeToTheOriginal) {
  const auto make_cell = [](std::uint32_t column) {
    return Cell{.column = ColumnId{column}, .liveness = {.timestamp = 9}, .value = Bytes(100, 'v')};
  };
  const Partition partition{
      .key = {1, "key"},
      .deletion = {.timestamp = 1},
      .static_cells = {make_cell(1), make_cell(2)},
      .range_tombstones = {{{"a", "b"}, {.timestamp = 2}}, {{"c", "d"}, {.timestamp = 3}}},
      .rows = {{"e", {.timestamp = 9}, {.timestamp = 4}, {make_cell(3), make_cell(4)}},
               {"f", {}, {.timestamp = 5}, {}},
               {"g", {}, {}, {make_cell(3)}}}};
  const std::vector<Bytes> pieces = split_mutation(encode(partition), 180).value();
  Partition merged{.key = partition.key};
  for (const Bytes& piece : pieces) {
    EXPECT_LE(piece.size(), 180);
    merge_partition(merged, decode<Partition>(piece).value());
  }
  EXPECT_TRUE(merged == partition);
}

TEST(SplitMutation, RejectsMalformedInput) {
  EXPECT_EQ(split_mutation("malformed", 4).error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace tabletdb::replica
