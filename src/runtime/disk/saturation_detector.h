// Measures the throughput of a device while it is saturated.
//
// A device with a queue then delays every request. A throttled volume serves at full speed until its
// allowance is spent, and stalls until the next one. In both cases requests are delayed again and again, and
// what completes from one delay to a later one is the device's capacity. Not thread-safe.
#pragma once

#include <optional>

#include "base/time.h"
#include "runtime/disk/disk_cost.h"

namespace tabletdb {

struct Saturation {
  TimePoint start_time;
  PerDiskResource<double> rates;  // For each second.
  bool has_ended = false;
  bool has_standing_queue = false;  // As opposed to stalls, between which requests are prompt.
};

class SaturationDetector {
 public:
  // `totals` is what the device has completed so far, and `excess` is the latency above the threshold.
  // REQUIRES: the request started after the previous call.
  [[nodiscard]] std::optional<Saturation> record_delay(TimePoint now, Duration excess, DiskCost totals);
  // Measures a series of delays that has ended early, as that of a short burst does.
  [[nodiscard]] std::optional<Saturation> expire_series(TimePoint now);

 private:
  struct Delay {
    TimePoint time;
    DiskCost totals;
  };

  [[nodiscard]] std::optional<Saturation> measure_series(Duration min_span) const;

  std::optional<Delay> first_delay_;
  Delay last_delay_;
  Duration total_excess_{};  // Without that of the first delay.
};

}  // namespace tabletdb
