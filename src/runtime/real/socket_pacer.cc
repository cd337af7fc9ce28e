#include "runtime/real/socket_pacer.h"

#include <algorithm>
#include <ranges>

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace tabletdb::real {

namespace {

constexpr double min_total_rate = 2e6;
constexpr double min_limit_fraction = 0.75;
constexpr double initial_total_rate = 16e6;
constexpr double unlimited_total_rate = 12.5e9;
constexpr double initial_increase_factor = 1.1;  // Until the first decrease.
constexpr double rate_increase_factor = 1.01;
constexpr double rate_decrease_factor = 0.85;
constexpr Duration target_queueing_delay = 1ms;
constexpr Duration base_delay_period = 2s;
constexpr std::uint32_t min_sampled_segment_count = 16;

// The smoothed round trip time includes delayed acknowledgements, mostly from the end of the previous
// request. Unlike a queue, they also raise its variation.
std::uint32_t estimate_excess_delay_us(const tcp_info& info) {
  return info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt + info.tcpi_rttvar);
}

// All fields are zero after a failure.
tcp_info read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

DelayBasedRate::DelayBasedRate() : rate_(initial_total_rate) {}

void DelayBasedRate::update(TimePoint now, Duration excess_delay, Duration round_trip_time, double max_rate,
                            Duration variation) {
  const double increase_factor =
      next_decrease_time_ == TimePoint() ? initial_increase_factor : rate_increase_factor;
  if (round_trip_time == Duration()) {
    rate_ = std::max(min_total_rate, std::min(rate_ * increase_factor, max_rate));
    return;
  }
  // A missing or noisy sample has an excess of zero, which does not show that the path's own delay has ended.
  const Duration max_excess_delay = excess_delay + variation;
  if (now >= period_end_time_) {
    previous_max_delay_drop_ = std::exchange(max_delay_drop_, {});
    previous_min_excess_delay_ = std::exchange(min_excess_delay_, max_excess_delay);
    period_end_time_ = now + base_delay_period;
  }
  min_excess_delay_ = std::min(min_excess_delay_, max_excess_delay);
  max_delay_drop_ = std::max(max_delay_drop_, std::exchange(last_excess_delay_, excess_delay) - excess_delay);
  // A queue of these uploads drains slowly, so a sudden fall is the jitter of the path.
  const Duration target_delay = std::max({target_queueing_delay, (round_trip_time - excess_delay) / 8,
                                          std::max(max_delay_drop_, previous_max_delay_drop_) / 2});
  if (excess_delay - std::min(min_excess_delay_, previous_min_excess_delay_) <= target_delay) {
    rate_ *= increase_factor;
  } else if (now >= next_decrease_time_) {
    rate_ *= rate_decrease_factor;
    next_decrease_time_ = now + (2 * round_trip_time) + (2 * update_interval);
  }
  rate_ = std::max(min_total_rate, std::min(rate_, max_rate));
}

void SocketPacer::add_socket(const void* owner, int socket, std::uint64_t max_total_rate) {
  sockets_.insert_or_assign(owner, PacedSocket{FileDescriptor(fcntl(socket, F_DUPFD_CLOEXEC, 0)),
                                               read_tcp_info(socket).tcpi_delivered});
  max_total_rate_ = max_total_rate == 0 ? unlimited_total_rate : static_cast<double>(max_total_rate);
  sending_count_ = std::min(sending_count_ + 1, sockets_.size());
  apply_rate(sending_count_);
}

void SocketPacer::remove_socket(const void* owner) { sockets_.erase(owner); }

void SocketPacer::update_rates() {
  const TimePoint now(std::chrono::steady_clock::now().time_since_epoch());
  if (now < update_time_) {
    return;
  }
  update_time_ = now + DelayBasedRate::update_interval;
  // The sockets share the queue that matters, so the least delay is the best measure of it.
  std::optional<std::array<std::uint32_t, 3>> least_delay_us;
  double delivery_rate = 0;
  sending_count_ = 0;
  for (const PacedSocket& socket : sockets_ | std::views::values) {
    const tcp_info info = read_tcp_info(socket.descriptor.get_number());
    if (info.tcpi_notsent_bytes == 0) {
      continue;
    }
    ++sending_count_;
    delivery_rate += static_cast<double>(info.tcpi_delivery_rate);
    if (info.tcpi_delivered - socket.initial_segment_count >= min_sampled_segment_count) {
      const std::array delay_us{estimate_excess_delay_us(info), info.tcpi_rtt, info.tcpi_rttvar};
      least_delay_us = std::min(least_delay_us.value_or(delay_us), delay_us);
    }
  }
  const auto [excess_us, round_trip_us, variation_us] = least_delay_us.value_or(std::array{0U, 0U, 0U});
  if (sending_count_ > 0) {
    // A rate that a slow receiver does not let the sockets use must not keep growing.
    const double usable_rate = std::max(rate_.get_rate(), 2 * delivery_rate);
    rate_.update(now, std::chrono::microseconds(excess_us), std::chrono::microseconds(round_trip_us),
                 std::min(usable_rate, max_total_rate_), std::chrono::microseconds(variation_us));
    apply_rate(sending_count_);
  }
}

void SocketPacer::apply_rate(std::size_t sending_count) const {
  const double min_rate = max_total_rate_ < unlimited_total_rate ? max_total_rate_ * min_limit_fraction : 0;
  const double total_rate = std::max({min_total_rate, min_rate, std::min(rate_.get_rate(), max_total_rate_)});
  const std::uint64_t rate = static_cast<std::uint64_t>(total_rate) / sending_count;
  for (const PacedSocket& socket : sockets_ | std::views::values) {
    setsockopt(socket.descriptor.get_number(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  }
}

}  // namespace tabletdb::real
