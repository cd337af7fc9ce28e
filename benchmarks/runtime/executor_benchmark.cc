// The cost of coroutines, posts, timers and simulator steps.
#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "benchmarks/runtime/harness.h"
#include "runtime/run_on.h"
#include "runtime/scoped_timer.h"
#include "simulation/simulation.h"

namespace tabletdb::test {
namespace {

namespace asio = boost::asio;

template <typename Coroutine>
[[gnu::noinline]] Coroutine do_nothing() {
  co_return;
}

template <typename Operation>
void measure_task(benchmark::State& state, int concurrency, Operation operation) {
  const auto machine = create_benchmark_machine(2);
  const std::vector<Runtime*> runtimes = machine->get_runtimes();
  run_operations(state, *machine, concurrency,
                 [&] { return operation(runtimes[0]->executor, runtimes[1]->executor); });
}

template <typename Operation>
void measure_asio(benchmark::State& state, Operation operation) {
  asio::io_context context(1);
  const auto run_loop = [&]() -> asio::awaitable<void> {
    while (state.KeepRunning()) {
      co_await operation(context);
    }
  };
  asio::co_spawn(context, run_loop, asio::detached);
  context.run();
}

Task<> spawn_and_join(Executor& executor, Executor& /*other*/) {
  spawn_detached({&executor}, do_nothing<Task<>>());
  co_await yield();
}

Task<> cancel_timer(Executor& executor, Executor& /*other*/) {
  const ScopedTimer timer(executor, executor.get_deadline(5s), [] {});
  co_await yield();
}

Task<> call_other_shard(Executor& /*executor*/, Executor& other) { return run_on(other, do_nothing<Task<>>); }

// clang-format off
BENCHMARK_CAPTURE(measure_task, nested_await, 1, [](auto&, auto&) { return do_nothing<Task<>>(); })->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_task, yield, 1, [](auto&, auto&) { return yield(); })->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_task, spawn_and_join, 1, spawn_and_join)->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_task, timer_and_yield, 1000, cancel_timer)->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_task, run_on_1, 1, call_other_shard)->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_task, run_on_256, 256, call_other_shard)->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(measure_asio, nested_await, [](auto&) { return do_nothing<asio::awaitable<void>>(); });
BENCHMARK_CAPTURE(measure_asio, yield, [](auto& context) { return asio::post(context, asio::use_awaitable); });
BENCHMARK_CAPTURE(measure_asio, spawn_and_join, [](auto& context) {
  return asio::co_spawn(context, do_nothing<asio::awaitable<void>>(), asio::use_awaitable);
});
// clang-format on

// 16 shards each run 16 tasks that sleep, so every other step is a timer.
void measure_simulator_step(benchmark::State& state) {
  simulation::Simulation simulation(1);
  bool is_stopping = false;
  const auto sleep_repeatedly = [&](Runtime& runtime) -> Task<> {
    while (!is_stopping) {
      co_await sleep_for(Duration(runtime.random() % 1'000'000));
    }
  };
  for (Runtime* runtime : simulation.start_process("10.0.0.1", 16).get_runtimes()) {
    for (int index = 0; index < 16; ++index) {
      spawn_detached({&runtime->executor}, sleep_repeatedly(*runtime));
    }
  }
  std::ignore = simulation.run_until([&] { return !state.KeepRunning(); }, 1000h);
  is_stopping = true;
  simulation.run_for(1s);
}
BENCHMARK(measure_simulator_step);

}  // namespace
}  // namespace tabletdb::test
