// Places the tablets of a restore so that they fit. They cannot move until they serve, and their sizes can
// differ by any factor, so the even placement of a new table is not enough. Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/selection.h"

namespace tabletdb::backup {

// The replicas of each tablet of each table of a manifest.
using RestorePlacement = std::vector<std::vector<std::vector<topology::ReplicaLocation>>>;

// The free bytes of one node.
struct NodeSpace {
  std::int64_t below_move_limit = 0;
  std::int64_t below_restore_limit = 0;
};

// Fails with `unavailable` if the node does not answer.
Task<Result<NodeSpace>> measure_node_space(BackupContext& context, NodeId node, std::stop_token stop);

// Returns the first of these that fits: the placement of a new table, if it leaves every node below the limit
// of moves; that of the cluster that was backed up; the largest tablets first, on the nodes with the most
// space. Fails with `disk_full` and the numbers if none does, and with `unavailable` if a node does not
// answer.
Task<Result<RestorePlacement>> place_restored_tablets(BackupContext& context, const BackupManifest& manifest,
                                                      RowSelection rows, std::stop_token stop);

}  // namespace tabletdb::backup
