#include "bench/read_checker.h"

#include <algorithm>

#include "bench/protocol.h"

namespace tabletdb::bench {

void ReadCheckResult::merge(const ReadCheckResult& other) {
  returned_row_count += other.returned_row_count;
  missing_row_count += other.missing_row_count;
  invalid_row_count += other.invalid_row_count;
  speed_sum += other.speed_sum;
  if (first_error.empty()) {
    first_error = other.first_error;
  }
}

ReadChecker::ReadChecker(const WriteHistory& history, ReadRequest request)
    : workload_(history.get_workload()),
      series_(history.get_series(request.first.series)),
      request_(request),
      is_outstanding_(request.row_count) {
  for (std::uint32_t offset = 0; offset < request.row_count; ++offset) {
    is_outstanding_[offset] = series_.is_acknowledged(request.first.sequence + offset);
  }
}

void ReadChecker::check_page(BytesView rows, std::uint32_t row_count) {
  const int value_column_count =
      get_table_definition(request_.first.series.table, workload_.position_kind).value_column_count;
  ByteReader reader(rows);
  for (; row_count > 0 && !reader.has_failed(); --row_count) {
    const BytesView row = read_encoded_values(reader, 1 + value_column_count);
    ByteReader row_reader(row);
    const auto timestamp_ms = ByteReader(read_value(row_reader)).read_big_endian<std::int64_t>();
    ++result_.returned_row_count;
    if (const auto problem = check_row(timestamp_ms, row)) {
      ++result_.invalid_row_count;
      record_error(fmt::format("the row with ts={} {}", timestamp_ms, *problem));
    }
  }
  if (!reader.get_remaining().empty()) {
    ++result_.invalid_row_count;
    record_error(fmt::format("{} bytes follow the last row", reader.get_remaining().size()));
  }
}

std::optional<std::string_view> ReadChecker::check_row(std::int64_t timestamp_ms, BytesView row) {
  const std::optional<std::uint32_t> sequence = workload_.find_sequence(timestamp_ms);
  if (!sequence || *sequence < request_.first.sequence ||
      *sequence - request_.first.sequence >= request_.row_count) {
    return "is outside the requested range";
  }
  if (request_.is_latest && result_.returned_row_count > 1) {
    return "exceeds LIMIT 1";
  }
  const std::uint32_t offset = *sequence - request_.first.sequence;
  // The latest row excuses the absence of all earlier ones.
  std::fill(is_outstanding_.begin() + (request_.is_latest ? 0 : offset), is_outstanding_.begin() + offset + 1,
            false);
  if (offset < std::exchange(min_next_offset_, offset + 1)) {
    return "is repeated or out of order";
  }
  if (!series_.is_sent(*sequence)) {
    return "was never sent";
  }
  expected_row_.clear();
  ByteWriter writer(expected_row_);
  workload_.append_row(writer, {request_.first.series, *sequence});
  if (row != expected_row_) {
    return "has a wrong value";
  }
  if (request_.first.series.table == Table::positions) {
    result_.speed_sum += read_speed(row);
  }
  return std::nullopt;
}

ReadCheckResult ReadChecker::finish() {
  result_.missing_row_count = std::ranges::count(is_outstanding_, true);
  if (result_.missing_row_count > 0) {
    RowKey missing = request_.first;
    missing.sequence += std::ranges::find(is_outstanding_, true) - is_outstanding_.begin();
    record_error(fmt::format("{} acknowledged rows are missing; the first is {}", result_.missing_row_count,
                             workload_.format_key(missing)));
  }
  return result_;
}

void ReadChecker::record_error(std::string_view problem) {
  if (result_.first_error.empty()) {
    result_.first_error =
        fmt::format("read of {} {} rows from {}: {}", request_.is_latest ? "the latest of" : "up to",
                    request_.row_count, workload_.format_key(request_.first), problem);
  }
}

}  // namespace tabletdb::bench
