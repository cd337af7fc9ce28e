#include "runtime/real/process_usage.h"

#include <array>
#include <filesystem>
#include <fstream>
#include <spanstream>

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tabletdb::real {

namespace {

Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration read_process_cpu_time() { return read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID); }

Duration read_thread_cpu_time() { return read_cpu_clock(CLOCK_THREAD_CPUTIME_ID); }

std::uint64_t read_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

std::uint64_t count_open_descriptors() {
  constexpr const char* directory = "/proc/self/fd";
  // Since Linux 6.2 the size of the directory is the count, which saves a listing of up to a million entries.
  if (struct stat status{}; stat(directory, &status) == 0 && status.st_size > 0) {
    return status.st_size;
  }
  std::uint64_t count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != std::default_sentinel;
       entry.increment(error)) {
    ++count;
  }
  return count;
}

void RunQueueClock::open() {
  statistics_ = FileDescriptor(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
}

Duration RunQueueClock::read_waiting_time() const {
  std::array<char, 64> text{};
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  if (pread(statistics_.get_number(), text.data(), text.size(), 0) > 0) {
    std::ispanstream(text) >> running_ns >> waiting_ns;
  }
  return std::chrono::nanoseconds(waiting_ns);
}

}  // namespace tabletdb::real
