// A limit on the requested bytes that have not arrived. It is sized so that responses wait in a queue for a
// target time: long enough to keep the link busy, and too short for the client requests behind them to
// notice. journal/receiver-scheduled-transfers.md has the measurements.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace tabletdb::replica {

inline constexpr std::uint64_t min_window_bytes = 16 * kibibyte;

// The mean deviation of a series of round trips from their moving average.
class JitterEstimator {
 public:
  [[nodiscard]] Duration get_jitter() const { return deviation_; }
  void add_sample(Duration round_trip);

 private:
  Duration average_{};
  Duration deviation_{};
  int weight_ = 0;  // The first samples count more, so that the estimate does not start too low.
};

// A plain value.
class DelayWindow {
 public:
  struct Interval {
    bool is_congested = false;  // The window was the limit, and the delay kept it from growing.
    double bytes_per_second = 0;
  };

  [[nodiscard]] std::uint64_t get_bytes() const { return static_cast<std::uint64_t>(bytes_); }
  // Notes that a request waits for this window, which does not grow otherwise.
  void mark_full() { was_full_ = true; }
  void raise_to(double byte_count);
  // `load` is the response's round trip divided by the round trip at the target delay. Returns a value if the
  // sample ends an interval, and so resizes the window.
  std::optional<Interval> add_sample(double load, std::uint64_t byte_count, TimePoint request_time,
                                     TimePoint now);

 private:
  double bytes_ = 2 * min_window_bytes;
  bool was_full_ = false;
  bool has_shrunk_ = false;
  TimePoint start_time_;
  std::uint64_t received_bytes_ = 0;
  std::size_t sample_count_ = 0;
  double min_load_ = 0;
};

}  // namespace tabletdb::replica
