// Serves both sides of the pulls between voters. Single shard.
#pragma once

#include <set>

#include "coordinator/partition_repair.h"
#include "repair/unconfirmed_writes.h"
#include "replica/sync/sync_source.h"

namespace tabletdb::repair {

class PullServer {
 public:
  // Registers the RPC handlers.
  PullServer(const coordinator::RequestContext& context, replica::ReplicaService& replicas,
             storage::ShardStorage& storage, const LocalTablets& tablets);

  // REQUIRES: called in the step that starts the LocalTablets. `tasks` closes before this object is
  // destroyed.
  void start(TaskGroup& tasks);

 private:
  Task<Result<Acknowledgement>> pull_for_read(coordinator::PullForReadRequest request, rpc::CallContext call);
  Task<Result<>> pull_range(coordinator::PullForReadRequest request, rpc::CallContext call);

  const coordinator::RequestContext& context_;
  replica::ReplicaService& replicas_;
  storage::ShardStorage& storage_;
  UnconfirmedWrites unconfirmed_writes_;
  replica::SyncSource sync_source_;
  std::set<std::pair<TableId, Token>> read_pulls_;  // The first token of each that is running.
  Condition read_pull_ended_;
};

}  // namespace tabletdb::repair
