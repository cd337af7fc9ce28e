#include "replica/tablet_records.h"

#include <algorithm>

namespace tabletdb::replica {

namespace {

using topology::TabletPointer;
using topology::TabletRecord;
using topology::Topology;

// False also if a token of `range` has no record.
template <typename Predicate>
bool is_true_for_range(const Topology& topology, TableId table, TabletRange range, Predicate is_satisfied) {
  for (Token token = range.get_first_token();;) {
    const TabletPointer tablet = topology.find_tablet(table, token);
    if (!tablet || !is_satisfied(*tablet)) {
      return false;
    }
    if (tablet->range.get_last_token() >= range.get_last_token()) {
      return true;
    }
    token = tablet->range.get_last_token() + 1;
  }
}

bool has_move(const TabletRecord& tablet, MoveId move) { return tablet.move && tablet.move->id == move; }

}  // namespace

MoveKey get_move_key(const TabletRecord& tablet) { return {tablet.move->id, tablet.table, tablet.range}; }

const topology::ReplicaLocation* find_move_source(const TabletRecord& tablet) {
  return tablet.move && tablet.move->slot < tablet.replicas.size() ? &tablet.replicas[tablet.move->slot]
                                                                   : nullptr;
}

bool has_vote(const TabletRecord& tablet, IncarnationId incarnation) {
  return std::ranges::contains(tablet.replicas, incarnation, &topology::ReplicaLocation::incarnation);
}

bool is_table_dropped(const Topology& topology, TableId table) {
  const auto found = topology.get_tables().find(table);
  return found != topology.get_tables().end() && found->second->state == topology::TableState::dropped;
}

bool is_move_pending(const Topology& topology, const MoveKey& move) {
  return !is_table_dropped(topology, move.table) &&
         !is_true_for_range(topology, move.table, move.range,
                            [&](const TabletRecord& tablet) { return !has_move(tablet, move.id); });
}

bool is_obsolete(const Topology& topology, const storage::ReplicaDescriptor& replica) {
  return is_table_dropped(topology, replica.table) ||
         is_true_for_range(topology, replica.table, replica.range, [&](const TabletRecord& tablet) {
           const bool is_destination =
               tablet.move && tablet.move->destination.incarnation == replica.incarnation;
           return tablet.version > replica.record_version && !is_destination &&
                  !has_vote(tablet, replica.incarnation);
         });
}

Task<Result<>> try_end_move(topology::Catalog& catalog, MoveKey move, MoveOutcome outcome,
                            std::stop_token stop) {
  const auto find_tablet = [&] {
    return catalog.get_view().get_snapshot()->find_tablet(move.table, move.range.get_first_token());
  };
  const TabletPointer tablet = find_tablet();
  if (tablet && has_move(*tablet, move.id)) {
    TabletRecord replacement = *tablet;
    if (outcome == MoveOutcome::committed) {
      replacement.replicas[tablet->move->slot] = tablet->move->destination;
    }
    replacement.move.reset();
    std::vector<topology::TabletChange> changes = {{*tablet, {std::move(replacement)}}};
    Result<> result = co_await catalog.change_tablets(std::move(changes), stop);
    if (result || result.error().code != ErrorCode::conflict) {
      co_return result;
    }
  }
  Result<> refreshed = co_await catalog.refresh_tablets(move.table, move.range, stop);
  if (refreshed && find_tablet() == tablet) {
    // The record is unchanged, so the conflict was with a drop of the table.
    refreshed = co_await catalog.refresh_schema(stop);
  }
  co_return make_error(ErrorCode::conflict, "the record of tablet {} of table {} has changed{}", move.range,
                       move.table, refreshed ? "" : ", and cannot be read: " + refreshed.error().message);
}

}  // namespace tabletdb::replica
