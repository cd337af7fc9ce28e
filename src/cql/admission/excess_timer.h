// Tells a client that stays above its share of a shard from one that has a burst. Single shard.
#pragma once

#include <algorithm>
#include <utility>

#include "runtime/clock.h"

namespace tabletdb::cql {

class ExcessTimer {
 public:
  // The time rises only if over two thirds of it have an excess.
  void record_request(TimePoint now, bool is_above_share, bool has_backlog) {
    const Duration elapsed = now - std::exchange(request_time_, now);
    excess_time_ +=
        is_above_share ? std::min(elapsed, max_sample_duration) : -2 * std::min(elapsed, max_excess_time);
    excess_time_ = std::clamp(excess_time_, Duration(), max_excess_time);
    backlog_time_ = has_backlog ? backlog_time_ + std::min(elapsed, max_sample_duration) : Duration();
  }
  [[nodiscard]] bool has_lasting_excess() const { return excess_time_ >= max_excess_time / 4; }
  // A client whose backlog does not drain with priority competes with the others on equal terms.
  [[nodiscard]] bool deserves_protection() const {
    return !has_lasting_excess() && backlog_time_ < max_backlog_time;
  }

 private:
  static constexpr Duration max_sample_duration = std::chrono::milliseconds(20);
  static constexpr Duration max_excess_time = std::chrono::milliseconds(400);
  static constexpr Duration max_backlog_time = std::chrono::seconds(2);

  TimePoint request_time_;
  Duration excess_time_{};
  Duration backlog_time_{};
};

}  // namespace tabletdb::cql
