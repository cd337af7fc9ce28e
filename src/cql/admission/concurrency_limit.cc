#include "cql/admission/concurrency_limit.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tabletdb::cql {

namespace {

// Of each client. About 60 single-row writes.
constexpr std::size_t min_client_cost = 256 * kibibyte;
// Requests saturate the shard above both percentages of the wall time. Otherwise it has time that more
// requests can use, even if a request waits long for the core or background work fills that time.
constexpr int saturated_busy_percentage = 90;
constexpr int saturated_foreground_percentage = 65;
// The exception are large requests on a core that is shared with other processes. Unlike small ones, they
// spend little of their time in the network, so a few of them use all the time that the shard gets.
constexpr Duration max_cpu_delay = 2ms;
constexpr int loaded_foreground_percentage = 20;
// Each flush ends the backlog for a moment.
constexpr Duration flush_backlog_validity = 500ms;

}  // namespace

ConcurrencyLimit::ConcurrencyLimit(const Executor& executor, std::size_t max_cost,
                                   std::function<bool()> has_flush_backlog)
    : executor_(executor),
      max_cost_(max_cost),
      has_flush_backlog_(std::move(has_flush_backlog)),
      period_start_time_(executor.get_time()),
      period_start_usage_(executor.get_cpu_usage()) {}

void ConcurrencyLimit::update_limit(TimePoint now, bool are_requests_large) {
  if (now < period_start_time_ + control_period) {
    return;
  }
  const bool has_only_backlogged_clients =
      !std::exchange(has_client_without_backlog_, false) && contending_client_count_ > 0;
  if (const std::size_t client_count = std::exchange(contending_client_count_, 0); client_count > 0) {
    contention_end_time_ = now + contention_validity;
    min_contended_cost_ = std::min(client_count * min_client_cost, min_uncontended_cost);
  }
  if (has_flush_backlog_()) {
    flush_backlog_end_time_ = now + flush_backlog_validity;
  }
  const CpuUsage& usage = executor_.get_cpu_usage();
  const CpuUsage start_usage = std::exchange(period_start_usage_, usage);
  const Duration elapsed = now - std::exchange(period_start_time_, now);
  constexpr std::size_t foreground = std::to_underlying(SchedulingClass::foreground);
  const Duration foreground_time = usage.busy_times[foreground] - start_usage.busy_times[foreground];
  const auto sum_busy_times = [](const CpuUsage& total) {
    return std::reduce(total.busy_times.begin(), total.busy_times.end());
  };
  const bool is_saturated =
      (sum_busy_times(usage) - sum_busy_times(start_usage)) * 100 > elapsed * saturated_busy_percentage &&
      foreground_time * 100 > elapsed * saturated_foreground_percentage;
  const bool is_delayed = foreground_time * 100 >= elapsed * loaded_foreground_percentage &&
                          usage.total_delay - start_usage.total_delay >
                              max_cpu_delay * (usage.delay_sample_count - start_usage.delay_sample_count);
  const bool can_shrink = !has_only_backlogged_clients || cost_ > min_uncontended_cost;
  const bool is_overloaded =
      is_saturated || (is_delayed && are_requests_large) || now < flush_backlog_end_time_;
  if (is_overloaded && can_shrink) {
    cost_ -= cost_ / 4;
  } else {
    cost_ += cost_ / (is_overloaded ? 16 : 4);
  }
  cost_ = std::min(std::max(cost_, now < contention_end_time_ ? min_contended_cost_ : min_uncontended_cost),
                   max_cost_);
}

}  // namespace tabletdb::cql
