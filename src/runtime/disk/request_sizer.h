// Learns the size of background requests. A commit waits for the requests ahead of it, so each should occupy
// the device for about a millisecond; smaller ones would only cost operations and CPU time. Not thread-safe.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/time.h"

namespace tabletdb {

class RequestSizer {
 public:
  static constexpr std::uint64_t max_request_bytes = mebibyte;

  [[nodiscard]] std::uint64_t get_request_bytes() const { return request_bytes_; }
  // Latency up to `ambient_delay` has a cause that smaller requests do not remove.
  void record_latency(TimePoint now, std::uint64_t byte_count, Duration latency, Duration ambient_delay);

 private:
  std::uint64_t request_bytes_ = max_request_bytes;
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};  // This period and the last.
  TimePoint period_start_time_;
  int sample_count_ = 0;
  int slow_sample_count_ = 0;
  int fast_sample_count_ = 0;
};

}  // namespace tabletdb
