#include "cql/execution/schema_refresher.h"

namespace tabletdb::cql {

namespace {

constexpr Duration refresh_timeout = 1s;

}  // namespace

Task<Result<>> SchemaRefresher::refresh_schema() {
  if (requested_count_ == served_count_ && !tasks_.spawn(run_refreshes())) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  const std::uint64_t request_number = ++requested_count_;
  const WaitStatus status = co_await refresh_finished_.wait_until(
      [&] { return served_count_ >= request_number; }, {}, runtime_.executor.get_deadline(refresh_timeout));
  if (status != WaitStatus::ready) {
    co_return make_error(ErrorCode::timeout, "the metadata store did not answer within {} s",
                         refresh_timeout / 1s);
  }
  co_return last_result_;
}

Task<> SchemaRefresher::run_refreshes() {
  while (served_count_ < requested_count_) {
    const std::uint64_t request_count = requested_count_;
    runtime_.sync_points.mark("cql.schema_refresh");
    last_result_ = co_await catalog_.refresh_schema(tasks_.get_stop_token());
    served_count_ = request_count;
    refresh_finished_.notify_all();
  }
}

}  // namespace tabletdb::cql
