// What the kernel reports of this process. Thread-safe. A value that /proc does not provide is 0.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tabletdb::real {

[[nodiscard]] Duration read_process_cpu_time();
[[nodiscard]] Duration read_thread_cpu_time();
[[nodiscard]] std::uint64_t read_resident_bytes();
[[nodiscard]] std::uint64_t count_open_descriptors();

}  // namespace tabletdb::real
