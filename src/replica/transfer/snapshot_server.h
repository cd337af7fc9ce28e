// A voter's side of transfers: serves the calls of transfer_messages.h. Single shard.
//
// A snapshot holds files and memtables, so it ends as soon as it is of no use: when its destination closes
// it or stops calling, or when the view no longer lists the destination for the tablet.
#pragma once

#include <map>

#include "replica/admission.h"
#include "replica/transfer/extent_reader.h"
#include "replica/transfer/stream_limiter.h"
#include "replica/transfer/transfer_messages.h"
#include "runtime/core_share_meter.h"
#include "runtime/task_group.h"

namespace tabletdb::replica {

class SnapshotServer {
 public:
  // Registers the RPC handlers.
  SnapshotServer(ReplicaContext shard, Admission& admission, StreamLimiter& stream_limiter,
                 CoreShareMeter& core_share);

  // Serves `snapshot`, which was taken of `replica`, to the replica `destination` on the node `caller`.
  SnapshotInfo add_snapshot(ReplicaPointer replica, storage::ReplicaSnapshot snapshot, SnapshotScope scope,
                            IncarnationId destination, NodeId caller);
  // REQUIRES: RpcNode::close() has completed.
  Task<> close() { return tasks_.close(); }

 private:
  struct Session;
  using SessionPointer = std::shared_ptr<Session>;

  Task<Result<SnapshotInfo>> handle_open(OpenSnapshotRequest request, rpc::CallContext context);
  Task<Result<FileExtent>> handle_read_file(ReadFileRequest request, rpc::CallContext context);
  Task<Result<MutationBatch>> handle_read_memtables(ReadMemtablesRequest request, rpc::CallContext context);
  Task<Result<Acknowledgement>> handle_update(UpdateSnapshotRequest request, rpc::CallContext context);

  Task<Result<ReplicaPointer>> admit_source(const OpenSnapshotRequest& request, rpc::CallContext context);
  // Also restarts the idle timeout.
  [[nodiscard]] Result<SessionPointer> find_session(SnapshotId snapshot);
  [[nodiscard]] bool is_needed(const Session& session) const;
  Task<> run_session(SnapshotId snapshot, SessionPointer session);

  ReplicaContext shard_;
  Admission& admission_;
  CoreShareMeter& core_share_;
  StreamLimiter& stream_limiter_;
  ExtentReader extent_reader_;
  std::map<SnapshotId, SessionPointer> sessions_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::replica
