// Machines of two shards that are either real or simulated, so that one test checks both against a contract.
#pragma once

#include <gtest/gtest.h>

#include "runtime/real_machine.h"
#include "simulation/simulation.h"

namespace tabletdb::test {

enum class EnvironmentKind : std::uint8_t { simulated, real };

inline void PrintTo(EnvironmentKind kind, std::ostream* output) {
  *output << (kind == EnvironmentKind::real ? "real" : "simulated");
}

inline std::unique_ptr<RealMachine> create_real_machine(std::size_t shard_count) {
  return RealMachine::create({.shard_count = shard_count}, Logger::create_synchronous(LogLevel::error))
      .value();
}

// Its tests run on shard 0 of machine 0.
class EnvironmentTest : public testing::TestWithParam<EnvironmentKind> {
 protected:
  static constexpr std::size_t shard_count = 2;
  static constexpr std::string_view host = "127.0.0.1";

  EnvironmentTest() : runtimes(add_machine()), runtime(*runtimes[0]) {}

  // Returns the runtimes of its shards.
  std::vector<Runtime*> add_machine() {
    if (GetParam() == EnvironmentKind::simulated) {
      return simulation_.start_process(std::string(host), shard_count).get_runtimes();
    }
    return machines_.emplace_back(create_real_machine(shard_count))->get_runtimes();
  }

  void run(const std::function<Task<>()>& function) {
    if (GetParam() == EnvironmentKind::simulated) {
      simulation_.run(runtime.executor, function);
    } else {
      machines_[0]->run_blocking(0, function);
    }
  }

 private:
  simulation::Simulation simulation_{1};
  std::vector<std::unique_ptr<RealMachine>> machines_;

 protected:
  std::vector<Runtime*> runtimes;
  Runtime& runtime;
};

#define INSTANTIATE_FOR_ALL_ENVIRONMENTS(suite)                                                            \
  INSTANTIATE_TEST_SUITE_P(, suite,                                                                        \
                           testing::Values(test::EnvironmentKind::simulated, test::EnvironmentKind::real), \
                           testing::PrintToStringParamName())

}  // namespace tabletdb::test
