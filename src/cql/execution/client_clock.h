// Relates the timestamps of one connection to the cluster time, so that a delayed request can be told from
// one of a client whose clock is slow. Single shard.
#pragma once

#include <algorithm>
#include <optional>

#include "model/partition.h"

namespace tabletdb::cql {

class ClientClock {
 public:
  explicit ClientClock(WallTime connect_time) : connect_time_(connect_time) {}

  // Call when the request has ended: one that waited in the same socket buffer must not use its delay. A
  // request without a client timestamp has its arrival timestamp instead.
  void add_sample(Timestamp client_timestamp, Timestamp arrival_timestamp) {
    if (client_timestamp != arrival_timestamp) {
      const Timestamp lag = arrival_timestamp - clamp_timestamp(client_timestamp);
      min_lag_ = std::min(min_lag_.value_or(lag), lag);
    }
  }
  // For a clock that may have stepped back.
  void discard_samples() { min_lag_.reset(); }

  [[nodiscard]] WallTime estimate_send_time(Timestamp client_timestamp, Timestamp arrival_timestamp) const {
    const Timestamp lag = client_timestamp != arrival_timestamp ? min_lag_.value_or(0) : 0;
    return std::max(connect_time_, WallTime(WallTime::duration(clamp_timestamp(client_timestamp) + lag)));
  }

 private:
  // Keeps the sums from overflowing.
  static Timestamp clamp_timestamp(Timestamp timestamp) {
    return std::clamp<Timestamp>(timestamp, 0, INT64_MAX / 2);
  }

  WallTime connect_time_;
  std::optional<Timestamp> min_lag_;
};

}  // namespace tabletdb::cql
