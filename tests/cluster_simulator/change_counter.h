// Counts the committed moves, splits, merges and rebuilds from successive views of the records. Changes that
// follow each other between two views count as one.
#pragma once

#include "tests/cluster_simulator/simulator.h"
#include "topology/topology.h"

namespace tabletdb::simulator {

class ChangeCounter {
 public:
  // `view` can be older than an earlier one.
  void add_view(const std::shared_ptr<const topology::Topology>& view, Counters& counters);

 private:
  void add_tablet(const topology::TabletRecord& previous, const topology::TabletRecord& tablet,
                  Counters& counters);

  std::shared_ptr<const topology::Topology> last_view_;
  topology::Topology newest_;
  std::set<IncarnationId> voters_;
  std::set<IncarnationId> non_voters_;
};

}  // namespace tabletdb::simulator
