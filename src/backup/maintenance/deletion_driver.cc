#include "backup/maintenance/deletion_driver.h"

#include <set>

#include "backup/maintenance/abandoned_uploads.h"
#include "backup/objects/backup_lease.h"
#include "backup/objects/backup_listing.h"
#include "backup/objects/damage_marker.h"
#include "backup/objects/deletion_marker.h"
#include "backup/objects/file_index.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t deletion_concurrency = 32;
constexpr std::size_t max_marker_file_count = 2000;
constexpr Duration marker_removal_timeout = 1s;
constexpr Duration request_drain_timeout = 3s;
// The index of one pass takes about an eighth of the shard's memory.
constexpr std::uint64_t shard_memory_bytes_for_each_indexed_file = 128;

// The files of one pass: those whose id has a low half in this inclusive range.
struct FileIdRange {
  std::uint64_t first = 0;
  std::uint64_t last = UINT64_MAX;

  [[nodiscard]] bool contains(FileId file) const { return first <= file.low && file.low <= last; }
  [[nodiscard]] FileIdRange get_lower_half() const { return {first, first + ((last - first) / 2)}; }
  [[nodiscard]] FileIdRange get_successor() const { return {last + 1, last + 1 + (last - first)}; }
};

Result<BackupManifest> describe_unreadable_manifest(const std::string& key, Result<BackupManifest> manifest) {
  if (!manifest && manifest.error().code != ErrorCode::not_found && is_permanent_error(manifest.error())) {
    return make_error(manifest.error().code, "no file can be deleted until backup {} is deleted: {}",
                      *parse_manifest_key(key), manifest.error());
  }
  return manifest;
}

class DeletionDriver {
 public:
  DeletionDriver(BackupContext& context, RunningJob& job)
      : context_(context), job_(job), stop_(job.get_stop_token()) {}

  Task<Result<>> run();
  // Removes the marker of a failed or stopped run(), if the store permits it.
  Task<> close();

 private:
  Task<Result<>> delete_manifests();
  Task<Result<std::vector<std::string>>> select_expired_manifests();
  // Removes the manifests of backups in use from `keys`. The others go to the job's record, after which no
  // job that reads them is admitted.
  Task<Result<>> announce_unused_backups(std::vector<std::string>& keys, WallTime newest_start_time);
  Task<Result<>> index_listed_files();
  Task<Result<>> delete_unlisted_files();
  Task<Result<>> delete_garbage();
  // Ends early once more than `max_file_count` files are indexed.
  Task<Result<>> exclude_listed_files(std::uint64_t max_file_count = UINT64_MAX);
  Task<Result<>> exclude_manifest_files(std::string key, std::uint64_t max_file_count);
  Task<Result<>> delete_batch();
  Task<Result<>> delete_temporary_objects();

  BackupContext& context_;
  RunningJob& job_;
  std::stop_token stop_;
  std::unique_ptr<ObjectStore> store_;
  FileIdRange range_;
  FileIndex listed_files_;           // Those of `range_` in the manifests that were read.
  ObjectListing garbage_;            // Found, and not deleted yet.
  ObjectListing temporary_objects_;  // At the start of the job.
  std::map<std::string, Bytes>
      indexed_manifests_;                  // By key. A pending one, which can change, has its header.
  std::optional<std::string> marker_key_;  // Of a marker under which no deletion has an unknown outcome.
  std::uint64_t deleted_file_count_ = 0;
  std::uint64_t deleted_bytes_ = 0;
};

Task<Result<>> DeletionDriver::run() {
  CO_RETURN_IF_ERROR(co_await job_.retry([this] { return delete_manifests(); }));
  co_await context_.runtime.sync_points.reach("backup.manifests_deleted", stop_);
  do {
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return index_listed_files(); }));
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return delete_unlisted_files(); }));
    range_ = range_.get_successor();
  } while (range_.first != 0);
  CO_RETURN_IF_ERROR(co_await job_.retry([this] { return delete_temporary_objects(); }));
  CO_RETURN_IF_ERROR(co_await job_.retry([this] { return delete_unused_damage_markers(*store_, stop_); }));
  co_await abort_abandoned_uploads(*store_, context_.runtime.logger, stop_);
  co_await listed_files_.clear();
  job_.set_byte_counts(deleted_bytes_, deleted_bytes_);
  job_.set_note(NoteKind::summary, fmt::format("{} files were deleted", deleted_file_count_));
  co_return {};
}

Task<> DeletionDriver::close() {
  if (marker_key_) {
    const StopScope scope(context_.runtime.executor, std::stop_token(),
                          context_.get_time() + marker_removal_timeout);
    std::ignore = co_await remove_deletion_marker(*store_, *marker_key_, scope.get_token());
  }
}

Task<Result<>> DeletionDriver::delete_manifests() {
  const JobRecord record = job_.get_record();
  CO_ASSIGN_OR_RETURN(store_, context_.stores.open_store(record.status.location));
  CO_ASSIGN_OR_RETURN(temporary_objects_,
                      co_await store_->list_objects(std::string(temporary_directory), stop_));
  CO_ASSIGN_OR_RETURN(const auto jobs, co_await context_.jobs.list_jobs(stop_));
  std::set<std::optional<BackupId>> finished_jobs;
  for (const JobRecord& job : jobs | std::views::filter(&JobRecord::is_finished)) {
    finished_jobs.insert(job.status.id);
  }
  CO_ASSIGN_OR_RETURN(auto keys, co_await list_all_manifest_keys(*store_, stop_));
  // A pending manifest without a job record can belong to a running backup of another cluster.
  std::erase_if(keys, [&](const std::string& key) {
    const std::optional<BackupId> backup = parse_manifest_key(key);
    return backup != record.source_backup &&
           !(key.starts_with(pending_directory) && finished_jobs.contains(backup));
  });
  if (record.series) {
    CO_ASSIGN_OR_RETURN(const auto expired_keys, co_await select_expired_manifests());
    keys.append_range(expired_keys);
  } else {
    CO_ASSIGN_OR_RETURN(const auto leased_backups, co_await list_leased_backups(context_, *store_, stop_));
    if (leased_backups.contains(*record.source_backup)) {
      co_return make_error(ErrorCode::already_exists,
                           "backup {} is in use by another cluster; wait for the end of that job, or for 10 "
                           "minutes if the cluster is gone",
                           *record.source_backup);
    }
  }
  if (record.source_backup) {
    CO_RETURN_IF_ERROR(co_await write_manifest_tombstone(*store_, *record.source_backup, stop_));
  }
  for (const std::string& key : keys) {
    if (record.series && key.starts_with(manifests_directory)) {
      CO_RETURN_IF_ERROR(co_await write_manifest_tombstone(*store_, *parse_manifest_key(key), stop_));
    }
    CO_RETURN_IF_ERROR(co_await store_->delete_object(key, stop_));
    context_.runtime.logger.info("deleted {}", store_->describe_object(key));
  }
  // A manifest must not come back after a power loss once its files are gone.
  CO_RETURN_IF_ERROR(co_await store_->sync_objects(std::string(pending_directory), stop_));
  co_return co_await store_->sync_objects(std::string(manifests_directory), stop_);
}

Task<Result<std::vector<std::string>>> DeletionDriver::select_expired_manifests() {
  const JobRecord record = job_.get_record();
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_manifest_keys(*store_, manifests_directory, stop_));
  std::vector<std::string> expired_keys;
  std::uint64_t newer_count = 0;
  WallTime newest_start_time;
  std::set<std::string> unseen_tables(std::from_range, record.series->tables);
  for (const std::string& key : keys | std::views::reverse) {
    CO_ASSIGN_OR_RETURN(
        BackupManifest manifest,
        describe_unreadable_manifest(key, co_await scan_manifest(*store_, key, nullptr, stop_)));
    co_await clear_captures(manifest);
    if (manifest.series != record.series) {
      continue;
    }
    newest_start_time = std::max(newest_start_time, manifest.start_time);
    bool is_last_of_named_table = false;
    for (const std::string& table : list_table_names(manifest)) {
      is_last_of_named_table |= unseen_tables.erase(table) > 0;
    }
    if (newer_count++ >= std::max<std::uint64_t>(record.retained_count, 1) && !is_last_of_named_table) {
      expired_keys.push_back(key);
    }
  }
  CO_ASSIGN_OR_RETURN(const auto leased_backups, co_await list_leased_backups(context_, *store_, stop_));
  std::erase_if(expired_keys,
                [&](const std::string& key) { return leased_backups.contains(*parse_manifest_key(key)); });
  // The second call finds the jobs that were admitted before the first had changed the record.
  CO_RETURN_IF_ERROR(co_await announce_unused_backups(expired_keys, newest_start_time));
  CO_RETURN_IF_ERROR(co_await announce_unused_backups(expired_keys, newest_start_time));
  co_return expired_keys;
}

Task<Result<>> DeletionDriver::announce_unused_backups(std::vector<std::string>& keys,
                                                       WallTime newest_start_time) {
  CO_ASSIGN_OR_RETURN(const auto jobs, co_await context_.jobs.list_jobs(stop_));
  std::set<BackupId> used_backups;
  for (const JobRecord& job : jobs) {
    // A backup lacks the tables that were still restoring at its start.
    if (!job.is_finished() || (job.kind == JobKind::restore && job.status.end_time >= newest_start_time)) {
      used_backups.insert(job.source_backup.value_or(job.status.id));
    }
  }
  CO_RETURN_IF_ERROR(co_await job_.update_record([&](JobRecord& stored) {
    for (const std::string& key : keys) {
      if (const BackupId backup = *parse_manifest_key(key); used_backups.contains(backup)) {
        stored.expired_backups.erase(backup);
      } else {
        stored.expired_backups.insert(backup);
      }
    }
  }));
  std::erase_if(keys,
                [&](const std::string& key) { return used_backups.contains(*parse_manifest_key(key)); });
  co_return {};
}

// Narrows `range_` until its index is small enough.
Task<Result<>> DeletionDriver::index_listed_files() {
  CO_RETURN_IF_ERROR(co_await check_deletion_markers(context_, *store_, nullptr, MarkerExpiry::apply, stop_));
  const std::uint64_t max_file_count =
      context_.storage.get_memory_limit_bytes() / shard_memory_bytes_for_each_indexed_file;
  for (;; range_ = range_.get_lower_half()) {
    co_await listed_files_.clear();
    indexed_manifests_.clear();
    CO_RETURN_IF_ERROR(co_await exclude_listed_files(max_file_count));
    if (listed_files_.get_file_count() <= max_file_count) {
      co_return {};
    }
    context_.runtime.sync_points.mark("backup.deletion_range_halved");
  }
}

Task<Result<>> DeletionDriver::delete_unlisted_files() {
  const auto visit_page = [this](ObjectListing page) -> Task<Result<>> {
    co_await maybe_yield();
    std::erase_if(page, [this](const auto& object) {
      const std::optional<FileId> file = parse_file_key(object.first);
      return !file || !range_.contains(*file) || listed_files_.contains(*file);
    });
    co_await maybe_yield();
    Result<> result;
    if (garbage_.size() + page.size() > max_marker_file_count) {
      result = co_await delete_garbage();
      // That can have read further manifests.
      std::erase_if(
          page, [this](const auto& object) { return listed_files_.contains(*parse_file_key(object.first)); });
    }
    garbage_.merge(page);
    co_return result;
  };
  CO_RETURN_IF_ERROR(co_await store_->visit_listing(std::string(files_directory), visit_page, stop_));
  co_return co_await delete_garbage();
}

Task<Result<>> DeletionDriver::delete_garbage() {
  job_.set_transferring();
  const std::uint64_t total_bytes =
      std::ranges::fold_left(garbage_ | std::views::values, deleted_bytes_, std::plus());
  while (!garbage_.empty() || marker_key_) {
    job_.set_byte_counts(total_bytes, deleted_bytes_);
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return delete_batch(); }));
  }
  co_return {};
}

// A backup writes its manifest before it deletes the pending one, so this order misses none.
Task<Result<>> DeletionDriver::exclude_listed_files(std::uint64_t max_file_count) {
  for (const std::string_view directory : {pending_directory, manifests_directory}) {
    CO_ASSIGN_OR_RETURN(const auto keys, co_await list_manifest_keys(*store_, directory, stop_));
    for (const std::string& key : keys) {
      const Result<> result = co_await exclude_manifest_files(key, max_file_count);
      if (!result && result.error().code != ErrorCode::not_found) {
        co_return result;
      }
      if (listed_files_.get_file_count() > max_file_count) {
        co_return {};
      }
    }
  }
  co_return {};
}

Task<Result<>> DeletionDriver::exclude_manifest_files(std::string key, std::uint64_t max_file_count) {
  const auto read_version = [&]() -> Task<Result<Bytes>> {
    if (key.starts_with(manifests_directory)) {
      co_return Bytes();
    }
    co_return co_await read_manifest_header(*store_, key, stop_);
  };
  CO_ASSIGN_OR_RETURN(const Bytes version, co_await read_version());
  if (const auto indexed = indexed_manifests_.find(key);
      indexed != indexed_manifests_.end() && indexed->second == version) {
    co_return {};
  }
  const auto exclude_file = [&](const storage::FileInfo& file, bool /*is_spare*/) {
    if (range_.contains(file.id) && listed_files_.get_file_count() <= max_file_count &&
        listed_files_.add_file(file) && !garbage_.empty()) {
      garbage_.erase(get_file_key(file.id));
    }
  };
  auto manifest =
      describe_unreadable_manifest(key, co_await scan_manifest(*store_, key, exclude_file, stop_));
  if (!manifest) {
    co_return std::unexpected(manifest.error());
  }
  if (manifest->tables.empty()) {
    // Its shards may already upload files, or count on stored ones, that it has not listed yet.
    CO_ASSIGN_OR_RETURN(const auto job, co_await context_.jobs.find_job(manifest->id, stop_));
    CO_ASSIGN_OR_RETURN(const auto leased_backups, co_await list_leased_backups(context_, *store_, stop_));
    if ((job && !job->is_finished()) || leased_backups.contains(manifest->id)) {
      co_return make_error(ErrorCode::unavailable, "backup {} has not listed its files yet", manifest->id);
    }
  }
  co_await clear_captures(*manifest);
  CO_ASSIGN_OR_RETURN(const Bytes later_version, co_await read_version());
  if (later_version == version) {
    indexed_manifests_[key] = version;
  }
  co_return {};
}

Task<Result<>> DeletionDriver::delete_batch() {
  if (marker_key_) {
    CO_RETURN_IF_ERROR(co_await remove_deletion_marker(*store_, *marker_key_, stop_));
    marker_key_.reset();
  }
  const std::vector<std::string> keys(std::from_range,
                                      garbage_ | std::views::keys | std::views::take(max_marker_file_count));
  if (keys.empty()) {
    co_return {};
  }
  const TimePoint deadline = context_.get_time() + deletion_window;
  const std::string marker_key =
      get_deletion_marker_key(context_.get_wall_time(), BackupId::generate(context_.runtime.random));
  marker_key_ = marker_key;
  // The cluster time hides one fast clock, and the local clock a wide bound.
  const DeletionFence fence{
      get_fence_name(marker_key),
      std::min(context_.runtime.executor.get_wall_time(), context_.runtime.cluster_clock.get_upper_bound())};
  co_await context_.runtime.sync_points.reach("backup.garbage_listed", stop_);
  CO_RETURN_IF_ERROR(co_await write_deletion_marker(*store_, marker_key, keys, stop_));
  CO_RETURN_IF_ERROR(co_await exclude_listed_files());
  co_await context_.runtime.sync_points.reach("backup.garbage_confirmed", stop_);
  // A cancelled request to S3 keeps the marker until it expires, so a stop lets the sent requests finish.
  const bool has_timed_fence = store_->get_fence_duration() > Duration();
  std::stop_source request_stop_source;
  std::optional<ScopedTimer> drain_timer;
  const std::stop_callback start_drain(stop_, [&] {
    drain_timer.emplace(context_.runtime.executor, context_.get_time() + request_drain_timeout,
                        [&] { request_stop_source.request_stop(); });
  });
  const std::stop_token request_stop = has_timed_fence ? request_stop_source.get_token() : stop_;
  const auto delete_file = [&](const std::string& key) -> Task<Result<>> {
    if (!garbage_.contains(key) || context_.get_time() > deadline) {
      co_return {};
    }
    co_await context_.runtime.sync_points.reach("backup.deletion_deadline_checked", stop_);
    CO_RETURN_IF_ERROR(check_stop(stop_));
    if (const Result<> result = co_await store_->delete_fenced_object(key, fence, request_stop); !result) {
      if (has_timed_fence && result.error().may_be_applied()) {
        // The store may still apply the request, so the marker stays until it expires.
        marker_key_.reset();
      }
      co_return result;
    }
    ++deleted_file_count_;
    deleted_bytes_ += garbage_.extract(key).mapped();
    co_return {};
  };
  co_return co_await for_each_concurrently(keys, deletion_concurrency, delete_file);
}

// An upload that loses its temporary object is repeated, so this only avoids the running ones.
Task<Result<>> DeletionDriver::delete_temporary_objects() {
  CO_ASSIGN_OR_RETURN(const auto pending_keys,
                      co_await list_manifest_keys(*store_, pending_directory, stop_));
  for (const std::string& key : temporary_objects_ | std::views::keys) {
    const std::string name = key.substr(temporary_directory.size() + 1);
    if (pending_keys.empty() && NodeId::parse(name.substr(0, name.find('-')))) {
      CO_RETURN_IF_ERROR(co_await store_->delete_object(key, stop_));
    }
  }
  co_return {};
}

}  // namespace

Task<> drive_deletion(BackupContext& context, RunningJob& job) {
  DeletionDriver driver(context, job);
  const Result<> result = co_await driver.run();
  co_await driver.close();
  co_await job.finish_with(result);
}

}  // namespace tabletdb::backup
