// Follows the records in etcd with one watch for each node, and applies them to the view of every shard.
// Survives outages of etcd and compaction of its history. Runs on shard 0.
#pragma once

#include "runtime/runtime.h"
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

  // Returns when every view has a linearizable listing; retries until then or until `stop`.
  Task<Result<>> start(std::stop_token stop);
  Task<> close();
};

}  // namespace tabletdb::topology
