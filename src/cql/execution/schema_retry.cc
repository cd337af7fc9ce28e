#include "cql/execution/schema_retry.h"

#include "cql/execution/error_mapping.h"
#include "cql/execution/schema_refresher.h"

namespace tabletdb::cql {

namespace {

// How long a request waits for the fence of a dropped table whose name it uses. Covers one silent node.
constexpr Duration fence_wait_timeout = 2s;

}  // namespace

Task<bool> SchemaRetry::prepare_retry(CqlError& error) {
  topology::TopologyView& view = services_.catalog.get_view();
  const Bytes version = view.get_snapshot()->get_schema_version();
  if (error.is_awaiting_fence) {
    fence_deadline_ = fence_deadline_.value_or(services_.runtime.executor.get_deadline(fence_wait_timeout));
    const WaitStatus status = co_await view.get_change_condition().wait_until(
        [&] { return view.get_snapshot()->get_schema_version() != version; }, {}, *fence_deadline_);
    if (status == WaitStatus::ready) {
      is_refreshed_ = false;
      co_return true;
    }
  } else if (!error.may_be_stale_schema) {
    co_return error.has_newer_schema;
  }
  if (!std::exchange(is_refreshed_, true)) {
    const Result<> refreshed = co_await services_.schema_refresher.refresh_schema();
    if (refreshed) {
      co_return true;
    }
    error.message += fmt::format(" (this node could not refresh its schema: {})", refreshed.error());
  } else if (!error.is_awaiting_fence) {
    co_return false;
  }
  error = map_read_error({.error = {ErrorCode::unavailable, std::move(error.message)}, .required_count = 1});
  co_return false;
}

}  // namespace tabletdb::cql
