#include "runtime/disk/saturation_detector.h"

namespace tabletdb {

namespace {

// The kernel's block throttle renews its allowance every 100 ms. These are three such periods, and one.
constexpr Duration full_series_span = 280ms;
constexpr Duration short_series_span = 90ms;
constexpr Duration max_series_span = 1s;
constexpr Duration max_delay_gap = 250ms;
// Less is the latency tail of a device that has capacity to spare.
constexpr Duration min_series_excess = 20ms;
constexpr int max_span_to_excess_ratio = 20;

}  // namespace

std::optional<Saturation> SaturationDetector::record_delay(TimePoint now, Duration excess, DiskCost totals) {
  last_delay_ = {now, totals};
  if (!first_delay_) {
    first_delay_ = last_delay_;
    total_excess_ = {};
    return std::nullopt;
  }
  total_excess_ += excess;
  const std::optional<Saturation> saturation = measure_series(full_series_span);
  if (saturation || now > first_delay_->time + max_series_span) {
    first_delay_.reset();
  }
  return saturation;
}

std::optional<Saturation> SaturationDetector::expire_series(TimePoint now) {
  if (!first_delay_ || now < last_delay_.time + max_delay_gap) {
    return std::nullopt;
  }
  std::optional<Saturation> saturation = measure_series(short_series_span);
  if (saturation) {
    saturation->has_ended = true;
  }
  first_delay_.reset();
  return saturation;
}

std::optional<Saturation> SaturationDetector::measure_series(Duration min_span) const {
  const Duration span = last_delay_.time - first_delay_->time;
  if (span < min_span || total_excess_ < std::max(min_series_excess, span / max_span_to_excess_ratio)) {
    return std::nullopt;
  }
  Saturation saturation{.start_time = first_delay_->time};
  for (const DiskResource resource : disk_resources) {
    saturation.rates[resource] =
        static_cast<double>(last_delay_.totals[resource] - first_delay_->totals[resource]) /
        std::chrono::duration<double>(span).count();
  }
  return saturation;
}

}  // namespace tabletdb
