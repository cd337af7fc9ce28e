#include "clock/peer_clock.h"

namespace tabletdb::cluster_time {

namespace {

// A step of a monotonic clock looks like an unbounded rate. From this limit it decays in 17 exchanges.
constexpr double max_drift_rate = 10;

}  // namespace

PeerClock::PeerClock(const TimeResponse& response, TimePoint send_time, TimePoint receive_time)
    : response_(response),
      send_time_(send_time),
      sample_(OffsetInterval{-to_offset(receive_time), -to_offset(send_time)}
                  .add_offset(response.monotonic_time)
                  .add_margin(1us + compute_drift(min_drift_rate, receive_time - send_time))),
      offset_(sample_) {}

void PeerClock::merge_earlier(const PeerClock& earlier) {
  if (earlier.response_.run_id != response_.run_id || earlier.send_time_ >= send_time_) {
    return;
  }
  const std::chrono::duration<double> gap = -sample_.get_intersection(earlier.sample_).get_width();
  const double observed_rate = gap / (send_time_ - earlier.send_time_);
  const OffsetInterval intersection = sample_.get_intersection(earlier.get_offset(send_time_));
  const bool is_consistent = intersection.get_width() >= Offset::zero();
  if (is_consistent) {
    offset_ = intersection;
  }
  drift_rate_ = std::clamp(std::max(2 * observed_rate, earlier.drift_rate_ * (is_consistent ? 0.5 : 4)),
                           min_drift_rate, max_drift_rate);
}

OffsetInterval PeerClock::get_offset(TimePoint now) const {
  return offset_.add_margin(compute_drift(drift_rate_, now - send_time_));
}

}  // namespace tabletdb::cluster_time
