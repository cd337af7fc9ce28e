#include "cli/resource_limits.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

#include <sched.h>

namespace tabletdb::cli {

namespace {

// A missing file, "max" and -1 all mean that there is no limit.
void apply_cgroup_limits(const std::filesystem::path& directory, ResourceLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::uint64_t bytes = 0; std::ifstream(directory / name) >> bytes) {
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
    }
  }
  std::int64_t quota = 0;
  std::int64_t period = 0;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
  std::ifstream(directory / "cpu.cfs_period_us") >> period;
  std::ifstream(directory / "cpu.max") >> quota >> period;
  if (quota > 0 && period > 0) {
    limits.cpu_count = std::clamp<std::size_t>(quota / period, 1, limits.cpu_count);
  }
}

}  // namespace

ResourceLimits read_resource_limits() {
  ResourceLimits limits;
  if (cpu_set_t cpus; sched_getaffinity(0, sizeof cpus, &cpus) == 0) {
    limits.cpu_count = CPU_COUNT(&cpus);
  }
  // Each line is ID:CONTROLLERS:PATH, without controllers in version 2. The limits of ancestors apply too.
  std::ifstream input("/proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(input, id, ':') && std::getline(input, controllers, ':') && std::getline(input, path);) {
    std::filesystem::path directory = "/sys/fs/cgroup/" + controllers;
    apply_cgroup_limits(directory, limits);
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      apply_cgroup_limits(directory /= name, limits);
    }
  }
  return limits;
}

}  // namespace tabletdb::cli
