// Chooses the node that runs the cluster-wide background work. Two nodes can briefly both believe that they
// lead, so that work must be safe without exclusion. Runs on shard 0.
#pragma once

#include "runtime/runtime.h"
#include "topology/metadata_store.h"
#include "topology/records.h"

namespace tabletdb::topology {

class LeaderElection {
 public:
  LeaderElection(Runtime& runtime, MetadataStore& store, NodeId local_node);

  void start();
  // Resigns if it can do so without delay.
  Task<> close();

  [[nodiscard]] bool is_leader() const;
};

}  // namespace tabletdb::topology
