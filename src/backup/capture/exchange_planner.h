// Decides which captures trade places with their spare ones, and which files are urgent. A capture that
// becomes the spare keeps its pins until the other captures of its range are stored, so an exchange never
// costs the backup its tolerance of a fault. Urgent files shorten that time. Runs on the leader's shard 0.
#pragma once

#include "backup/capture/capture_mirror.h"
#include "backup/capture/upload_monitor.h"

namespace tabletdb::backup {

class ExchangePlanner {
 public:
  using Exchanges = std::vector<CaptureExchange>;

  ExchangePlanner(BackupContext& context, RunningJob& job, const CaptureCollector& collector,
                  UploadMonitor& uploads, const FileIndex& files, FileIndex& urgent_files,
                  CaptureMirror::StoredFileCheck is_file_stored)
      : context_(context),
        collector_(collector),
        uploads_(uploads),
        files_(files),
        urgent_files_(urgent_files),
        mirror_(context, job, collector, files, std::move(is_file_stored)),
        replacement_time_(context.get_time()) {
    uploads.set_stranded_shard_handler(std::bind_front(&CaptureMirror::watch_shard, &mirror_));
  }
  Task<> close() { return mirror_.close(); }

  // True if a mirror has replaced files of `capture`.
  [[nodiscard]] bool is_released(std::size_t table_index, const Capture& capture) const {
    return mirror_.is_released(table_index, capture);
  }
  // True if a shard keeps stranded files (see UploadProgress) that no mirror could replace.
  [[nodiscard]] bool has_unmirrored_files() const;
  // True if mirrors have replaced captures since replace_released_captures(), and seem to have ended. An
  // exchange is much work for the leader and for every shard, so it should not compete with a scale-out.
  [[nodiscard]] bool should_replace_released_captures() const;

  // REQUIRES for all four: the captures do not change until the task ends.

  // For the nodes that the forecast has found slow.
  Task<Result<Exchanges>> relieve_slow_nodes();
  // For the captures that mirrors have replaced.
  Task<Result<Exchanges>> replace_released_captures();
  // Makes the files urgent for which stranded spare ones wait.
  Task<Result<>> prioritize_stranded_ranges();
  // For the captures with a file that is neither pinned nor stored. REQUIRES: the last listing of the store
  // began while UploadMonitor::has_listed_all_pins().
  Task<Result<Exchanges>> replace_lost_captures();

 private:
  using ExchangePredicate = std::function<Task<Result<bool>>(const SpareGroup&, const Capture&)>;
  struct Holding {
    NodeId node;
    std::uint64_t byte_count = 0;
  };

  // Offers each capture that a spare one of the same range and basis can replace.
  Task<Result<Exchanges>> plan_exchanges(ExchangePredicate should_exchange);
  // Makes the needed captures of `group` urgent.
  Task<Result<>> add_urgent_files(const SpareGroup& group);
  // The files of `capture` that `nodes_by_file` has.
  static Task<Result<Holding>> find_holding(const Capture& capture,
                                            const std::map<FileId, NodeId>& nodes_by_file);
  [[nodiscard]] bool is_spare_released(const SpareGroup& group) const {
    return mirror_.is_released(group.table_index, group.spare);
  }
  [[nodiscard]] bool is_spare_lost(const SpareGroup& group) const;

  BackupContext& context_;
  const CaptureCollector& collector_;
  UploadMonitor& uploads_;
  const FileIndex& files_;
  FileIndex& urgent_files_;
  CaptureMirror mirror_;
  TimePoint replacement_time_;  // Of the last replace_released_captures(), or of the construction.
  std::set<std::tuple<std::size_t, TabletRange, std::uint8_t>> lost_slots_;  // With the index of the table.
};

}  // namespace tabletdb::backup
