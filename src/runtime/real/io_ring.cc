#include "runtime/real/io_ring.h"

#include <array>
#include <cstdio>
#include <cstdlib>

#include <poll.h>

#include "runtime/system_error.h"

namespace tabletdb::real {

namespace {

// A ring of this size takes 20 KiB of RLIMIT_MEMLOCK, which all processes of a user share. Neither size
// limits the operations in flight: a full submission queue is submitted, and the kernel keeps excess
// completions.
constexpr unsigned submission_queue_size = 128;
constexpr unsigned completion_queue_size = 512;
// Buffered writes and syncs each occupy a kernel worker. The default is 4 for each CPU, with which a log
// sync on a small machine would wait behind the syncs of background work.
constexpr unsigned max_file_worker_count = 64;

// user_data values that are not the address of an IoOperation.
constexpr std::uint64_t ignored_tag = 0;
constexpr std::uint64_t event_descriptor_tag = 1;

}  // namespace

IoRing::~IoRing() {
  if (is_open_) {
    io_uring_queue_exit(&ring_);
  }
}

Result<> IoRing::open() {
  // With DEFER_TASKRUN a completion sets a flag that has_completions() reads, and does not interrupt the
  // thread.
  io_uring_params parameters{.cq_entries = completion_queue_size,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_TASKRUN_FLAG};
  int status = io_uring_queue_init_params(submission_queue_size, &ring_, &parameters);
  is_open_ = status == 0;
  if (is_open_) {
    std::array<unsigned, 2> worker_limits{max_file_worker_count, 0};
    status = io_uring_register_iowq_max_workers(&ring_, worker_limits.data());
  }
  if (status < 0) {
    return make_system_error(ErrorCode::unsupported, -status, "set up",
                             "io_uring (it needs Linux 6.1 or later, sysctl kernel.io_uring_disabled=0, a "
                             "seccomp profile that allows it, and 20 KiB of `ulimit -l` for each thread)");
  }
  return {};
}

void IoRing::cancel(IoOperation& operation) {
  io_uring_sqe& request = allocate_request();
  io_uring_prep_cancel(&request, &operation, 0);
  io_uring_sqe_set_data64(&request, ignored_tag);
}

void IoRing::watch_event_descriptor(int descriptor) {
  event_descriptor_ = descriptor;
  io_uring_sqe& request = allocate_request();
  io_uring_prep_poll_multishot(&request, descriptor, POLLIN);
  io_uring_sqe_set_data64(&request, event_descriptor_tag);
}

bool IoRing::has_completions() const {
  return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0 ||
         io_uring_cq_ready(&ring_) > 0;
}

// io_uring_enter fails only with EINTR, ETIME, or EAGAIN and EBUSY for lack of memory. The requests then stay
// queued for the next call, so the result is not needed.
void IoRing::poll() {
  if (io_uring_sq_ready(&ring_) > 0 || has_completions()) {
    io_uring_submit_and_get_events(&ring_);
    process_completions();
  }
}

void IoRing::wait(std::optional<Duration> timeout) {
  __kernel_timespec timespec{timeout.value_or(0s) / 1s, (timeout.value_or(0s) % 1s).count()};
  io_uring_cqe* first_completion = nullptr;
  io_uring_submit_and_wait_timeout(&ring_, &first_completion, 1, timeout ? &timespec : nullptr, nullptr);
  process_completions();
}

io_uring_sqe& IoRing::allocate_request() {
  while (true) {
    if (io_uring_sqe* request = io_uring_get_sqe(&ring_)) {
      return *request;
    }
    io_uring_submit(&ring_);
  }
}

void IoRing::process_completions() {
  // The operation is unknown, so its task would wait forever; a restart recovers. The kernel also reports
  // this as EBADR, but not from a call that has submitted requests.
  if (IO_URING_READ_ONCE(*ring_.cq.koverflow) != 0) {
    std::fputs("io_uring dropped a completion, because the kernel is out of memory\n", stderr);
    std::abort();
  }
  bool has_event_poll_ended = false;
  unsigned head = 0;
  unsigned completion_count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++completion_count;
    if (completion->user_data == event_descriptor_tag) {
      has_event_poll_ended |= (completion->flags & IORING_CQE_F_MORE) == 0;
    } else if (auto* operation = static_cast<IoOperation*>(io_uring_cqe_get_data(completion))) {
      operation->result_ = completion->res;
      operation->continuation_.schedule();
    }
  }
  io_uring_cq_advance(&ring_, completion_count);
  // The kernel ends a multishot request when the completion queue overflows.
  if (has_event_poll_ended) {
    watch_event_descriptor(event_descriptor_);
  }
}

}  // namespace tabletdb::real
