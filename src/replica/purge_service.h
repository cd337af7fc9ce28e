// Serves the calls of topology/purge_messages.h. Single shard.
#pragma once

#include "replica/admission.h"
#include "topology/purge_messages.h"

namespace tabletdb::replica {

class PurgeService {
 public:
  // Registers the RPC handlers.
  PurgeService(ReplicaContext shard, Admission& admission);

 private:
  static constexpr std::size_t max_read_count = 32;

  Task<Result<topology::CheckWriteResponse>> handle_check(topology::CheckWriteRequest request,
                                                          rpc::CallContext context);
  Task<Result<topology::CheckWriteResponse>> check_write(const topology::CheckWriteRequest& request,
                                                         ReplicaPointer replica, rpc::CallContext context);
  Task<Result<topology::ReadPurgeHistoriesRequest::Response>> handle_read_histories(
      topology::ReadPurgeHistoriesRequest request, rpc::CallContext context);
  [[nodiscard]] std::optional<PurgeHistory> find_history(TableId table,
                                                         const topology::PurgeHistoryQuery& query) const;

  ReplicaContext shard_;
  Admission& admission_;
  Semaphore read_slots_{max_read_count};
};

// Durably adds the history of the voter `source` on the shard at `address` to that of `replica`.
Task<Result<>> copy_purge_history(rpc::RpcService& rpc, ShardAddress address, topology::ReplicaTarget source,
                                  ReplicaPointer replica, std::stop_token stop);

}  // namespace tabletdb::replica
