// An io_uring whose operations are awaited by tasks. Requests accumulate and are submitted together.
// Belongs to the thread that calls open().
#pragma once

#include <optional>

#include <liburing.h>

#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb::real {

// Awaiting it gives the request's result: a count or a descriptor, or a negated errno value.
// REQUIRES: awaited in the step in which it is created.
class [[nodiscard]] IoOperation : public std::suspend_always {
 public:
  explicit IoOperation(io_uring_sqe& request) { io_uring_sqe_set_data(&request, this); }
  IoOperation(const IoOperation&) = delete;
  IoOperation& operator=(const IoOperation&) = delete;

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    continuation_ = Continuation(coroutine);
  }
  [[nodiscard]] int await_resume() const { return result_; }

 private:
  friend class IoRing;

  Continuation continuation_;
  int result_ = 0;
};

class IoRing {
 public:
  IoRing() = default;
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  ~IoRing();

  Result<> open();

  // `prepare` is one of liburing's io_uring_prep_* functions.
  template <typename Prepare, typename... Arguments>
  IoOperation execute(Prepare prepare, Arguments... arguments) {
    io_uring_sqe& request = allocate_request();
    prepare(&request, arguments...);
    return IoOperation(request);
  }
  // Makes `operation` end soon, with -ECANCELED unless it has completed.
  void cancel(IoOperation& operation);
  // Makes every later write to the eventfd end a wait. The counter is never read; it cannot overflow.
  void watch_event_descriptor(int descriptor);

  [[nodiscard]] bool has_completions() const;
  // Submits the requests, and schedules the tasks of the completed ones. Makes no system call if there is
  // neither.
  void poll();
  // The same, but first waits for a completion, for at most `timeout` if that is set.
  void wait(std::optional<Duration> timeout);

 private:
  io_uring_sqe& allocate_request();
  void process_completions();

  io_uring ring_{};
  bool is_open_ = false;
  int event_descriptor_ = -1;
};

}  // namespace tabletdb::real
