// The limit on one resource of a device. It lies just below the rate at which the device was saturated.
//
// The device can become faster, and a measurement can be wrong, so a limit that holds work back is raised
// from time to time. A delay ends this probe. Without one the higher rate stays, and ever larger probes
// follow until the limit is removed. Not thread-safe.
#pragma once

#include <optional>

#include "base/time.h"

namespace tabletdb {

class LearnedLimit {
 public:
  // For each second. Absent without a limit.
  [[nodiscard]] std::optional<double> get_rate() const;
  [[nodiscard]] bool is_probing() const { return probe_.has_value(); }

  // The limit becomes `fraction` of `measured_rate`. `has_queue` is false for a throttle.
  void record_saturation(TimePoint now, double measured_rate, double fraction, bool has_queue);
  void remove();
  // Call while a request waits for this limit.
  void record_wait(TimePoint now);
  // `is_standing` if every request since the previous delay was delayed too. Returns true if it ends a probe.
  bool record_delay(TimePoint now, Duration latency, bool is_standing);
  // `total` is the amount of the resource that has been used so far.
  void update(TimePoint now, std::uint64_t total, bool can_start_probe);

 private:
  enum class ProbeSize : std::uint8_t { small, medium, large, last };
  struct Probe {
    TimePoint start_time;
    std::uint64_t start_total = 0;
    Duration wait_time{};
  };

  void schedule_probe(TimePoint time, ProbeSize size);
  void begin_recovery(TimePoint now);
  void update_peak_rate(TimePoint now, std::uint64_t total);
  void finish_probe(TimePoint now, std::uint64_t total);

  std::optional<double> rate_;
  double measured_rate_ = 0;
  bool is_confirmed_ = false;  // By a second measurement, or by a probe that caused a delay.
  std::optional<TimePoint> recovery_end_time_;
  TimePoint last_wait_time_;
  std::optional<Probe> probe_;
  ProbeSize probe_size_ = ProbeSize::large;  // Of the running probe, or the next.
  TimePoint probe_time_;
  bool has_queue_ = false;      // The saturated device has a standing queue, so a stall does not end a probe.
  Duration ambient_latency_{};  // The longest delay between the last probe and the next.
  double peak_rate_ = 0;
  TimePoint peak_period_start_time_;
  std::uint64_t peak_period_start_total_ = 0;
};

}  // namespace tabletdb
