// Starts a base backup after the last gap of the stream, and deletes what no base backup needs. Any
// complete backup of the whole cluster in the stream's location is one. Runs on shard 0 of the leader.
#pragma once

#include "archive/archive_context.h"
#include "backup/jobs/job_store.h"

namespace tabletdb::archive {

class BaseKeeper {
 public:
  explicit BaseKeeper(const ArchiveContext& context);

  // `complete_interval` is from the last recorded gap to the watermark. Returns the end of the oldest base
  // backup that has started in it, and after get_loss_end_time(). Without one, it starts a backup and fails
  // with `not_found`.
  Task<Result<WallTime>> ensure_base_backup(TimeInterval complete_interval, std::stop_token stop);
  // The end of the last interval whose checkpoints it has found missing from the store.
  [[nodiscard]] WallTime get_loss_end_time() const { return loss_end_time_; }

 private:
  // Also deletes what precedes the oldest of them.
  Task<Result<>> update_base_backups(const std::vector<backup::JobRecord>& jobs, WallTime complete_since,
                                     backup::ObjectStore& store, std::stop_token stop);
  Task<Result<>> delete_earlier_streams(const std::set<BackupId>& stored_backups, backup::ObjectStore& store,
                                        std::stop_token stop);
  // Lists the next part of the checkpoints that a restore can need, and after the last part the first again.
  Task<Result<>> find_lost_checkpoints(TimeInterval complete_interval, backup::ObjectStore& store,
                                       std::stop_token stop);
  [[nodiscard]] const backup::BaseBackup* find_oldest_base(WallTime complete_since) const;
  Task<> start_base_backup(std::stop_token stop);

  const ArchiveContext& context_;
  backup::JobStore jobs_;
  std::vector<backup::BaseBackup> base_backups_;
  bool has_current_bases_ = false;
  WallTime listed_until_;  // By find_lost_checkpoints(), in its current pass.
  WallTime loss_end_time_;
  std::set<BackupId> finished_jobs_;  // At the last update.
  TimePoint next_update_time_ = TimePoint::min();
  TimePoint next_start_time_ = TimePoint::min();
  std::optional<BackupId> started_backup_;
  std::string start_message_;  // What the next base backup waits for.
};

}  // namespace tabletdb::archive
