// The disk of one node of the scale model: a file in RAM, served through FUSE, for a loop device with direct
// I/O. Each request completes at the time that a device with the current limits would complete it. The
// kernel's own throttle is no substitute, because it releases requests in time slices.
//
// Usage: model_disk FILE SIZE_BYTES. Mounts itself on the existing FILE, prints a line, and runs until its
// standard input ends. Each input line sets BYTES_PER_SECOND OPERATIONS_PER_SECOND LATENCY_SECONDS.

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <deque>
#include <format>
#include <iostream>
#include <limits>
#include <optional>
#include <span>
#include <system_error>
#include <vector>

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

namespace {

using Seconds = std::chrono::duration<double>;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

// A larger request counts as several operations, as on a cloud volume.
constexpr std::uint32_t max_operation_bytes = 256 * 1024;
constexpr std::uint32_t page_bytes = 4096;
constexpr std::uint16_t max_queued_operation_count = 4096;
// A device that was idle may be ahead of its rates by this much.
constexpr Seconds burst_duration{0.002};

template <typename Status>
Status check_status(Status status, const char* operation) {
  if (status == -1) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return status;
}

// One first-in, first-out queue for reads and writes, behind a token bucket for each rate.
struct DeviceQueue {
  TimePoint add_operation(TimePoint now, std::uint32_t size) {
    bytes_time = std::max(bytes_time, now - burst_duration) + Seconds(size / bytes_per_second);
    operations_time = std::max(operations_time, now - burst_duration) + Seconds(1 / operations_per_second);
    return std::max({now, bytes_time, operations_time}) + Seconds(latency_seconds);
  }

  double bytes_per_second = std::numeric_limits<double>::infinity();
  double operations_per_second = std::numeric_limits<double>::infinity();
  double latency_seconds = 0;
  // When each bucket has paid for all operations so far.
  TimePoint bytes_time;
  TimePoint operations_time;
};

class FileServer {
 public:
  FileServer(int descriptor, std::span<char> contents) : descriptor_(descriptor), contents_(contents) {}

  // Returns when the standard input ends.
  void run() {
    while (true) {
      const std::optional<timespec> timeout = complete_due_operations();
      std::array<pollfd, 2> events{{{descriptor_, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}}};
      check_status(ppoll(events.data(), events.size(), timeout ? &*timeout : nullptr, nullptr), "ppoll");
      if (events[0].revents != 0) {
        serve_request();
      }
      if (events[1].revents != 0) {
        if (!(std::cin >> queue_.bytes_per_second >> queue_.operations_per_second >>
              queue_.latency_seconds)) {
          return;
        }
        std::cout << "changed\n" << std::flush;
      }
    }
  }

 private:
  struct Operation {
    TimePoint completion_time;
    std::uint64_t request_id = 0;
    bool is_write = false;
    std::span<char> bytes;
  };

  template <typename Argument>
  [[nodiscard]] Argument read_argument(std::size_t offset = sizeof(fuse_in_header)) const {
    Argument argument{};
    std::memcpy(&argument, request_.data() + offset, sizeof argument);
    return argument;
  }

  void send_reply(std::uint64_t request_id, std::span<char> body, int error_number = 0) const {
    fuse_out_header header{static_cast<std::uint32_t>(sizeof header + body.size()), -error_number,
                           request_id};
    const std::array<iovec, 2> parts{{{&header, sizeof header}, {body.data(), body.size()}}};
    check_status(writev(descriptor_, parts.data(), parts.size()), "write to /dev/fuse");
  }

  template <typename Body>
  void send_struct(std::uint64_t request_id, Body body) const {
    send_reply(request_id, {reinterpret_cast<char*>(&body), sizeof body});
  }

  // Returns the time until the next completion.
  std::optional<timespec> complete_due_operations() {
    for (; !operations_.empty(); operations_.pop_front()) {
      const Operation& operation = operations_.front();
      const auto delay = std::chrono::duration_cast<std::chrono::nanoseconds>(
          operation.completion_time - std::chrono::steady_clock::now());
      if (delay.count() > 0) {
        return timespec{delay.count() / std::nano::den, delay.count() % std::nano::den};
      }
      if (operation.is_write) {
        send_struct(operation.request_id,
                    fuse_write_out{.size = static_cast<std::uint32_t>(operation.bytes.size())});
      } else {
        send_reply(operation.request_id, operation.bytes);
      }
    }
    return std::nullopt;
  }

  std::span<char> add_operation(std::uint64_t request_id, bool is_write, std::uint64_t offset,
                                std::uint32_t size) {
    offset = std::min<std::uint64_t>(offset, contents_.size());
    const std::span<char> bytes =
        contents_.subspan(offset, std::min<std::uint64_t>(size, contents_.size() - offset));
    operations_.push_back(
        {queue_.add_operation(std::chrono::steady_clock::now(), size), request_id, is_write, bytes});
    return bytes;
  }

  void serve_request() {
    check_status(read(descriptor_, request_.data(), request_.size()), "read from /dev/fuse");
    const auto header = read_argument<fuse_in_header>(0);
    switch (header.opcode) {
      case FUSE_INIT:
        return send_struct(header.unique,
                           fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                         .minor = FUSE_KERNEL_MINOR_VERSION,
                                         .flags = FUSE_ASYNC_DIO | FUSE_BIG_WRITES | FUSE_MAX_PAGES,
                                         .max_background = max_queued_operation_count,
                                         .congestion_threshold = max_queued_operation_count,
                                         .max_write = max_operation_bytes,
                                         .max_pages = max_operation_bytes / page_bytes});
      case FUSE_GETATTR:
        return send_struct(
            header.unique,
            fuse_attr_out{.attr_valid = std::numeric_limits<std::int32_t>::max(),
                          .attr = {.ino = FUSE_ROOT_ID, .size = contents_.size(), .mode = S_IFREG | 0600}});
      case FUSE_OPEN:
        return send_struct(header.unique, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
      case FUSE_READ: {
        const auto argument = read_argument<fuse_read_in>();
        add_operation(header.unique, false, argument.offset, argument.size);
        return;
      }
      case FUSE_WRITE: {
        const auto argument = read_argument<fuse_write_in>();
        const std::span<char> bytes = add_operation(header.unique, true, argument.offset, argument.size);
        std::memcpy(bytes.data(), request_.data() + sizeof header + sizeof argument, bytes.size());
        return;
      }
      case FUSE_INTERRUPT:
      case FUSE_FORGET:
        return;
      default:
        // After this reply the kernel sends no more FUSE_FSYNC, so the device has no volatile cache.
        return send_reply(header.unique, {}, ENOSYS);
    }
  }

  int descriptor_;
  std::span<char> contents_;
  std::vector<char> request_ = std::vector<char>(max_operation_bytes + page_bytes);
  DeviceQueue queue_;
  std::deque<Operation> operations_;
};

// Touches every page, so that no request waits for a page fault.
std::span<char> allocate_contents(std::size_t size) {
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_status(address == MAP_FAILED ? -1 : 0, "mmap");
  madvise(address, size, MADV_HUGEPAGE);
  return {static_cast<char*>(std::memset(address, 0, size)), size};
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) {
    throw std::invalid_argument("usage: model_disk FILE SIZE_BYTES");
  }
  const std::span<char> contents = allocate_contents(std::stoull(arguments[2]));
  const int descriptor = check_status(open("/dev/fuse", O_RDWR | O_CLOEXEC), "open /dev/fuse");
  const std::string options = std::format("fd={},rootmode={:o},user_id={},group_id={},max_read={}",
                                          descriptor, S_IFREG, getuid(), getgid(), max_operation_bytes);
  check_status(mount("model_disk", arguments[1], "fuse", MS_NOATIME, options.c_str()), "mount");
  // As the last process of the caller's mount namespace, this one would unmount the file system on its own
  // disk while it exits, and wait forever for its own replies.
  check_status(unshare(CLONE_NEWNS), "unshare");
  std::cout << "mounted\n" << std::flush;
  FileServer(descriptor, contents).run();
  return 0;
} catch (const std::exception& error) {
  std::cerr << "model_disk: " << error.what() << '\n';
  return 1;
}
