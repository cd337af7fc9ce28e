// The operator's limit on the file data that one shard sends, for moves and for rebuilds. Single shard.
//
// The two kinds alternate in short slices. While both wait, rebuilds get
// four fifths of the rate, because they restore redundancy. journal/partial-rebuild.md has the measurements.
#pragma once

#include "replica/transfer/transfer_messages.h"
#include "runtime/rate_limiter.h"

namespace tabletdb::replica {

class StreamLimiter {
 public:
  explicit StreamLimiter(Clock& clock) : clock_(clock), limiter_(clock) {}

  // 0 means unlimited. Applies to current waiters too.
  void set_rate(std::uint64_t bytes_per_second);

  // Returns the number of bytes that may be sent, which is less than `byte_count` only after `deadline`.
  // Fails only with `cancelled`.
  Task<Result<std::uint64_t>> acquire(TransferKind kind, std::uint64_t byte_count, std::stop_token stop,
                                      TimePoint deadline = no_deadline) {
    return acquire_slices(kind == TransferKind::rebuild ? rebuilds_ : moves_, byte_count, std::move(stop),
                          deadline);
  }

 private:
  struct Queue {
    std::uint64_t weight = 0;
    Semaphore head{1};  // Its holder is the queue's only waiter in limiter_.
  };

  Task<Result<std::uint64_t>> acquire_slices(Queue& queue, std::uint64_t byte_count, std::stop_token stop,
                                             TimePoint deadline);

  Clock& clock_;
  RateLimiter limiter_;
  std::uint64_t slice_bytes_ = 0;  // For a weight of 1. 0 without a limit.
  Queue moves_{.weight = 1};
  Queue rebuilds_{.weight = 4};
};

}  // namespace tabletdb::replica
