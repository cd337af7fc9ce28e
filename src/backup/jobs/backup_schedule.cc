#include "backup/jobs/backup_schedule.h"

#include "backup/jobs/job_admission.h"
#include "backup/restore/restore_selection.h"
#include "base/codec.h"

namespace tabletdb::backup {

namespace {

constexpr Duration check_interval = 1s;
constexpr Duration admission_timeout = 1min;
// After a backup that did not start or has failed, the next one starts no later than this.
constexpr Duration failure_retry_delay = 1min;

WallTime add_duration(WallTime time, Duration duration) {
  return time + std::chrono::duration_cast<WallTime::duration>(duration);
}

BackupSeries get_series(const BackupContext& context, const Schedule& schedule) {
  return {context.get_topology()->get_cluster().id, schedule.keyspace, schedule.tables};
}

bool is_running_scheduled_backup(const JobRecord& job) {
  return job.kind == JobKind::backup && job.series && !job.is_finished();
}

// What the records of the jobs add to the schedule's own message. `jobs` has the oldest first.
std::string describe_scheduled_jobs(const Schedule& schedule, const std::vector<JobRecord>& jobs) {
  std::string message;
  for (const JobRecord& job : jobs) {
    if (is_running_scheduled_backup(job) && !schedule.running_backup &&
        job.status.start_time < schedule.next_start_time) {
      return fmt::format("the next backup waits for backup {} of an earlier schedule", job.status.id);
    }
    if (job.kind == JobKind::deletion && job.series && job.status.location == schedule.location &&
        job.is_finished()) {
      message =
          job.status.state == JobState::failed ? "the last retention has failed: " + job.status.message : "";
    }
  }
  return message;
}

// Calls `update` unless the operator or another leader has changed the schedule.
Task<Result<std::optional<Schedule>>> advance_schedule(BackupContext& context, const Schedule& expected,
                                                       std::function<void(Schedule&)> update,
                                                       std::stop_token stop) {
  co_return co_await context.jobs.update_schedule(
      [&](std::optional<Schedule>& schedule) {
        if (schedule == expected) {
          update(*schedule);
        }
      },
      stop);
}

Task<Result<>> record_failure(BackupContext& context, const Schedule& expected, std::string message,
                              std::stop_token stop) {
  context.runtime.logger.warn("the schedule's {}", message);
  const auto update = [&](Schedule& schedule) {
    schedule.running_backup.reset();
    schedule.next_start_time =
        std::min(schedule.next_start_time, add_duration(context.get_wall_time(), failure_retry_delay));
    schedule.message = "the last " + message;
  };
  CO_RETURN_IF_ERROR(co_await advance_schedule(context, expected, update, stop));
  co_return {};
}

Task<Result<>> start_due_backup(BackupContext& context, const Schedule& expected, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto jobs, co_await context.jobs.list_jobs(stop));
  if (std::ranges::any_of(jobs, is_running_scheduled_backup)) {
    co_return {};
  }
  JobRecord job = make_job(context, JobKind::backup, expected.location);
  job.series = get_series(context, expected);
  const auto claim = [&](Schedule& schedule) {
    schedule.running_backup = job.status.id;
    schedule.next_start_time = std::min(schedule.next_start_time, job.status.start_time);
    // Keeps the time of day, and skips the times that have passed.
    const auto passed_count = (job.status.start_time - schedule.next_start_time) / schedule.interval;
    schedule.next_start_time = add_duration(schedule.next_start_time, (passed_count + 1) * schedule.interval);
  };
  CO_ASSIGN_OR_RETURN(const auto claimed, co_await advance_schedule(context, expected, claim, stop));
  if (!claimed || claimed->running_backup != job.status.id) {
    co_return {};
  }
  const rpc::CallContext call{.deadline = context.get_time() + admission_timeout, .stop = stop};
  const StartBackupRequest request{expected.location, expected.keyspace, expected.tables};
  const auto status = co_await admit_backup(context, job, request, call);
  if (status) {
    co_return {};
  }
  co_return co_await record_failure(context, *claimed, "backup did not start: " + status.error().message,
                                    stop);
}

Task<Result<>> follow_backup(BackupContext& context, const Schedule& expected, BackupId id,
                             std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto job, co_await context.jobs.find_job(id, stop));
  if (!job) {
    co_return co_await record_failure(context, expected, fmt::format("backup {} has no record", id), stop);
  }
  if (job->status.state == JobState::failed) {
    co_return co_await record_failure(context, expected,
                                      fmt::format("backup {} has failed: {}", id, job->status.message), stop);
  }
  if (!job->is_finished()) {
    co_return {};
  }
  const bool is_complete = job->status.state == JobState::complete;
  std::string message = is_complete ? "" : fmt::format("the last backup {} was cancelled", id);
  if (is_complete) {
    if (job->notes.contains(NoteKind::dropped_tables)) {
      message = job->notes.at(NoteKind::dropped_tables);
    }
    JobRecord deletion = make_job(context, JobKind::deletion, expected.location);
    deletion.series = get_series(context, expected);
    deletion.retained_count = expected.retained_count;
    if (const Result<> result = co_await context.jobs.create_job(deletion, stop); !result) {
      message = "retention is left to the next backup: " + result.error().message;
    }
  }
  const auto update = [&](Schedule& schedule) {
    schedule.running_backup.reset();
    schedule.last_complete_backup = is_complete ? id : schedule.last_complete_backup;
    schedule.message = message;
  };
  CO_RETURN_IF_ERROR(co_await advance_schedule(context, expected, update, stop));
  co_return {};
}

// The settings have no version. Those without tables are in format version 1, which is a prefix of the newer
// ones.
Bytes encode_settings(const std::optional<Schedule>& schedule) {
  Bytes bytes;
  if (schedule) {
    ByteWriter writer(bytes, schedule->tables.empty() ? 1 : first_rolling_version);
    encode_value(writer, SetScheduleRequest{schedule->location, schedule->keyspace, schedule->interval,
                                            schedule->retained_count, schedule->tables});
  }
  return bytes;
}

Result<SetScheduleRequest> decode_settings(BytesView bytes) {
  return decode<SetScheduleRequest>(bytes).or_else(
      [&](const Error&) { return decode<SetScheduleRequest>(bytes, 1); });
}

Schedule create_schedule(const BackupContext& context, const SetScheduleRequest& settings) {
  Schedule schedule{settings.location, settings.keyspace, settings.interval, settings.retained_count,
                    context.get_wall_time()};
  schedule.tables = settings.tables;
  return schedule;
}

// If the second transaction fails, the leader completes it in apply_settings().
Task<Result<ScheduleResponse>> replace_schedule(BackupContext& context, std::optional<Schedule> schedule,
                                                std::stop_token stop) {
  const auto set_settings = [&](topology::ClusterRecord& cluster) -> Result<> {
    cluster.backup_schedule = encode_settings(schedule);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await context.catalog.update_cluster(set_settings, stop));
  CO_RETURN_IF_ERROR(co_await context.jobs.update_schedule(
      [&](std::optional<Schedule>& stored) { stored = schedule; }, stop));
  co_return ScheduleResponse{schedule};
}

// Replaces the record `expected` unless it has the settings of the cluster record.
Task<Result<>> apply_settings(BackupContext& context, std::optional<Schedule> expected,
                              std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await context.catalog.refresh_schema(stop));
  const Bytes encoded = context.get_topology()->get_cluster().backup_schedule;
  std::optional<Schedule> schedule;
  if (!encoded.empty()) {
    CO_ASSIGN_OR_RETURN(const auto settings, decode_settings(encoded));
    schedule = create_schedule(context, settings);
  }
  const auto replace = [&](std::optional<Schedule>& stored) {
    if (stored == expected && encode_settings(stored) != encoded) {
      stored = schedule;
    }
  };
  CO_RETURN_IF_ERROR(co_await context.jobs.update_schedule(replace, stop));
  co_return {};
}

Task<Result<>> check_schedule(BackupContext& context, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto schedule, co_await context.jobs.find_schedule(stop));
  if (encode_settings(schedule) != context.get_topology()->get_cluster().backup_schedule) {
    co_return co_await apply_settings(context, schedule, stop);
  }
  if (schedule && schedule->running_backup) {
    co_return co_await follow_backup(context, *schedule, *schedule->running_backup, stop);
  }
  // A start time that is over one interval ahead was stored by a node with a fast clock.
  if (const ClockBounds now = context.runtime.cluster_clock.get_bounds();
      schedule && now.is_synchronized &&
      (now.lower >= schedule->next_start_time ||
       schedule->next_start_time > add_duration(now.upper, schedule->interval))) {
    co_return co_await start_due_backup(context, *schedule, stop);
  }
  co_return {};
}

}  // namespace

Task<> run_schedule(BackupContext& context, std::stop_token stop) {
  while (co_await sleep_for(check_interval, stop)) {
    // It fails only while etcd does.
    std::ignore = co_await check_schedule(context, stop);
  }
}

Task<Result<ScheduleResponse>> set_schedule(BackupContext& context, SetScheduleRequest request,
                                            rpc::CallContext call) {
  if (request.interval < check_interval || request.retained_count == 0) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "a schedule needs an interval of at least 1 s and keeps at least 1 backup, but has {} s and {}",
        std::chrono::duration<double>(request.interval).count(), request.retained_count);
  }
  CO_RETURN_IF_ERROR(co_await context.catalog.refresh_schema(call.stop));
  if (!request.keyspace.empty() && context.get_topology()->find_keyspace(request.keyspace) == nullptr) {
    co_return make_error(ErrorCode::not_found, "the keyspace '{}' does not exist", request.keyspace);
  }
  CO_ASSIGN_OR_RETURN(request.tables, qualify_table_names(request.keyspace, request.tables));
  for (const std::string& name : request.tables) {
    if (!context.get_topology()->find_table(name.substr(0, name.find('.')),
                                            name.substr(name.find('.') + 1))) {
      co_return make_error(ErrorCode::not_found, "the table '{}' does not exist", name);
    }
  }
  CO_RETURN_IF_ERROR(co_await list_backups(context, {request.location}, call));
  co_return co_await replace_schedule(context, create_schedule(context, request), call.stop);
}

Task<Result<ScheduleResponse>> get_schedule(BackupContext& context, GetScheduleRequest /*request*/,
                                            rpc::CallContext call) {
  CO_ASSIGN_OR_RETURN(auto schedule, co_await context.jobs.find_schedule(call.stop));
  if (schedule && schedule->message.empty()) {
    CO_ASSIGN_OR_RETURN(const auto jobs, co_await context.jobs.list_jobs(call.stop));
    schedule->message = describe_scheduled_jobs(*schedule, jobs);
  }
  co_return ScheduleResponse{std::move(schedule)};
}

Task<Result<ScheduleResponse>> clear_schedule(BackupContext& context, ClearScheduleRequest /*request*/,
                                              rpc::CallContext call) {
  co_return co_await replace_schedule(context, std::nullopt, call.stop);
}

}  // namespace tabletdb::backup
