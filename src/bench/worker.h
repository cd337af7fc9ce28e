// Sends, times and checks the requests for the vehicles that one shard owns. Because no other shard touches
// those series, "acknowledged before the read was sent" is decided by program order. Single shard.
#pragma once

#include "bench/cql_session.h"
#include "bench/request_generator.h"
#include "bench/statistics.h"
#include "bench/table_scan.h"

namespace tabletdb::bench {

// The numbers are totals for all workers.
struct WorkerOptions {
  static constexpr std::size_t max_concurrency_per_worker = CqlConnection::stream_count / 2;

  SessionOptions session;
  std::string keyspace = "fleet";
  Consistency consistency = Consistency::local_one;
  RequestMix mix;
  std::optional<double> requests_per_second;  // Absent: as fast as possible.
  std::size_t concurrency = 1024;             // Without a rate; with one, max_concurrency_per_worker applies.
  std::optional<Duration> duration;
  std::optional<std::uint64_t> request_count;
  std::uint32_t max_retry_count = 0;
  std::uint32_t scan_partition_count = 0;  // If not 0, every request scans so many, and `mix` does not apply.
};

class Worker {
 public:
  // REQUIRES: worker_index < worker_count <= vehicle_count.
  Worker(Runtime& runtime, WriteHistory& history, WorkerOptions options, std::uint32_t worker_index,
         std::uint32_t worker_count);

  Task<Result<>> connect() { return session_.start(); }
  // These return when every request that they have sent has ended.
  Task<> run_load();
  // Reads every partition that has a reserved row.
  Task<> run_verification();
  void request_stop() { stop_source_.request_stop(); }
  // REQUIRES: has completed before destruction, if connect() was called.
  Task<> close() { return session_.close(); }

  // Returns the statistics since the last call.
  Statistics take_statistics() { return std::exchange(statistics_, {}); }
  // Copies this worker's series.
  void copy_history(WriteHistory& copy) const;

 private:
  [[nodiscard]] TimePoint get_time() const { return runtime_.executor.get_time(); }
  [[nodiscard]] std::size_t get_concurrency_limit() const;
  [[nodiscard]] std::optional<Route> compute_route(Table table, BytesView values) const;
  Task<> wait_for_capacity();
  void fail_late_request(Duration delay);
  void start_request(const Request& request, TimePoint intended_time);
  Task<> run_write(WriteRequest request, TimePoint intended_time);
  Task<> run_read(ReadRequest request, TimePoint intended_time);
  Task<> run_scan(ScanRange range, TimePoint intended_time);
  template <typename Checker>
  Task<> read_pages(std::size_t statement_index, BoundValues values, std::optional<Route> route,
                    Checker& checker, TimePoint intended_time);
  Task<Result<Bytes>> execute_with_retries(std::size_t statement_index, const ExecuteParameters& parameters,
                                           TimePoint deadline, std::optional<Route> route);
  void end_request(const Result<>& outcome, std::uint64_t& failure_count);

  Runtime& runtime_;
  WriteHistory& history_;
  WorkerOptions options_;
  std::uint32_t worker_count_;
  std::vector<SeriesKey> owned_series_;
  RequestGenerator generator_;
  std::optional<TableScan> scan_;
  CqlSession session_;
  Statistics statistics_;
  std::size_t in_flight_count_ = 0;
  Condition request_ended_;
  std::stop_source stop_source_;
  TaskGroup requests_;
};

}  // namespace tabletdb::bench
