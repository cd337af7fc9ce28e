// A job as its driver sees it: the last known record, and the progress that is published with the next
// change of it. Single shard.
#pragma once

#include "backup/backup_context.h"
#include "runtime/retry.h"
#include "runtime/semaphore.h"
#include "runtime/stop_scope.h"

namespace tabletdb::backup {

// True for an error that no retry can end.
[[nodiscard]] bool is_permanent_error(const Error& error);

class RunningJob {
 public:
  RunningJob(BackupContext& context, JobRecord record, const std::stop_token& stop);

  // The reference stays valid, but its contents are replaced at any suspension.
  [[nodiscard]] const JobRecord& get_record() const { return record_; }
  // Triggered when this node stops leading, or the record is gone, or another node has finished the job.
  [[nodiscard]] std::stop_token get_driver_stop_token() const { return driver_scope_.get_token(); }
  // Also triggered when the job is cancelled.
  [[nodiscard]] std::stop_token get_stop_token() const { return work_scope_.get_token(); }

  // finish() awaits `hook` before it changes the record.
  void set_finish_hook(std::function<Task<>()> hook) { finish_hook_ = std::move(hook); }
  void set_transferring() { progress_.is_transferring = true; }
  void set_snapshot_time(WallTime time) { progress_.snapshot_time = time; }
  void set_byte_counts(std::uint64_t total_bytes, std::uint64_t transferred_bytes);
  void set_wait_cause(std::string wait_cause) { progress_.wait_cause = std::move(wait_cause); }
  // Shown beside the wait cause, which a driver that is blocked in a call cannot update.
  void set_stall_cause(std::string stall_cause) { progress_.stall_cause = std::move(stall_cause); }
  // Shown if there is no error to show.
  void set_progress_cause(std::string cause) { progress_.progress_cause = std::move(cause); }
  void set_note(NoteKind kind, std::string note) { progress_.notes[kind] = std::move(note); }

  // These retry until they succeed or the driver must stop.
  Task<Result<>> update_record(std::function<void(JobRecord&)> update);
  // Sets the outcome from `result`, unless the record has one.
  Task<Result<>> decide_outcome(Result<> result);
  // A job that is not cancelled fails if its record then has a note of the kind `failure`.
  Task<Result<>> finish();
  // Both steps, for a job that has nothing to undo.
  Task<> finish_with(Result<> result);
  // Writes the progress to the record whenever it has changed, and otherwise rereads the record, until
  // `stop`.
  Task<> publish_progress(std::stop_token stop);

  // Repeats `operation()` until it succeeds, fails permanently or is stopped. Meanwhile its error
  // is the wait cause.
  template <typename Operation>
  auto retry(Operation operation) -> std::invoke_result_t<Operation&> {
    return retry(std::move(operation), get_stop_token());
  }
  template <typename Operation>
  auto retry(Operation operation, std::stop_token stop) -> std::invoke_result_t<Operation&> {
    const auto is_retryable = [this](const Error& error) {
      if (is_permanent_error(error)) {
        set_wait_cause("");
        return false;
      }
      set_wait_cause(fmt::format("{} (the leader is {})", error,
                                 context_.get_node_name(context_.rpc.get_local_address().node)));
      return true;
    };
    Retry attempts(context_.runtime.random, {retry_delay}, std::move(stop));
    auto result = co_await attempts.run(std::ref(operation), is_retryable);
    if (result) {
      set_wait_cause("");
    }
    co_return result;
  }

  static constexpr Duration retry_delay = 250ms;

 private:
  struct Progress {
    bool is_transferring = false;
    bool is_paused = false;
    std::uint64_t total_bytes = 0;
    std::uint64_t transferred_bytes = 0;
    std::optional<WallTime> snapshot_time;
    std::string wait_cause;
    std::string stall_cause;
    std::string progress_cause;
    std::string retried_error;  // Of a request of this shard to the store.
    std::map<NoteKind, std::string> notes;

    friend bool operator==(const Progress&, const Progress&) = default;
  };

  Task<Result<>> check_record(std::stop_token stop);

  BackupContext& context_;
  JobRecord record_;
  Progress progress_;
  Progress published_progress_;
  std::function<Task<>()> finish_hook_;
  Semaphore update_mutex_{1};
  StopScope driver_scope_;
  StopScope work_scope_;
};

}  // namespace tabletdb::backup
