// Extrapolates the node's newest estimate of cluster time on the monotonic clock, for a shard's ClusterClock.
// Single shard.
#pragma once

#include "clock/time_messages.h"
#include "runtime/runtime.h"

namespace tabletdb::cluster_time {

struct TimeEstimate {
  Epoch epoch = 0;
  TimePoint start_time;
  // A pause of the process and a step of its monotonic clock look the same, so neither is extrapolated.
  TimePoint end_time;
  OffsetInterval offset;  // Of cluster time from the monotonic clock, at start_time.
  double drift_rate = 0;
};

class ShardTimeSource final : public ClusterTimeSource {
 public:
  explicit ShardTimeSource(const Clock& clock) : clock_(clock) {}

  void set_estimate(const TimeEstimate& estimate);
  [[nodiscard]] ClockBounds get_bounds() const override;

 private:
  const Clock& clock_;
  std::optional<TimeEstimate> estimate_;
  mutable WallTime lower_bound_;  // The greatest that was returned in the estimate's epoch.
};

}  // namespace tabletdb::cluster_time
