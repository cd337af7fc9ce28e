#include "bench/worker.h"

#include <cmath>

#include "bench/schema.h"

namespace tabletdb::bench {

namespace {

// At high rates the requests of this period are sent together. It counts toward their latency.
constexpr Duration min_wakeup_interval = 100us;
// A worker that is behind its schedule must still read responses, and send requests while they are in the
// cache.
constexpr std::uint64_t request_burst_count = 64;

std::vector<std::string> list_worker_statements(const WorkerOptions& options, PositionKind kind) {
  std::vector<std::string> statements = list_statements(options.keyspace, kind);
  if (options.scan_partition_count > 0) {
    statements.push_back(format_scan_statement(options.keyspace, kind));
  }
  return statements;
}

}  // namespace

Worker::Worker(Runtime& runtime, WriteHistory& history, WorkerOptions options, std::uint32_t worker_index,
               std::uint32_t worker_count)
    : runtime_(runtime),
      history_(history),
      options_(std::move(options)),
      worker_count_(worker_count),
      owned_series_(history.list_series(worker_index, worker_count)),
      generator_(history, options_.mix, worker_index, worker_count),
      session_(runtime, options_.session,
               list_worker_statements(options_, history.get_workload().position_kind)),
      requests_(runtime.executor) {
  if (options_.scan_partition_count > 0) {
    scan_.emplace(history, worker_index, worker_count);
  }
}

Task<> Worker::run_load() {
  const TimePoint start_time = get_time();
  const TimePoint end_time = options_.duration ? start_time + *options_.duration : no_deadline;
  const double request_count =
      options_.request_count
          ? std::round(static_cast<double>(*options_.request_count) * generator_.get_share())
          : std::numeric_limits<double>::infinity();
  TimePoint wakeup_time = start_time;
  for (std::uint64_t index = 0; static_cast<double>(index) < request_count; ++index) {
    if (in_flight_count_ >= get_concurrency_limit()) {
      co_await wait_for_capacity();
    }
    const TimePoint now = get_time();
    TimePoint intended_time = now;
    if (options_.requests_per_second) {
      const std::chrono::duration<double> offset(static_cast<double>(index) /
                                                 (*options_.requests_per_second * generator_.get_share()));
      intended_time = start_time + std::chrono::duration_cast<Duration>(offset);
    }
    if (intended_time > now) {
      wakeup_time = std::min(std::max(intended_time, wakeup_time + min_wakeup_interval), end_time);
      co_await sleep_until(wakeup_time, stop_source_.get_token());
    }
    if (intended_time >= end_time || stop_source_.stop_requested()) {
      break;
    }
    // Otherwise a worker that stays behind its schedule would send only requests that have no time left.
    if (now - intended_time > options_.session.timeout / 2) {
      fail_late_request(now - intended_time);
    } else if (scan_) {
      ++in_flight_count_;
      requests_.spawn(run_scan(scan_->take_range(options_.scan_partition_count), intended_time));
    } else {
      start_request(generator_.generate_request(), intended_time);
    }
    if (index % request_burst_count == 0) {
      co_await yield();
    }
  }
  co_await requests_.join();
}

Task<> Worker::run_verification() {
  const std::uint32_t partition_rows = history_.get_workload().rows_per_partition;
  for (const SeriesKey key : owned_series_) {
    const std::uint32_t end = history_.get_series(key).get_end();
    for (std::uint32_t first = 0; first < end && !stop_source_.stop_requested(); first += partition_rows) {
      co_await wait_for_capacity();
      start_request(ReadRequest{{key, first}, partition_rows}, get_time());
    }
  }
  co_await requests_.join();
}

void Worker::copy_history(WriteHistory& copy) const {
  for (const SeriesKey key : owned_series_) {
    copy.get_series(key) = history_.get_series(key);
  }
}

std::size_t Worker::get_concurrency_limit() const {
  return options_.requests_per_second ? WorkerOptions::max_concurrency_per_worker
                                      : std::clamp<std::size_t>(options_.concurrency / worker_count_, 1,
                                                                WorkerOptions::max_concurrency_per_worker);
}

std::optional<Route> Worker::compute_route(Table table, BytesView values) const {
  if (!options_.session.uses_routing) {
    return std::nullopt;
  }
  return Route{std::to_underlying(table), compute_routing_token(values, partition_key_value_count)};
}

Task<> Worker::wait_for_capacity() {
  co_await request_ended_.wait_until([this] { return in_flight_count_ < get_concurrency_limit(); });
}

void Worker::fail_late_request(Duration delay) {
  ++statistics_.unsent_count;
  const bool is_read = scan_ || generator_.draw_boolean(options_.mix.read_fraction);
  (is_read ? statistics_.read_latency : statistics_.write_latency).record(delay);
  ++(is_read ? statistics_.failed_read_count : statistics_.failed_write_count);
  if (statistics_.first_failure.empty()) {
    statistics_.first_failure = "a request was not sent, because it was late by half of its timeout";
  }
}

void Worker::start_request(const Request& request, TimePoint intended_time) {
  ++in_flight_count_;
  const auto* write = std::get_if<WriteRequest>(&request);
  requests_.spawn(write != nullptr ? run_write(*write, intended_time)
                                   : run_read(std::get<ReadRequest>(request), intended_time));
}

Task<> Worker::run_write(WriteRequest request, TimePoint intended_time) {
  constexpr std::size_t position_bytes = 96;
  const Workload& workload = history_.get_workload();
  const auto [series, first] = request.first;
  // The rows of a batch get their own write timestamps, because a shared one would compress unrealistically
  // well.
  const bool is_batch = request.row_count > 1;
  Bytes values;
  values.reserve(position_bytes * request.row_count);
  ByteWriter writer(values);
  for (RowKey key = request.first; key.sequence < first + request.row_count; ++key.sequence) {
    workload.append_partition_key(writer, key);
    workload.append_row(writer, key);
    if (is_batch) {
      workload.append_write_timestamp(writer, key);
    }
  }
  const auto value_count = static_cast<std::uint16_t>(
      partition_key_value_count + 1 +
      get_table_definition(series.table, workload.position_kind).value_column_count + (is_batch ? 1 : 0));
  const ExecuteParameters parameters{options_.consistency,
                                     {value_count, values},
                                     {},
                                     static_cast<std::uint16_t>(is_batch ? request.row_count : 0)};
  const StatementKind kind = is_batch ? StatementKind::insert_with_timestamp : StatementKind::insert;
  const Result<Bytes> result = co_await execute_with_retries(
      get_statement_index(series.table, kind), parameters, intended_time + options_.session.timeout,
      compute_route(series.table, values));
  const Result<> outcome = result.and_then(decode_void);
  for (std::uint32_t offset = 0; outcome && offset < request.row_count; ++offset) {
    generator_.record_acknowledgement({series, first + offset});
  }
  statistics_.write_latency.record(get_time() - intended_time);
  end_request(outcome, statistics_.failed_write_count);
}

Task<> Worker::run_read(ReadRequest request, TimePoint intended_time) {
  Bytes values;
  ByteWriter writer(values);
  std::uint16_t value_count = partition_key_value_count;
  history_.get_workload().append_partition_key(writer, request.first);
  if (!request.is_latest) {
    history_.get_workload().append_time_bounds(writer, request.first, request.row_count);
    value_count += 2;
  }
  const Table table = request.first.series.table;
  const StatementKind kind = request.is_latest ? StatementKind::select_latest : StatementKind::select_range;
  ReadChecker checker(history_, request);
  co_await read_pages(get_statement_index(table, kind), BoundValues{value_count, values},
                      compute_route(table, values), checker, intended_time);
}

Task<> Worker::run_scan(ScanRange range, TimePoint intended_time) {
  Bytes values;
  ByteWriter writer(values);
  for (const Token token : {range.front().token, range.back().token}) {
    writer.write_big_endian<std::int32_t>(sizeof token);
    writer.write_big_endian(token);
  }
  ScanChecker checker(history_, range);
  co_await read_pages(scan_statement_index, BoundValues{2, values}, std::nullopt, checker, intended_time);
}

template <typename Checker>
Task<> Worker::read_pages(std::size_t statement_index, BoundValues values, std::optional<Route> route,
                          Checker& checker, TimePoint intended_time) {
  Result<> outcome;
  Bytes paging_state;
  do {
    const ExecuteParameters parameters{options_.consistency, values, paging_state};
    const Result<Bytes> body = co_await execute_with_retries(statement_index, parameters,
                                                             intended_time + options_.session.timeout, route);
    outcome = body.and_then(decode_rows).transform([&](const RowsPage& page) {
      checker.check_page(page.rows, page.row_count);
      paging_state = page.paging_state;
    });
  } while (outcome && !paging_state.empty());
  const ReadCheckResult result = outcome ? checker.finish() : checker.get_partial_result();
  statistics_.read_latency.record(get_time() - intended_time);
  statistics_.returned_row_count += result.returned_row_count;
  statistics_.stale_read_count += result.missing_row_count > 0 ? 1 : 0;
  statistics_.missing_row_count += result.missing_row_count;
  statistics_.invalid_row_count += result.invalid_row_count;
  statistics_.speed_sum += result.speed_sum;
  if (statistics_.first_wrong_answer.empty()) {
    statistics_.first_wrong_answer = result.first_error;
  }
  end_request(outcome, statistics_.failed_read_count);
}

// A retry has no delay, its own timeout and no route, so it usually reaches another coordinator.
Task<Result<Bytes>> Worker::execute_with_retries(std::size_t statement_index,
                                                 const ExecuteParameters& parameters, TimePoint deadline,
                                                 std::optional<Route> route) {
  Result<Bytes> result = co_await session_.execute(statement_index, parameters, deadline, route);
  for (std::uint32_t count = 0; !result && count < options_.max_retry_count; ++count) {
    ++statistics_.retry_count;
    result = co_await session_.execute(statement_index, parameters, get_time() + options_.session.timeout,
                                       std::nullopt);
  }
  co_return result;
}

void Worker::end_request(const Result<>& outcome, std::uint64_t& failure_count) {
  if (!outcome) {
    ++failure_count;
    if (statistics_.first_failure.empty()) {
      statistics_.first_failure = outcome.error().message;
    }
  }
  --in_flight_count_;
  request_ended_.notify_one();
}

}  // namespace tabletdb::bench
