// Relates the timestamps of one connection to the cluster time, so that a delayed request can be told from
// one of a client whose clock is slow. Single shard.
#pragma once

#include <algorithm>
#include <optional>

#include "model/partition.h"
#include "topology/statement_record.h"

namespace tabletdb::cql {

class ClientClock {
 public:
  explicit ClientClock(WallTime connect_time) : connect_time_(connect_time) {}

  // Call when the request has ended: one that waited in the same socket buffer must not use its delay. A
  // request without a client timestamp has its arrival timestamp instead.
  void add_sample(Timestamp client_timestamp, Timestamp arrival_timestamp) {
    if (client_timestamp == arrival_timestamp) {
      return;
    }
    const Timestamp timestamp = clamp_timestamp(client_timestamp);
    const Timestamp lag = arrival_timestamp - timestamp;
    const bool has_slow_clock = WallTime(WallTime::duration(timestamp)) < connect_time_ - max_time_error;
    if (arrival_timestamp > refused_arrival_timestamp_ || has_slow_clock || is_same_lag(lag, 0)) {
      min_lag_ = std::min(min_lag_.value_or(lag), lag);
    }
    if (refused_lag_ && lag < *refused_lag_ - max_lag_jitter.count()) {
      refused_lag_.reset();  // It was a delay.
    }
  }
  // The lag of a refused request is a delay or a slow clock. Both recur, because TCP retransmits on a fixed
  // schedule. So it is no sample, and the next request with that lag only counts as sent after this one
  // arrived.
  void add_refusal(Timestamp client_timestamp, Timestamp arrival_timestamp) {
    refused_lag_ = arrival_timestamp - clamp_timestamp(client_timestamp);
    refused_arrival_timestamp_ = arrival_timestamp;
  }
  void discard_samples() { min_lag_ = refused_lag_ = std::nullopt; }

  // A request with the lowest lag of the samples was not delayed, unless it is a copy. Any other gets the
  // earliest time that the samples, a correct clock or the clock of the client of `other` gives.
  [[nodiscard]] WallTime estimate_send_time(
      Timestamp client_timestamp, Timestamp arrival_timestamp,
      const std::optional<topology::StatementRecord>& other = {}) const {
    const Timestamp timestamp = clamp_timestamp(client_timestamp);
    const auto add_lag = [&](Timestamp lag) { return WallTime(WallTime::duration(timestamp + lag)); };
    if (client_timestamp == arrival_timestamp) {
      return std::max(connect_time_, add_lag(0));
    }
    const bool is_copy = other && std::ranges::contains(other->committed_timestamps, client_timestamp);
    const auto has_lag = [&](std::optional<Timestamp> lag) {
      return lag && !is_copy && is_same_lag(arrival_timestamp - timestamp, *lag);
    };
    if (has_lag(min_lag_)) {
      return std::max(connect_time_, add_lag(*min_lag_));
    }
    WallTime send_time = add_lag(std::min<Timestamp>(min_lag_.value_or(0), 0));
    if (other) {
      const WallTime time =
          other->start_time + WallTime::duration(timestamp - clamp_timestamp(other->client_timestamp));
      send_time = time >= connect_time_ - max_time_error ? std::min(send_time, time) : send_time;
    }
    if (has_lag(refused_lag_)) {
      send_time = std::max(send_time, WallTime(WallTime::duration(refused_arrival_timestamp_)));
    }
    return std::max(connect_time_, send_time);
  }

 private:
  static constexpr WallTime::duration max_lag_jitter = 100ms;
  // Between an upper and a lower bound of the cluster time.
  static constexpr WallTime::duration max_time_error = 1s;

  static bool is_same_lag(Timestamp left, Timestamp right) {
    return std::abs(left - right) <= max_lag_jitter.count();
  }
  // Keeps the sums from overflowing.
  static Timestamp clamp_timestamp(Timestamp timestamp) {
    return std::clamp<Timestamp>(timestamp, 0, INT64_MAX / 2);
  }

  WallTime connect_time_;
  std::optional<Timestamp> min_lag_;
  std::optional<Timestamp> refused_lag_;
  Timestamp refused_arrival_timestamp_ = 0;
};

}  // namespace tabletdb::cql
