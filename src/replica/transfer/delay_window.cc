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

}  // namespace tabletdb::replica
