#include "replica/transfer/inbound_link.h"

#include <algorithm>
#include <cmath>

namespace tabletdb::replica {

namespace {

// Busy cores delay responses too, and a smaller window then only leaves the link idle. So the link's window
// keeps the bytes that the link has proven to carry in this time. They cannot queue for longer than that.
constexpr Duration min_link_window_delay = 1ms;
// Below this fraction of its peak rate the link has no standing queue, and the time is several target delays.
constexpr double min_link_utilization = 0.85;
constexpr int underused_target_factor = 3;
constexpr double link_rate_sample_weight = 0.25;
constexpr double link_peak_rate_decay = 0.999;  // For each interval.
// Beyond the base round trip and the response's own time on the link.
constexpr Duration min_standing_queue_delay = 250us;
constexpr double min_queued_fraction = 0.8;
// A higher target shows much jitter. Clients then hardly notice the queue, which keeps the link busy while a
// node stalls.
constexpr Duration max_paced_target_delay = 2ms;
constexpr int target_delay_interval_count = 32;
// A client request can wait for one paced response.
constexpr std::chrono::duration<double> paced_response_time = 500us;
// Shorter than the pacer's first measurement.
constexpr Duration min_single_source_duration = 50ms;

}  // namespace

void InboundLink::add_receiving_shards(int count) {
  const std::scoped_lock lock(mutex_);
  shard_count_ += count;
}

InboundLink::Share InboundLink::get_share() const {
  const std::scoped_lock lock(mutex_);
  Share share{window_.get_bytes() / std::max(shard_count_, 1)};
  if (const std::optional<double> rate = pacer_.get_rate()) {
    share.max_response_bytes = static_cast<std::uint64_t>(*rate * paced_response_time.count());
  }
  return share;
}

TimePoint InboundLink::add_request(NodeId source, std::uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (source != last_source_ && std::exchange(is_rate_of_last_source_, false)) {
    pacer_.remove_rate();
  }
  return pacer_.add_request(byte_count, now);
}

void InboundLink::add_sample(const Sample& sample, TimePoint now) {
  using Seconds = std::chrono::duration<double>;
  const std::scoped_lock lock(mutex_);
  if (sample.was_full) {
    window_.mark_full();
  }
  if (std::exchange(last_source_, sample.source) != sample.source) {
    source_change_time_ = now;
  }
  const Seconds transfer_time(static_cast<double>(sample.byte_count) / std::max(bytes_per_second_, 1.0));
  ++sample_count_;
  queued_sample_count_ +=
      sample.round_trip > sample.base_round_trip + transfer_time + min_standing_queue_delay ? 1 : 0;
  const double load = sample.round_trip / Seconds(sample.base_round_trip + sample.target_delay);
  const auto interval = window_.add_sample(load, sample.byte_count, sample.request_time, now);
  if (!interval) {
    return;
  }
  bytes_per_second_ = std::lerp(bytes_per_second_, interval->bytes_per_second, link_rate_sample_weight);
  peak_bytes_per_second_ = std::max(bytes_per_second_, peak_bytes_per_second_ * link_peak_rate_decay);
  const bool is_underused = bytes_per_second_ < min_link_utilization * peak_bytes_per_second_;
  const Duration delay = std::max(min_link_window_delay,
                                  is_underused ? underused_target_factor * sample.target_delay : Duration());
  window_.raise_to(peak_bytes_per_second_ * Seconds(sample.base_round_trip + delay).count());

  if (interval->is_congested || pacer_.was_limiting()) {
    downloads_.yield_to_transfers(bytes_per_second_, now);
  }
  const bool had_rate = pacer_.get_rate().has_value();
  const bool has_queue =
      std::exchange(queued_sample_count_, 0) >= min_queued_fraction * std::exchange(sample_count_, 0);
  pacer_.add_interval(
      {now, interval->bytes_per_second, has_queue, min_link_utilization * peak_bytes_per_second_});
  mean_target_delay_ += (sample.target_delay - mean_target_delay_) / target_delay_interval_count;
  if (mean_target_delay_ > max_paced_target_delay) {
    pacer_.suspend(now);
  }
  if (!had_rate) {
    is_rate_of_last_source_ = now >= source_change_time_ + min_single_source_duration;
  }
}

}  // namespace tabletdb::replica
