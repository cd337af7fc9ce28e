#include "bench/read_checker.h"

#include <gmock/gmock.h>

namespace tabletdb::bench {
namespace {

using testing::HasSubstr;

// Rows 0-3 and 6 are acknowledged, 4 and 7 have unknown outcomes, and 5 was never sent.
class ReadCheckerTest : public testing::TestWithParam<Table> {
 protected:
  ReadCheckerTest() {
    series.reserve_rows(8);
    for (const std::uint32_t sequence : {0, 1, 2, 3, 4, 6, 7}) {
      series.mark_sent(sequence);
    }
    for (const std::uint32_t sequence : {0, 1, 2, 3, 6}) {
      series.mark_acknowledged(sequence);
    }
  }

  [[nodiscard]] Bytes encode_rows(const std::vector<std::uint32_t>& sequences) const {
    Bytes rows;
    ByteWriter writer(rows);
    for (const std::uint32_t sequence : sequences) {
      history.get_workload().append_row(writer, {key, sequence});
    }
    return rows;
  }

  [[nodiscard]] ReadCheckResult check_bytes(ReadRequest request, BytesView rows,
                                            std::uint32_t row_count) const {
    ReadChecker checker(history, request);
    checker.check_page(rows, row_count);
    return checker.finish();
  }

  [[nodiscard]] ReadCheckResult check_rows(ReadRequest request,
                                           const std::vector<std::uint32_t>& sequences) const {
    return check_bytes(request, encode_rows(sequences), sequences.size());
  }

  WriteHistory history{{.vehicle_count = 2, .rows_per_partition = 10, .payload_bytes = 20}};
  SeriesKey key{GetParam(), 1};
  SeriesHistory& series = history.get_series(key);
  ReadRequest whole_partition{{key, 0}, 10};
  ReadRequest latest{{key, 0}, 10, true};
};

MATCHER_P3(is_result, missing_row_count, invalid_row_count, error_part, "") {
  *result_listener << fmt::format("{} missing, {} invalid: {}", arg.missing_row_count, arg.invalid_row_count,
                                  arg.first_error);
  return std::cmp_equal(arg.missing_row_count, missing_row_count) &&
         std::cmp_equal(arg.invalid_row_count, invalid_row_count) && arg.first_error.contains(error_part);
}

auto is_correct() { return is_result(0, 0, ""); }

TEST_P(ReadCheckerTest, RowsWithUnknownOutcomesAreOptional) {
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 6}), is_correct());
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 4, 6, 7}), is_correct());
  EXPECT_THAT(check_rows({{key, 2}, 3}, {2, 3}), is_correct());
  EXPECT_THAT(check_rows({{key, 10}, 10}, {}), is_correct());
}

TEST_P(ReadCheckerTest, DetectsMissingRows) {
  EXPECT_THAT(check_rows(whole_partition, {1, 2, 3, 6}), is_result(1, 0, "missing"));
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 7}), is_result(1, 0, "missing"));
  EXPECT_THAT(check_rows(whole_partition, {}), is_result(5, 0, "5 acknowledged rows are missing"));
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 3, 6}).first_error,
              HasSubstr(history.get_workload().format_key({key, 2})));
}

TEST_P(ReadCheckerTest, DetectsRowsThatWereNeverSent) {
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 5, 6}), is_result(0, 1, "never sent"));
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 6, 9}), is_result(0, 1, "never sent"));
  EXPECT_THAT(check_rows(latest, {8}), is_result(0, 1, "never sent"));
}

TEST_P(ReadCheckerTest, DetectsDuplicatesAndWrongOrder) {
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 1, 2, 3, 6}), is_result(0, 1, "repeated or out of order"));
  EXPECT_THAT(check_rows(whole_partition, {0, 2, 1, 3, 6}), is_result(0, 1, "repeated or out of order"));
}

TEST_P(ReadCheckerTest, DetectsRowRepeatedOnNextPage) {
  ReadChecker checker(history, whole_partition);
  checker.check_page(encode_rows({0, 1, 2}), 3);
  checker.check_page(encode_rows({2, 3, 6}), 3);
  EXPECT_THAT(checker.finish(), is_result(0, 1, "repeated"));
}

TEST_P(ReadCheckerTest, DetectsRowsOutsideRange) {
  EXPECT_THAT(check_rows({{key, 1}, 2}, {0, 1, 2}), is_result(0, 1, "outside"));
  EXPECT_THAT(check_rows({{key, 1}, 2}, {1, 2, 3}), is_result(0, 1, "outside"));
}

TEST_P(ReadCheckerTest, DetectsEveryBitFlipAndTruncation) {
  const ReadRequest request{{key, 0}, 2};
  const Bytes rows = encode_rows({0, 1});
  for (std::size_t bit = 0; bit < rows.size() * 8; ++bit) {
    Bytes corrupt_rows = rows;
    corrupt_rows[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_GT(check_bytes(request, corrupt_rows, 2).invalid_row_count, 0) << bit;
    EXPECT_GT(check_bytes(request, BytesView(rows).substr(0, bit / 8), 2).invalid_row_count, 0) << bit;
  }
  EXPECT_GT(check_bytes(request, rows + "x", 2).invalid_row_count, 0);
}

TEST_P(ReadCheckerTest, DetectsRowOfAnotherVehicle) {
  Bytes row;
  ByteWriter writer(row);
  history.get_workload().append_row(writer, {{GetParam(), 0}, 6});
  EXPECT_THAT(check_bytes(latest, row, 1), is_result(0, 1, "wrong value"));
}

TEST_P(ReadCheckerTest, LatestRowIsNotOlderThanNewestAcknowledgedRow) {
  EXPECT_THAT(check_rows(latest, {6}), is_correct());
  EXPECT_THAT(check_rows(latest, {7}), is_correct());
  EXPECT_THAT(check_rows(latest, {4}), is_result(1, 0, "missing"));
  EXPECT_THAT(check_rows(latest, {}), is_result(5, 0, "missing"));
  EXPECT_THAT(check_rows(latest, {6, 7}), is_result(0, 1, "LIMIT"));
}

TEST_P(ReadCheckerTest, WritesConcurrentWithReadAreOptional) {
  ReadChecker without_new_rows(history, whole_partition);
  ReadChecker with_new_rows(history, whole_partition);
  series.mark_acknowledged(4);
  series.mark_sent(5);
  without_new_rows.check_page(encode_rows({0, 1, 2, 3, 6}), 5);
  with_new_rows.check_page(encode_rows({0, 1, 2, 3, 4, 5, 6}), 7);
  EXPECT_THAT(without_new_rows.finish(), is_correct());
  EXPECT_THAT(with_new_rows.finish(), is_correct());
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 6}), is_result(1, 0, "missing"));
}

TEST_P(ReadCheckerTest, CheckpointRequiresOnlyItsOwnRows) {
  const WriteHistory checkpoint = history;
  series.mark_acknowledged(7);
  EXPECT_FALSE(WriteHistory(checkpoint).restrict_to_checkpoint(history));
  EXPECT_FALSE(history.restrict_to_checkpoint(WriteHistory({.vehicle_count = 3})));
  ASSERT_TRUE(history.restrict_to_checkpoint(checkpoint));
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 6}), is_correct());
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 6, 7}), is_correct());
  EXPECT_THAT(check_rows(whole_partition, {0, 1, 2, 3, 7}), is_result(1, 0, "missing"));
}

TEST_P(ReadCheckerTest, StateFileKeepsEveryStatusAndDetectsCorruption) {
  const Bytes state = history.serialize();
  const auto loaded = WriteHistory::deserialize(state);
  ASSERT_TRUE(loaded);
  EXPECT_EQ(loaded->get_workload(), history.get_workload());
  EXPECT_EQ(loaded->count_acknowledged_rows(), 5);
  for (std::uint32_t sequence = 0; sequence < 10; ++sequence) {
    EXPECT_EQ(loaded->get_series(key).is_sent(sequence), series.is_sent(sequence));
    EXPECT_EQ(loaded->get_series(key).is_acknowledged(sequence), series.is_acknowledged(sequence));
  }
  for (std::size_t offset = 0; offset < state.size(); ++offset) {
    Bytes corrupt_state = state;
    corrupt_state[offset] ^= 1;
    EXPECT_FALSE(WriteHistory::deserialize(corrupt_state)) << offset;
  }
}

INSTANTIATE_TEST_SUITE_P(Tables, ReadCheckerTest, testing::ValuesIn(all_tables),
                         [](const auto& info) { return std::string(get_table_definition(info.param).name); });

}  // namespace
}  // namespace tabletdb::bench
