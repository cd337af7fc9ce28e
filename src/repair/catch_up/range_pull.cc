#include "repair/catch_up/range_pull.h"

#include "replica/sync/replica_comparison.h"
#include "runtime/retry.h"

namespace tabletdb::repair {

namespace {

constexpr RetryPolicy page_retry_policy{.min_delay = 20ms, .max_delay = 1s, .max_attempt_count = 6};
// With less data for each missed row, nearly all buckets of a scan would differ.
constexpr std::uint64_t min_scanned_bytes_per_missed_row = 64 * kibibyte;
// Digests cover the whole tablet, so they cost more than the rows of a small part of it.
constexpr double min_compared_token_fraction = 1.0 / 16;

double count_range_tokens(const DirtyRange& range) {
  return static_cast<double>(static_cast<std::uint64_t>(range.last_token) -
                             static_cast<std::uint64_t>(range.first_token)) +
         1;
}

// The result has the timestamps of `ranges`.
std::vector<DirtyRange> intersect_tokens(const std::vector<DirtyRange>& ranges,
                                         const std::vector<DirtyRange>& token_ranges) {
  std::vector<DirtyRange> parts;
  for (const DirtyRange& range : ranges) {
    for (auto other = std::ranges::lower_bound(token_ranges, range.first_token, {}, &DirtyRange::last_token);
         other != token_ranges.end() && other->first_token <= range.last_token; ++other) {
      parts.push_back({std::max(range.first_token, other->first_token),
                       std::min(range.last_token, other->last_token), range.min_timestamp,
                       range.max_timestamp});
    }
  }
  return parts;
}

struct RangePull {
  const coordinator::RequestContext& context;
  const LocalTablet& tablet;
  PullPageRequest request;
  PullScope scope;
  std::stop_token stop;
  replica::ComparisonProgress comparison;

  Task<Result<>> run() {
    if (should_compare_digests()) {
      CO_RETURN_IF_ERROR(co_await retry_step([this] { return compare_digests(); }));
      scope.ranges = intersect_tokens(scope.ranges, comparison.differing_ranges.ranges);
    }
    for (const DirtyRange& range : scope.ranges) {
      request.range = range;
      for (request.resume_after.reset(); request.resume_after != ReadPosition{range.last_token};) {
        CO_RETURN_IF_ERROR(co_await retry_step([this] { return pull_page(); }));
      }
    }
    co_return {};
  }

  // The pull leaves out the copied files, whereas a scan of digests would read them.
  [[nodiscard]] bool should_compare_digests() const {
    const double token_count =
        std::ranges::fold_left(scope.ranges | std::views::transform(count_range_tokens), 0.0, std::plus());
    return tablet.record && request.copied_files.empty() &&
           token_count >=
               min_compared_token_fraction * count_range_tokens(make_dirty_range(tablet.record->range));
  }

  Task<Result<>> retry_step(std::function<Task<Result<>>()> step) {
    const auto attempt = [&]() -> Task<Result<>> {
      if (!tablet.record) {
        co_return make_error(ErrorCode::closed, "the tablet has left this shard, split or merged");
      }
      request.tablet = *tablet.record;
      if (scope.includes_repaired_data) {
        request.tablet.repaired_version = 0;
      }
      co_return co_await step();
    };
    const auto is_retryable = [&](const Error& error) {
      return tablet.record && is_transient(error.code) &&
             context.is_responsive(request.tablet.replicas[request.source_slot]);
    };
    Retry retry(context.runtime.random, page_retry_policy, stop);
    co_return co_await retry.run(attempt, is_retryable);
  }

  Task<Result<>> compare_digests() {
    const std::array slots{request.destination_slot, request.source_slot};
    CO_ASSIGN_OR_RETURN(
        replica::ComparisonOptions options,
        replica::create_comparison_options(*context.view.get_snapshot(), request.tablet, slots));
    options.scheduling_class = request.scheduling_class;
    options.stop = stop;
    options.min_scan_bytes = scope.missed_row_count * min_scanned_bytes_per_missed_row;
    options.min_timestamp = std::ranges::min(scope.ranges, {}, &DirtyRange::min_timestamp).min_timestamp;
    co_return co_await replica::compare_replicas(context.runtime, context.rpc, options, comparison);
  }

  Task<Result<>> pull_page() {
    CO_ASSIGN_OR_RETURN(auto progress, co_await request_page_pull(context, request, stop));
    request.resume_after = std::move(progress.position);
    co_return {};
  }
};

}  // namespace

Task<Result<>> pull_ranges(const coordinator::RequestContext& context, const LocalTablet& tablet,
                           PullPageRequest request, PullScope scope, std::stop_token stop) {
  RangePull pull{context, tablet, std::move(request), std::move(scope), std::move(stop)};
  co_return co_await pull.run();
}

}  // namespace tabletdb::repair
