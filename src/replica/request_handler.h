// Serves the calls of messages/replica_messages.h. Single shard.
#pragma once

#include "base/request_memory_limits.h"
#include "replica/paxos/acceptor.h"
#include "replica/read_limiter.h"
#include "replica/read_snapshots.h"
#include "replica/reconciler.h"
#include "replica/sync/recent_writes.h"
#include "replica/write_handler.h"
#include "runtime/core_share_meter.h"

namespace tabletdb::replica {

class RequestHandler {
 public:
  // Registers the RPC handlers.
  RequestHandler(ReplicaContext shard, Admission& admission, Reconciler& reconciler,
                 CoreShareMeter& core_share);

  [[nodiscard]] RecentWrites& get_recent_writes() { return recent_writes_; }
  [[nodiscard]] ReadSnapshots& get_read_snapshots() { return read_snapshots_; }

 private:
  Task<Result<messages::PackedReadResponse>> handle_read(messages::PackedReadRequest request,
                                                         rpc::CallContext context);
  Task<Result<messages::WriteResponse>> handle_fence(messages::FenceRequest request,
                                                     rpc::CallContext context);
  Task<Result<Acknowledgement>> handle_fence_table(messages::FenceTableRequest request,
                                                   rpc::CallContext context);
  Task<Result<messages::ShardLoad>> handle_load(messages::LoadRequest request, rpc::CallContext context);

  // Turns `closed`, from admission or from a race with a split or cleanup, into a redirect.
  template <typename Response>
  [[nodiscard]] Result<Response> redirect_or_fail(const ReplicaQuery& query, Error error) const;

  ReplicaContext shard_;
  Admission& admission_;
  Reconciler& reconciler_;
  CoreShareMeter& core_share_;
  RequestMemoryLimits memory_limits_;
  ReadLimiter read_limiter_;
  ReadSnapshots read_snapshots_{shard_};
  RecentWrites recent_writes_;
  WriteHandler writes_{shard_, admission_, recent_writes_, memory_limits_};
  Acceptor acceptor_{shard_, admission_, writes_, read_limiter_};
};

}  // namespace tabletdb::replica
