// Bounds the time for which the first captures of a backup wait for slow nodes. The time runs once most nodes
// have ended their captures, so it does not expire if the whole cluster is slow. Single shard.
#pragma once

#include <set>

#include "model/ids.h"
#include "runtime/stop_scope.h"

namespace tabletdb::backup {

class StragglerTimer {
 public:
  StragglerTimer(Executor& executor, const std::stop_token& stop, Duration min_timeout)
      : executor_(executor), min_timeout_(min_timeout), scope_(stop) {}

  // Only the first call counts. The timeout is at least as long as the majority has needed.
  void start(TimePoint round_start_time) {
    if (!timer_) {
      const TimePoint now = executor_.get_time();
      timer_.emplace(executor_, now + std::max(min_timeout_, now - round_start_time),
                     [this] { scope_.request_stop(); });
    }
  }
  void add_straggler(NodeId node) { stragglers_.insert(node); }

  [[nodiscard]] bool is_started() const { return timer_.has_value(); }
  [[nodiscard]] bool is_expired() const { return scope_.get_token().stop_requested(); }
  [[nodiscard]] bool is_straggler(NodeId node) const { return stragglers_.contains(node); }
  // Triggered by the expiry, and by the token of the constructor.
  [[nodiscard]] std::stop_token get_token() const { return scope_.get_token(); }

 private:
  Executor& executor_;
  Duration min_timeout_;
  StopScope scope_;
  std::optional<ScopedTimer> timer_;
  std::set<NodeId> stragglers_;
};

}  // namespace tabletdb::backup
