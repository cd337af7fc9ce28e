#include "backup/store/object_download.h"

#include <ranges>

#include "runtime/retry.h"
#include "runtime/stop_scope.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr RetryPolicy range_retry_policy{.min_delay = 100ms, .max_delay = 2s};
constexpr std::size_t max_ranges_in_flight = 32;

}  // namespace

Task<Result<Bytes>> read_range(ObjectStore& store, std::string key, std::uint64_t offset, std::size_t size,
                               Duration retry_timeout, std::stop_token stop) {
  const Executor& executor = *(co_await get_task_context()).executor;
  const TimePoint start_time = executor.get_time();
  RetriedRequests::Entry entry(store.get_retried_requests());
  const auto is_retryable = [&](const Error& error) {
    entry.record_failure(error, executor.get_time());
    return error.code != ErrorCode::not_found && error.code != ErrorCode::unsupported &&
           !stop.stop_requested();
  };
  Random random(std::hash<std::string>()(key) + offset + start_time.time_since_epoch().count());
  Retry retry(random, range_retry_policy, stop, start_time + retry_timeout);
  co_return co_await retry.run([&] { return store.download_range(key, offset, size, stop); }, is_retryable);
}

Task<Result<>> download_ranges(ObjectStore& store, std::string key, std::uint64_t offset, std::uint64_t size,
                               DownloadOptions options, RangeConsumer consume, std::stop_token stop) {
  StopScope scope(stop);
  std::uint64_t consumed_count = 0;
  bool is_at_end = false;
  Condition consumed;
  Result<> outcome;
  // The ranges acquire their memory in order, so the one that the others wait for always has it.
  const auto transfer_range = [&](std::uint64_t index) -> Task<Result<>> {
    const std::uint64_t start = index * options.range_bytes;
    const std::uint64_t range_bytes = std::min(options.range_bytes, size - start);
    Semaphore::Permit memory;
    if (options.buffer_bytes != nullptr) {
      CO_ASSIGN_OR_RETURN(memory, co_await options.buffer_bytes->acquire(range_bytes, scope.get_token()));
    }
    CO_ASSIGN_OR_RETURN(Bytes range, co_await read_range(store, key, offset + start, range_bytes,
                                                         options.retry_timeout, scope.get_token()));
    co_await consumed.wait_until([&] { return consumed_count == index; }, scope.get_token());
    CO_RETURN_IF_ERROR(check_stop(scope.get_token()));
    const bool is_short = range.size() < range_bytes;
    CO_RETURN_IF_ERROR(co_await consume(std::move(range)));
    is_at_end = is_short;
    ++consumed_count;
    consumed.notify_all();
    co_return {};
  };
  const auto transfer_or_stop = [&](std::uint64_t index) -> Task<Result<>> {
    const Result<> result = co_await transfer_range(index);
    if (outcome && !is_at_end) {
      outcome = result;
    }
    if (!result || is_at_end) {
      scope.request_stop();
    }
    co_return result;
  };
  const std::uint64_t range_count = (size + options.range_bytes - 1) / options.range_bytes;
  std::ignore = co_await for_each_concurrently(std::views::iota(std::uint64_t{0}, range_count),
                                               max_ranges_in_flight, transfer_or_stop);
  co_return outcome;
}

}  // namespace tabletdb::backup
