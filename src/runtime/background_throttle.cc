#include "runtime/background_throttle.h"

#include <algorithm>

namespace tabletdb {

namespace {

constexpr Duration control_period = 250ms;
// Requests are late if a quarter of those of a period take late_latency_, which stays in this range. No
// healthy disk or link causes the minimum, and the maximum is far below the timeouts.
constexpr Duration min_late_latency = 50ms;
constexpr Duration max_late_latency = 500ms;
// late_latency_ approaches this multiple of the latency that remains at max_level, by these factors for each
// period: it doubles in a second, and halves in nine.
constexpr double late_latency_margin = 1.5;
constexpr double late_latency_growth = 1.2;
constexpr double late_latency_decay = 0.98;
// Late requests take every shard that is short of CPU to max_level in four periods. For eight more, they can
// still wait for background work that has already started.
constexpr int backlog_period_count = 12;
// A period below the margin of late_latency_ cancels this many late ones, so one dip does not restart that
// count.
constexpr int prompt_period_weight = 2;
// late_latency_ stops growing after four periods below its margin.
constexpr int max_late_period_count = backlog_period_count + (4 * prompt_period_weight);
// It decays after this many periods below its margin, so it follows the peaks of a latency that varies.
constexpr int min_decay_period_count = 8;
constexpr std::uint64_t late_fraction_divisor = 4;
constexpr std::uint64_t min_late_request_count = 2;
// Bridges a period without samples.
constexpr Duration lateness_validity = 2 * control_period;
// A request waits for a core tens of times. A shard that has a core to itself, and time to spare, stays far
// below this mean.
constexpr Duration max_mean_cpu_delay = 1ms;
// A core has no time to spare if its shard is idle for less than a period divided by this.
constexpr int min_idle_time_divisor = 10;
// Or if the shard waits for other threads for over its running time divided by this: they use its idle time.
constexpr int max_waiting_time_divisor = 2;
// That wait must also exceed a period divided by this. A shard that runs only briefly waits at each wake-up.
constexpr int min_waiting_period_divisor = 10;
// The floor is reached in under a second, and left in three.
constexpr int level_increment = 2;
constexpr Duration level_decrement_interval = 500ms;

constexpr Duration max_job_interval = 1s;
// Rebuilds start this many times as often, because they restore redundancy. So do all jobs on a core that the
// shard has to itself, from which their cost in other processes takes nothing.
constexpr int fast_job_rate_factor = 4;
// At max_level, a class may use the CPU time of requests and flushes divided by this. A share of that time,
// unlike one of the wall time, also holds for a shard that gets a fraction of a core. Moves and
// compactions have the highest floors, because they free space. 0 is for the classes that are never
// throttled.
constexpr std::array<int, scheduling_class_count> floor_divisors{0, 0, 4, 8, 16, 16, 16};
// A shard with few requests is credited as if they took the wall time divided by this.
constexpr int min_load_divisor = 10;
constexpr Duration max_cpu_credit = 5ms;
constexpr Duration max_cpu_debt = 50ms;
constexpr Duration credit_check_interval = 20ms;
// Far below the timeouts of the calls that wait.
constexpr Duration max_cpu_wait = 1s;

bool is_significant(std::uint64_t late_count, std::uint64_t total_count, std::uint64_t min_count) {
  return late_count >= std::max(min_count, total_count / late_fraction_divisor);
}

}  // namespace

BackgroundThrottle::BackgroundThrottle(Executor& executor)
    : executor_(executor),
      late_latency_(min_late_latency),
      level_change_time_(executor.get_time()),
      period_start_time_(level_change_time_),
      credit_time_(level_change_time_) {}

void BackgroundThrottle::record_request(Duration latency) {
  ++requests_.total_count;
  requests_.late_count += latency >= late_latency_ ? 1 : 0;
  almost_late_count_ += latency * late_latency_margin >= late_latency_ ? 1 : 0;
  update_level();
}

void BackgroundThrottle::record_call(bool has_caller_late_requests) {
  ++calls_.total_count;
  calls_.late_count += has_caller_late_requests ? 1 : 0;
  update_level();
}

int BackgroundThrottle::get_level() {
  update_level();
  return level_;
}

Duration BackgroundThrottle::get_active_time() {
  update_level();
  return active_time_;
}

Duration BackgroundThrottle::get_job_interval() {
  return get_level() == 0 ? Duration() : max_job_interval / (1 << (max_level - level_));
}

// Latency that remains at max_level has another cause than background work, such as a congested network. The
// level of this shard is irrelevant: its late requests throttle the shards that it calls, even if it is idle.
void BackgroundThrottle::update_late_latency(bool is_late) {
  const bool is_almost_late =
      is_significant(std::exchange(almost_late_count_, 0), requests_.total_count, min_late_request_count);
  if (is_late || !is_almost_late) {
    late_period_count_ =
        std::clamp(late_period_count_ + (is_late ? 1 : -prompt_period_weight), 0, max_late_period_count);
  }
  low_period_count_ = is_almost_late ? 0 : std::min(low_period_count_ + 1, min_decay_period_count);
  if (is_almost_late ? late_period_count_ <= backlog_period_count
                     : low_period_count_ < min_decay_period_count) {
    return;
  }
  const double factor = is_almost_late ? late_latency_growth : late_latency_decay;
  late_latency_ = std::clamp(std::chrono::duration_cast<Duration>(late_latency_ * factor), min_late_latency,
                             max_late_latency);
}

void BackgroundThrottle::update_level() {
  const TimePoint now = executor_.get_time();
  if (now < period_start_time_ + control_period) {
    return;
  }
  update_late_latency(is_significant(requests_.late_count, requests_.total_count, min_late_request_count));
  // A period with enough samples replaces the earlier result, so one stall counts only once.
  const auto update_lateness = [now](SampleCounts& counts, std::uint64_t min_count, TimePoint& end_time) {
    if (const auto [total_count, late_count] = std::exchange(counts, {}); total_count >= min_count) {
      end_time = is_significant(late_count, total_count, min_count) ? now + lateness_validity : now;
    }
  };
  update_lateness(requests_, min_late_request_count, late_requests_end_time_);
  update_lateness(calls_, 1, late_callers_end_time_);
  const CpuUsage& usage = executor_.get_cpu_usage();
  const CoreUsage core_usage = executor_.read_core_usage();
  const Duration period = now - period_start_time_;
  const Duration running_time = core_usage.running_time - period_start_core_usage_.running_time;
  const Duration waiting_time = core_usage.waiting_time - period_start_core_usage_.waiting_time;
  const bool is_core_shared =
      waiting_time > std::max(running_time / max_waiting_time_divisor, period / min_waiting_period_divisor);
  const bool is_saturated = period - running_time - waiting_time < period / min_idle_time_divisor;
  const bool is_short_of_cpu =
      (is_core_shared || is_saturated) &&
      usage.total_delay - period_start_usage_.total_delay >
          max_mean_cpu_delay * (usage.delay_sample_count - period_start_usage_.delay_sample_count);
  active_time_ += std::min<Duration>(period, level_ * level_decrement_interval);
  period_start_time_ = now;
  period_start_usage_ = usage;
  period_start_core_usage_ = core_usage;

  update_credits();
  if (is_short_of_cpu && now < std::max(late_requests_end_time_, late_callers_end_time_)) {
    was_core_shared_ = is_core_shared;
    level_ = std::min(level_ + level_increment, max_level);
    level_change_time_ = now;
  } else if (const auto step_count = (now - level_change_time_) / level_decrement_interval; step_count > 0) {
    level_ -= static_cast<int>(std::min<std::int64_t>(step_count, level_));
    level_change_time_ = now;
  }
}

void BackgroundThrottle::update_credits() {
  const CpuUsage& usage = executor_.get_cpu_usage();
  const auto get_used_time = [&](std::size_t index) {
    return usage.busy_times[index] - credited_usage_.busy_times[index];
  };
  const TimePoint now = executor_.get_time();
  const Duration load_time = std::max(get_used_time(std::to_underlying(SchedulingClass::foreground)) +
                                          get_used_time(std::to_underlying(SchedulingClass::flush)),
                                      (now - credit_time_) / min_load_divisor);
  for (std::size_t index = 0; index < scheduling_class_count; ++index) {
    Duration& credit = accounts_[index].credit;
    if (level_ == 0 || floor_divisors[index] == 0) {
      credit = max_cpu_credit;
    } else {
      const Duration earned_time = load_time * (1 << (max_level - level_)) / floor_divisors[index];
      credit = std::clamp(credit + earned_time - get_used_time(index), -max_cpu_debt, max_cpu_credit);
    }
  }
  credit_time_ = now;
  credited_usage_ = usage;
}

Task<Result<>> BackgroundThrottle::wait_for_cpu(std::stop_token stop) {
  if (get_level() == 0) {
    co_return check_stop(stop);
  }
  const TaskContext context = co_await get_task_context();
  CpuAccount& account = accounts_[std::to_underlying(context.scheduling_class)];
  const TimePoint deadline = executor_.get_deadline(max_cpu_wait);
  const auto permit = co_await account.head.acquire(1, stop, deadline);
  while (permit && executor_.get_time() < deadline && !stop.stop_requested()) {
    update_level();
    update_credits();
    if (account.credit > Duration()) {
      break;
    }
    co_await sleep_until(std::min(executor_.get_deadline(credit_check_interval), deadline), stop);
  }
  co_return check_stop(stop);
}

Task<Result<>> BackgroundThrottle::wait_for_job(BackgroundJob job, std::stop_token stop) {
  JobQueue& queue = job_queues_[std::to_underlying(job)];
  if (get_level() == 0) {
    co_return check_stop(stop);
  }
  CO_ASSIGN_OR_RETURN(const auto permit, co_await queue.head.acquire(1, stop));
  const auto get_due_time = [&] {
    return queue.start_time +
           (get_job_interval() /
            (job == BackgroundJob::rebuild || !was_core_shared_ ? fast_job_rate_factor : 1));
  };
  while (executor_.get_time() < get_due_time()) {
    co_await sleep_until(get_due_time(), stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
  queue.start_time = executor_.get_time();
  co_return {};
}

}  // namespace tabletdb
