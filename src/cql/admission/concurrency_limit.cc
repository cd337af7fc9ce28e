#include "cql/admission/concurrency_limit.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tabletdb::cql {

namespace {

// About 120 single-row writes.
constexpr std::size_t min_contended_cost = 512 * kibibyte;
// The shard is saturated above this mean wait for the core, or above this percentage of the wall time in
// tasks. System calls take most of the rest.
constexpr Duration max_cpu_delay = 2ms;
constexpr int max_busy_percentage = 80;
// Requests that take less than the wall time divided by this are not the cause of either.
constexpr int min_load_divisor = 5;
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

void ConcurrencyLimit::update_limit(TimePoint now) {
  if (now < period_start_time_ + control_period) {
    return;
  }
  const bool has_only_backlogged_clients =
      !std::exchange(has_client_without_backlog_, false) && has_contention_;
  if (std::exchange(has_contention_, false)) {
    contention_end_time_ = now + contention_validity;
  }
  if (has_flush_backlog_()) {
    flush_backlog_end_time_ = now + flush_backlog_validity;
  }
  const CpuUsage& usage = executor_.get_cpu_usage();
  const CpuUsage start_usage = std::exchange(period_start_usage_, usage);
  const Duration elapsed = now - std::exchange(period_start_time_, now);
  constexpr std::size_t foreground = std::to_underlying(SchedulingClass::foreground);
  const bool is_loaded =
      (usage.busy_times[foreground] - start_usage.busy_times[foreground]) * min_load_divisor >= elapsed;
  const bool is_delayed = usage.total_delay - start_usage.total_delay >
                          max_cpu_delay * (usage.delay_sample_count - start_usage.delay_sample_count);
  const auto sum_busy_times = [](const CpuUsage& total) {
    return std::reduce(total.busy_times.begin(), total.busy_times.end());
  };
  const bool is_busy =
      (sum_busy_times(usage) - sum_busy_times(start_usage)) * 100 > elapsed * max_busy_percentage;
  const bool can_shrink = !has_only_backlogged_clients || cost_ > min_uncontended_cost;
  if (can_shrink && ((is_loaded && is_delayed) || now < flush_backlog_end_time_)) {
    cost_ -= cost_ / 4;
  } else if (can_shrink && is_loaded && is_busy) {
    cost_ -= cost_ / 16;
  } else {
    cost_ += is_loaded ? cost_ / 16 : cost_;
  }
  cost_ = std::min(std::max(cost_, now < contention_end_time_ ? min_contended_cost : min_uncontended_cost),
                   max_cost_);
}

}  // namespace tabletdb::cql
