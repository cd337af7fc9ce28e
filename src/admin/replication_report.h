// How far the replicas are behind, and how many tablets lack copies, from what the shards of all nodes know.
#pragma once

#include "admin/command.h"

namespace tabletdb::admin {

// Of the replicas of one node.
struct NodeLag {
  std::uint64_t lagging_replica_count = 0;
  std::uint64_t missed_write_count = 0;  // As reported by coordinators.
  Duration lag{};                        // Since the first of them fell behind.
};

struct ReplicationCounts {
  // With a replica that is behind, on a node that does not respond, or without a vote.
  std::uint64_t under_replicated_tablet_count = 0;
  std::uint64_t unavailable_tablet_count = 0;  // Without a majority of responding voters.
};

struct ReplicationReport {
  ReplicationCounts counts;
  std::map<NodeId, NodeLag> lagging_nodes;
  std::map<NodeId, std::string> catch_up_errors;  // One of each node that has any.
};

Task<ReplicationReport> collect_replication_report(const Command& command);

// The same from this node's shards alone, without a call to another node. Its counts have only the tablets
// whose first responding replica is on this node, so those of all nodes add up to the cluster's.
Task<ReplicationReport> collect_local_replication_report(const Command& command);

// Empty if no replica is behind.
Task<std::string> describe_catch_up_work(const Command& command);

}  // namespace tabletdb::admin
