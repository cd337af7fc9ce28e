// Serves the calls of topology/replica_messages.h. Single shard.
#pragma once

#include "base/request_memory_limits.h"
#include "replica/read_limiter.h"
#include "replica/read_snapshots.h"
#include "replica/reconciler.h"
#include "replica/sync/recent_writes.h"
#include "replica/write_handler.h"

namespace tabletdb::replica {

class RequestHandler {
 public:
  // Registers the RPC handlers.
  RequestHandler(ReplicaContext shard, Admission& admission, Reconciler& reconciler);

  [[nodiscard]] RecentWrites& get_recent_writes() { return recent_writes_; }

 private:
  Task<Result<topology::PackedReadResponse>> handle_read(topology::PackedReadRequest request,
                                                         rpc::CallContext context);
  Task<Result<topology::WriteResponse>> handle_fence(topology::FenceRequest request,
                                                     rpc::CallContext context);
  Task<Result<Acknowledgement>> handle_fence_table(topology::FenceTableRequest request,
                                                   rpc::CallContext context);
  Task<Result<topology::ShardLoad>> handle_load(topology::LoadRequest request, rpc::CallContext context);

  // Turns `closed`, from admission or from a race with a split or cleanup, into a redirect.
  template <typename Response>
  [[nodiscard]] Result<Response> redirect_or_fail(const ReplicaQuery& query, Error error) const;

  ReplicaContext shard_;
  Admission& admission_;
  Reconciler& reconciler_;
  RequestMemoryLimits memory_limits_;
  ReadLimiter read_limiter_;
  ReadSnapshots read_snapshots_{shard_};
  RecentWrites recent_writes_;
  WriteHandler writes_{shard_, admission_, recent_writes_, memory_limits_};
};

}  // namespace tabletdb::replica
