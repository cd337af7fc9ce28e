// Chooses the node that runs the cluster-wide background work. Two nodes can briefly both believe that they
// lead, so that work must be safe without exclusion. Runs on shard 0.
//
// The leader rewrites a heartbeat key by compare-and-swap, and any node replaces a value that has stopped
// changing. The leader also compacts the store's history and runs the GarbageCollector.
#pragma once

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "topology/metadata_store.h"
#include "topology/records.h"

namespace tabletdb::topology {

class LeaderElection {
 public:
  LeaderElection(Runtime& runtime, MetadataStore& store, NodeId local_node);

  void start();
  // Resigns if it can do so without delay.
  Task<> close();
  // Ends the leadership at once, and lets the other nodes take over first.
  Task<> resign();

  [[nodiscard]] bool is_leader() const;

 private:
  Task<> run_election();
  Task<> observe_heartbeat();
  Task<> write_heartbeat();
  Task<> run_maintenance();
  [[nodiscard]] Duration compute_timeout() const;

  Runtime& runtime_;
  MetadataStore& store_;
  NodeId local_node_;
  std::optional<Bytes> heartbeat_;               // The last value read or written.
  TimePoint takeover_time_;                      // When this node may replace heartbeat_.
  TimePoint candidacy_time_ = TimePoint::min();  // Before this, the node writes no heartbeat.
  TimePoint leadership_end_time_ = TimePoint::min();
  bool has_written_heartbeat_ = false;  // The last attempt has succeeded.
  Duration store_latency_{};            // Of the last successful request.
  Revision revision_ = 0;               // Of this node's last heartbeat.
  TaskGroup tasks_;
};

}  // namespace tabletdb::topology
