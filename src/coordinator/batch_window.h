// A packet, a wake-up and a log sync each cost more CPU time than a small write. So one small batch at a time
// is in flight to a destination, and the next one grows until that is answered. An idle destination gets a
// write at once, and the batches grow with the load and the round trip.
//
// That wait adds up to two syncs to a write. Where the round trip is little more than the sync, it saves only
// CPU time, so a shard with idle time discounts the sync. journal/write-batching.md has the measurements.
// Single shard.
#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace tabletdb::coordinator {

class BatchWindow {
 public:
  static constexpr Duration max_delay = std::chrono::milliseconds(40);

  // Until this time, a small batch waits: for the response to the previous one, and while slower replicas
  // would keep its writes waiting anyway. `quorum_round_trip` is that of the slowest one that they need.
  // `sync_time` is the part of the round trip to discount.
  [[nodiscard]] TimePoint get_open_time(Duration quorum_round_trip = {}, Duration sync_time = {}) const {
    const Duration network_time =
        std::max(round_trip_, quorum_round_trip) - std::min(sync_time, max_sync_time);
    return std::max(std::min(open_time_, send_time_ + (timeout_round_trip_count * network_time)),
                    send_time_ + (quorum_round_trip / 2) - round_trip_);
  }
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

  // Returns the sequence number of the batch.
  [[nodiscard]] std::uint64_t record_send(TimePoint now) {
    open_time_ = now + std::min(round_trip_ * timeout_round_trip_count, max_delay);
    send_time_ = now;
    return ++last_sequence_;
  }
  // Returns true if the window has opened.
  [[nodiscard]] bool record_response(std::uint64_t sequence, Duration latency) {
    round_trip_ += (std::min(latency, max_delay) - round_trip_) / smoothing_divisor;
    if (sequence != last_sequence_) {
      return false;
    }
    open_time_ = TimePoint::min();
    return true;
  }

 private:
  // A batch that takes longer may be waiting for one tablet, and must not delay the writes to the others.
  static constexpr int timeout_round_trip_count = 3;
  // So from a round trip of 3 ms on, the timeout is at least that round trip, however slow the local disk is.
  static constexpr Duration max_sync_time = std::chrono::milliseconds(2);
  static constexpr int smoothing_divisor = 8;

  TimePoint open_time_ = TimePoint::min();
  TimePoint send_time_;
  std::uint64_t last_sequence_ = 0;
  Duration round_trip_{};  // Exponentially weighted.
};

}  // namespace tabletdb::coordinator
