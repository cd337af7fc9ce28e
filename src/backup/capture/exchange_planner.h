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
                  UploadMonitor& uploads, const FileIndex& files, FileIndex& urgent_files)
      : collector_(collector),
        uploads_(uploads),
        files_(files),
        urgent_files_(urgent_files),
        mirror_(context, job, files) {}
  Task<> close() { return mirror_.close(); }

  // True if the spare capture can be released.
  [[nodiscard]] bool is_redundant(const SpareGroup& group) const {
    return mirror_.is_redundant(group.table_index, group.spare);
  }

  // REQUIRES for all three: the captures do not change until the task ends.

  // For the nodes that the forecast has found slow.
  Task<Result<Exchanges>> relieve_slow_nodes();
  // For the nodes that keep stranded files (see UploadProgress). Starts the mirrors for a later call.
  Task<Result<Exchanges>> free_stranded_files();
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
  [[nodiscard]] bool is_spare_lost(const SpareGroup& group) const;

  const CaptureCollector& collector_;
  UploadMonitor& uploads_;
  const FileIndex& files_;
  FileIndex& urgent_files_;
  CaptureMirror mirror_;
  std::set<std::tuple<std::size_t, TabletRange, std::uint8_t>> lost_slots_;  // With the index of the table.
};

}  // namespace tabletdb::backup
