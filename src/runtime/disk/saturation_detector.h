// Measures the throughput of a device while it is saturated.
//
// A device with a queue then delays every request. A throttled volume serves at full speed until its
// allowance is spent, and stalls until the next one, which comes at a fixed period. In both cases, what
// completes from one delay to a later one is the device's capacity. Irregular stalls, such as those of a busy
// host, occur at any load and so say nothing about the capacity. Not thread-safe.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "runtime/disk/disk_cost.h"

namespace tabletdb {

struct Saturation {
  TimePoint start_time;
  PerDiskResource<double> rates;    // For each second.
  bool has_standing_queue = false;  // As opposed to periodic stalls, between which requests are prompt.
};

class SaturationDetector {
 public:
  struct Delay {
    TimePoint end_time;
    Duration latency{};
    bool is_standing = false;  // Every request since the previous delay was delayed too.
    DiskCost totals;           // What the device has completed so far.
  };

  void clear_delays() { delays_.clear(); }
  // REQUIRES: the request started after the previous call.
  [[nodiscard]] std::optional<Saturation> record_delay(const Delay& delay);

 private:
  // Each returns the first delay of such a series that ends with the newest delay, or null.
  [[nodiscard]] const Delay* find_standing_queue() const;
  [[nodiscard]] const Delay* find_periodic_stalls();

  std::deque<Delay> delays_;  // The newest first.
  Duration stall_period_{};   // Of the last series of stalls.
};

}  // namespace tabletdb
