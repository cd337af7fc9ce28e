// Polls all shards until none has a pin of one backup, and has them release the pins that it does not need.
// Pins move between shards, so one round of empty answers proves nothing: a pin can go from a shard that is
// polled late to one that was polled early. Two rounds do, if no shard has adopted a pin between its answers.
// Runs on the leader's shard 0.
#pragma once

#include "backup/capture/reusable_objects.h"
#include "backup/capture/upload_forecast.h"
#include "backup/jobs/running_job.h"
#include "backup/objects/file_index.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

class UploadMonitor {
 public:
  // The backup needs the files of `index` that are not stored, and may need those of `spare_index`. The
  // shards upload those of `urgent_index` before other live files.
  UploadMonitor(BackupContext& context, RunningJob& job, FileIndex& index, const FileIndex& spare_index,
                const FileIndex& urgent_index, const ReusableObjects& objects)
      : context_(context),
        job_(job),
        index_(index),
        spare_index_(spare_index),
        urgent_index_(urgent_index),
        objects_(objects) {}

  // Call after new captures. Sets the progress of the shards that have not answered yet.
  Task<Result<>> estimate_remaining_bytes(const BackupManifest& manifest);
  // The next poll of each shard releases the pins that the backup does not need.
  void request_pin_review() { ++review_number_; }
  // The same, and the shards' answers replace the pins that the index records.
  Task<> request_pin_listing();
  // True if every shard has answered since then, or counts as lost.
  [[nodiscard]] bool has_listed_all_pins() const;
  // The error that keeps the objects from being loaded, for which the uploads of live files can wait, or
  // empty.
  void set_deferral_cause(std::string cause) { deferral_cause_ = std::move(cause); }
  // `watch` is called whenever a shard reports stranded files.
  void set_stranded_shard_handler(std::function<void(ShardKey)> watch) {
    watch_stranded_shard_ = std::move(watch);
  }
  // Repeats only this part of a poll, which needs no index, while `is_capturing()`.
  Task<> assign_generations_while(std::function<bool()> is_capturing, std::stop_token stop);
  Task<> poll_shards();
  // Goes on without a shard that has not answered for `unreachable_timeout`. Awaits `should_stop`, if that is
  // set, after each poll, and returns early if it is true.
  Task<Result<>> wait_for_uploads(std::uint64_t total_bytes, Duration unreachable_timeout,
                                  std::function<Task<bool>(bool has_found_slow_nodes)> should_stop = nullptr);
  [[nodiscard]] UploadForecast& get_forecast() { return forecast_; }
  // The pinned files of the slow nodes, with their nodes. Skips a shard that does not answer.
  Task<std::map<FileId, NodeId>> list_slow_pins();
  // The same for UploadProgress::stranded_files.
  Task<std::map<FileId, NodeId>> list_stranded_pins();
  // A shard that misses this call reads from the job's record that its pins have ended.
  Task<> release_all_pins(std::stop_token stop);

  // As of the last poll. Removed nodes do not count.
  [[nodiscard]] bool has_unreachable_shard() const;
  [[nodiscard]] bool has_stranded_files() const;
  // True if the node is removed, has dropped pins, or has been unreachable for longer than a restart takes.
  [[nodiscard]] bool has_failed(NodeId node) const;
  // The last time at which a shard lost pins, or ceased to answer.
  [[nodiscard]] TimePoint get_fault_time() const { return fault_time_; }
  // Describes the last file that a shard could not read, or is empty.
  [[nodiscard]] const std::string& get_read_error() const { return read_error_; }

 private:
  struct ShardUploads {
    TimePoint response_time;
    bool is_reachable = false;
    bool is_idle = false;
    bool has_stayed_idle = false;  // Since the previous poll.
    std::uint64_t adoption_number = 0;
    std::uint64_t review_number = 0;
    std::uint64_t listed_review_number = 0;  // Of the last answer with the pinned files.
    bool has_dropped_pins = false;
    bool has_stranded_files = false;
    bool is_deferred = false;
    std::uint64_t remaining_bytes = 0;
    std::uint64_t abandoned_bytes = 0;
    std::string wait_cause;
  };

  ShardUploads& get_or_add_shard(ShardKey shard);
  [[nodiscard]] bool is_lost(const ShardUploads& uploads) const;
  // Of the shards that `is_selected`, the files of the list `files` that are not stored.
  Task<std::map<FileId, NodeId>> list_pins(std::function<bool(ShardKey)> is_selected,
                                           std::vector<FileId> UploadProgress::* files);
  Task<Result<>> poll_shard(ShardKey shard, ShardUploads& uploads);
  Task<Result<UploadProgress>> request_progress(ShardKey shard, ShardUploads& uploads);
  Task<Result<>> assign_generations(ShardKey shard, std::stop_token stop);
  [[nodiscard]] rpc::CallOptions get_call_options(NodeId node, std::stop_token stop) const;
  // A shard reports each loss once.
  void record_losses(ShardKey shard, const UploadProgress& progress);
  void report_progress(std::uint64_t total_bytes);
  // Returns true if it has new rates, and some node is slow.
  bool update_forecast();
  [[nodiscard]] std::string describe_slow_nodes() const;

  BackupContext& context_;
  RunningJob& job_;
  FileIndex& index_;
  const FileIndex& spare_index_;
  const FileIndex& urgent_index_;
  const ReusableObjects& objects_;
  UploadForecast forecast_;
  std::map<ShardKey, ShardUploads> shards_;
  std::uint64_t review_number_ = 0;
  std::uint64_t listing_review_number_ = 0;  // That of request_pin_listing().
  TimePoint fault_time_ = TimePoint::min();
  Semaphore review_slots_{32};        // Each review has all pins of a shard in memory.
  std::uint64_t captured_bytes_ = 0;  // Counts a file once for each capture that has it.
  std::string read_error_;
  std::string deferral_cause_;
  std::function<void(ShardKey)> watch_stranded_shard_ = [](ShardKey) {};
};

}  // namespace tabletdb::backup
