#include "backup/replay/fence_request.h"

#include "runtime/condition.h"
#include "runtime/stop_scope.h"

namespace tabletdb::backup {

namespace {

// A store that answers reads and refuses the request for this long is read-only for this cluster.
constexpr Duration read_only_store_timeout = 3s;
// The same for the errors that can also be those of an overloaded store.
constexpr Duration failing_store_timeout = 20s;
constexpr Duration fence_write_timeout = 5s;

}  // namespace

Task<Result<>> FenceRequest::send(ObjectStore& store, StreamId stream, TimePoint now, std::stop_token stop) {
  if (send_time_ || !failure_cause_.empty()) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool is_supported,
                      co_await has_object(store, get_fence_support_key(stream), stop));
  if (!is_supported) {
    failure_cause_ = "its format version is below 5";
    co_return {};
  }
  Executor& executor = *(co_await get_task_context()).executor;
  const StopScope scope(executor, stop, executor.get_deadline(fence_write_timeout));
  const Result<> result =
      co_await write_compressed_object(store, get_fence_request_key(stream), {}, scope.get_token());
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (result) {
    send_time_ = now;
    co_return {};
  }
  first_refusal_time_ = first_refusal_time_.value_or(now);
  if (now < *first_refusal_time_ +
                (result.error().code == ErrorCode::io ? read_only_store_timeout : failing_store_timeout)) {
    co_return result;
  }
  failure_cause_ = fmt::format("the standby cannot write to the store: {}", result.error());
  co_return {};
}

Task<Result<std::optional<WallTime>>> find_fence_time(ObjectStore& store, StreamId stream,
                                                      std::stop_token stop) {
  const auto fence = co_await read_archive_object<StreamFence>(store, get_fence_key(stream), std::move(stop));
  if (!fence && fence.error().code != ErrorCode::not_found) {
    co_return std::unexpected(fence.error());
  }
  co_return fence ? std::optional(fence->end_time) : std::nullopt;
}

}  // namespace tabletdb::backup
