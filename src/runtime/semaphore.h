// Bounds the units (tasks, bytes) in use at once. Waiters are served in FIFO order. Single shard.
#pragma once

#include <list>
#include <memory>

#include "runtime/condition.h"

namespace tabletdb {

class Semaphore {
  struct Release {
    std::size_t unit_count;
    std::uint64_t observed_id;  // From the TaskObserver, or 0.
    void operator()(Semaphore* semaphore) const { semaphore->release(unit_count, observed_id); }
  };

 public:
  using Permit = std::unique_ptr<Semaphore, Release>;

  explicit Semaphore(std::size_t capacity) : capacity_(capacity), available_(capacity) {}
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;

  // A request above the capacity takes the whole capacity.
  [[nodiscard]] std::optional<Permit> try_acquire(
      std::size_t unit_count = 1, std::source_location location = std::source_location::current());
  // Fails with `cancelled` or `timeout`.
  Task<Result<Permit>> acquire(std::size_t unit_count = 1, std::stop_token stop = {},
                               TimePoint deadline = no_deadline,
                               std::source_location location = std::source_location::current());

  [[nodiscard]] std::size_t get_available() const { return available_; }
  [[nodiscard]] std::size_t get_waiter_count() const { return waiters_.size(); }

 private:
  Permit create_permit(std::size_t unit_count, const std::source_location& location);
  void release(std::size_t unit_count, std::uint64_t observed_id);
  void wake_waiters();

  std::size_t capacity_;
  std::size_t available_;
  std::list<Condition> waiters_;
  // The waiters before it are runnable. Only a hint, because the first waiter is always woken.
  std::list<Condition>::iterator first_suspended_waiter_ = waiters_.end();
};

}  // namespace tabletdb
