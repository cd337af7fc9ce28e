// What the balancer knows of the load of every shard. Plain values; the reports are immutable and shared.
#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "topology/replica_messages.h"

namespace tabletdb::balancer {

struct ShardReport {
  ShardReport(TimePoint time, topology::ShardLoad shard_load)
      : request_time(time), load(std::move(shard_load)) {
    std::ranges::sort(load.replicas, {}, [](const topology::ReplicaLoad& replica) {
      return std::pair(replica.table, replica.range.get_first_token());
    });
  }

  TimePoint request_time;    // The report reflects everything that happened before this.
  topology::ShardLoad load;  // The replicas are in the order of tables and tokens.
};

struct ShardStatus {
  std::shared_ptr<const ShardReport> report;  // The newest, if any.
  std::optional<TimePoint> failure_time;      // Every poll has failed since then.
};

// Indexed by shard. A missing node or shard has not been polled yet.
using ClusterLoads = std::map<NodeId, std::vector<ShardStatus>>;

}  // namespace tabletdb::balancer
