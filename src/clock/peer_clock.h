// Bounds the offset of one peer's monotonic clock from the local one. Each exchange gives an interval as wide
// as its round trip, and the bounds are the intersection of all of them, each widened for its age. So a
// saturated link widens the bounds only at the rate of the drift, whatever its delay.
#pragma once

#include "clock/time_messages.h"

namespace tabletdb::cluster_time {

// Two quartz oscillators without NTP. A clock that is seen to drift more gets a larger allowance.
inline constexpr double min_drift_rate = 100e-6;

class PeerClock {
 public:
  PeerClock(const TimeResponse& response, TimePoint send_time, TimePoint receive_time);

  // Narrows the bounds by those of `earlier`, and measures the drift since then.
  void merge_earlier(const PeerClock& earlier);

  [[nodiscard]] OffsetInterval get_offset(TimePoint now) const;
  [[nodiscard]] const TimeResponse& get_response() const { return response_; }
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  [[nodiscard]] double get_drift_rate() const { return drift_rate_; }

 private:
  TimeResponse response_;
  TimePoint send_time_;
  OffsetInterval sample_;  // Of this exchange alone.
  OffsetInterval offset_;  // At send_time_.
  double drift_rate_ = min_drift_rate;
};

}  // namespace tabletdb::cluster_time
