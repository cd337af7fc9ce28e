#include "simulation/simulation.h"

#include <cstdlib>
#include <map>

#include "simulation/network.h"

namespace tabletdb::simulation {

namespace {

constexpr std::uint64_t max_steps_per_instant = 100'000'000;

LogLevel read_log_level() {
  const std::map<std::string_view, LogLevel> levels{{"debug", LogLevel::debug},
                                                    {"info", LogLevel::info},
                                                    {"warning", LogLevel::warning},
                                                    {"error", LogLevel::error}};
  const char* name = std::getenv("TABLETDB_LOG");
  return name != nullptr && levels.contains(name) ? levels.at(name) : LogLevel::off;
}

Task<> run_and_set_flag(Task<> task, bool& is_done) {
  co_await task;
  is_done = true;
}

}  // namespace

struct Simulation::World {
  explicit World(std::uint64_t seed_value) : seed(seed_value) {}

  std::uint64_t seed;
  Scheduler scheduler{seed};
  Random test_random{scheduler.get_random()()};
  Logger logger = Logger::create_synchronous(read_log_level(), &scheduler);
  SimulatedExecutor executor{scheduler};
  Network network{scheduler};
  std::map<std::string, SimulatedDisk> disks;
  std::vector<std::unique_ptr<SimulatedProcess>> processes;
};

Simulation::Simulation(std::uint64_t seed) : world_(std::make_unique<World>(seed)) {}

Simulation::~Simulation() {
  // Closing a socket can wake a task of any process, so all sockets close before any executor is destroyed.
  for (const auto& process : world_->processes) {
    process->kill();
  }
}

SimulatedDisk& Simulation::get_disk(const std::string& host) { return world_->disks[host]; }

SimulatedProcess& Simulation::start_process(const std::string& host, std::size_t shard_count) {
  return *world_->processes.emplace_back(std::make_unique<SimulatedProcess>(
      world_->scheduler, world_->network, get_disk(host), world_->logger, host, shard_count));
}

void Simulation::set_link_blocked(const std::string& source_host, const std::string& target_host,
                                  bool is_blocked) {
  world_->network.set_link_blocked(world_->network.get_link(source_host, target_host), is_blocked);
}

void Simulation::unblock_all_links() { world_->network.unblock_all_links(); }

void Simulation::set_link_delay(const std::string& source_host, const std::string& target_host,
                                Duration delay) {
  world_->network.get_link(source_host, target_host).max_extra_latency = delay;
}

void Simulation::set_propagation_delay(const std::string& source_host, const std::string& target_host,
                                       Duration delay) {
  world_->network.get_link(source_host, target_host).propagation_delay = delay;
}

void Simulation::set_link_bandwidth(const std::string& host, std::uint64_t bytes_per_second) {
  Interface& interface = world_->network.get_interface(host);
  interface.inbound.bytes_per_second = interface.outbound.bytes_per_second = bytes_per_second;
}

Duration Simulation::get_link_queue_delay(const std::string& host) {
  const Interface& interface = world_->network.get_interface(host);
  const TimePoint now = world_->network.get_time();
  return std::max({interface.inbound.idle_time, interface.outbound.idle_time, now}) - now;
}

std::uint64_t Simulation::get_sent_bytes(const std::string& source_host, const std::string& target_host) {
  return world_->network.get_link(source_host, target_host).sent_bytes;
}

void Simulation::reset_connections(const std::string& host) {
  for (const auto& process : world_->processes) {
    if (process->get_host() == host) {
      process->reset_connections();
    }
  }
}

void Simulation::set_step_duration(Duration duration) { world_->scheduler.set_step_duration(duration); }

Executor& Simulation::get_executor() { return world_->executor; }

Random& Simulation::get_random() { return world_->test_random; }

const Logger& Simulation::get_logger() const { return world_->logger; }

std::uint64_t Simulation::get_step_count() const { return world_->scheduler.get_step_count(); }

void Simulation::run_for(Duration duration) {
  const TimePoint deadline = world_->scheduler.get_time() + duration;
  while (run_step(deadline)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& is_satisfied, Duration timeout) {
  const TimePoint deadline = world_->scheduler.get_time() + timeout;
  while (!is_satisfied()) {
    if (!run_step(deadline)) {
      return is_satisfied();
    }
  }
  return true;
}

void Simulation::run_task(Executor& executor, Task<> task, Duration timeout) {
  bool is_done = false;
  spawn_detached({&executor}, run_and_set_flag(std::move(task), is_done));
  if (!run_until([&] { return is_done; }, timeout)) {
    abort_with_message(world_->scheduler.has_timers()
                           ? fmt::format("the task did not end within the timeout of {} ms", timeout / 1ms)
                           : "deadlock: the task has not ended, no task is runnable and no timer is set");
  }
}

bool Simulation::run_step(TimePoint deadline) {
  if (world_->scheduler.get_instant_step_count() > max_steps_per_instant) {
    abort_with_message(fmt::format("livelock: time did not advance in {} steps", max_steps_per_instant));
  }
  return world_->scheduler.run_step(deadline);
}

void Simulation::abort_with_message(std::string_view message) const {
  fmt::println(stderr, "simulation with seed {} failed at step {}: {}", world_->seed, get_step_count(),
               message);
  std::fflush(stdout);
  std::abort();
}

}  // namespace tabletdb::simulation
