#include <set>

#include <gmock/gmock.h>

#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"

namespace tabletdb::simulation {
namespace {

Task<> exchange_data(Runtime& runtime, Runtime& other_shard, std::string name, std::string& history) {
  const auto listener = runtime.transport.listen({"0.0.0.0", 0}).value();
  const auto client =
      (co_await runtime.transport.connect(listener->get_local_endpoint(), no_deadline, {})).value();
  const auto server = (co_await listener->accept()).value();
  for (int round = 0; round < 20; ++round) {
    EXPECT_TRUE(co_await write_file_atomically(runtime.file_system, "/" + name, name));
    EXPECT_TRUE(co_await client->write(name));
    std::array<char, 64> buffer{};
    const std::size_t size = (co_await server->read_some(buffer)).value();
    co_await run_on(other_shard.executor, [&]() -> Task<> {
      co_await maybe_yield();
      history += fmt::format("{} {} {} {};", name, size, other_shard.random(),
                             other_shard.executor.get_time().time_since_epoch().count());
    });
  }
}

std::string record_history(std::uint64_t seed) {
  Simulation simulation(seed);
  std::string history;
  for (const std::string host : {"10.0.0.1", "10.0.0.2", "10.0.0.3"}) {
    SimulatedProcess& process = simulation.start_process(host, 2);
    spawn_detached({&process.get_runtime().executor},
                   exchange_data(process.get_runtime(0), process.get_runtime(1), host, history));
  }
  simulation.run_for(10s);
  return history;
}

TEST(SchedulerTest, SeedDeterminesHistory) {
  const std::string history = record_history(1);
  EXPECT_EQ(std::ranges::count(history, ';'), 60);
  EXPECT_EQ(record_history(1), history);
  EXPECT_NE(record_history(2), history);
}

TEST(SchedulerTest, InterleavesShardsAndKeepsFifoOrderWithinEach) {
  std::set<std::string> orders;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Simulation simulation(seed);
    SimulatedProcess& process = simulation.start_process("10.0.0.1", 2);
    std::string order;
    const auto append = [&](char name) -> Task<> {
      order += name;
      co_return;
    };
    spawn_detached({&process.get_runtime(0).executor}, append('a'));
    spawn_detached({&process.get_runtime(0).executor}, append('b'));
    process.get_runtime(1).executor.post([&] { order += 'x'; });
    process.get_runtime(1).executor.post([&] { order += 'y'; });
    simulation.run_for(0s);
    orders.insert(order);
  }
  EXPECT_THAT(orders, testing::ElementsAre("abxy", "axby", "axyb", "xaby", "xayb", "xyab"));
}

TEST(SchedulerTest, PauseDefersTimersAndKeepsThemCancellable) {
  Simulation simulation(1);
  SimulatedProcess& process = simulation.start_process("10.0.0.1");
  Executor& executor = process.get_runtime().executor;
  const TimePoint start_time = executor.get_time();
  std::vector<Duration> fire_times;
  const auto record_time = [&] { fire_times.push_back(executor.get_time() - start_time); };
  executor.add_timer(start_time + 1s, record_time);
  const TimerId cancelled_timer = executor.add_timer(start_time + 2s, record_time);
  executor.add_timer(start_time + 7s, record_time);

  process.set_paused(true);
  simulation.run_for(5s);
  executor.cancel_timer(cancelled_timer);
  process.set_paused(false);
  simulation.run_for(5s);
  EXPECT_THAT(fire_times, testing::ElementsAre(5s, 7s));
}

TEST(SchedulerTest, WallClockOffsetAffectsOneProcess) {
  Simulation simulation(1);
  SimulatedProcess& process = simulation.start_process("10.0.0.1");
  process.set_wall_clock_offset(-3s);
  EXPECT_EQ(simulation.get_executor().get_wall_time() - process.get_runtime().executor.get_wall_time(), 3s);
}

TEST(SchedulerTest, RunUntilReturnsFalseAtTimeout) {
  Simulation simulation(1);
  const TimePoint start_time = simulation.get_executor().get_time();
  EXPECT_FALSE(simulation.run_until([] { return false; }, 3s));
  EXPECT_EQ(simulation.get_executor().get_time() - start_time, 3s);
}

TEST(SchedulerDeathTest, ReportsDeadlockAndTimeoutWithSeed) {
  Simulation simulation(42);
  Executor& executor = simulation.get_executor();
  EXPECT_DEATH(simulation.run(executor, [] { return sleep_until(no_deadline); }), "seed 42.*deadlock");
  EXPECT_DEATH(simulation.run(executor, [] { return sleep_for(2s); }, 1s), "timeout of 1000 ms");
}

}  // namespace
}  // namespace tabletdb::simulation
