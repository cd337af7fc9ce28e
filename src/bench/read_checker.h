// Checks the answer to one read. It must hold every row that was acknowledged before the read was sent, and
// only rows that were sent before the answer arrived: each once, in order, with the right values.
// Belongs to the thread that owns the series.
#pragma once

#include <string>
#include <vector>

#include "bench/write_history.h"

namespace tabletdb::bench {

// A range of rows in one partition.
struct ReadRequest {
  RowKey first;
  std::uint32_t row_count = 0;
  bool is_latest = false;  // Only the last row of the range, which is the whole partition.
};

struct ReadCheckResult {
  std::uint64_t returned_row_count = 0;
  std::uint64_t missing_row_count = 0;  // Acknowledged before the read was sent, and not returned.
  std::uint64_t invalid_row_count = 0;  // Never sent, out of range or order, repeated, or with a wrong value.
  std::string first_error;
  double speed_sum = 0;  // Of the valid rows of positions.

  void merge(const ReadCheckResult& other);
};

class ReadChecker {
 public:
  // REQUIRES: constructed before the read is sent.
  ReadChecker(const WriteHistory& history, ReadRequest request);

  // `rows` holds the values of `row_count` rows: ts and then the value columns.
  void check_page(BytesView rows, std::uint32_t row_count);
  // REQUIRES: every page was checked.
  [[nodiscard]] ReadCheckResult finish();
  // Without the missing rows; for a read that failed before its last page.
  [[nodiscard]] const ReadCheckResult& get_partial_result() const { return result_; }

 private:
  // Returns what is wrong with the row.
  std::optional<std::string_view> check_row(std::int64_t timestamp_ms, BytesView row);
  void record_error(std::string_view problem);

  const Workload& workload_;
  const SeriesHistory& series_;
  ReadRequest request_;
  std::vector<bool> is_outstanding_;  // By offset in the range: required, and not yet returned.
  std::uint32_t min_next_offset_ = 0;
  Bytes expected_row_;
  ReadCheckResult result_;
};

}  // namespace tabletdb::bench
