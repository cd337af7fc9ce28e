#include "repair/catch_up/range_pull.h"

#include "runtime/retry.h"

namespace tabletdb::repair {

Task<Result<>> pull_range(const coordinator::RequestContext& context, const LocalTablet& tablet,
                          PullPageRequest request, bool includes_repaired_data, std::stop_token stop) {
  constexpr RetryPolicy page_retry_policy{.min_delay = 20ms, .max_delay = 1s, .max_attempt_count = 6};
  const auto pull_page = [&]() -> Task<Result<>> {
    if (!tablet.record) {
      co_return make_error(ErrorCode::closed, "the tablet has left this shard, split or merged");
    }
    request.tablet = *tablet.record;
    if (includes_repaired_data) {
      request.tablet.repaired_version = 0;
    }
    CO_ASSIGN_OR_RETURN(auto progress, co_await request_page_pull(context, request, stop));
    request.resume_after = std::move(progress.position);
    co_return {};
  };
  const auto is_retryable = [&](const Error& error) {
    return tablet.record && is_transient(error.code) &&
           context.is_responsive(request.tablet.replicas[request.source_slot]);
  };
  while (request.resume_after != ReadPosition{request.range.last_token}) {
    Retry retry(context.runtime.random, page_retry_policy, stop);
    CO_RETURN_IF_ERROR(co_await retry.run(pull_page, is_retryable));
  }
  co_return {};
}

}  // namespace tabletdb::repair
