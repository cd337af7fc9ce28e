#include "replica/transfer/delay_window.h"

#include <algorithm>
#include <cmath>

namespace tabletdb::replica {

namespace {

constexpr Duration window_interval = 10ms;
constexpr std::size_t min_interval_sample_count = 6;
constexpr double max_window_bytes = 64 * mebibyte;
// Once the target has been reached, one response that finds the queue empty must not double the window.
constexpr double max_steady_growth = 1.15;
constexpr double min_congested_load = 0.65;
// Busy cores delay responses too, and a smaller window then only leaves the link idle. So the link's window
// keeps the bytes that the link has proven to carry in this time. They cannot queue for longer than that.
constexpr Duration min_link_window_delay = 1ms;
// Below this fraction of its peak rate the link has no standing queue, and the time is several target delays.
constexpr double min_link_utilization = 0.85;
constexpr int underused_target_factor = 3;
constexpr double link_rate_sample_weight = 0.25;
constexpr double link_peak_rate_decay = 0.999;  // For each interval.

}  // namespace

void JitterEstimator::add_sample(Duration round_trip) {
  if (average_ == Duration()) {
    average_ = round_trip;
  }
  // One stall of a node is not jitter.
  const Duration error = std::min(round_trip - average_, 2 * average_);
  weight_ = std::min(weight_ + 1, 32);
  average_ += error / std::min(weight_, 8);
  deviation_ += (std::chrono::abs(error) - deviation_) / weight_;
}

std::optional<DelayWindow::Interval> DelayWindow::add_sample(double load, std::uint64_t byte_count,
                                                             TimePoint request_time, TimePoint now) {
  if (sample_count_++ == 0) {
    start_time_ = std::max(start_time_, request_time);
    min_load_ = load;
  }
  // A queue delays every response, and a busy core only some, so the minimum measures the queue.
  min_load_ = std::min(min_load_, load);
  received_bytes_ += byte_count;
  // Only a request that was sent within the interval shows the effect of the last change.
  if (sample_count_ < min_interval_sample_count || now < start_time_ + window_interval ||
      request_time <= start_time_) {
    return std::nullopt;
  }
  // On a full link the round trip is proportional to the window. The root halves the step, which damps it.
  const double factor = 1 / std::sqrt(std::clamp(min_load_, 0.25, 4.0));
  has_shrunk_ |= factor < 1;
  if (was_full_ || factor < 1) {
    bytes_ = std::clamp<double>(bytes_ * (has_shrunk_ ? std::min(factor, max_steady_growth) : factor),
                                min_window_bytes, max_window_bytes);
  }
  const Interval interval{
      was_full_ && min_load_ >= min_congested_load,
      static_cast<double>(received_bytes_) / std::chrono::duration<double>(now - start_time_).count()};
  sample_count_ = 0;
  was_full_ = false;
  received_bytes_ = 0;
  start_time_ = now;
  return interval;
}

void DelayWindow::raise_to(double byte_count) { bytes_ = std::clamp(byte_count, bytes_, max_window_bytes); }

void InboundLink::add_receiving_shards(int count) {
  const std::scoped_lock lock(mutex_);
  shard_count_ += count;
}

std::uint64_t InboundLink::get_share_bytes() const {
  const std::scoped_lock lock(mutex_);
  return window_.get_bytes() / std::max(shard_count_, 1);
}

void InboundLink::add_sample(const Sample& sample, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (sample.was_full) {
    window_.mark_full();
  }
  using Seconds = std::chrono::duration<double>;
  const double load = sample.round_trip / Seconds(sample.base_round_trip + sample.target_delay);
  if (const auto interval = window_.add_sample(load, sample.byte_count, sample.request_time, now)) {
    bytes_per_second_ = std::lerp(bytes_per_second_, interval->bytes_per_second, link_rate_sample_weight);
    peak_bytes_per_second_ = std::max(bytes_per_second_, peak_bytes_per_second_ * link_peak_rate_decay);
    const bool is_underused = bytes_per_second_ < min_link_utilization * peak_bytes_per_second_;
    const Duration delay = std::max(
        min_link_window_delay, is_underused ? underused_target_factor * sample.target_delay : Duration());
    window_.raise_to(peak_bytes_per_second_ * Seconds(sample.base_round_trip + delay).count());
  }
}

}  // namespace tabletdb::replica
