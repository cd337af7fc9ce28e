// Simulated clients that write and read one table through one shard, and check every read against what was
// acknowledged or returned before it began.
#pragma once

#include "runtime/task_group.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {

// Incompressible, and a function of its arguments.
[[nodiscard]] Bytes make_value(std::int64_t key, std::int64_t position, std::size_t size_bytes);

class Workload {
 public:
  static constexpr std::int64_t key_count = 32;

  // REQUIRES: the node of `client` does not crash.
  Workload(SimulatedCluster& cluster, server::Shard& client, TableSchema schema);
  ~Workload() { stop(); }

  // Writes `row_count` new rows, and returns when they are acknowledged.
  void write_rows(std::size_t row_count, std::size_t value_bytes = 64);
  // Returns a new row that reads may return from now on.
  RowMap::value_type add_attempted_row(std::size_t value_bytes);
  // Each client waits for a random time up to `max_delay` between its requests.
  void start(Duration max_delay = 10ms);
  void stop();
  // Stops, and compares a scan of the table with the history.
  void verify_table();

  [[nodiscard]] std::size_t get_write_count() const { return write_count_; }
  [[nodiscard]] std::size_t get_read_count() const { return read_count_; }
  [[nodiscard]] std::size_t get_failure_count() const { return failure_count_; }

 private:
  Task<> run_writer(Duration max_delay, std::stop_token stop);
  Task<> run_reader(Duration max_delay, std::stop_token stop);
  void check_rows(const RowMap& expected, const RowMap& actual);

  SimulatedCluster& cluster_;
  server::Shard& client_;
  TableSchema schema_;
  RowMap attempted_;
  RowMap promised_;  // Acknowledged, or returned by a read.
  std::size_t write_count_ = 0;
  std::size_t read_count_ = 0;
  std::size_t failure_count_ = 0;
  std::optional<TaskGroup> clients_;
};

}  // namespace tabletdb::test
