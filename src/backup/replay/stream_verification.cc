#include "backup/replay/stream_verification.h"

#include "backup/jobs/running_job.h"
#include "backup/replay/replay_dispatch.h"

namespace tabletdb::backup {

namespace {

struct VerifiedPart {
  StreamId stream;
  TimeInterval interval;  // Empty if the backup is no base backup.
};

Task<Result<VerifiedPart>> find_verified_part(ObjectStore& store, BackupId backup, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto streams, co_await list_streams(store, stop, DamagedEntries::skip));
  for (const StreamInfo& stream : streams) {
    CO_ASSIGN_OR_RETURN(const auto bases,
                        co_await list_base_backups(store, stream.id, stop, DamagedEntries::skip));
    const auto base = std::ranges::find(bases, backup, &BaseBackup::id);
    if (base == bases.end()) {
      continue;
    }
    TimeInterval interval{base->start_time,
                          std::next(base) == bases.end() ? WallTime::max() : std::next(base)->end_time};
    CO_ASSIGN_OR_RETURN(const auto names, co_await list_checkpoints_around(store, stream.id, interval, stop));
    interval.end = std::min(interval.end, names.empty() ? interval.start : names.back().interval.end);
    const std::vector<TimeInterval> gaps = find_gaps(names, interval);
    const WallTime end = gaps.empty() ? interval.end : gaps.front().start;
    // No restore from this backup passes a recorded gap, so a later loss does not matter to it.
    if (const std::vector<TimeInterval> lost = find_lost_intervals(names, interval);
        !lost.empty() && lost.front().start == end) {
      co_return make_error(ErrorCode::corruption,
                           "the files are intact, but the store has lost the checkpoints of the continuous "
                           "backup from {} to {}, so take a new backup",
                           format_wall_time(lost.front().start), format_wall_time(lost.front().end));
    }
    co_return VerifiedPart{stream.id, {interval.start, end}};
  }
  co_return VerifiedPart{};
}

}  // namespace

Task<Result<>> verify_stream_after(BackupContext& context, RunningJob& job, BackupId backup) {
  if (!context.runtime.version_gate.is_active(archive_format_version)) {
    co_return {};
  }
  // A replay into no table reads and checks every segment.
  const ReplayScope scope{.location = job.get_record().status.location};
  const std::stop_token stop = job.get_stop_token();
  const auto find_part = [&]() -> Task<Result<VerifiedPart>> {
    CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(scope.location));
    co_return co_await find_verified_part(*store, backup, stop);
  };
  CO_ASSIGN_OR_RETURN(const VerifiedPart part, co_await job.retry(find_part));
  for (WallTime time = part.interval.start; time < part.interval.end; time += max_replay_step) {
    const TimeInterval step{time, std::min(part.interval.end, time + max_replay_step)};
    const ReplayStart start =
        time == part.interval.start ? ReplayStart::base_backup : ReplayStart::earlier_plan;
    const auto verify_step = [&]() -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(const auto store, context.stores.open_store(scope.location));
      CO_ASSIGN_OR_RETURN(const ReplayPlan plan,
                          co_await plan_complete_replay(*store, part.stream, step, start, stop));
      for (const SchemaVersion& schema : plan.schemas) {
        if (schema.key != get_unknown_schema_key(part.stream)) {
          CO_RETURN_IF_ERROR(co_await read_schema(*store, schema.key, stop));
        }
      }
      co_return co_await dispatch_replay(context, scope, plan, part.stream, part.interval.end, stop);
    };
    job.set_progress_cause(fmt::format("the continuous backup after {}", format_wall_time(time)));
    if (const Result<> result = co_await job.retry(verify_step); !result) {
      co_return add_context(
          result.error(),
          "the files are intact, but the continuous backup is damaged after {}, so take a new backup",
          format_wall_time(time));
    }
  }
  job.set_progress_cause("");
  co_return {};
}

}  // namespace tabletdb::backup
