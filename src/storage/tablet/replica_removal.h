// The close order of a replica: mark it and its groups, cancel their work, drain the parent and then the
// children, commit one manifest edit, and release the files. Part of a TabletReplica. Internal to storage.
// Single shard.
#pragma once

#include "runtime/semaphore.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

class ReplicaRemoval {
 public:
  ReplicaRemoval(ShardEngine& shard, TabletReplica& replica, ReplicaState& state)
      : shard_(shard), replica_(replica), state_(state) {}

  // See ShardStorage::remove_replica().
  Task<Result<RemovalReport>> remove();
  // Steps 1 and 2 of the close order. Idempotent.
  void begin_close();
  // The same for the groups alone, when a merge takes over their contents.
  void close_groups();
  // Drops the memtables and the pins of the live set. REQUIRES: the groups are closed.
  void release_contents();

 private:
  Task<Duration> drain_groups();
  Task<Result<>> commit_removal();
  Task<> retry_removal();

  ShardEngine& shard_;
  TabletReplica& replica_;
  ReplicaState& state_;
  Semaphore removal_lock_{1};
  bool is_removal_durable_ = false;
  bool is_retrying_removal_ = false;
};

}  // namespace tabletdb::storage
