// The CPUs and the memory that this process may use, by its affinity mask and its cgroups of version 1 or 2.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tabletdb::cli {

struct ResourceLimits {
  std::size_t cpu_count = 1;
  std::uint64_t memory_bytes = UINT64_MAX;
};

// A fraction of a CPU is rounded down, since throttling
// would stall every shard.
[[nodiscard]] ResourceLimits read_resource_limits();

}  // namespace tabletdb::cli
