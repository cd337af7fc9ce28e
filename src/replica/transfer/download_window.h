// A limit on the bytes that a node has requested from object stores and not yet received.
//
// A store needs many requests in flight to hide its latency, but those beyond the product of that latency and
// the link's rate only wait in the link's queue, in front of heartbeats and client requests. So the window is
// a small multiple of that product. The latency without a queue is measured now and then at half the window.
// journal/link-budget.md has the figures. A plain value.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/time.h"

namespace tabletdb::replica {

class DownloadWindow {
 public:
  // True if a request for `byte_count` bytes may join those in flight, which have `expected_bytes`.
  [[nodiscard]] bool has_space(std::uint64_t byte_count, std::uint64_t expected_bytes) const;
  // In bytes per second, and 0 before the first response.
  [[nodiscard]] double get_peak_rate() const { return peak_rate_; }
  // A moving average.
  [[nodiscard]] Duration get_latency() const { return latency_; }

  // `expected_bytes` are those of all requests in flight, with this one. Returns true if the request is a
  // sample, for which add_sample() must follow.
  bool add_request(std::uint64_t byte_count, std::uint64_t expected_bytes);
  // `byte_count` is 0 for a request that has failed or stalled.
  void add_sample(std::uint64_t byte_count, Duration latency);
  // For every successful request.
  void add_response(std::uint64_t byte_count, Duration latency);

 private:
  // The samples for one change of the window. The sums are weighted by bytes.
  struct Round {
    int request_count = 0;
    int response_count = 0;
    double requested_bytes = 0;
    double received_bytes = 0;
    double expected_bytes_sum = 0;
    double latency_seconds_sum = 0;
  };

  [[nodiscard]] bool has_enough_requests() const;
  void resize(double expected_bytes, double latency_seconds);

  double bytes_ = 16 * mebibyte;
  Round round_;
  int rounds_until_probe_ = 0;  // 0 while the window is halved.
  double base_latency_seconds_ = 0;
  double last_rate_ = 0;
  double peak_rate_ = 0;
  Duration latency_{};
};

}  // namespace tabletdb::replica
