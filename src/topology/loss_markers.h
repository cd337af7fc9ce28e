// Lasting evidence in etcd that the replicas of a tablet may lack acknowledged writes.
#pragma once

#include "topology/metadata_keys.h"

namespace tabletdb::topology {

// Only format version 2 wrote these keys: by table and range, the last TabletRecord with an accepted loss.
// For an accepted rollback, the key ends in the node's id.
inline constexpr std::string_view accepted_loss_prefix = "tabletdb/losses/tablets/";

// The repair_time of a tablet from an accepted rollback until its next repair, which it makes overdue.
inline constexpr WallSeconds rolled_back_repair_time{1s};

// Ignores a loss outside the tablet's range. If there are too many, they get that whole range.
void add_accepted_loss(TabletRecord& tablet, AcceptedLoss loss);
void inherit_losses(TabletRecord& tablet, const TabletRecord& predecessor);
// A rollback marker names the node that holds a rolled-back replica, from the acceptance until the next
// repair.
void add_rollback_marker(TabletRecord& tablet, NodeId node);
void move_rollback_marker(TabletRecord& tablet, NodeId source, NodeId destination);
void clear_rollback_markers(TabletRecord& tablet);
[[nodiscard]] bool is_rolled_back(const TabletRecord& tablet, NodeId node);
// Makes a repair of all data due from the next version of the record on.
void require_full_repair(TabletRecord& tablet);

// The least fence of a voter that holds `range` as one replica and has not been rolled back.
[[nodiscard]] RecordVersion get_fence_bound(const TabletRecord& tablet, TabletRange range);

}  // namespace tabletdb::topology
