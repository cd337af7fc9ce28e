// Topology::list_tablets() for a task that must not stall its shard.
#pragma once

#include "runtime/task.h"
#include "topology/topology.h"

namespace tabletdb::topology {

// All tablets of `table`. A parent that only some known children cover can be listed more than once.
// REQUIRES: `topology` outlives the task.
inline Task<std::vector<TabletPointer>> list_tablets_in_steps(const Topology& topology, TableId table) {
  constexpr std::uint8_t step_depth = 4;
  std::vector<TabletPointer> tablets;
  for (TabletRange range{step_depth, 0}; range.index < 1U << step_depth; ++range.index) {
    for (TabletPointer& tablet : topology.list_tablets(table, range)) {
      if (tablets.empty() || tablets.back() != tablet) {
        tablets.push_back(std::move(tablet));
      }
    }
    co_await maybe_yield();
  }
  co_return tablets;
}

}  // namespace tabletdb::topology
