#include "runtime/disk/capacity_estimator.h"

#include <algorithm>

#include "base/bytes.h"

namespace tabletdb {

namespace {

constexpr double limit_fraction = 0.96;
// For when both resources have been limited, and the delays persist.
constexpr double persistent_limit_fraction = 0.85;
// A measurement at most halves a limit, so this many follow a device that is eight times slower.
constexpr int max_slowdown_saturation_count = 3;
constexpr int min_persistent_saturation_count = 4;
constexpr int max_consecutive_saturation_count = 5;
constexpr Duration max_saturation_gap = 400ms;
// The pause that follows a saturation lowers the next measurement.
constexpr double min_foreign_served_fraction = 0.8;
// The first can also come from a limit that is slightly too high.
constexpr int max_foreign_queue_count = 1;
constexpr Duration max_foreign_queue_gap = 5s;
// Lower rates are a sign of delays with another cause, and a limit would not shorten them.
constexpr double min_bytes_per_second = 4 * mebibyte;
constexpr double min_operations_per_second = 500;
// Smaller requests exhaust the operations of every device before its bandwidth.
constexpr double min_bytes_per_operation = 8 * kibibyte;
constexpr Duration min_probe_gap = 500ms;
constexpr Duration max_drain_duration = 100ms;
constexpr Duration max_delay_threshold = 256ms;
constexpr Duration threshold_half_life = 15s;

}  // namespace

void CapacityEstimator::record_completion(TimePoint now, const DiskCompletion& completion, bool is_enforced) {
  if (completion.latency > Duration()) {
    record_latency(now, completion, is_enforced);
  }
  for (const DiskResource resource : disk_resources) {
    totals_[resource] += completion.cost[resource];
    // One probe at a time, so that a delay has one cause.
    limits_[resource].update(now, totals_[resource], !is_probing() && now >= drain_end_time_ + min_probe_gap);
  }
  if (now >= threshold_change_time_ + threshold_half_life) {
    delay_threshold_ = std::max(delay_threshold_ / 2, min_delay_threshold);
    threshold_change_time_ = now;
  }
}

void CapacityEstimator::record_latency(TimePoint now, const DiskCompletion& completion, bool is_enforced) {
  const TimePoint start_time = now - completion.latency;
  TimePoint& prompt_start_time = prompt_start_times_[std::to_underlying(completion.direction)];
  if (completion.latency <= delay_threshold_) {
    prompt_start_time = std::max(prompt_start_time, start_time);
    return;
  }
  // A request that a later one has overtaken was not held up by the device as a whole. Requests that were in
  // flight together have had the same delay.
  const Duration latency = now - std::max(start_time, prompt_start_time);
  if (latency > delay_threshold_ && start_time >= std::max(last_delay_time_, drain_end_time_) &&
      record_delay(now, latency, is_enforced) && is_enforced) {
    drain_end_time_ = now + std::min(latency, max_drain_duration);
  }
}

bool CapacityEstimator::record_delay(TimePoint now, Duration latency, bool is_enforced) {
  const bool is_standing = std::ranges::max(prompt_start_times_) < std::exchange(last_delay_time_, now);
  if (const auto saturation = detector_.record_delay({now, latency, is_standing, totals_})) {
    lower_limits(now, *saturation, is_enforced);
    return true;
  }
  const bool was_probing = is_probing();
  bool has_ended_probe = false;
  for (const DiskResource resource : disk_resources) {
    if (LearnedLimit& limit = limits_[resource]; limit.is_probing() == was_probing) {
      has_ended_probe |= limit.record_delay(now, latency, is_standing);
    }
  }
  if (has_ended_probe) {
    detector_.clear_delays();
  }
  return has_ended_probe;
}

void CapacityEstimator::lower_limits(TimePoint now, const Saturation& saturation, bool is_enforced) {
  ++saturation_count_;
  const Duration gap = saturation.start_time - std::exchange(last_saturation_time_, now);
  consecutive_saturation_count_ =
      is_enforced && gap < max_saturation_gap ? consecutive_saturation_count_ + 1 : 1;
  // A slower device would serve less than the limit. So another user has caused this queue.
  const std::optional<double> byte_limit = get_rate(DiskResource::bytes);
  const bool is_foreign = saturation.has_standing_queue && !is_probing() && is_enforced && byte_limit &&
                          saturation.rates.bytes >= min_foreign_served_fraction * *byte_limit;
  foreign_queue_count_ = (gap < max_foreign_queue_gap ? foreign_queue_count_ : 0) + (is_foreign ? 1 : 0);
  if (consecutive_saturation_count_ > max_consecutive_saturation_count ||
      foreign_queue_count_ > max_foreign_queue_count) {
    limits_.bytes.remove();
    limits_.operations.remove();
    delay_threshold_ = std::min(2 * delay_threshold_, max_delay_threshold);
    threshold_change_time_ = now;
    consecutive_saturation_count_ = foreign_queue_count_ = 0;
    return;
  }

  const PerDiskResource<double>& rates = saturation.rates;
  PerDiskResource<bool> is_suspect{
      rates.bytes >= std::max(min_bytes_per_second, min_bytes_per_operation * rates.operations),
      rates.operations >= min_operations_per_second};
  const auto is_unchecked = [&](DiskResource resource) {
    const LearnedLimit& limit = limits_[resource];
    return is_suspect[resource] && (!is_enforced || !limit.get_rate() || limit.is_probing());
  };
  // A queue that stands despite the limit most likely means that the device has become slower.
  if (is_unchecked(DiskResource::bytes) || (is_suspect.bytes && saturation.has_standing_queue &&
                                            consecutive_saturation_count_ <= max_slowdown_saturation_count)) {
    is_suspect.operations = false;
  } else if (is_unchecked(DiskResource::operations)) {
    is_suspect.bytes = false;
  }
  const bool is_persistent = consecutive_saturation_count_ >= min_persistent_saturation_count;
  for (const DiskResource resource : disk_resources) {
    if (is_suspect[resource]) {
      limits_[resource].record_saturation(now, rates[resource],
                                          is_persistent ? persistent_limit_fraction : limit_fraction,
                                          saturation.has_standing_queue);
    }
  }
}

}  // namespace tabletdb
