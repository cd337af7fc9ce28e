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
  UploadMonitor(BackupContext& context, RunningJob& job, const FileIndex& index, const FileIndex& spare_index,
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
  // Says why the objects are not loaded, for which the uploads of live files can wait.
  void set_deferral_cause(std::string cause) { deferral_cause_ = std::move(cause); }
  // Repeats only this part of a poll, which needs no index, while `is_capturing()`.
  Task<> assign_generations_while(std::function<bool()> is_capturing, std::stop_token stop);
  Task<> poll_shards();
  // Goes on without a shard that has not answered for `unreachable_timeout`. Awaits `should_stop`, if that is
  // set, each time the forecast has found slow nodes, and returns early if it is true.
  Task<Result<>> wait_for_uploads(std::uint64_t total_bytes, Duration unreachable_timeout,
                                  std::function<Task<Result<bool>>()> should_stop = nullptr);
  [[nodiscard]] UploadForecast& get_forecast() { return forecast_; }
  // The pinned files of the slow nodes, with their nodes. Skips a shard that does not answer.
  Task<std::map<FileId, NodeId>> list_slow_pins();
  // A shard that misses this call reads from the job's record that its pins have ended.
  Task<> release_all_pins(std::stop_token stop);

  // As of the last poll. Removed nodes do not count.
  [[nodiscard]] bool has_unreachable_shard() const;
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
    std::uint64_t remaining_bytes = 0;
    std::uint64_t abandoned_bytes = 0;
    std::string wait_cause;
  };

  ShardUploads& get_or_add_shard(ShardKey shard);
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
  const FileIndex& index_;
  const FileIndex& spare_index_;
  const FileIndex& urgent_index_;
  const ReusableObjects& objects_;
  UploadForecast forecast_;
  std::map<ShardKey, ShardUploads> shards_;
  std::uint64_t review_number_ = 0;
  Semaphore review_slots_{32};        // Each review has all pins of a shard in memory.
  std::uint64_t captured_bytes_ = 0;  // Counts a file once for each capture that has it.
  std::string read_error_;
  std::string deferral_cause_ = "the manifests of earlier backups are being read";
};

}  // namespace tabletdb::backup
