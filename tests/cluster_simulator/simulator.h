// Runs one seed: a random cluster under a random workload, operations and faults, with a check of every
// promise. See docs/testing/simulator.md.
#pragma once

#include <set>

#include "tests/cluster_simulator/history.h"

namespace tabletdb::simulator {

using Counters = std::map<std::string, std::uint64_t>;

struct SeedReport {
  std::string configuration;
  std::optional<Violation> violation;  // The first.
  Counters counters;                   // Of requests, actions and coverage marks.
  std::uint64_t digest = 0;            // Of every response, its time, and the number of steps.
};

// The names of all operations and faults.
[[nodiscard]] std::set<std::string> list_action_names();

// Without `disabled_actions` a seed draws the same configuration, but its schedule differs.
// With `is_upgrade` the cluster starts at the previous format version; see rolling_upgrade.h.
// `has_transactions` adds the requests of transaction_workload.h. REQUIRES: not both.
[[nodiscard]] SeedReport run_seed(std::uint64_t seed, const std::set<std::string>& disabled_actions = {},
                                  bool is_upgrade = false, bool has_transactions = false);

}  // namespace tabletdb::simulator
