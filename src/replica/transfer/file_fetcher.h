// Pulls files from another shard, undecoded, in the requests that the ReceiveScheduler grants. Single shard.
#pragma once

#include "replica/replica_context.h"
#include "replica/transfer/receive_scheduler.h"
#include "replica/transfer/transfer_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::replica {

// What the incoming transfers of one shard share.
struct Receiver {
  // Each pins files at its sources. Some fetch while the others compare their copy with a second voter.
  static constexpr std::size_t max_rebuild_count = 4;

  ReplicaContext shard;
  ReceiveScheduler scheduler;
  Semaphore rebuild_permits{max_rebuild_count};
  std::uint64_t transfer_count = 0;
  TaskGroup tasks{shard.runtime.executor};  // Keep remote snapshots open, and close them.
};

// The requests of one transfer.
class FileFetcher {
 public:
  FileFetcher(Receiver& receiver, TransferKind kind);

  [[nodiscard]] Receiver& get_receiver() const { return receiver_; }
  [[nodiscard]] TransferKind get_kind() const { return kind_; }
  // Transfers are served in the order of their creation, but each percent that a source's disk is fuller
  // counts as 100 ms earlier. So none starves. Only the first call has an effect.
  void set_source_fullness(std::uint32_t disk_used_permille);
  // Serves the transfer as if it had been created earlier. A rebuild counts as a minute earlier.
  void advance_rank(Duration duration) { priority_.rank -= duration; }
  // Lets requests bypass the scheduler unless `byte_count` more bytes arrive anyway before the next call. A
  // transfer that is slower than the writes to its tablet would never end.
  void require_progress(std::uint64_t byte_count);

  // Returns no grant if a request for `max_bytes` may bypass the scheduler.
  Task<Result<std::optional<ReceiveScheduler::Grant>>> acquire_grant(NodeId source, ReceivePriority priority,
                                                                     std::uint64_t max_bytes,
                                                                     std::stop_token stop);
  Task<Result<Bytes>> read(ShardAddress source, FileId file, std::uint64_t offset, std::uint64_t size_bytes,
                           std::stop_token stop);
  // Completes and verifies `files`, in order. After a failure each keeps a prefix, or is reset if it is
  // unusable. Fails with `corruption` if the source's copy may be damaged.
  Task<Result<>> fetch_files(ShardAddress source, std::span<std::unique_ptr<storage::StagedFile>> files,
                             std::stop_token stop);

 private:
  Receiver& receiver_;
  TransferKind kind_;
  ReceivePriority priority_;
  bool has_source_fullness_ = false;
  std::uint64_t required_bytes_ = 0;
  std::uint64_t overdue_bytes_ = 0;
};

}  // namespace tabletdb::replica
