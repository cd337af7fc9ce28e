// Limits the loss after an accepted rollback to what no disk has any more.
#pragma once

#include "server/shard.h"

namespace tabletdb::server {

// An empty file in the data directory, from the acceptance of a rollback until these steps have ended.
inline constexpr std::string_view rollback_marker_name = "rolled-back";

// Makes a repair of all data due for each tablet that has a replica on `node`. Waits for etcd until `stop`.
Task<Result<>> require_full_repairs(Shard& shard, NodeId node, std::stop_token stop);

// A rolled-back disk has replicas that moves and merges have replaced since, and their successors can be
// lost. From this call on, the rows of such an orphan are written to its table before it is deleted, unless
// the listed replicas have lost nothing. Without `is_rolled_back`, only a replica in
// TabletRecord::diverged_incarnations is an orphan. REQUIRES: on that shard, before its ReplicaService
// starts.
void begin_orphan_recovery(Shard& shard, bool is_rolled_back);
// Returns when the shard has no orphan left, and no replica that has yet to repeat a split. Discards the
// damaged blocks of the latter. REQUIRES: on that shard, whose view is current.
Task<Result<>> end_orphan_recovery(Shard& shard, std::stop_token stop);

}  // namespace tabletdb::server
