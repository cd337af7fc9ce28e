// The steps of copying a replica's snapshot that moves and rebuilds share. Single shard.
#pragma once

#include "replica/replica_context.h"
#include "replica/transfer/transfer_messages.h"
#include "runtime/stop_scope.h"

namespace tabletdb::replica {

// Raises the fence of `replica` to that of its source. It precedes the source's mutations, so that they get
// an epoch no lower than at the source.
Task<Result<>> adopt_fence(storage::TabletReplica& replica, std::uint64_t fence);
// Sets ReplicaDescriptor::history_start_time to the current time. REQUIRES: the copy has ended.
Task<Result<>> restart_history(const ReplicaContext& shard, storage::TabletReplica& replica);

[[nodiscard]] Result<std::vector<storage::FileInfo>> list_live_files(storage::TabletReplica& replica);

// for_each_concurrently() over the indexes below `count`. The first failure stops `scope`.
Task<Result<>> for_each_until_failure(std::size_t count, std::size_t concurrency, StopScope& scope,
                                      std::function<Task<Result<>>(std::size_t)> function);

// Logs and applies mutations that another replica has sent.
Task<Result<>> write_mutations(const ReplicaContext& shard, storage::TabletReplica& replica,
                               const std::vector<Bytes>& mutations, TimePoint deadline);

// Reads until the chunks reach `size_bytes`. Resets `stream` at its end.
Task<Result<MutationBatch>> read_chunks(std::unique_ptr<storage::PartitionStream>& stream,
                                        std::size_t size_bytes);
[[nodiscard]] std::vector<Bytes> encode_mutations(const std::vector<storage::PartitionChunk>& chunks);

// For a source whose receiver has found a wrong checksum: marks the replica as corrupt if a file is damaged.
Task<> verify_files(ReplicaPointer replica, std::stop_token stop);

}  // namespace tabletdb::replica
