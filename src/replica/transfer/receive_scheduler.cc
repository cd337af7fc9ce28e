#include "replica/transfer/receive_scheduler.h"

#include <algorithm>
#include <cmath>

namespace tabletdb::replica {

namespace {

constexpr Duration min_target_delay = 400us;
constexpr int source_target_factor = 5;
// Busy cores and other traffic delay responses whatever the window is, but unlike a standing queue they do so
// unevenly. The targets allow for multiples of that jitter, which clients have with or without transfers.
constexpr int link_jitter_factor = 2;
constexpr int source_jitter_factor = 6;
// A long queue has jitter of its own, which would let it grow further. So values that do not depend on that
// queue bound the allowance: the length of the path, and the time in the handler, which shows a busy core.
constexpr int max_jitter_base_ratio = 3;
constexpr int max_jitter_service_ratio = 4;
constexpr Duration max_service_allowance = 4ms;
constexpr int service_time_sample_count = 64;
// After this much silence, and four base round trips, the requests to a source no longer occupy the link.
constexpr Duration source_stall_timeout = 20ms;
// A standing queue would become part of the base round trip. So each period begins with the smallest windows,
// by the cluster time, at which the receivers that share a queue drain it together.
constexpr Duration calibration_period = 10s;
constexpr Duration calibration_duration = 20ms;
// The base round trip is measured with responses that take no link a noticeable time.
constexpr std::uint64_t base_sample_bytes = kibibyte;
constexpr std::uint64_t initial_base_sample_count = 3;
constexpr Duration comparison_interval = 10ms;
constexpr Duration peak_rate_validity = 30s;
// A source that is avoided as slow gives no samples, so it is tried again after this time.
constexpr Duration source_limit_validity = 2s;
constexpr double rate_sample_weight = 0.25;
constexpr double peak_rate_decay = 0.99;
// Four congested intervals in a row reach it.
constexpr double min_bottleneck_congestion = 0.65;

}  // namespace

Duration ReceiveScheduler::estimate_cluster_time() const {
  const ClockBounds bounds = cluster_clock_.get_bounds();
  const WallTime midpoint = bounds.lower + ((bounds.upper - bounds.lower) / 2);
  return (bounds.is_synchronized ? midpoint : executor_.get_wall_time()).time_since_epoch();
}

bool ReceiveScheduler::is_calibration_time() const {
  return estimate_cluster_time() % calibration_period < calibration_duration;
}

Duration ReceiveScheduler::Source::get_base_round_trip() const {
  const Duration round_trip = std::ranges::min(min_round_trips);
  return round_trip == Duration::max() ? Duration() : round_trip;
}

// Longer paths have more jitter.
Duration ReceiveScheduler::Source::get_target_delay() const {
  return min_target_delay + (get_base_round_trip() / 4);
}

// A response takes the link for half of the target delay, so that another can be queued behind it.
std::uint64_t ReceiveScheduler::Source::get_response_bytes(InboundLink::Share share) const {
  const Duration target = get_target_delay();
  const std::uint64_t queued_bytes = std::min(share.window_bytes, window.get_bytes()) * target.count() /
                                     (target + get_base_round_trip()).count();
  return std::max(std::min(queued_bytes / 2, share.max_response_bytes), min_window_bytes);
}

void ReceiveScheduler::Grant::complete(std::uint64_t received_bytes, Duration service_time) {
  scheduler_->add_sample(*scheduler_.get_deleter().source, received_bytes, request_time_, service_time);
  scheduler_.reset();
}

Task<Result<ReceiveScheduler::Grant>> ReceiveScheduler::acquire(NodeId source, ReceivePriority priority,
                                                                std::uint64_t max_bytes,
                                                                std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  Waiter waiter{sources_.try_emplace(source, source, source == local_node_).first->second, max_bytes};
  const auto position = waiters_.emplace(priority, &waiter);
  grant_requests();
  if (!waiter.grant) {
    co_await waiter.granted.wait(stop);
  }
  if (!waiter.grant) {
    waiters_.erase(position);
    grant_requests();
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  waiter.grant->request_time_ = executor_.get_time();
  co_return *std::move(waiter.grant);
}

std::uint64_t ReceiveScheduler::count_expected_bytes() const {
  const TimePoint now = executor_.get_time();
  std::uint64_t byte_count = 0;
  for (const Source* source : busy_sources_) {
    if (!source->is_local &&
        now < source->progress_time + source_stall_timeout + (4 * source->get_base_round_trip())) {
      byte_count += source->requested_bytes;
    }
  }
  return byte_count;
}

void ReceiveScheduler::grant_requests() {
  if (const bool is_receiving = !waiters_.empty() || !busy_sources_.empty();
      std::exchange(is_receiving_, is_receiving) != is_receiving) {
    link_.add_receiving_shards(is_receiving ? 1 : -1);
  }
  const bool is_calibrating = is_calibration_time();
  const InboundLink::Share share = is_calibrating ? InboundLink::Share() : link_.get_share();
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    if (executor_.get_time() < next_request_time_) {
      start_timer(pacing_timer_, next_request_time_);
      break;
    }
    Waiter& waiter = *next->second;
    Source& source = waiter.source;
    const bool measures_base = is_calibrating || source.sample_count < initial_base_sample_count;
    const std::uint64_t byte_count =
        std::min(waiter.max_bytes, measures_base ? base_sample_bytes : source.get_response_bytes(share));
    if (source.requested_bytes + byte_count > (measures_base ? byte_count : source.window.get_bytes())) {
      source.window.mark_full();
      ++next;
      continue;
    }
    if (const std::uint64_t expected_bytes = count_expected_bytes();
        expected_bytes > 0 && expected_bytes >= share.window_bytes) {
      was_link_full_ = !is_calibrating;
      // The delay of one source does not show whose link has the queue, so another gets a request now and
      // then.
      if (is_calibrating || busy_sources_.size() > 2 || executor_.get_time() < next_comparison_time_) {
        break;
      }
      if (source.requested_bytes > 0) {
        ++next;
        continue;
      }
      next_comparison_time_ = executor_.get_time() + comparison_interval;
    }
    next = waiters_.erase(next);
    grant_request(waiter, byte_count);
  }
  if (waiters_.empty()) {
    stall_timer_.reset();
    pacing_timer_.reset();
  } else if (count_expected_bytes() > 0) {
    start_timer(stall_timer_, executor_.get_time() + source_stall_timeout);
  }
}

void ReceiveScheduler::start_timer(std::optional<ScopedTimer>& timer, TimePoint deadline) {
  if (!timer) {
    timer.emplace(executor_, deadline, [this, &timer] {
      timer.reset();
      grant_requests();
    });
  }
}

void ReceiveScheduler::grant_request(Waiter& waiter, std::uint64_t byte_count) {
  Source& source = waiter.source;
  if (source.requested_bytes == 0) {
    source.progress_time = executor_.get_time();
    busy_sources_.push_back(&source);
  }
  source.requested_bytes += byte_count;
  if (!source.is_local) {
    next_request_time_ = link_.add_request(source.node, byte_count, executor_.get_time());
  }
  Grant grant;
  grant.scheduler_ = {this, {&source, byte_count}};
  waiter.grant = std::move(grant);
  waiter.granted.notify_one();
}

void ReceiveScheduler::release(Source& source, std::uint64_t byte_count) {
  source.requested_bytes -= byte_count;
  if (source.requested_bytes == 0) {
    std::erase(busy_sources_, &source);
  }
  grant_requests();
}

void ReceiveScheduler::add_sample(Source& source, std::uint64_t byte_count, TimePoint request_time,
                                  Duration service_time) {
  const TimePoint now = executor_.get_time();
  const Duration round_trip = now - request_time;
  const Duration network_time = round_trip - std::clamp(service_time, Duration(), round_trip);
  if (const std::int64_t period = estimate_cluster_time() / calibration_period;
      std::exchange(source.period, period) != period) {
    source.min_round_trips = {Duration::max(), source.min_round_trips[0]};
  }
  source.min_round_trips[0] = std::min(source.min_round_trips[0], network_time);
  source.progress_time = now;
  source.is_calibrated |= is_calibration_time() && byte_count <= base_sample_bytes;
  if (source.sample_count++ < initial_base_sample_count || is_calibration_time()) {
    return;
  }

  source.network_jitter.add_sample(network_time);
  source.mean_service_time += (service_time - source.mean_service_time) / service_time_sample_count;
  source.total_jitter.add_sample(round_trip);
  const Duration shortest_base = get_shortest_base_round_trip();
  // The first samples of a source wait behind the responses of others, so each new source would add to the
  // queue.
  const Duration base = source.is_calibrated
                            ? source.get_base_round_trip()
                            : std::min(source.get_base_round_trip(), (2 * shortest_base) + min_target_delay);
  const Duration target = min_target_delay + (base / 4);
  const Duration max_allowance =
      (max_jitter_base_ratio * shortest_base) +
      std::min(max_jitter_service_ratio * source.mean_service_time, max_service_allowance);
  const Duration link_delay = std::min(target + (link_jitter_factor * source.network_jitter.get_jitter()),
                                       std::max(target, max_allowance));
  const Duration source_delay =
      (source_target_factor * target) +
      std::min(source_jitter_factor * source.total_jitter.get_jitter(), 2 * max_allowance);
  const std::chrono::duration<double> source_round_trip = base + source_delay;
  if (!source.is_local) {
    link_.add_sample({source.node, request_time, network_time, base, link_delay, byte_count,
                      std::exchange(was_link_full_, false)},
                     now);
  }
  if (const auto interval =
          source.window.add_sample(round_trip / source_round_trip, byte_count, request_time, now)) {
    source.congestion = std::lerp(source.congestion, interval->is_congested ? 1 : 0, rate_sample_weight);
    source.bytes_per_second = std::lerp(source.bytes_per_second, interval->bytes_per_second,
                                        source.bytes_per_second == 0 ? 1 : rate_sample_weight);
    source.peak_bytes_per_second =
        std::max(source.bytes_per_second, source.peak_bytes_per_second * peak_rate_decay);
  }
}

Duration ReceiveScheduler::get_shortest_base_round_trip() const {
  std::optional<Duration> shortest;
  for (const auto& [node, source] : sources_) {
    if (!source.is_local && source.sample_count > 0) {
      shortest = std::min(shortest.value_or(Duration::max()), source.get_base_round_trip());
    }
  }
  return shortest.value_or(Duration());
}

std::optional<double> ReceiveScheduler::find_source_limit(NodeId source) const {
  const auto found = sources_.find(source);
  if (found == sources_.end() || found->second.congestion < min_bottleneck_congestion ||
      executor_.get_time() > found->second.progress_time + source_limit_validity) {
    return std::nullopt;
  }
  return std::max(found->second.bytes_per_second, 1.0);
}

double ReceiveScheduler::get_peak_rate() const {
  double bytes_per_second = 0;
  for (const auto& [node, source] : sources_) {
    if (!source.is_local && executor_.get_time() <= source.progress_time + peak_rate_validity) {
      bytes_per_second = std::max(bytes_per_second, source.peak_bytes_per_second);
    }
  }
  return bytes_per_second;
}

}  // namespace tabletdb::replica
