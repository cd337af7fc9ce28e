#include "runtime/disk/saturation_detector.h"

#include <algorithm>
#include <ranges>

namespace tabletdb {

namespace {

constexpr std::size_t max_delay_count = 128;
constexpr Duration min_series_span = 280ms;
// A series has at least this many intervals, so that it is more than one or two long stalls.
constexpr int min_series_interval_count = 4;
// Only requests that do not overlap are recorded, so even a standing queue leaves gaps between them.
constexpr double min_standing_time_fraction = 0.6;
// The kernel's block throttle renews its allowance every 20 or 100 ms.
constexpr Duration min_stall_period = 18ms;
constexpr Duration max_stall_period = 250ms;
constexpr double max_stall_period_error = 0.04;
// The stalls of one series differ by at most this factor. Shorter delays are the device's latency tail.
constexpr int max_stall_ratio = 2;
// Enough to recognize a throttle again.
constexpr int min_known_period_count = 2;

bool is_period(Duration interval, Duration period) {
  return std::chrono::abs(interval - period) <= max_stall_period_error * period;
}

}  // namespace

std::optional<Saturation> SaturationDetector::record_delay(const Delay& delay) {
  delays_.push_front(delay);
  delays_.resize(std::min(delays_.size(), max_delay_count));
  const Delay* standing = find_standing_queue();
  const Delay* first = standing != nullptr ? standing : find_periodic_stalls();
  if (first == nullptr) {
    return std::nullopt;
  }
  Saturation saturation{.start_time = first->end_time, .has_standing_queue = standing != nullptr};
  for (const DiskResource resource : disk_resources) {
    saturation.rates[resource] = static_cast<double>(delay.totals[resource] - first->totals[resource]) /
                                 std::chrono::duration<double>(delay.end_time - first->end_time).count();
  }
  delays_.clear();
  return saturation;
}

const SaturationDetector::Delay* SaturationDetector::find_standing_queue() const {
  const TimePoint end_time = delays_.front().end_time;
  const auto candidates = delays_ | std::views::drop(min_series_interval_count);
  const auto first = std::ranges::find_if(
      candidates, [&](const Delay& delay) { return end_time - delay.end_time >= min_series_span; });
  if (first == candidates.end()) {
    return nullptr;
  }
  const Duration span = end_time - first->end_time;
  Duration standing_time{};
  for (const Delay& delay : std::ranges::subrange(delays_.begin(), first)) {
    standing_time +=
        delay.is_standing ? std::min(delay.latency, span / min_series_interval_count) : Duration();
  }
  return standing_time >= min_standing_time_fraction * span ? &*first : nullptr;
}

const SaturationDetector::Delay* SaturationDetector::find_periodic_stalls() {
  const Delay& last = delays_.front();
  const Delay* previous = &last;
  Duration period{};
  int interval_count = 0;
  for (const Delay& delay : delays_ | std::views::drop(1)) {
    if (max_stall_ratio * delay.latency < last.latency) {
      continue;
    }
    const Duration interval = previous->end_time - delay.end_time;
    period = interval_count++ == 0 ? interval : period;
    if (delay.latency > max_stall_ratio * last.latency || period < min_stall_period ||
        period > max_stall_period || !is_period(interval, period)) {
      return nullptr;
    }
    if (interval_count >=
        (is_period(period, stall_period_) ? min_known_period_count : min_series_interval_count)) {
      stall_period_ = period;
      return &delay;
    }
    previous = &delay;
  }
  return nullptr;
}

}  // namespace tabletdb
