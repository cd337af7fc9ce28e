// A link or a device that serves bytes in the order of their arrival, at a fixed rate.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tabletdb::simulation {

struct BandwidthQueue {
  std::uint64_t bytes_per_second = 0;  // 0 means unlimited.
  TimePoint idle_time;                 // When the queued bytes have been served.

  // Returns the time at which the bytes have been served.
  TimePoint add_bytes(std::uint64_t byte_count, TimePoint now) {
    if (bytes_per_second == 0) {
      return now;
    }
    idle_time = std::max(idle_time, now) + Duration(Duration(1s).count() * byte_count / bytes_per_second);
    return idle_time;
  }
};

}  // namespace tabletdb::simulation
