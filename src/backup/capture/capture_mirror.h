// Lets a node release the files of a replica that has left it, without sending them anywhere.
//
// A backup survives the loss of a rack if each of three racks pins either its own capture of a range, or a
// mirror: files from which the backup can complete that range (derived_capture.h). The node that has taken
// over the replica has most of a mirror already, whichever replica it has copied. It pins those files and
// fetches the rest, and then the former node deletes its own. The rule concerns one rack at a time, so it
// needs no state that a new leader would lack.
//
// It reads only the lists of the ranges that have moved, and waits for no other step of the backup's driver.
// Runs on the leader's shard 0.
#pragma once

#include "backup/capture/capture_collector.h"
#include "backup/capture/derived_capture.h"
#include "backup/shard_messages.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

class CaptureMirror {
 public:
  // Asks the store for the object of a file. Returns false after an error.
  using StoredFileCheck = std::function<Task<bool>(storage::FileInfo, std::stop_token)>;

  CaptureMirror(BackupContext& context, RunningJob& job, const CaptureCollector& collector,
                const FileIndex& files, StoredFileCheck is_file_stored)
      : context_(context),
        job_(job),
        collector_(collector),
        files_(files),
        is_file_stored_(std::move(is_file_stored)),
        tasks_(context.runtime.executor, SchedulingClass::flush) {}
  Task<> close() { return tasks_.close(); }

  // Frees the stranded files of `shard` (see UploadProgress) until it has had none for a while.
  void watch_shard(ShardKey shard);

  // True if a mirror has replaced files of `capture`.
  [[nodiscard]] bool is_released(std::size_t table_index, const Capture& capture) const {
    return released_captures_.contains({table_index, capture.range, capture.slot});
  }
  [[nodiscard]] TimePoint get_release_time() const { return release_time_; }
  // The last time at which stranded files had to stay.
  [[nodiscard]] TimePoint get_failure_time() const { return failure_time_; }

 private:
  using RangeKey = std::pair<std::size_t, TabletRange>;  // With the index of the table.

  // The stranded files of one shard in one captured range.
  struct StrandedRange {
    RangeKey key;
    ShardKey holder;
    std::vector<Capture> captures;  // That of the holder's rack first.
    topology::TabletPointer tablet;
    ShardKey target;  // The tablet's replica in that rack.
    ReleaseStrandedPinsRequest release;
    std::uint64_t byte_count = 0;
  };

  Task<> run_watch(ShardKey shard);
  Task<> start_mirrors(ShardKey shard, StrandedPins pins);
  // Returns nothing unless the file's range has three captures and three replicas, each in its own rack.
  [[nodiscard]] std::optional<StrandedRange> find_range(ShardKey holder, const StrandedFile& file) const;
  Task<> run_mirror(StrandedRange range);
  // Returns true if the mirror has the whole capture of the holder's rack.
  Task<Result<bool>> create_mirror(const StrandedRange& range);
  // Returns false unless each of `files`, which are of the capture with that index, is then stored or pinned
  // on the target. Adds those to `pinned_files`. Fails if the target does.
  Task<Result<bool>> fetch_files(const StrandedRange& range, std::size_t capture_index,
                                 const std::vector<storage::FileInfo>& files, std::set<FileId>& pinned_files);
  // The shards that may have files of the capture with that index, the likeliest first.
  [[nodiscard]] std::vector<ShardKey> list_sources(const StrandedRange& range,
                                                   std::size_t capture_index) const;
  // Has the target pin those of `files` that are neither stored nor in `pinned_files`, and adds its new pins
  // to that set. Without `source`, it pins only its live files.
  Task<Result<>> request_pins(const StrandedRange& range, std::vector<storage::FileInfo> files,
                              std::optional<ShardKey> source, std::set<FileId>& pinned_files);
  [[nodiscard]] std::vector<storage::FileInfo> list_unpinned_files(
      std::vector<storage::FileInfo> files, const std::set<FileId>& pinned_files) const;

  BackupContext& context_;
  RunningJob& job_;
  const CaptureCollector& collector_;
  const FileIndex& files_;
  StoredFileCheck is_file_stored_;
  std::set<ShardKey> watched_shards_;
  std::map<std::pair<ShardKey, RangeKey>, TimePoint> retry_times_;  // `no_deadline` while a mirror runs.
  std::map<ShardKey, std::size_t> mirror_counts_;                   // Of the running ones, by holder.
  std::set<std::tuple<std::size_t, TabletRange, std::uint8_t>> released_captures_;
  TimePoint release_time_ = TimePoint::min();
  TimePoint failure_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
