#include "replica/tablet_records.h"

#include <algorithm>

#include "topology/loss_markers.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;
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

bool has_move(const TabletRecord& tablet, const MoveKey& move) {
  return tablet.move && tablet.move->id == move.id &&
         tablet.move->destination.incarnation == move.destination;
}

// Always fails with `conflict`.
Task<Result<>> refresh_after_conflict(topology::Catalog& catalog, TableId table, TabletRange range,
                                      TabletPointer expected, std::stop_token stop) {
  Result<> refreshed = co_await catalog.refresh_tablets(table, range, stop);
  if (refreshed &&
      catalog.get_view().get_snapshot()->find_tablet(table, range.get_first_token()) == expected) {
    // The record is unchanged, so the conflict was with a drop of the table or a change of a node.
    refreshed = co_await catalog.refresh_schema(stop);
  }
  co_return make_refusal(ErrorCode::conflict, "the record of tablet {} of table {} has changed{}", range,
                         table, refreshed ? "" : ", and cannot be read: " + refreshed.error().message);
}

}  // namespace

MoveKey get_move_key(const TabletRecord& tablet) {
  return {tablet.move->id, tablet.table, tablet.range, tablet.move->destination.incarnation};
}

const topology::ReplicaLocation* find_move_source(const TabletRecord& tablet) {
  return tablet.move && tablet.move->slot < tablet.replicas.size() ? &tablet.replicas[tablet.move->slot]
                                                                   : nullptr;
}

const ReplicaLocation* find_location(const TabletRecord& tablet, IncarnationId incarnation) {
  const auto found = std::ranges::find(tablet.replicas, incarnation, &ReplicaLocation::incarnation);
  return found == tablet.replicas.end() ? nullptr : &*found;
}

// The half matters: after a split and a move away and back, a shard can still have an earlier upper half with
// the incarnation of the lower one.
const ReplicaLocation* find_location(const TabletRecord& tablet, const storage::ReplicaDescriptor& replica) {
  const auto found = std::ranges::find_if(tablet.replicas, [&](const ReplicaLocation& location) {
    const IncarnationId upper = location.merged_incarnation.value_or(location.incarnation);
    return (location.incarnation == replica.incarnation &&
            replica.range.overlaps(tablet.range.get_child(0))) ||
           (upper == replica.incarnation && replica.range.overlaps(tablet.range.get_child(1)));
  });
  return found == tablet.replicas.end() ? nullptr : &*found;
}

bool is_dropped_by(const TabletRecord& tablet, const storage::ReplicaDescriptor& replica) {
  const bool is_destination = tablet.move && tablet.move->destination.incarnation == replica.incarnation;
  return tablet.version > replica.record_version && !is_destination &&
         find_location(tablet, replica) == nullptr;
}

bool is_node_removed(const Topology& topology, NodeId node) {
  const topology::NodeRecord* record = topology.find_node(node);
  return record != nullptr && record->is_removed();
}

bool is_table_dropped(const Topology& topology, TableId table) {
  const auto found = topology.get_tables().find(table);
  return found != topology.get_tables().end() && found->second->state == topology::TableState::dropped;
}

bool is_move_pending(const Topology& topology, const MoveKey& move) {
  return !is_table_dropped(topology, move.table) &&
         !is_true_for_range(topology, move.table, move.range,
                            [&](const TabletRecord& tablet) { return !has_move(tablet, move); });
}

bool is_obsolete(const Topology& topology, const storage::ReplicaDescriptor& replica) {
  return is_table_dropped(topology, replica.table) ||
         is_true_for_range(topology, replica.table, replica.range,
                           [&](const TabletRecord& tablet) { return is_dropped_by(tablet, replica); });
}

std::optional<topology::RecordVersion> find_child_version(const Topology& topology,
                                                          const storage::ReplicaDescriptor& parent) {
  auto version = std::numeric_limits<topology::RecordVersion>::max();
  const bool has_split =
      is_true_for_range(topology, parent.table, parent.range, [&](const TabletRecord& tablet) {
        // A higher version would hide from an orphan the losses that were accepted since its last write.
        version = std::min(version, is_dropped_by(tablet, parent) ? parent.record_version : tablet.version);
        return tablet.range.depth > parent.range.depth;
      });
  return has_split ? std::optional(version) : std::nullopt;
}

Task<Result<>> try_replace_tablet(topology::Catalog& catalog, TabletPointer expected,
                                  TabletRecord replacement, std::stop_token stop) {
  std::vector<topology::TabletChange> changes = {{*expected, {std::move(replacement)}}};
  Result<> result = co_await catalog.change_tablets(std::move(changes), stop);
  if (result || result.error().code != ErrorCode::conflict) {
    co_return result;
  }
  co_return co_await refresh_after_conflict(catalog, expected->table, expected->range, expected, stop);
}

Task<Result<>> try_end_move(ReplicaContext shard, MoveKey move, MoveOutcome outcome, std::stop_token stop) {
  topology::Catalog& catalog = shard.catalog;
  const TabletPointer tablet =
      catalog.get_view().get_snapshot()->find_tablet(move.table, move.range.get_first_token());
  if (!tablet || !has_move(*tablet, move)) {
    co_return co_await refresh_after_conflict(catalog, move.table, move.range, tablet, stop);
  }
  TabletRecord replacement = *tablet;
  if (outcome == MoveOutcome::committed) {
    topology::move_rollback_marker(replacement, tablet->replicas[tablet->move->slot].node,
                                   tablet->move->destination.node);
    replacement.replicas[tablet->move->slot] = tablet->move->destination;
  }
  if (outcome == MoveOutcome::restarted) {
    replacement.move->destination.incarnation = IncarnationId::generate(shard.runtime.random);
  } else {
    replacement.move.reset();
  }
  co_return co_await try_replace_tablet(catalog, tablet, std::move(replacement), stop);
}

}  // namespace tabletdb::replica
