#include "runtime/disk/request_sizer.h"

#include <algorithm>

namespace tabletdb {

namespace {

constexpr std::uint64_t min_request_bytes = 128 * kibibyte;
// The latency of a smaller request is that of the device, and that of a larger one shows its bandwidth.
constexpr std::uint64_t min_bulk_bytes = 64 * kibibyte;
constexpr Duration base_latency_period = 30s;
constexpr Duration max_transfer_time = 1ms;
// Doubling the size of such a request does not make it a slow one.
constexpr Duration min_transfer_time = 250us;
constexpr int decision_sample_count = 8;
constexpr int min_majority_count = 7;

}  // namespace

void RequestSizer::record_latency(TimePoint now, std::uint64_t byte_count, Duration latency,
                                  Duration ambient_delay) {
  if (now >= period_start_time_ + base_latency_period) {
    min_latencies_ = {Duration::max(), min_latencies_[0]};
    period_start_time_ = now;
  }
  if (byte_count < min_bulk_bytes) {
    min_latencies_[0] = std::min(min_latencies_[0], latency);
    return;
  }
  const Duration min_latency = std::ranges::min(min_latencies_);
  const Duration base_latency = ambient_delay + (min_latency == Duration::max() ? Duration() : min_latency);
  const auto transfer_time =
      (latency - base_latency) * (static_cast<double>(request_bytes_) / static_cast<double>(byte_count));
  slow_sample_count_ += transfer_time > max_transfer_time ? 1 : 0;
  fast_sample_count_ += transfer_time < min_transfer_time ? 1 : 0;
  if (++sample_count_ < decision_sample_count) {
    return;
  }
  if (slow_sample_count_ >= min_majority_count) {
    request_bytes_ = std::max(request_bytes_ / 2, min_request_bytes);
  } else if (fast_sample_count_ >= min_majority_count) {
    request_bytes_ = std::min(2 * request_bytes_, max_request_bytes);
  }
  sample_count_ = slow_sample_count_ = fast_sample_count_ = 0;
}

}  // namespace tabletdb
