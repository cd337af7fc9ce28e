// Decides whether the stored segments have every acknowledged write of an interval. Each replica archives
// what it applies, so a write is missing only if all nodes of its quorum have a hole at about the same time.
// Pure functions.
#pragma once

#include "archive/archive_messages.h"
#include "topology/topology.h"

namespace tabletdb::archive {

struct NodeReport {
  std::vector<ShardReport> shards;
  bool is_silent = false;  // A shard has not answered.
  bool is_final = false;   // What the shards have not reported yet will not be waited for.
};

using NodeReports = std::map<NodeId, NodeReport>;

// A time at which the leader knew all changes of the schema and of the nodes. Checkpoints end at such times.
struct Boundary {
  WallTime time;
  backup::QuorumPlacement placement;
  std::set<NodeId> removed_nodes;
  topology::PrimaryHorizons purge_horizons;
};

struct Coverage {
  std::set<NodeId> hole_nodes;     // They lack writes of the interval for good.
  std::set<NodeId> pending_nodes;  // They have not reported up to its end.
  // The first two and the nodes with a recent hole can be a quorum.
  bool may_have_gap = false;
  // The same without `pending_nodes`. Empty if there is no gap for sure.
  std::set<NodeId> gap_nodes;
};

Task<backup::QuorumPlacement> compute_placement(std::shared_ptr<const topology::Topology> topology);
Task<topology::PrimaryHorizons> collect_purge_horizons(std::shared_ptr<const topology::Topology> topology);

// True if `nodes` may acknowledge some write on their own.
[[nodiscard]] bool can_be_quorum(const std::set<NodeId>& nodes, const backup::QuorumPlacement& placement,
                                 const topology::Topology& topology);

// By the key of a segment, the newest interval in which the checkpoints list it.
using ListedIntervals = std::map<std::string, TimeInterval>;

// Adds the segments of a stored checkpoint, and forgets old ones.
void add_listed_segments(ListedIntervals& listed_intervals, const backup::Checkpoint& checkpoint);
// Removes the holes of the nodes that were left out, and have since reported no write that the checkpoints
// lack.
void withdraw_empty_holes(backup::Checkpoint& checkpoint, const NodeReports& reports,
                          const ListedIntervals& listed_intervals);

// Of the interval from the end of `previous` to `boundary`.
[[nodiscard]] Coverage compute_coverage(const backup::Checkpoint& previous, const Boundary& boundary,
                                        const NodeReports& reports, const topology::Topology& topology);

}  // namespace tabletdb::archive
