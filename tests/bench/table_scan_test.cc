#include "bench/table_scan.h"

#include <gmock/gmock.h>

namespace tabletdb::bench {
namespace {

// Three vehicles each have two partitions of two rows.
class TableScanTest : public testing::TestWithParam<PositionKind> {
 protected:
  TableScanTest() {
    for (std::uint32_t vehicle = 0; vehicle < 3; ++vehicle) {
      SeriesHistory& series = history.get_series({.vehicle = vehicle});
      for (std::uint32_t sequence = series.reserve_rows(4); sequence < series.get_end(); ++sequence) {
        series.mark_sent(sequence);
        series.mark_acknowledged(sequence);
      }
    }
    range = scan.emplace(history, 0, 1).take_range(3);
  }

  // The rows are numbered in token order, and the first six are in `range`.
  [[nodiscard]] Bytes encode_rows(const std::vector<std::uint32_t>& indexes) const {
    TableScan whole_scan(history, 0, 1);
    const ScanRange partitions = whole_scan.take_range(6);
    Bytes rows;
    ByteWriter writer(rows);
    for (const std::uint32_t index : indexes) {
      const RowKey first = partitions[index / 2].first;
      history.get_workload().append_partition_key(writer, first);
      history.get_workload().append_row(writer, {first.series, first.sequence + (index % 2)});
    }
    return rows;
  }

  // Returns the counts of missing and of invalid rows.
  [[nodiscard]] std::pair<int, int> check_rows(BytesView rows, std::uint32_t row_count) const {
    ScanChecker checker(history, range);
    checker.check_page(rows, row_count);
    const ReadCheckResult result = checker.finish();
    EXPECT_EQ(result.returned_row_count, row_count);
    return {result.missing_row_count, result.invalid_row_count};
  }

  WriteHistory history{{.vehicle_count = 3, .rows_per_partition = 2, .position_kind = GetParam()}};
  std::optional<TableScan> scan;
  ScanRange range;
};

TEST_P(TableScanTest, RangesCoverEveryPartitionAndStartAgain) {
  const ScanRange rest = scan->take_range(4);
  ASSERT_EQ(rest.size(), 3);
  EXPECT_LT(range.back().token, rest.front().token);
  EXPECT_EQ(scan->take_range(1).front().token, range.front().token);
}

TEST_P(TableScanTest, AcceptsAllRowsOfTheRange) {
  EXPECT_EQ(check_rows(encode_rows({0, 1, 2, 3, 4, 5}), 6), std::pair(0, 0));
}

TEST_P(TableScanTest, DetectsMissingRowsAndPartitions) {
  EXPECT_EQ(check_rows(encode_rows({0, 1, 3, 4, 5}), 5), std::pair(1, 0));
  EXPECT_EQ(check_rows(encode_rows({0, 1, 4, 5}), 4), std::pair(2, 0));
  EXPECT_EQ(check_rows(encode_rows({0, 1}), 2), std::pair(4, 0));
}

TEST_P(TableScanTest, DetectsForeignRepeatedAndWrongRows) {
  EXPECT_EQ(check_rows(encode_rows({0, 1, 2, 3, 4, 5, 6}), 7), std::pair(0, 1));
  EXPECT_EQ(check_rows(encode_rows({0, 1, 2, 3, 4, 5, 0}), 7), std::pair(0, 1));
  Bytes rows = encode_rows({0, 1, 2, 3, 4, 5});
  rows.back() ^= 1;
  EXPECT_EQ(check_rows(rows, 6), std::pair(0, 1));
}

INSTANTIATE_TEST_SUITE_P(Kinds, TableScanTest, testing::Values(PositionKind::rounded, PositionKind::untuned));

}  // namespace
}  // namespace tabletdb::bench
