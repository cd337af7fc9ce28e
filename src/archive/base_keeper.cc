#include "archive/base_keeper.h"

#include "backup/objects/backup_catalog.h"
#include "backup/stream/stream_reader.h"
#include "runtime/task_group.h"

namespace tabletdb::archive {

namespace {

using backup::BaseBackup;
using backup::JobRecord;
using backup::ObjectStore;

// Finds damage, and the backups that another cluster has deleted.
constexpr Duration update_interval = 1min;
// An update that deletes many objects continues in the next one.
constexpr auto update_timeout = 2min;
constexpr Duration start_retry_delay = 1min;
constexpr Duration start_timeout = 1min;
// Of the checkpoints that one update lists.
constexpr auto max_listed_duration = 1h;
constexpr std::size_t deletion_concurrency = 32;
// An arrival time is an upper bound, so it can be later than the end of its segment.
constexpr auto max_clock_uncertainty = 1min;

std::string get_base_key(StreamId stream, BackupId backup) {
  return fmt::format("{}/{}", get_stream_directory(stream, "bases"), backup);
}

Task<Result<>> delete_directory(ObjectStore& store, std::string directory, std::stop_token stop) {
  const auto delete_page = [&](backup::ObjectListing page) -> Task<Result<>> {
    co_return co_await for_each_concurrently(page, deletion_concurrency, [&](const auto& entry) {
      return store.delete_object(entry.first, stop);
    });
  };
  co_return co_await store.visit_listing(std::move(directory), delete_page, stop);
}

// The checkpoints go first, so that a reader finds a gap instead of a missing segment.
Task<Result<>> delete_hours(ObjectStore& store, StreamId stream, WallTime end_time, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto hours, co_await list_hours(store, stream, stop));
  for (const backup::Hour hour : hours) {
    if (hour + 1h > end_time) {
      break;
    }
    CO_RETURN_IF_ERROR(co_await delete_directory(store, get_checkpoint_directory(stream, hour), stop));
    CO_RETURN_IF_ERROR(co_await delete_directory(store, get_segment_directory(stream, hour), stop));
    const std::string hour_key = get_hour_key(stream, hour);
    CO_RETURN_IF_ERROR(co_await store.delete_object(backup::get_copy_key(hour_key), stop));
    CO_RETURN_IF_ERROR(co_await store.delete_object(hour_key, stop));
  }
  co_return {};
}

bool is_base_job(const JobRecord& job, const StreamSettings& settings) {
  return job.kind == backup::JobKind::backup && job.status.location == settings.location &&
         job.selection.keyspace.empty() && job.selection.tables.empty() &&
         job.status.start_time >= settings.start_time;
}

}  // namespace

BaseKeeper::BaseKeeper(const ArchiveContext& context)
    : context_(context), jobs_(context.runtime, context.catalog.get_store()) {}

Task<Result<WallTime>> BaseKeeper::ensure_base_backup(TimeInterval complete_interval, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const std::vector<JobRecord> jobs, co_await jobs_.list_jobs(stop));
  std::set<BackupId> finished_jobs;
  for (const JobRecord& job : jobs) {
    if (job.is_finished()) {
      finished_jobs.insert(job.status.id);
    }
  }
  if (finished_jobs != finished_jobs_ || context_.get_time() >= next_update_time_) {
    const auto update = [&](ObjectStore& store, std::stop_token store_stop) -> Task<Result<>> {
      const Result<> updated = co_await update_base_backups(jobs, complete_interval.start, store, store_stop);
      CO_RETURN_IF_ERROR(co_await find_lost_checkpoints(complete_interval, store, store_stop));
      co_return updated;
    };
    has_current_bases_ = false;
    const Result<> result = co_await context_.use_store(update, stop, update_timeout);
    if (!has_current_bases_) {
      co_return make_error(ErrorCode::unavailable, "cannot list the base backups: {}", result.error());
    }
    if (!result) {
      context_.runtime.logger.warn("continuous backup: cannot check or delete its older objects: {}",
                                   result.error());
    }
    finished_jobs_ = std::move(finished_jobs);
    next_update_time_ = context_.get_time() + update_interval;
  }
  if (const BaseBackup* base = find_oldest_base(complete_interval.start)) {
    next_start_time_ = TimePoint::min();
    co_return base->end_time;
  }
  for (const JobRecord& job : jobs) {
    if (is_base_job(job, context_.settings) && !job.is_finished()) {
      co_return make_error(ErrorCode::not_found, "waiting for backup {}", job.status.id);
    }
    if (job.status.id == started_backup_ && job.status.state != backup::JobState::complete) {
      start_message_ = fmt::format("base backup {} did not complete: {}", job.status.id, job.status.message);
    }
  }
  if (context_.get_time() >= next_start_time_) {
    co_await start_base_backup(stop);
  }
  co_return make_error(ErrorCode::not_found, "{}", start_message_);
}

const BaseBackup* BaseKeeper::find_oldest_base(WallTime complete_since) const {
  auto bases = base_backups_ | std::views::filter([&](const BaseBackup& base) {
                 return base.start_time >= std::max(complete_since, loss_end_time_);
               });
  return bases.empty() ? nullptr : &*std::ranges::min_element(bases, {}, &BaseBackup::end_time);
}

Task<Result<>> BaseKeeper::find_lost_checkpoints(TimeInterval complete_interval, ObjectStore& store,
                                                 std::stop_token stop) {
  const BaseBackup* base = has_current_bases_ ? find_oldest_base(complete_interval.start) : nullptr;
  if (base == nullptr) {
    co_return {};
  }
  const WallTime start = std::max(base->start_time, listed_until_);
  const TimeInterval interval{start, std::min(complete_interval.end, start + max_listed_duration)};
  CO_ASSIGN_OR_RETURN(const auto names,
                      co_await list_checkpoints_around(store, context_.settings.id, interval, stop));
  listed_until_ = interval.end < complete_interval.end ? interval.end : WallTime();
  if (const std::vector<TimeInterval> lost = find_lost_intervals(names, interval); !lost.empty()) {
    context_.runtime.logger.warn(
        "continuous backup has a gap, because the store has lost checkpoints; a new base backup follows");
    loss_end_time_ = lost.back().end;
  }
  co_return {};
}

Task<> BaseKeeper::start_base_backup(std::stop_token stop) {
  const auto topology = context_.get_topology();
  const auto is_serving = [&](const topology::TablePointer& table) {
    return topology->find_table(table->schema.keyspace, table->schema.name) != nullptr;
  };
  if (std::ranges::none_of(topology->get_tables() | std::views::values, is_serving)) {
    start_message_ = "the base backup waits for the first table";
    co_return;
  }
  const auto status = co_await context_.rpc.call(context_.rpc.get_local_address(),
                                                 backup::StartBackupRequest{context_.settings.location},
                                                 {.timeout = start_timeout, .stop = std::move(stop)});
  next_start_time_ = context_.get_time() + start_retry_delay;
  started_backup_ = status ? std::optional(status->id) : std::nullopt;
  start_message_ =
      status ? "waiting for a base backup" : "cannot start a base backup: " + status.error().message;
}

Task<Result<>> BaseKeeper::update_base_backups(const std::vector<JobRecord>& jobs, WallTime complete_since,
                                               ObjectStore& store, std::stop_token stop) {
  const StreamId stream = context_.settings.id;
  // No reader finds the stream without this object.
  CO_ASSIGN_OR_RETURN(const auto streams, co_await list_streams(store, stop, backup::DamagedEntries::skip));
  if (!std::ranges::contains(streams, stream, &backup::StreamInfo::id)) {
    const backup::StreamInfo info{stream, context_.get_topology()->get_cluster().id,
                                  context_.settings.start_time};
    CO_RETURN_IF_ERROR(co_await write_archive_object(
        store, fmt::format("{}/{}", backup::streams_directory, stream), info, stop));
  }
  // Before the catalog, so that a backup that the catalog lacks has been deleted.
  CO_ASSIGN_OR_RETURN(std::vector<BaseBackup> bases, co_await list_base_backups(store, stream, stop));
  CO_ASSIGN_OR_RETURN(const backup::BackupCatalog catalog, co_await read_catalog(store, stop));
  const auto stored_backups = catalog.backups | std::views::keys | std::ranges::to<std::set>();
  // A base backup can begin at any time from now on.
  WallTime first_start_time = context_.runtime.cluster_clock.get_lower_bound() - update_timeout;
  for (const JobRecord& job : jobs) {
    if (!is_base_job(job, context_.settings)) {
      continue;
    }
    const backup::JobStatus& status = job.status;
    if (!job.is_finished()) {
      first_start_time = std::min(first_start_time, status.start_time);
    } else if (status.state == backup::JobState::complete && stored_backups.contains(status.id) &&
               // After a correction of the clocks, a backup with times before the gap can have later writes.
               status.start_time >= complete_since &&
               !std::ranges::contains(bases, status.id, &BaseBackup::id)) {
      bases.push_back({status.id, status.start_time, status.end_time});
      CO_RETURN_IF_ERROR(
          co_await write_archive_object(store, get_base_key(stream, status.id), bases.back(), stop));
    }
  }
  base_backups_.clear();
  for (const BaseBackup& base : bases) {
    if (stored_backups.contains(base.id)) {
      // A damaged one keeps its segments, because the operator can still name it in a restore.
      if (const auto& summary = catalog.backups.at(base.id).summary;
          !summary || summary->damaged_file_count == 0) {
        base_backups_.push_back(base);
      }
      first_start_time = std::min(first_start_time, base.start_time);
    }
  }
  has_current_bases_ = true;
  if (base_backups_.empty()) {
    co_return {};
  }
  // A restore that has begun keeps its backup in the catalog.
  CO_ASSIGN_OR_RETURN(const auto watermark, co_await find_watermark(store, stream, stop));
  const WallTime needed_time = std::min(first_start_time, watermark.value_or(WallTime()));
  CO_RETURN_IF_ERROR(co_await delete_hours(
      store, stream, needed_time - backup::max_arrival_spread - max_clock_uncertainty, stop));
  for (const BaseBackup& base : bases) {
    if (!stored_backups.contains(base.id)) {
      CO_RETURN_IF_ERROR(co_await store.delete_object(get_base_key(stream, base.id), stop));
    }
  }
  co_return co_await delete_earlier_streams(stored_backups, store, stop);
}

Task<Result<>> BaseKeeper::delete_earlier_streams(const std::set<BackupId>& stored_backups,
                                                  ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto streams, co_await list_streams(store, stop));
  for (const backup::StreamInfo& stream : streams) {
    if (stream.cluster != context_.get_topology()->get_cluster().id ||
        stream.start_time >= context_.settings.start_time) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto bases, co_await list_base_backups(store, stream.id, stop));
    if (std::ranges::any_of(bases,
                            [&](const BaseBackup& base) { return stored_backups.contains(base.id); })) {
      continue;
    }
    CO_RETURN_IF_ERROR(co_await delete_hours(store, stream.id, WallTime::max(), stop));
    for (const std::string_view name : {"schemas", "stops", "bases"}) {
      CO_RETURN_IF_ERROR(co_await delete_directory(store, get_stream_directory(stream.id, name), stop));
    }
    CO_RETURN_IF_ERROR(
        co_await store.delete_object(fmt::format("{}/{}", backup::streams_directory, stream.id), stop));
  }
  co_return {};
}

}  // namespace tabletdb::archive
