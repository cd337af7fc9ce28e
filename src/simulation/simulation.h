// A single-threaded, seeded world of machines with simulated clocks, disks and network, on which the
// production code runs unchanged. Time advances only when no task is runnable. One seed gives one history.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace tabletdb::simulation {

// The durable state of a machine; outlives its processes. Space is counted by inode in 4 KiB blocks,
// including files that are unlinked but open.
class SimulatedDisk {
 public:
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] bool has_file(const std::string& path) const;
  // Full paths of all files below `directory`, sorted.
  [[nodiscard]] std::vector<std::string> list_files(const std::string& directory) const;
  void set_capacity(std::uint64_t capacity_bytes);
  void flip_bit(const std::string& path, std::uint64_t offset);
  // Called before each operation ("open", "read", "write", "sync", "remove", "rename", "link",
  // "sync_directory"); an error fails that operation.
  void set_fault_hook(std::function<Result<>(std::string_view operation, const std::string& path)> hook);
};

// One run of a program on a machine. The Simulation owns it.
class SimulatedProcess {
 public:
  // Sync points are enabled.
  [[nodiscard]] std::vector<Runtime*> get_runtimes();
  [[nodiscard]] Runtime& get_runtime(std::size_t shard_index = 0);

  // A power loss: the disk keeps a random subset of the unsynced 512-byte sectors and directory changes,
  // connections break, and every later file or network operation of this process fails. Its tasks keep
  // running in that isolation, so that the test can close() the old objects without any effect on the world.
  void crash();
  [[nodiscard]] bool has_crashed() const;
  // SIGSTOP and SIGCONT.
  void set_paused(bool is_paused);
  void set_wall_clock_offset(Duration offset);
};

class Simulation {
 public:
  // The environment variable TABLETDB_LOG (debug, info, warning) turns on logging.
  explicit Simulation(std::uint64_t seed);
  ~Simulation();

  // Creates the disk, with 1 TiB, on first use.
  SimulatedDisk& get_disk(const std::string& host);
  // `host` is the IP address of the machine, and selects its disk.
  SimulatedProcess& start_process(const std::string& host, std::size_t shard_count = 1);

  // One direction. Bytes are delayed until the link is unblocked, as TCP retransmission would delay them.
  void set_link_blocked(const std::string& source_host, const std::string& target_host, bool is_blocked);
  void unblock_all_links();
  void reset_connections(const std::string& host);

  // The executor of the test itself, which belongs to no machine.
  [[nodiscard]] Executor& get_executor();
  [[nodiscard]] Random& get_random();

  // Runs the world until the task that `function()` returns, started on `executor`, has ended. Aborts with a
  // message if that takes more than `timeout` of simulated time, or on a deadlock.
  template <typename Function>
  auto run(Executor& executor, Function function, Duration timeout = 1h)
      -> std::invoke_result_t<Function&>::Value;
  void run_for(Duration duration);
  // Returns false if `is_satisfied()`, checked after each step, is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_satisfied, Duration timeout = 60s);
};

}  // namespace tabletdb::simulation
