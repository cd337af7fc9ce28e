// A timer that is cancelled at the end of its scope. Single shard.
#pragma once

#include <utility>

#include "runtime/executor.h"

namespace tabletdb {

class ScopedTimer {
 public:
  ScopedTimer(Executor& executor, TimePoint deadline, Executor::Callback callback)
      : executor_(executor), timer_(executor.add_timer(deadline, std::move(callback))) {}
  ScopedTimer(const ScopedTimer&) = delete;
  ScopedTimer& operator=(const ScopedTimer&) = delete;
  ~ScopedTimer() { executor_.cancel_timer(timer_); }

 private:
  Executor& executor_;
  TimerId timer_;
};

}  // namespace tabletdb
