#include "backup/jobs/running_job.h"

#include <fmt/ranges.h>

namespace tabletdb::backup {

namespace {

constexpr Duration publish_interval = 250ms;

std::string compose_message(const JobRecord& record, const std::vector<std::string>& wait_causes) {
  std::vector<std::string> parts(std::from_range, record.notes | std::views::values);
  for (const std::string& wait_cause : wait_causes) {
    if (!wait_cause.empty() && !record.is_finished()) {
      parts.push_back("waiting: " + wait_cause);
    }
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace

bool is_permanent_error(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::already_exists ||
         error.code == ErrorCode::invalid_argument || error.code == ErrorCode::unsupported ||
         error.code == ErrorCode::corruption;
}

RunningJob::RunningJob(BackupContext& context, JobRecord record, const std::stop_token& stop)
    : context_(context),
      record_(std::move(record)),
      progress_{.total_bytes = record_.status.total_bytes,
                .transferred_bytes = record_.status.transferred_bytes},
      published_progress_(progress_),
      driver_scope_(stop),
      work_scope_(driver_scope_.get_token()) {}

void RunningJob::set_byte_counts(std::uint64_t total_bytes, std::uint64_t transferred_bytes) {
  progress_.total_bytes = total_bytes;
  progress_.transferred_bytes = transferred_bytes;
}

Task<Result<>> RunningJob::update_record(std::function<void(JobRecord&)> update) {
  const std::stop_token stop = get_driver_stop_token();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await update_mutex_.acquire(1, stop));
  if (record_.is_finished()) {
    co_return make_error(ErrorCode::aborted, "job {} has finished", record_.status.id);
  }
  const auto apply_changes = [&](JobRecord& record) {
    published_progress_ = progress_;
    if (progress_.is_transferring) {
      record.status.state = JobState::transferring;
    }
    record.status.total_bytes = progress_.total_bytes;
    record.status.transferred_bytes = progress_.transferred_bytes;
    for (const auto& [kind, note] : progress_.notes) {
      record.notes[kind] = note;
    }
    update(record);
    // Until then nothing relies on the first captures, so a new leader may take them again.
    if (!record.snapshot_time && (progress_.is_transferring || record.has_pending_manifest)) {
      record.snapshot_time = progress_.snapshot_time;
    }
    const std::string& error_cause =
        progress_.wait_cause.empty() ? progress_.retried_error : progress_.wait_cause;
    record.status.message = compose_message(
        record, {error_cause.empty() ? progress_.progress_cause : error_cause, progress_.stall_cause,
                 progress_.is_paused ? "backups are paused until `tabletdb backup resume`" : ""});
  };
  const auto stop_if_finished = [this](const Error& error) {
    if (error.code == ErrorCode::aborted) {
      driver_scope_.request_stop();
    }
    return true;
  };
  const auto update_job = [&] { return context_.jobs.update_job(record_.status.id, apply_changes, stop); };
  Retry attempts(context_.runtime.random, {retry_delay}, stop);
  CO_ASSIGN_OR_RETURN(record_, co_await attempts.run(update_job, stop_if_finished));
  if (record_.outcome == JobOutcome::cancel) {
    work_scope_.request_stop();
  }
  co_return {};
}

Task<Result<>> RunningJob::decide_outcome(Result<> result) {
  CO_RETURN_IF_ERROR(check_stop(get_driver_stop_token()));
  co_return co_await update_record([&](JobRecord& record) {
    if (record.outcome == JobOutcome::undecided) {
      record.outcome = result ? JobOutcome::commit : JobOutcome::abort;
      if (!result) {
        record.notes[NoteKind::failure] = result.error().message;
      }
    }
  });
}

Task<Result<>> RunningJob::finish() {
  if (finish_hook_) {
    co_await finish_hook_();
  }
  CO_RETURN_IF_ERROR(co_await update_record([this](JobRecord& record) {
    record.status.end_time = context_.runtime.cluster_clock.get_upper_bound();
    if (record.outcome == JobOutcome::cancel) {
      record.status.state = JobState::cancelled;
    } else if (record.notes.contains(NoteKind::failure)) {
      record.status.state = JobState::failed;
    } else {
      record.status.state = JobState::complete;
      record.status.transferred_bytes = record.status.total_bytes;
    }
  }));
  const std::string_view failure = record_.status.state == JobState::failed ? "has failed" : "is cancelled";
  context_.runtime.logger.info("{} {} {}{}{}", record_.kind, record_.status.id,
                               record_.status.state == JobState::complete ? "is complete" : failure,
                               record_.status.message.empty() ? "" : ": ", record_.status.message);
  co_return {};
}

Task<> RunningJob::finish_with(Result<> result) {
  if (const Result<> decision = co_await decide_outcome(std::move(result)); decision) {
    std::ignore = co_await finish();
  }
}

Task<> RunningJob::publish_progress(std::stop_token stop) {
  while (co_await sleep_for(publish_interval, stop)) {
    if (record_.is_finished()) {
      co_return;
    }
    progress_.retried_error = context_.stores.find_lasting_error(record_.status.location, context_.get_time())
                                  .value_or(Error())
                                  .message;
    progress_.is_paused = record_.kind == JobKind::backup && progress_.is_transferring &&
                          context_.get_topology()->get_cluster().background_work.is_upload_paused;
    if (progress_ != published_progress_) {
      std::ignore = co_await update_record([](JobRecord&) {});
    } else {
      std::ignore = co_await check_record(stop);
    }
  }
}

Task<Result<>> RunningJob::check_record(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto record, co_await context_.jobs.find_job(record_.status.id, stop));
  // The lock excludes this driver's own finish(), after which it still cleans up.
  CO_ASSIGN_OR_RETURN(const auto lock, co_await update_mutex_.acquire(1, stop));
  if (record_.is_finished()) {
    co_return {};
  }
  if (!record || record->is_finished()) {
    driver_scope_.request_stop();
  } else if (record->outcome == JobOutcome::cancel) {
    work_scope_.request_stop();
  }
  co_return {};
}

}  // namespace tabletdb::backup
