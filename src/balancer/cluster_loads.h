// What the balancer knows of the load of every shard. Plain values; the reports are immutable and shared.
#pragma once

#include <map>
#include <memory>

#include "messages/replica_messages.h"

namespace tabletdb::balancer {

// Request rates are measured over consecutive windows of this length.
inline constexpr Duration request_window = 10s;

struct ShardReport {
  ShardReport(TimePoint time, messages::ShardLoad shard_load);

  TimePoint request_time;    // The report reflects everything that happened before this.
  messages::ShardLoad load;  // The replicas are in the order of tables and tokens.
};

struct ReplicaRate {
  TableId table;
  TabletRange range;
  double requests_per_second = 0;
  bool is_busy = false;  // It takes too many of its shard's requests to be merged.
  bool is_hot = false;   // It takes so many that it should split.
};

// Of one window. Omits the replicas that were created, resized or reopened in it.
struct ShardRates {
  TimePoint start_time;
  double requests_per_second = 0;
  double growth_bytes_per_second = 0;         // Smoothed over several windows.
  std::vector<ReplicaRate> busiest_replicas;  // The busiest first. Includes every busy one.
  bool has_omitted_requests = false;
  // Of this window and the one before. The windows of two shards end at different times, so only these can be
  // compared while the load of the cluster changes.
  double min_requests_per_second = 0;
  double max_requests_per_second = 0;
};

struct ShardStatus {
  // Also clears failure_time.
  void add_report(std::shared_ptr<const ShardReport> new_report);

  std::shared_ptr<const ShardReport> report;  // The newest, if any.
  std::optional<TimePoint> failure_time;      // Every poll has failed since then.
  std::shared_ptr<const ShardReport> window_start_report;
  std::shared_ptr<const ShardRates> rates;  // Of the last complete window, if any.
};

// Indexed by shard. A missing node or shard has not been polled yet.
using ClusterLoads = std::map<NodeId, std::vector<ShardStatus>>;

// True if `load` lists as lost any part of this replica of `tablet`.
[[nodiscard]] bool is_replica_lost(const messages::ShardLoad& load, const topology::TabletRecord& tablet,
                                   const topology::ReplicaLocation& replica);
// True if such a part does not exist, so that the slot needs a new replica.
[[nodiscard]] bool is_replica_missing(const messages::ShardLoad& load, const topology::TabletRecord& tablet,
                                      const topology::ReplicaLocation& replica);

}  // namespace tabletdb::balancer
