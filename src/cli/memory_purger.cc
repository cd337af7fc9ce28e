#include "cli/memory_purger.h"

#include <mimalloc.h>

#include "runtime/real/process_usage.h"

namespace tabletdb::cli {

#ifdef TABLETDB_USE_MIMALLOC

namespace {

constexpr std::chrono::milliseconds min_poll_interval{10};
constexpr std::chrono::milliseconds max_poll_interval{100};

}  // namespace

std::jthread start_memory_purger(std::uint64_t limit_bytes) {
  return std::jthread([limit_bytes](const std::stop_token& stop) {
    const long default_delay_ms = mi_option_get(mi_option_purge_delay);
    while (!stop.stop_requested()) {
      const std::uint64_t resident_bytes = real::read_resident_bytes();
      if (resident_bytes > limit_bytes / 4 * 3) {
        mi_collect(true);
        mi_option_set(mi_option_purge_delay, 0);
      } else if (resident_bytes < limit_bytes / 8 * 5) {
        mi_option_set(mi_option_purge_delay, default_delay_ms);
      }
      std::this_thread::sleep_for(resident_bytes < limit_bytes / 2 ? max_poll_interval : min_poll_interval);
    }
  });
}

#else

// A sanitizer has its own allocator.
std::jthread start_memory_purger(std::uint64_t /*limit_bytes*/) { return {}; }

#endif

}  // namespace tabletdb::cli
