// Captures are not simultaneous, so they can hold a part of a logged batch. This keeps the entries of the
// batch log from being deleted while they are taken, and then reads them, so that a restore can apply the
// rest. A batch whose entry was deleted earlier is on a quorum, and so in the captures. Runs on the leader's
// shard 0.
#pragma once

#include "backup/backup_context.h"
#include "backup/shard_messages.h"
#include "coordinator/batch_log_entry.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

// REQUIRES: close() has completed before destruction.
class BatchRecorder {
 public:
  // Entries are kept for at most `max_duration`.
  BatchRecorder(BackupContext& context, BackupId backup, Duration max_duration, std::stop_token stop);

  // Call before the first capture.
  Task<Result<>> start();
  // Call after the last capture. Fails with `conflict` if an entry was deleted since start(), by a shard that
  // missed the request to retain it.
  Task<Result<std::vector<coordinator::LoggedMutation>>> read_mutations();
  Task<> close();
  // Of the batches since start(). It is about a second old.
  [[nodiscard]] std::uint64_t get_retained_bytes() const { return retained_bytes_; }

 private:
  // The one partition of each tablet, with its tombstones.
  using LogContents = std::map<TabletRange, Partition>;

  Task<> renew_retention();
  Task<Result<>> check_purge_horizons();
  Task<Result<LogContents>> read_log();
  Task<Result<Partition>> read_tablet(const topology::TabletRecord& tablet);
  Task<Result<Partition>> read_replica(const topology::TabletRecord& tablet, std::size_t slot);

  BackupContext& context_;
  BackupId backup_;
  Duration max_duration_;
  std::stop_token stop_;
  LogContents initial_contents_;
  WallSeconds start_time_;
  bool is_retaining_ = false;
  std::uint64_t retained_bytes_ = 0;
  TaskGroup tasks_;
};

// True if every shard confirms that it has not coordinated a logged batch for `duration`. A node that has
// been removed since the start of `job` cannot, whenever it had joined.
Task<bool> is_batch_log_idle(BackupContext& context, const JobRecord& job, Duration duration,
                             std::stop_token stop);

Task<Result<BatchActivity>> retain_batches(BackupContext& context, RetainBatchesRequest request,
                                           rpc::CallContext call);

}  // namespace tabletdb::backup
