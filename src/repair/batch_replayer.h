// Completes the logged batches that their coordinators left in the batch log, and empties the log. Each shard
// watches its own replicas of the log. docs/reference/batches.md has the protocol. Single shard.
#pragma once

#include "repair/batch_log_pass.h"
#include "storage/shard_storage.h"

namespace tabletdb::repair {

class BatchReplayer {
 public:
  // Registers the RPC handler.
  BatchReplayer(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                storage::ShardStorage& storage);

  void start();
  Task<> close() { return tasks_.close(); }

 private:
  struct TabletState;

  Task<> watch_log();
  std::shared_ptr<TabletState> get_or_start_worker(const topology::TabletRecord& tablet);
  Task<> run_worker(std::shared_ptr<TabletState> state);
  // Reads the local replica, and returns true if this shard is to run a pass.
  Task<bool> poll_replica(TabletState& state, const topology::TabletRecord& tablet, std::size_t slot);
  Task<> release_space(TabletState& state, const topology::TabletRecord& tablet, std::size_t slot);
  Task<> run_pass(TabletState& state, topology::TabletPointer tablet);
  Task<Result<SealedTablet>> handle_seal(SealRequest request, rpc::CallContext context);
  // The slot of the voter on this shard.
  [[nodiscard]] std::optional<std::size_t> find_local_slot(const topology::TabletRecord& tablet) const;

  coordinator::Coordinator& coordinator_;
  const coordinator::RequestContext& context_;
  topology::Catalog& catalog_;
  storage::ShardStorage& storage_;
  std::map<TabletRange, std::shared_ptr<TabletState>> workers_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::repair
