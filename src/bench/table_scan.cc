#include "bench/table_scan.h"

#include <algorithm>

#include "bench/protocol.h"

namespace tabletdb::bench {

namespace {

Bytes encode_partition_key(const Workload& workload, RowKey key) {
  Bytes values;
  ByteWriter writer(values);
  workload.append_partition_key(writer, key);
  return values;
}

}  // namespace

TableScan::TableScan(const WriteHistory& history, std::uint32_t worker_index, std::uint32_t worker_count) {
  const Workload& workload = history.get_workload();
  for (std::uint32_t vehicle = 0; vehicle < workload.vehicle_count; ++vehicle) {
    for (RowKey key{{Table::positions, vehicle}}; key.sequence < history.get_series(key.series).get_end();
         key.sequence += workload.rows_per_partition) {
      partitions_.push_back(
          {compute_routing_token(encode_partition_key(workload, key), partition_key_value_count), key});
    }
  }
  std::ranges::sort(partitions_, {}, &ScanPartition::token);
  next_index_ = partitions_.size() * worker_index / worker_count;
}

ScanRange TableScan::take_range(std::size_t max_partition_count) {
  const std::size_t count = std::min(max_partition_count, partitions_.size() - next_index_);
  return ScanRange(partitions_)
      .subspan(std::exchange(next_index_, (next_index_ + count) % partitions_.size()), count);
}

void ScanChecker::check_page(BytesView rows, std::uint32_t row_count) {
  const int value_count =
      1 + get_table_definition(Table::positions, history_.get_workload().position_kind).value_column_count;
  ByteReader reader(rows);
  for (; row_count > 0; --row_count) {
    const BytesView key = read_encoded_values(reader, partition_key_value_count);
    const BytesView row = read_encoded_values(reader, value_count);
    while ((!partition_checker_ || key != partition_key_) && start_next_partition()) {
    }
    if (partition_checker_) {
      partition_checker_->check_page(row, 1);
    } else {
      result_.merge({.returned_row_count = 1,
                     .invalid_row_count = 1,
                     .first_error = "a scan returned a partition that is outside its range or out of order"});
    }
  }
}

ReadCheckResult ScanChecker::finish() {
  while (start_next_partition()) {
  }
  return result_;
}

ReadCheckResult ScanChecker::get_partial_result() const {
  ReadCheckResult result = result_;
  if (partition_checker_) {
    result.merge(partition_checker_->get_partial_result());
  }
  return result;
}

bool ScanChecker::start_next_partition() {
  if (partition_checker_) {
    result_.merge(partition_checker_->finish());
    partition_checker_.reset();
  }
  if (remaining_.empty()) {
    return false;
  }
  const RowKey first = remaining_.front().first;
  remaining_ = remaining_.subspan(1);
  partition_key_ = encode_partition_key(history_.get_workload(), first);
  partition_checker_.emplace(history_, ReadRequest{first, history_.get_workload().rows_per_partition});
  return true;
}

}  // namespace tabletdb::bench
