#include "tests/cluster_simulator/change_counter.h"

namespace tabletdb::simulator {

void ChangeCounter::add_view(const std::shared_ptr<const topology::Topology>& view, Counters& counters) {
  if (std::exchange(last_view_, view) == view) {
    return;
  }
  topology::TopologyUpdate update;
  for (const auto& [id, table] : view->get_tables()) {
    update.tables.push_back(table);
    update.tablets.append_range(view->list_tablets(id));
  }
  const topology::Topology previous = newest_;
  for (const topology::TabletPointer& tablet : newest_.apply(update).tablets) {
    const auto previous_tablet = previous.find_tablet(tablet->table, tablet->range.get_first_token());
    add_tablet(previous_tablet ? *previous_tablet : *tablet, *tablet, counters);
  }
}

void ChangeCounter::add_tablet(const topology::TabletRecord& previous, const topology::TabletRecord& tablet,
                               Counters& counters) {
  if (tablet.range.depth < previous.range.depth) {
    ++counters["committed.merges"];
  } else if (tablet.range.depth > previous.range.depth && tablet.range.index % 2 == 0) {
    ++counters["committed.splits"];
  }
  for (const topology::ReplicaLocation& replica : tablet.replicas) {
    if (!replica.is_voter()) {
      non_voters_.insert(replica.incarnation);
    } else if (voters_.insert(replica.incarnation).second && &previous != &tablet) {
      ++counters[non_voters_.contains(replica.incarnation) ? "committed.rebuilds" : "committed.moves"];
    }
  }
}

}  // namespace tabletdb::simulator
