// What the records in a view say about a local replica or a move, and the changes that a replica makes.
//
// A view can hold one child of a split next to the stale parent, so a statement about a range is true only if
// it holds for the newest record of every token in it.
#pragma once

#include "replica/replica_context.h"

namespace tabletdb::replica {

// Names a move that the view has listed.
struct MoveKey {
  MoveId id;
  TableId table;
  TabletRange range;
  IncarnationId destination;
};

// REQUIRES: tablet.move is set.
[[nodiscard]] MoveKey get_move_key(const topology::TabletRecord& tablet);
// Returns nullptr if the tablet is not moving.
[[nodiscard]] const topology::ReplicaLocation* find_move_source(const topology::TabletRecord& tablet);
// In any role. Returns nullptr if no slot has `incarnation`.
[[nodiscard]] const topology::ReplicaLocation* find_location(const topology::TabletRecord& tablet,
                                                             IncarnationId incarnation);
// The slot that `replica` holds, which after a merge can be as either half. Returns nullptr if there is none.
[[nodiscard]] const topology::ReplicaLocation* find_location(const topology::TabletRecord& tablet,
                                                             const storage::ReplicaDescriptor& replica);
// True if `tablet` is strictly newer than `replica`, and names it neither in a slot nor as a destination.
[[nodiscard]] bool is_dropped_by(const topology::TabletRecord& tablet,
                                 const storage::ReplicaDescriptor& replica);
[[nodiscard]] bool is_node_removed(const topology::Topology& topology, NodeId node);
[[nodiscard]] bool is_table_dropped(const topology::Topology& topology, TableId table);

// False once the move has been committed, aborted or restarted, or its table dropped.
[[nodiscard]] bool is_move_pending(const topology::Topology& topology, const MoveKey& move);
// True if the replica's data may be deleted: its table is dropped, or strictly newer records cover its range
// and name it neither as a replica nor as a destination.
[[nodiscard]] bool is_obsolete(const topology::Topology& topology, const storage::ReplicaDescriptor& replica);

// The record_version of the children of `parent`: no record from before the split is newer, and every record
// that drops a child is. Returns nothing until the view has the records of both halves.
[[nodiscard]] std::optional<topology::RecordVersion> find_child_version(
    const topology::Topology& topology, const storage::ReplicaDescriptor& parent);

// One compare-and-swap against `expected`. Fails like Catalog::change_tablets; before it fails with
// `conflict` it tries to refresh the view.
Task<Result<>> try_replace_tablet(topology::Catalog& catalog, topology::TabletPointer expected,
                                  topology::TabletRecord replacement, std::stop_token stop);

enum class MoveOutcome : std::uint8_t {
  committed,
  aborted,
  restarted,  // The move goes on to a new incarnation on the same shard, which reuses the received files.
};

// try_replace_tablet() against the newest record in the view, so it keeps other changes to the record.
Task<Result<>> try_end_move(ReplicaContext shard, MoveKey move, MoveOutcome outcome, std::stop_token stop);

}  // namespace tabletdb::replica
