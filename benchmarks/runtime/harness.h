// Runs benchmark iterations as tasks on a real machine.
#pragma once

#include <benchmark/benchmark.h>

#include "runtime/real_machine.h"
#include "runtime/task_group.h"

namespace tabletdb::test {

inline std::unique_ptr<RealMachine> create_benchmark_machine(std::size_t shard_count) {
  return RealMachine::create({shard_count}, Logger::create_synchronous(LogLevel::error)).value();
}

// One iteration is one `co_await operation()`, with `concurrency` of them in flight on shard 0. The CPU
// column is for all threads of the process, if the benchmark sets MeasureProcessCPUTime().
template <typename Operation>
void run_operations(benchmark::State& state, RealMachine& machine, int concurrency, Operation operation) {
  while (state.KeepRunningBatch(state.max_iterations)) {
    machine.run_blocking(0, [&]() -> Task<> {
      benchmark::IterationCount remaining_count = state.max_iterations;
      TaskGroup workers(co_await get_task_context());
      for (int index = 0; index < concurrency; ++index) {
        workers.spawn([&]() -> Task<> {
          while (remaining_count-- > 0) {
            co_await operation();
          }
        });
      }
      co_await workers.join();
    });
  }
}

}  // namespace tabletdb::test
