// Spaces the requests for bulk data so that they arrive just below the rate of the link, and no queue stands.
//
// A window alone keeps the link full only by keeping a queue on it. While that queue stands, the link is
// never idle, so what arrives is its rate. The pacer then stays below that rate, and exceeds it now and then
// to measure it again. Delays with another cause cannot lower it by more than a few percent: where the
// measurements disagree, it leaves the link to the window. journal/link-pacing.md has the figures.
// A plain value.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace tabletdb::replica {

class LinkPacer {
 public:
  struct Interval {
    TimePoint end_time;
    double bytes_per_second = 0;
    bool has_queue = false;  // Most responses have waited in the network.
    // Pacing does not start with a lower measurement.
    double min_initial_rate = 0;
  };

  // In bytes per second. Absent while only the window limits the link.
  [[nodiscard]] std::optional<double> get_rate() const { return rate_; }
  // True if the rate has delayed a request since the last interval.
  [[nodiscard]] bool was_limiting() const { return was_limiting_; }
  // Charges a request, and returns the time before which the same caller must not send another.
  TimePoint add_request(std::uint64_t byte_count, TimePoint now);
  void add_interval(const Interval& interval);
  void remove_rate() { rate_.reset(); }
  // Also keeps the pacing from starting again for a while.
  void suspend(TimePoint now);

 private:
  void add_measurement(double measured_rate, const Interval& interval);

  std::optional<double> rate_;
  double capacity_ = 0;  // The highest recent measurement.
  TimePoint paid_time_;  // When the link will have carried the requests so far.
  bool was_limiting_ = false;
  std::deque<Interval> intervals_;  // The most recent, since the last measurement.
  int low_measurement_count_ = 0;
  TimePoint resume_time_;
  TimePoint probe_time_;
  double probe_step_ = 0;  // The fraction by which the next interval raises the rate.
};

}  // namespace tabletdb::replica
