#include "runtime/disk/learned_limit.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace tabletdb {

namespace {

using FractionalSeconds = std::chrono::duration<double>;

struct ProbeShape {
  double factor;
  Duration duration;
};
// Indexed by ProbeSize. Each asks for more than a throttle saves up, which is about 200 ms of its rate.
constexpr std::array<ProbeShape, 4> probe_shapes{{{1.1, 4s}, {1.25, 1500ms}, {1.5, 700ms}, {3, 300ms}}};
// A device with a queue saves up nothing.
constexpr Duration max_queue_probe_duration = 400ms;
constexpr Duration unconfirmed_probe_interval = 500ms;
constexpr Duration confirmed_probe_interval = 2s;
constexpr Duration max_probe_interval = 15s;
// Probes delay requests for the inverse of this fraction of the time, which is well below one percent.
constexpr int probe_interval_to_latency_ratio = 500;
// A single delay ends a probe only if it exceeds this, and those that the device has without a probe.
constexpr Duration min_probe_ending_latency = 8ms;
constexpr double ambient_latency_factor = 1.5;
// A device that has served this fraction of a probe's excess has disproved the limit.
constexpr double min_served_excess_fraction = 0.8;
constexpr double served_rate_fraction = 0.96;
constexpr double min_probe_wait_fraction = 0.25;
// Waits that are closer together than this count as one.
constexpr Duration max_wait_gap = 20ms;
// After a delay, a throttle has to save up an allowance again.
constexpr double recovery_rate_fraction = 0.85;
constexpr Duration recovery_duration = 200ms;
constexpr double max_agreement_error = 0.15;
constexpr Duration unconfirmed_limit_lifetime = 5s;
// A device that pauses twice would measure as very slow. So one measurement at most halves the recent peak.
constexpr double min_peak_fraction = 0.5;
constexpr Duration peak_period = 500ms;
constexpr Duration peak_half_life = 10s;

}  // namespace

std::optional<double> LearnedLimit::get_rate() const {
  const double factor = probe_               ? probe_shapes[std::to_underlying(probe_size_)].factor
                        : recovery_end_time_ ? recovery_rate_fraction
                                             : 1;
  return rate_.transform([factor](double rate) { return factor * rate; });
}

void LearnedLimit::record_saturation(TimePoint now, double measured_rate, double fraction, bool has_queue) {
  has_queue_ = has_queue;
  const bool was_exceeded = !rate_ || probe_ || *rate_ > measured_rate_;
  is_confirmed_ = (was_exceeded || is_confirmed_) &&
                  std::abs(measured_rate - measured_rate_) < max_agreement_error * measured_rate_;
  measured_rate_ = measured_rate;
  peak_rate_ = std::max(measured_rate, min_peak_fraction * peak_rate_);
  rate_ = fraction * peak_rate_;
  last_wait_time_ = now;
  begin_recovery(now);
  if (is_confirmed_) {
    schedule_probe(now + confirmed_probe_interval, ProbeSize::medium);
  } else {
    schedule_probe(now + unconfirmed_probe_interval, ProbeSize::large);
  }
}

void LearnedLimit::remove() {
  rate_.reset();
  probe_.reset();
}

void LearnedLimit::schedule_probe(TimePoint time, ProbeSize size) {
  probe_.reset();
  probe_time_ = time;
  probe_size_ = size;
  ambient_latency_ = {};
}

void LearnedLimit::begin_recovery(TimePoint now) { recovery_end_time_ = now + recovery_duration; }

void LearnedLimit::record_wait(TimePoint now) {
  const Duration gap = now - std::exchange(last_wait_time_, now);
  if (probe_) {
    probe_->wait_time += std::min(gap, max_wait_gap);
  }
}

bool LearnedLimit::record_delay(TimePoint now, Duration latency, bool is_standing) {
  if (!probe_) {
    ambient_latency_ = recovery_end_time_ ? Duration() : std::max(ambient_latency_, latency);
    return false;
  }
  // Once a probe has passed the measured rate, only a new measurement tells which rate to return to.
  if (*rate_ > measured_rate_) {
    return false;
  }
  if (!is_standing && (has_queue_ || latency < min_probe_ending_latency ||
                       latency < ambient_latency_factor * ambient_latency_)) {
    return false;
  }
  is_confirmed_ = true;
  begin_recovery(now);
  // A small probe corrects a low measurement, and a medium one finds a faster throttle sooner.
  schedule_probe(now + std::min(probe_interval_to_latency_ratio * latency, max_probe_interval),
                 probe_size_ == ProbeSize::small && !has_queue_ ? ProbeSize::medium : ProbeSize::small);
  return true;
}

void LearnedLimit::update(TimePoint now, std::uint64_t total, bool can_start_probe) {
  update_peak_rate(now, total);
  if (!rate_) {
    return;
  }
  if (recovery_end_time_ <= now) {
    recovery_end_time_.reset();
  }
  if (probe_) {
    const Duration duration = probe_shapes[std::to_underlying(probe_size_)].duration;
    if (now >= probe_->start_time + (has_queue_ ? std::min(duration, max_queue_probe_duration) : duration)) {
      finish_probe(now, total);
    }
  } else if (!is_confirmed_ && now >= last_wait_time_ + unconfirmed_limit_lifetime) {
    remove();
  } else if (can_start_probe && now >= probe_time_ && now < last_wait_time_ + max_wait_gap) {
    probe_ = {now, total};
  }
}

void LearnedLimit::update_peak_rate(TimePoint now, std::uint64_t total) {
  if (const FractionalSeconds elapsed = now - peak_period_start_time_; elapsed >= peak_period) {
    peak_rate_ = std::max(static_cast<double>(total - peak_period_start_total_) / elapsed.count(),
                          peak_rate_ * std::exp2(-(elapsed / peak_half_life)));
    peak_period_start_time_ = now;
    peak_period_start_total_ = total;
  }
}

void LearnedLimit::finish_probe(TimePoint now, std::uint64_t total) {
  const double factor = probe_shapes[std::to_underlying(probe_size_)].factor;
  const FractionalSeconds elapsed = now - probe_->start_time;
  const double served_factor = static_cast<double>(total - probe_->start_total) / elapsed.count() / *rate_;
  // Work that comes in bursts waits for the limit without reaching it.
  const bool has_delayed_bursts =
      probe_size_ != ProbeSize::small && probe_->wait_time >= min_probe_wait_fraction * elapsed;
  if (served_factor - 1 < min_served_excess_fraction * (factor - 1) && !has_delayed_bursts) {
    // The device is faster than the limit and slower than the probe, so what it has served is its new rate.
    if (*rate_ > measured_rate_ && served_factor > 1) {
      measured_rate_ = served_factor * *rate_;
      *rate_ = served_rate_fraction * measured_rate_;
    }
    schedule_probe(now + unconfirmed_probe_interval, std::max(probe_size_, ProbeSize::medium));
  } else if (probe_size_ == ProbeSize::last) {
    remove();
  } else {
    *rate_ *= factor;
    schedule_probe(now, static_cast<ProbeSize>(std::to_underlying(probe_size_) + 1));
  }
}

}  // namespace tabletdb
