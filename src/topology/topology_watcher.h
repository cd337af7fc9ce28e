// Follows the records in etcd with one watch for each node, and applies them to the view of every shard.
// Survives outages of etcd and compaction of its history. Runs on shard 0.
#pragma once

#include <set>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "topology/metadata_store.h"
#include "topology/topology_view.h"

namespace tabletdb::topology {

class TopologyWatcher {
 public:
  struct Shard {
    Executor* executor;
    TopologyView* view;
  };

  TopologyWatcher(Runtime& runtime, MetadataStore& store, std::vector<Shard> shards);

  // Returns when every view has a linearizable listing; retries until then or until `stop`. Fails if a
  // record cannot be decoded.
  Task<Result<>> start(std::stop_token stop);
  Task<> close();
  // Replaces the watch by one that begins with a new listing, because etcd's revisions may have changed.
  void restart_watch() { restart_.request_stop(); }

 private:
  Task<Result<>> list_records(std::stop_token stop);
  Task<> follow_changes();
  Task<> publish_changes();
  Result<> enqueue_entry(const KeyValue& entry);
  Task<> apply_to_views(TopologyUpdate update);

  Runtime& runtime_;
  MetadataStore& store_;
  std::vector<Shard> shards_;
  Revision revision_ = 0;
  // The tablet records of a new table precede its table record, and are withheld until that arrives.
  std::set<TableId> known_tables_;
  std::map<std::string, TabletPointer> withheld_tablets_;  // By key.
  TopologyUpdate unpublished_;
  bool is_listing_ = false;  // unpublished_ may hold only a part of a transaction.
  std::stop_source restart_;
  Condition enqueued_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::topology
