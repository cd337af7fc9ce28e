#include "replica/transfer/link_pacer.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>
#include <vector>

namespace tabletdb::replica {

namespace {

constexpr double paced_rate_fraction = 0.98;
// Makes up for timers that fire late.
constexpr Duration max_request_credit = 1ms;
// A measurement is the median of this many intervals with a queue, among the most recent.
constexpr std::size_t recent_interval_count = 10;
constexpr std::size_t first_measurement_interval_count = 8;
constexpr std::size_t measurement_interval_count = 5;
// A link's rate is steady, unlike that of a source which other destinations share. So pacing starts only if
// the intervals differ by less than this factor, without the fastest and the slowest.
constexpr double max_first_measurement_spread = 1.15;
// The margin of the rate alone would take 50 times as long to remove the queue.
constexpr Duration queue_drain_duration = 2ms;
// A lower measurement is that of a shared source or a busy core. If many follow, the link may have changed.
constexpr double min_capacity_fraction = 0.95;
constexpr double capacity_decay = 0.99;
constexpr int max_low_measurement_count = 12;
constexpr Duration unpaced_duration = 1s;
// A probe begins after this time if two measurements agree, and otherwise at once.
constexpr Duration probe_interval = 2s;
constexpr double max_measurement_error = 0.02;
// A probe passes the margin after ten intervals, and ends the pacing after about 25.
constexpr double initial_probe_step = 0.001;
constexpr double probe_step_growth = 1.15;
constexpr double max_probe_factor = 1.25;

}  // namespace

TimePoint LinkPacer::add_request(std::uint64_t byte_count, TimePoint now) {
  if (!rate_) {
    return now;
  }
  const std::chrono::duration<double> transfer_time(static_cast<double>(byte_count) / *rate_);
  paid_time_ =
      std::max(paid_time_, now - max_request_credit) + std::chrono::duration_cast<Duration>(transfer_time);
  was_limiting_ |= paid_time_ > now;
  return paid_time_;
}

void LinkPacer::suspend(TimePoint now) {
  remove_rate();
  resume_time_ = now + unpaced_duration;
}

void LinkPacer::add_interval(const Interval& interval) {
  const bool was_limiting = std::exchange(was_limiting_, false);
  intervals_.push_front(interval);
  intervals_.resize(std::min(intervals_.size(), recent_interval_count));
  if (interval.has_queue) {
    auto rates = intervals_ | std::views::filter(&Interval::has_queue) |
                 std::views::transform(&Interval::bytes_per_second) | std::ranges::to<std::vector>();
    std::ranges::sort(rates);
    if (rate_ ? rates.size() >= measurement_interval_count
              : rates.size() >= first_measurement_interval_count &&
                    rates[rates.size() - 2] <= max_first_measurement_spread * rates[1]) {
      intervals_.clear();
      add_measurement(rates[rates.size() / 2], interval);
    }
  } else if (rate_ && was_limiting && interval.end_time >= probe_time_) {
    *rate_ *= 1 + std::exchange(probe_step_, probe_step_ * probe_step_growth);
    if (*rate_ > max_probe_factor * capacity_) {
      remove_rate();
    }
  }
}

void LinkPacer::add_measurement(double measured_rate, const Interval& interval) {
  const TimePoint now = interval.end_time;
  if (!rate_ && (now < resume_time_ || measured_rate < interval.min_initial_rate)) {
    return;
  }
  if (rate_ && measured_rate < min_capacity_fraction * capacity_) {
    if (++low_measurement_count_ > max_low_measurement_count) {
      suspend(now);
    }
    return;
  }
  const bool is_confirmed = rate_ && std::abs(measured_rate - capacity_) < max_measurement_error * capacity_;
  capacity_ = std::max(measured_rate, rate_ ? capacity_decay * capacity_ : 0);
  if (!rate_ || *rate_ > paced_rate_fraction * measured_rate) {
    paid_time_ = std::max(paid_time_, now) + queue_drain_duration;
  }
  probe_step_ = initial_probe_step;
  rate_ = paced_rate_fraction * measured_rate;
  low_measurement_count_ = 0;
  probe_time_ = now + (is_confirmed ? probe_interval : Duration());
}

}  // namespace tabletdb::replica
