#include "replica/transfer/download_window.h"

#include <algorithm>
#include <utility>

namespace tabletdb::replica {

namespace {

// Below 2, so that half the window leaves no queue.
constexpr double download_window_gain = 1.5;
// Two ranges of an object, so that one arrives while the store prepares the other.
constexpr double min_download_window_bytes = 3 * mebibyte;
constexpr int min_round_request_count = 8;
constexpr int probe_round_interval = 12;
// A probe that shrinks the window below this fraction has had a queue itself, so the next follows soon.
constexpr double min_settled_fraction = 0.85;
constexpr double download_peak_rate_decay = 0.95;

double to_positive_seconds(Duration duration) {
  return std::chrono::duration<double>(std::max<Duration>(duration, 1us)).count();
}

}  // namespace

// A probe rounds the number of requests down, and other rounds up, so that a small window changes too.
bool DownloadWindow::has_space(std::uint64_t byte_count, std::uint64_t expected_bytes) const {
  return rounds_until_probe_ == 0
             ? expected_bytes == 0 || static_cast<double>(expected_bytes + byte_count) <= bytes_ / 2
             : static_cast<double>(expected_bytes) < bytes_;
}

bool DownloadWindow::has_enough_requests() const {
  return round_.request_count >= min_round_request_count && round_.requested_bytes >= bytes_ / 2;
}

bool DownloadWindow::add_request(std::uint64_t byte_count, std::uint64_t expected_bytes) {
  if (has_enough_requests()) {
    return false;
  }
  ++round_.request_count;
  round_.requested_bytes += static_cast<double>(byte_count);
  round_.expected_bytes_sum += static_cast<double>(byte_count) * static_cast<double>(expected_bytes);
  return true;
}

void DownloadWindow::add_response(std::uint64_t byte_count, Duration latency) {
  peak_rate_ = std::max(peak_rate_, static_cast<double>(byte_count) / to_positive_seconds(latency));
  latency_ += (latency - latency_) / min_round_request_count;
}

void DownloadWindow::add_sample(std::uint64_t byte_count, Duration latency) {
  round_.received_bytes += static_cast<double>(byte_count);
  round_.latency_seconds_sum += static_cast<double>(byte_count) * to_positive_seconds(latency);
  if (++round_.response_count < round_.request_count || !has_enough_requests()) {
    return;
  }
  if (const Round round = std::exchange(round_, {}); round.received_bytes > 0) {
    resize(round.expected_bytes_sum / round.requested_bytes,
           round.latency_seconds_sum / round.received_bytes);
  }
}

void DownloadWindow::resize(double expected_bytes, double latency_seconds) {
  const double rate = expected_bytes / latency_seconds;
  const double previous_rate = std::exchange(last_rate_, rate);
  peak_rate_ = std::max(rate, download_peak_rate_decay * peak_rate_);
  if (rounds_until_probe_ > 0) {
    --rounds_until_probe_;
    base_latency_seconds_ = std::min(base_latency_seconds_, latency_seconds);
    bytes_ = std::max(bytes_, download_window_gain * rate * base_latency_seconds_);
    return;
  }
  base_latency_seconds_ = latency_seconds;
  const double previous_bytes = bytes_;
  bytes_ = std::clamp(download_window_gain * std::max(rate, previous_rate) * latency_seconds,
                      min_download_window_bytes, download_window_gain * previous_bytes);
  rounds_until_probe_ = bytes_ < min_settled_fraction * previous_bytes ? 1 : probe_round_interval;
}

}  // namespace tabletdb::replica
