// Reads the table positions by token ranges, as an export or an analytics job does, and checks the answers.
// The table must hold only the rows of the history, and get no write meanwhile. Single thread.
#pragma once

#include <span>

#include "bench/read_checker.h"
#include "bench/routing_table.h"

namespace tabletdb::bench {

struct ScanPartition {
  Token token = 0;
  RowKey first;
};

// Partitions that are consecutive in token order. Never empty.
using ScanRange = std::span<const ScanPartition>;

class TableScan {
 public:
  // The workers start at evenly spaced positions. REQUIRES: positions has a reserved row.
  TableScan(const WriteHistory& history, std::uint32_t worker_index, std::uint32_t worker_count);

  // Starts again after the last range.
  ScanRange take_range(std::size_t max_partition_count);

 private:
  std::vector<ScanPartition> partitions_;
  std::size_t next_index_ = 0;
};

// Has the contract of ReadChecker, but each row starts with vehicle_id and day.
class ScanChecker {
 public:
  ScanChecker(const WriteHistory& history, ScanRange range) : history_(history), remaining_(range) {}

  void check_page(BytesView rows, std::uint32_t row_count);
  [[nodiscard]] ReadCheckResult finish();
  [[nodiscard]] ReadCheckResult get_partial_result() const;

 private:
  // Finishes the current partition. Returns false if none remains.
  bool start_next_partition();

  const WriteHistory& history_;
  ScanRange remaining_;
  Bytes partition_key_;
  std::optional<ReadChecker> partition_checker_;
  ReadCheckResult result_;
};

}  // namespace tabletdb::bench
