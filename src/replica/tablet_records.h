// What the records in a view say about a local replica or a move, and the two ways to end a move.
//
// A view can hold one child of a split next to the stale parent, so a statement about a range is true only if
// it holds for the newest record of every token in it.
#pragma once

#include "storage/tablet_replica.h"
#include "topology/catalog.h"

namespace tabletdb::replica {

// Names a move that the view has listed.
struct MoveKey {
  MoveId id;
  TableId table;
  TabletRange range;
};

// REQUIRES: tablet.move is set.
[[nodiscard]] MoveKey get_move_key(const topology::TabletRecord& tablet);
// Returns nullptr if the tablet is not moving.
[[nodiscard]] const topology::ReplicaLocation* find_move_source(const topology::TabletRecord& tablet);
[[nodiscard]] bool has_vote(const topology::TabletRecord& tablet, IncarnationId incarnation);
[[nodiscard]] bool is_table_dropped(const topology::Topology& topology, TableId table);

// False once the move has been committed or aborted, or its table dropped.
[[nodiscard]] bool is_move_pending(const topology::Topology& topology, const MoveKey& move);
// True if the replica's data may be deleted: its table is dropped, or strictly newer records cover its range
// and name it neither as a replica nor as a destination.
[[nodiscard]] bool is_obsolete(const topology::Topology& topology, const storage::ReplicaDescriptor& replica);

enum class MoveOutcome : std::uint8_t { committed, aborted };

// One compare-and-swap against the newest record in the view, so it keeps other changes to the record.
// Fails like Catalog::change_tablets; before it fails with `conflict` it tries to refresh the view.
Task<Result<>> try_end_move(topology::Catalog& catalog, MoveKey move, MoveOutcome outcome,
                            std::stop_token stop);

}  // namespace tabletdb::replica
