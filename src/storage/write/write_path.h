// Admits writes to the commit log, and applies them to memtables. Single shard.
#pragma once

#include "runtime/semaphore.h"
#include "storage/core/pending_writes.h"
#include "storage/core/replica_state.h"
#include "storage/write/flusher.h"

namespace tabletdb::storage {

class WritePath {
 public:
  WritePath(ShardCore& shard, const ReplicaLookup& replicas, Flusher& flusher)
      : shard_(shard), replicas_(replicas), flusher_(flusher) {}

  // See ShardStorage.
  Task<Result<std::vector<Result<LoggedWrite>>>> log_writes(std::span<const WriteInput> inputs,
                                                            TimePoint deadline);
  // REQUIRES: the write has not been revoked, and the group covers it.
  void apply(PendingWrite& write, const GroupHolder& group);
  // Keeps a boot from replaying the write. REQUIRES: it has a log record.
  void discard_record(const PendingWrite& write);
  // Applies a record of the previous run, unless it has been flushed or its replica is gone.
  Result<> replay(CommitLog::Location location, IncarnationId incarnation, BytesView partition);

 private:
  // Validates the write and links it.
  Result<std::unique_ptr<PendingWrite>> begin_write(const WriteInput& input);
  Task<Result<>> wait_for_capacity(std::uint64_t payload_bytes, TimePoint deadline);

  ShardCore& shard_;
  const ReplicaLookup& replicas_;
  Flusher& flusher_;
  Semaphore admission_{1};
  std::size_t waiting_batch_count_ = 0;
};

}  // namespace tabletdb::storage
