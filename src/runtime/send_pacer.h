// A small packet costs its sender and its receiver more CPU time than a write does. A shard that sends
// whenever it has something to send therefore spends most of its core on packets. SendPacer gives each packet
// a time cost, and holds further senders until that time has passed; they then all go at once, with what has
// accumulated. So the delay is zero at a low packet rate, and grows with the number of busy sockets.
// journal/write-batching.md has the measurements. Single shard.
#pragma once

#include "runtime/condition.h"

namespace tabletdb {

class SendPacer {
 public:
  explicit SendPacer(const Clock& clock) : clock_(clock) {}

  // Await this before a send that more data can join. It takes a few milliseconds at most.
  Task<> wait_for_turn();

 private:
  const Clock& clock_;
  TimePoint next_send_time_;  // When the cost of all earlier packets has passed.
  int waiter_count_ = 0;
  Condition released_;
};

}  // namespace tabletdb
