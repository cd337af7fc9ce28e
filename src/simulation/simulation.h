// A single-threaded, seeded world of machines with simulated clocks, disks and network, on which the
// production code runs unchanged. By default tasks take no time. One seed gives one history.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_process.h"

namespace tabletdb::simulation {

class Simulation {
 public:
  // The environment variable TABLETDB_LOG (debug, info, warning, error) turns on logging.
  explicit Simulation(std::uint64_t seed);
  ~Simulation();

  // Creates the disk, with 1 TiB, on first use. Any name that is not a host's gives a disk that processes
  // can share through SimulatedProcess::mount_disk().
  SimulatedDisk& get_disk(const std::string& host);
  // `host` is the IP address of the machine, and selects its disk.
  SimulatedProcess& start_process(const std::string& host, std::size_t shard_count = 1);

  // One direction. Bytes are delayed until the link is unblocked, as TCP retransmission would delay them.
  void set_link_blocked(const std::string& source_host, const std::string& target_host, bool is_blocked);
  void unblock_all_links();
  // One direction. Each transmission is delayed by a further random time below `delay`.
  void set_link_delay(const std::string& source_host, const std::string& target_host, Duration delay);
  // One direction. Each transmission is delayed by exactly `delay`.
  void set_propagation_delay(const std::string& source_host, const std::string& target_host, Duration delay);
  // Of the host's interface, in each direction. 0, the default, means unlimited.
  void set_link_bandwidth(const std::string& host, std::uint64_t bytes_per_second);
  // How long a byte that is sent now waits at the host's interface, in the direction with the longer queue.
  [[nodiscard]] Duration get_link_queue_delay(const std::string& host);
  [[nodiscard]] std::uint64_t get_sent_bytes(const std::string& source_host, const std::string& target_host);
  void reset_connections(const std::string& host);

  // With a positive duration, all machines share one core, which each task, callback and timer occupies for
  // that long.
  void set_step_duration(Duration duration);

  // The executor of the test itself, which belongs to no machine.
  [[nodiscard]] Executor& get_executor();
  [[nodiscard]] Random& get_random();
  [[nodiscard]] const Logger& get_logger() const;
  [[nodiscard]] std::uint64_t get_step_count() const;

  // Runs the world until the task that `function()` returns, started on `executor`, has ended. Aborts with a
  // message if that takes more than `timeout` of simulated time, or on a deadlock.
  template <typename Function>
  auto run(Executor& executor, Function function, Duration timeout = 1h)
      -> std::invoke_result_t<Function&>::Value {
    detail::TaskResult<typename std::invoke_result_t<Function&>::Value> result;
    run_task(executor, detail::store_result(function, result), timeout);
    return result.take_value();
  }
  void run_for(Duration duration);
  // Returns false if `is_satisfied()`, checked after each step, is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_satisfied, Duration timeout = 60s);

 private:
  struct World;

  void run_task(Executor& executor, Task<> task, Duration timeout);
  bool run_step(TimePoint deadline);
  [[noreturn]] void abort_with_message(std::string_view message) const;

  std::unique_ptr<World> world_;
};

}  // namespace tabletdb::simulation
