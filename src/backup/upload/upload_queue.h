// Uploads the files that one shard pins for one location, most urgent first, and releases each file as its
// upload ends. Single shard.
//
// The order applies to every chunk, not only to the start of a file: an upload pauses while a more urgent one
// runs, and bandwidth that it has waited for goes to that one.
#pragma once

#include <map>
#include <set>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "backup/backup_context.h"
#include "backup/backup_service.h"
#include "backup/objects/damage_marker.h"
#include "runtime/rate_limiter.h"
#include "runtime/retry.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

// The most urgent first. Only backups hold the files of the first two ranks. A `spare` file is not uploaded
// now, but is released if the store has it.
enum class UploadRank : std::uint8_t { cleaned_up, compacted, urgent, moving, live, spare };

struct PendingFile {
  storage::FileInfo info;
  UploadRank rank = UploadRank::live;
  std::vector<BackupId> backups;  // Those of this location that pin the file.
  WallTime start_time;            // Of the newest of them.
  bool is_adopted = false;        // Another shard has handed its pin over. Only for the log.
  Generation generation = 0;      // Of the object that `backups` need.
  bool is_spare = false;          // For all `backups`, so none waits for its upload.
  bool is_urgent = false;         // Also if it has a higher rank.
};

// What the queues of one shard share.
struct UploadResources {
  RateLimiter limiter;
  std::uint64_t bytes_per_second = 0;  // Of `limiter`.
  std::uint64_t node_bytes_per_second = 0;
  UploadStatistics statistics;
  // Called before the pins of a file that cannot be read, or does not match its checksum, are released.
  std::function<void(const PendingFile&, const Error&)> on_unreadable_file;
  std::map<FileId, TimePoint> first_read_error_times;
  std::function<bool()> is_any_queue_freeing_space = [] { return false; };
};

class UploadQueue {
 public:
  UploadQueue(BackupContext& context, UploadResources& resources, std::string location);

  // Replaces the work. Cancels the uploads of files that are not listed, unless the store may be committing
  // them: MinIO can list such an object, and then lose it when the request is aborted.
  void set_files(std::map<FileId, PendingFile> files);
  Task<> close();

  // An idle queue can be destroyed without close().
  [[nodiscard]] bool is_idle() const { return tasks_.get_task_count() == 0 && waiting_files_.empty(); }
  [[nodiscard]] bool is_uploading(BackupId backup) const;
  // False if there is no upload, or the store fails or hangs.
  [[nodiscard]] bool needs_bandwidth() const;
  // The same for the files that only backups hold.
  [[nodiscard]] bool is_freeing_space() const;
  [[nodiscard]] std::uint64_t get_sent_bytes(FileId file) const;
  // Empty unless the last attempt failed.
  [[nodiscard]] const std::string& get_store_error() const { return store_error_; }

 private:
  struct Upload {
    PendingFile file;
    std::stop_source stop_source;
    std::uint64_t sent_bytes = 0;
    bool is_obsolete = false;  // Its file is no longer pinned.
    bool is_stored = false;    // Only its release remains, for which no other upload waits.
    std::optional<Error> read_error;
  };

  void start_uploads();
  [[nodiscard]] bool can_start(UploadRank rank) const;
  [[nodiscard]] bool is_preempted(const Upload& upload) const;
  // Releases the waiting files whose objects the store has, without waiting for their turn.
  Task<> release_stored_files();
  // REQUIRES: upload.read_error is set.
  [[nodiscard]] bool should_abandon(const Upload& upload);
  Task<> run_upload(Upload& upload);
  // Returns false if the store already has the file.
  Task<Result<bool>> store_file(Upload& upload);
  Task<Result<>> acquire_bandwidth(const Upload& upload, std::size_t byte_count);
  // The store reads no chunk while it sends its buffer. This keeps the bandwidth of that time for the next
  // ones.
  Task<> accumulate_credit();
  Task<Result<Bytes>> read_chunk(Upload& upload);
  Task<Result<>> finish_upload(const Upload& upload, bool was_uploaded);
  Task<Result<>> release_file(PendingFile file);

  BackupContext& context_;
  UploadResources& resources_;
  std::string location_;
  Result<std::unique_ptr<ObjectStore>> store_;
  std::vector<PendingFile> waiting_files_;  // The most urgent last.
  std::map<FileId, Upload> uploads_;
  std::uint64_t ranked_cleanup_count_ = 0;  // FileRegistry::get_pinned_cleanup_count() at set_files().
  boost::unordered_flat_map<FileId, Generation> checked_files_;  // By release_stored_files().
  bool is_checking_ = false;
  Condition uploads_changed_;
  std::uint64_t credit_bytes_ = 0;  // Acquired from the limiter and not used yet.
  bool is_accumulating_credit_ = false;
  TimePoint activity_time_;  // The last start of an upload or a chunk.
  std::string store_error_;
  Retry retry_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
