// Notices that the shard has not run for a while, as in a paused process. Single shard.
#pragma once

#include "runtime/condition.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

class PauseDetector {
 public:
  explicit PauseDetector(const Clock& clock) : clock_(clock) {}

  // Only a shard that has had a client needs the timer.
  void start_once(TaskGroup& tasks) {
    if (tick_time_ == no_deadline) {
      tick_time_ = clock_.get_time();
      tasks.spawn(run(tasks.get_stop_token()));
    }
  }

  // How long a request that is read now can have waited in a socket buffer because of a pause.
  [[nodiscard]] Duration get_max_input_delay() const {
    const TimePoint now = clock_.get_time();
    if (tick_time_ < backlog_end_time_) {
      return now - pause_start_time_;
    }
    return now - min_pause >= tick_time_ ? now - tick_time_ : Duration::zero();
  }

  // REQUIRES: get_max_input_delay() is positive.
  [[nodiscard]] Duration get_time_since_pause() const {
    const TimePoint now = clock_.get_time();
    return now - min_pause >= tick_time_ ? Duration::zero() : now - (backlog_end_time_ - backlog_duration);
  }

 private:
  static constexpr Duration tick_interval = 500ms;
  static constexpr Duration min_pause = 1500ms;
  static constexpr Duration backlog_duration = 1s;

  Task<> run(std::stop_token stop) {
    while (co_await sleep_for(tick_interval, stop)) {
      const TimePoint now = clock_.get_time();
      if (now - tick_time_ >= min_pause) {
        pause_start_time_ = now - get_max_input_delay();
        backlog_end_time_ = now + backlog_duration;
      }
      tick_time_ = now;
    }
  }

  const Clock& clock_;
  TimePoint tick_time_ = no_deadline;
  TimePoint pause_start_time_;
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace tabletdb::cql
