#pragma once

#include "base/latency_histogram.h"

namespace tabletdb {

// The iterations of an event loop that took min_duration or more, without their sleep.
struct StallStatistics {
  static constexpr Duration min_duration = 2048us;

  LatencyHistogram wall_times;
  LatencyHistogram cpu_times;  // Without the time in which the thread was blocked or had no CPU.
};

// What a real process consumes. Counters are since its start.
struct ProcessStatistics {
  Duration cpu_time{};
  std::uint64_t resident_bytes = 0;
  std::uint64_t descriptor_count = 0;
  std::vector<StallStatistics> stalls;  // Of each shard.
};

}  // namespace tabletdb
