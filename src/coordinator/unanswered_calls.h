// The calls to one destination that are newer than all that have ended. They stand in its queue, whereas a
// call that a later one has overtaken only waits for its tablet. Single shard.
#pragma once

#include <deque>

#include "runtime/clock.h"

namespace tabletdb::coordinator {

class UnansweredCalls {
 public:
  void record_send(TimePoint now) { send_times_.push_back(now); }
  void record_end(TimePoint send_time) {
    while (!send_times_.empty() && send_times_.front() <= send_time) {
      send_times_.pop_front();
    }
  }

  // True if the destination has a queue, whose first call was sent before `time`.
  [[nodiscard]] bool has_queue_since(TimePoint time) const {
    return send_times_.size() >= min_queue_length && send_times_.front() < time;
  }

 private:
  // So few calls may all wait for one tablet.
  static constexpr std::size_t min_queue_length = 4;

  std::deque<TimePoint> send_times_;
};

}  // namespace tabletdb::coordinator
