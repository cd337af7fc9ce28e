// Learns the limits of a device from the requests that it serves anyway.
//
// A saturation does not show which resource is exhausted, so the likelier one is limited first, and then
// both. If the delays persist even so, they have another cause, such as a busy core or another user of the
// device. The limits are then removed, and such latencies count as normal for a while. Not thread-safe.
#pragma once

#include "runtime/disk/learned_limit.h"
#include "runtime/disk/saturation_detector.h"

namespace tabletdb {

struct DiskCompletion {
  DiskCost cost;
  DiskDirection direction = DiskDirection::write;
  Duration latency{};  // 0 if it says nothing about the device's queue.
};

class CapacityEstimator {
 public:
  static constexpr Duration min_delay_threshold = 4ms;

  [[nodiscard]] std::optional<double> get_rate(DiskResource resource) const {
    return limits_[resource].get_rate();
  }
  // A request with a higher latency counts as delayed.
  [[nodiscard]] Duration get_delay_threshold() const { return delay_threshold_; }
  [[nodiscard]] std::uint64_t get_saturation_count() const { return saturation_count_; }

  // Call while a request waits for the limit on `resource`.
  void record_wait(TimePoint now, DiskResource resource) { limits_[resource].record_wait(now); }
  // `is_enforced` is false while the caller ignores the limits. REQUIRES: `now` never decreases.
  void record_completion(TimePoint now, const DiskCompletion& completion, bool is_enforced);
  // After a limit was lowered, background I/O pauses until this time, so that the device's queue drains.
  [[nodiscard]] TimePoint get_drain_end_time() const { return drain_end_time_; }

 private:
  [[nodiscard]] bool is_probing() const {
    return limits_.bytes.is_probing() || limits_.operations.is_probing();
  }
  void record_latency(TimePoint now, const DiskCompletion& completion, bool is_enforced);
  // Returns true if it has lowered a limit.
  bool record_delay(TimePoint now, Duration latency, bool is_enforced);
  void lower_limits(TimePoint now, const Saturation& saturation, bool is_enforced);

  PerDiskResource<LearnedLimit> limits_;
  SaturationDetector detector_;
  DiskCost totals_;
  TimePoint last_delay_time_;
  TimePoint drain_end_time_;
  // The latest start of a request that was not delayed. Indexed by DiskDirection, as a throttle can limit
  // reads and writes separately.
  std::array<TimePoint, 2> prompt_start_times_;
  TimePoint last_saturation_time_;
  int consecutive_saturation_count_ = 0;
  int foreign_queue_count_ = 0;
  std::uint64_t saturation_count_ = 0;
  Duration delay_threshold_ = min_delay_threshold;
  TimePoint threshold_change_time_;
};

}  // namespace tabletdb
