// What the kernel reports of this process. Thread-safe. A value that /proc does not provide is 0.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace tabletdb::real {

[[nodiscard]] Duration read_process_cpu_time();
[[nodiscard]] Duration read_thread_cpu_time();
[[nodiscard]] std::uint64_t read_resident_bytes();
[[nodiscard]] std::uint64_t count_open_descriptors();

// The time for which one thread has waited in the kernel's run queues.
class RunQueueClock {
 public:
  // Selects the calling thread.
  void open();
  // Returns 0 if the kernel does not count it.
  [[nodiscard]] Duration read_waiting_time() const;

 private:
  FileDescriptor statistics_;
};

}  // namespace tabletdb::real
