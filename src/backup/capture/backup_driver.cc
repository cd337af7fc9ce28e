#include "backup/capture/backup_driver.h"

#include "backup/capture/capture_collector.h"
#include "backup/capture/late_capture_check.h"
#include "backup/capture/upload_monitor.h"
#include "backup/maintenance/abandoned_uploads.h"
#include "backup/maintenance/file_verifier.h"
#include "backup/objects/backup_listing.h"
#include "backup/objects/deletion_marker.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

// After this time the captures on an unreachable shard are taken again from other replicas.
constexpr Duration unreachable_shard_timeout = 60s;
constexpr Duration min_listing_interval = 5s;
constexpr int listing_pause_factor = 20;
// A backup that is `transferring` cannot repeat its first captures under a new leader. So it waits this long
// for a store that fails, or that does not answer, to take their list.
constexpr Duration failed_pending_manifest_timeout = 2s;
constexpr Duration slow_pending_manifest_timeout = 10s;

class BackupDriver {
 public:
  BackupDriver(BackupContext& context, RunningJob& job)
      : context_(context),
        job_(job),
        id_(job.get_record().status.id),
        stop_(job.get_stop_token()),
        spool_(context.runtime, context.storage, &job),
        collector_(context, job, spool_),
        uploads_(context, job, files_, spare_files_) {}

  Task<> run();
  // The destructor would stall the shard.
  Task<> close() {
    co_await collector_.load_manifest({});
    co_await files_.clear();
    co_await spare_files_.clear();
    co_await reused_files_.clear();
    co_await spool_.close();
  }

 private:
  Task<Result<>> write_backup();
  Task<Result<BackupManifest>> load_pending_manifest();
  Task<Result<>> write_final_manifest(bool has_earlier_writer);
  Task<Result<>> check_not_deleted();
  Task<Result<>> upload_captures();
  Task<Result<>> replace_lost_captures();
  // Returns false if a capture is lost: no reachable shard pins one of its files, and the store lacks it.
  Task<Result<bool>> upload_files(Duration unreachable_timeout);
  Task<Result<>> save_pending_manifest(std::stop_token stop);
  Task<> watch_stored_files(std::stop_token stop);
  Task<Result<>> review_pins();
  Task<Result<>> list_stored_files(std::stop_token stop);
  Task<Result<bool>> check_stored_files();
  Task<Result<>> verify_reused_files();
  Task<Result<std::uint64_t>> compute_manifest_bytes() const;
  Task<Result<std::optional<FileId>>> find_missing_file(const Capture& capture) const;

  BackupContext& context_;
  RunningJob& job_;
  BackupId id_;
  std::stop_token stop_;
  bool has_final_manifest_ = false;
  bool has_sent_manifest_ = false;
  std::unique_ptr<ObjectStore> store_;
  Spool spool_;
  CaptureCollector collector_;
  FileIndex files_;  // Also those of lost captures, whose pins may be needed again.
  FileIndex spare_files_;
  // Stored at the first listing after the captures, so perhaps by an earlier backup, and not verified yet.
  FileIndex reused_files_;
  bool has_listed_reused_files_ = false;  // Since the last captures.
  bool has_listed_store_ = false;
  UploadMonitor uploads_;
};

Task<> BackupDriver::run() {
  Result<> result = co_await write_backup();
  if (!result && !uploads_.get_read_error().empty()) {
    result.error().message += "; " + uploads_.get_read_error();
  }
  if (const Result<> decision = co_await job_.decide_outcome(result); !decision) {
    co_return;
  }
  if (!result && job_.get_record().outcome == JobOutcome::commit) {
    job_.set_note(NoteKind::failure, result.error().message);
  }
  // An operator who sees `cancelled` can count on the space.
  if (job_.get_record().outcome == JobOutcome::cancel) {
    stop_ = job_.get_driver_stop_token();
    co_await uploads_.release_all_pins(stop_);
  }
  if (const Result<> finished = co_await job_.finish(); !finished) {
    co_return;
  }
  co_await uploads_.release_all_pins(stop_);
  if (store_) {
    std::ignore = co_await store_->delete_object(get_pending_manifest_key(id_), stop_);
    co_await abort_abandoned_uploads(*store_, context_.runtime.logger, stop_);
  }
}

Task<Result<>> BackupDriver::write_backup() {
  CO_ASSIGN_OR_RETURN(store_, co_await job_.retry([this]() -> Task<Result<std::unique_ptr<ObjectStore>>> {
    co_return context_.stores.open_store(job_.get_record().status.location);
  }));
  if (job_.get_record().outcome == JobOutcome::abort) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(BackupManifest manifest,
                      co_await job_.retry([this] { return load_pending_manifest(); }));
  if (job_.get_record().outcome == JobOutcome::commit) {
    // The earlier driver may only be suspended.
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return mark_manifest_contended(*store_, id_, stop_); }));
  }
  if (has_final_manifest_) {
    co_return {};
  }
  co_await collector_.load_manifest(std::move(manifest));
  CO_RETURN_IF_ERROR(co_await upload_captures());
  co_await context_.runtime.sync_points.reach("backup.files_verified", stop_);
  co_await collector_.discard_spare_captures();
  bool has_earlier_writer = false;
  CO_RETURN_IF_ERROR(co_await job_.update_record([&](JobRecord& record) {
    has_earlier_writer = record.outcome != JobOutcome::undecided;
    record.outcome = has_earlier_writer ? record.outcome : JobOutcome::commit;
  }));
  if (job_.get_record().outcome != JobOutcome::commit) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(
      co_await job_.retry([&] { return write_final_manifest(std::exchange(has_earlier_writer, true)); }));
  if (!has_sent_manifest_) {
    co_return {};
  }
  co_return co_await job_.retry([this] { return check_not_deleted(); });
}

Task<Result<>> BackupDriver::write_final_manifest(bool has_earlier_writer) {
  if (has_earlier_writer) {
    CO_RETURN_IF_ERROR(co_await mark_manifest_contended(*store_, id_, stop_));
    // Fails if the job has finished, and so a deletion may have missed the mark.
    CO_RETURN_IF_ERROR(co_await job_.update_record([](JobRecord&) {}));
  }
  CO_RETURN_IF_ERROR(co_await store_->sync_objects(std::string(files_directory), stop_));
  // A complete backup never changes, whatever the job's record says.
  const std::string key = get_manifest_key(id_, job_.get_record().status.start_time);
  if (const auto size_bytes = co_await store_->get_object_size(key, stop_);
      size_bytes || size_bytes.error().code != ErrorCode::not_found) {
    co_return size_bytes.transform([](std::uint64_t) {});
  }
  has_sent_manifest_ = true;
  co_return co_await write_manifest(*store_, key, collector_.get_manifest(), stop_);
}

// Another cluster can delete a backup whose lease has expired. It removes the pending manifest before any
// file, and keeps the files of a manifest that exists by then.
Task<Result<>> BackupDriver::check_not_deleted() {
  if (const auto size_bytes = co_await store_->get_object_size(get_pending_manifest_key(id_), stop_);
      size_bytes || size_bytes.error().code != ErrorCode::not_found) {
    co_return size_bytes.transform([](std::uint64_t) {});
  }
  // Fails if another driver has finished the job, and has removed the pending manifest for that reason.
  const std::string message = "the backup was deleted before it was complete";
  CO_RETURN_IF_ERROR(
      co_await job_.update_record([&](JobRecord& record) { record.notes[NoteKind::failure] = message; }));
  co_return co_await store_->delete_object(get_manifest_key(id_, job_.get_record().status.start_time), stop_);
}

Task<Result<>> BackupDriver::upload_captures() {
  CO_RETURN_IF_ERROR(co_await collector_.capture_missing_ranges());
  for (Duration unreachable_timeout = unreachable_shard_timeout;; unreachable_timeout = Duration::max()) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await upload_files(unreachable_timeout));
    if (is_stored) {
      co_return co_await scan_late_captures(context_, job_, collector_.get_manifest());
    }
    if (!uploads_.has_unreachable_shard()) {
      co_return co_await replace_lost_captures();
    }
    BackupManifest first_manifest = collector_.get_manifest();
    if (const Result<> result = co_await replace_lost_captures(); result || stop_.stop_requested()) {
      co_return result;
    }
    // Only the pins of an unreachable node still have the data, so wait until it returns or is removed.
    context_.runtime.sync_points.mark("backup.late_captures_discarded");
    co_await collector_.load_manifest(std::move(first_manifest));
  }
}

Task<Result<>> BackupDriver::replace_lost_captures() {
  const auto is_lost = [this](const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const std::optional<FileId> file, co_await find_missing_file(capture));
    if (file) {
      context_.runtime.logger.info("backup {}: file {} of node {} is not in the store", id_, *file,
                                   context_.get_node_name(capture.node));
    }
    co_return file.has_value();
  };
  LossCounts totals;
  for (bool is_stored = false; !is_stored;) {
    context_.runtime.sync_points.mark("backup.captures_lost");
    CO_ASSIGN_OR_RETURN(const LossCounts counts, co_await collector_.remove_captures_if(is_lost));
    totals.replaced_count += counts.replaced_count;
    totals.missing_count += counts.missing_count;
    CO_RETURN_IF_ERROR(co_await collector_.capture_missing_ranges());
    CO_ASSIGN_OR_RETURN(is_stored, co_await upload_files(unreachable_shard_timeout));
  }
  CO_RETURN_IF_ERROR(co_await scan_late_captures(context_, job_, collector_.get_manifest()));
  job_.set_note(
      NoteKind::repeated_captures,
      totals.missing_count > 0
          ? fmt::format("{} replicas were captured again, and can have later rows", totals.missing_count)
          : fmt::format("{} lost captures were replaced by spare ones", totals.replaced_count));
  co_return {};
}

// The first driver needs no request to the store, so an outage does not delay the captures.
Task<Result<BackupManifest>> BackupDriver::load_pending_manifest() {
  const JobRecord record = job_.get_record();
  if (record.has_pending_manifest || record.snapshot_time || record.outcome == JobOutcome::commit) {
    const auto size_bytes =
        co_await store_->get_object_size(get_manifest_key(id_, record.status.start_time), stop_);
    has_final_manifest_ = size_bytes.has_value();
    if (!size_bytes && size_bytes.error().code != ErrorCode::not_found) {
      co_return std::unexpected(size_bytes.error());
    }
    auto manifest = co_await read_manifest(*store_, get_pending_manifest_key(id_), &spool_, stop_);
    if (manifest ? !manifest->tables.empty() : !is_permanent_error(manifest.error())) {
      co_return manifest;
    }
  }
  if (record.snapshot_time) {
    context_.runtime.sync_points.mark("backup.capture_list_lost");
  }
  co_return BackupManifest{.id = id_, .start_time = record.status.start_time, .series = record.series};
}

Task<Result<bool>> BackupDriver::upload_files(Duration unreachable_timeout) {
  const bool has_lost_files = files_.get_file_count() > 0;
  const auto add_files = [this](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
    for (const storage::FileInfo& file : files) {
      if (files_.add_file(file) && has_listed_store_) {
        reused_files_.add_file(file);
      }
    }
  };
  CO_RETURN_IF_ERROR(co_await visit_captures(collector_.get_manifest(), add_files));
  has_listed_reused_files_ = false;
  std::uint64_t total_bytes = files_.get_total_bytes();
  if (has_lost_files) {
    CO_ASSIGN_OR_RETURN(total_bytes, co_await compute_manifest_bytes());
  }
  CO_RETURN_IF_ERROR(co_await uploads_.estimate_remaining_bytes(collector_.get_manifest()));
  CO_RETURN_IF_ERROR(co_await review_pins());
  TaskGroup store_tasks(co_await get_task_context());
  bool is_saved = false;
  bool has_save_failed = false;
  Condition save_ended;
  store_tasks.spawn([&]() -> Task<> {
    const std::stop_token stop = store_tasks.get_stop_token();
    while (!is_saved && !stop.stop_requested()) {
      const Result<> result = co_await save_pending_manifest(stop);
      (result ? is_saved : has_save_failed) = true;
      save_ended.notify_all();
      if (!result) {
        co_await sleep_for(RunningJob::retry_delay, stop);
      }
    }
    co_await watch_stored_files(stop);
  });
  const TimePoint start_time = context_.get_time();
  co_await save_ended.wait_until([&] { return is_saved; }, stop_,
                                 start_time + failed_pending_manifest_timeout);
  co_await save_ended.wait_until([&] { return is_saved || has_save_failed; }, stop_,
                                 start_time + slow_pending_manifest_timeout);
  job_.set_transferring();
  // An unreachable shard may have no pins, so the store is checked before any wait for one.
  const Result<> result = co_await uploads_.wait_for_uploads(total_bytes, Duration());
  co_await store_tasks.close();
  CO_RETURN_IF_ERROR(result);
  CO_ASSIGN_OR_RETURN(const bool is_stored, co_await job_.retry([this] { return check_stored_files(); }));
  if (is_stored || !uploads_.has_unreachable_shard()) {
    co_return is_stored;
  }
  CO_RETURN_IF_ERROR(co_await uploads_.wait_for_uploads(total_bytes, unreachable_timeout));
  co_return co_await job_.retry([this] { return check_stored_files(); });
}

// Counts each file once. Several passes avoid a second index of all files.
Task<Result<std::uint64_t>> BackupDriver::compute_manifest_bytes() const {
  constexpr std::uint64_t files_per_pass = 1'000'000;
  const std::uint64_t pass_count = (files_.get_file_count() / files_per_pass) + 1;
  std::uint64_t total_bytes = 0;
  for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
    FileIndex index;
    const auto add_files = [&](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
      for (const storage::FileInfo& file : files) {
        total_bytes += file.id.low % pass_count == pass && index.add_file(file) ? file.size_bytes : 0;
      }
    };
    CO_RETURN_IF_ERROR(co_await visit_captures(collector_.get_manifest(), add_files));
    co_await index.clear();
  }
  co_return total_bytes;
}

Task<Result<>> BackupDriver::save_pending_manifest(std::stop_token stop) {
  co_await context_.runtime.sync_points.reach("backup.before_pending_manifest", stop);
  CO_RETURN_IF_ERROR(
      co_await write_manifest(*store_, get_pending_manifest_key(id_), collector_.get_manifest(), stop));
  co_await context_.runtime.sync_points.reach("backup.pending_manifest_written", stop);
  co_return co_await job_.update_record([](JobRecord& record) { record.has_pending_manifest = true; });
}

// Lets the shards release the files of earlier backups, and the spare captures of ranges that are stored.
Task<> BackupDriver::watch_stored_files(std::stop_token stop) {
  while (!stop.stop_requested()) {
    const TimePoint start_time = context_.get_time();
    Duration delay = RunningJob::retry_delay;
    if (co_await list_stored_files(stop)) {
      // After a failure no more pins are released early, and check_stored_files() reports it.
      std::ignore = co_await review_pins();
      delay = std::max(min_listing_interval, (context_.get_time() - start_time) * listing_pause_factor);
    }
    co_await sleep_for(delay, stop);
  }
}

Task<Result<>> BackupDriver::review_pins() {
  const auto is_at_risk = [this](const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const std::optional<FileId> file, co_await find_missing_file(capture));
    co_return file.has_value();
  };
  CO_RETURN_IF_ERROR(co_await spare_files_.replace_files(
      [&] { return collector_.add_spare_files(spare_files_, is_at_risk); }));
  uploads_.request_pin_review();
  co_return {};
}

Task<Result<>> BackupDriver::list_stored_files(std::stop_token stop) {
  const BackupManifest& manifest = collector_.get_manifest();
  CO_RETURN_IF_ERROR(co_await check_deletion_markers(
      context_, *store_, std::bind_front(&FileIndex::contains, &files_), MarkerExpiry::apply, stop));
  CO_RETURN_IF_ERROR(co_await files_.find_stored_files(*store_, manifest.start_time, stop));
  const auto add_reused_files = [this](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
    for (const storage::FileInfo& file : files) {
      if (!files_.is_stored(file.id)) {
        reused_files_.remove_file(file);
      } else if (!has_listed_store_) {
        reused_files_.add_file(file);
      }
    }
  };
  if (!has_listed_reused_files_) {
    CO_RETURN_IF_ERROR(co_await visit_captures(manifest, add_reused_files));
    has_listed_reused_files_ = true;
    has_listed_store_ = true;
  }
  co_return {};
}

// The next listing counts an object that is found corrupt as missing, so its capture is replaced.
Task<Result<>> BackupDriver::verify_reused_files() {
  const auto report_progress = [this,
                                total_bytes = reused_files_.get_total_bytes()](std::uint64_t verified_bytes) {
    if (verified_bytes < total_bytes) {
      job_.set_wait_cause(
          fmt::format("{} bytes of reused files remain to be verified", total_bytes - verified_bytes));
    }
  };
  if (reused_files_.get_file_count() > 0) {
    // The reads can be slow, so the spare captures must not keep their pins meanwhile.
    CO_RETURN_IF_ERROR(co_await review_pins());
    co_await uploads_.poll_shards();
  }
  report_progress(0);
  FileVerifier verifier(context_, job_, get_pending_manifest_key(id_), reused_files_, report_progress);
  Result<> result = co_await verifier.verify_files(collector_.get_manifest());
  if (!result) {
    result.error().code = ErrorCode::unavailable;
  }
  co_return result;
}

// No deletion removes a captured file that this listing shows; see deletion_marker.h.
Task<Result<bool>> BackupDriver::check_stored_files() {
  const BackupManifest& manifest = collector_.get_manifest();
  CO_RETURN_IF_ERROR(co_await write_manifest(*store_, get_pending_manifest_key(id_), manifest, stop_));
  CO_RETURN_IF_ERROR(co_await list_stored_files(stop_));
  bool is_stored = true;
  const auto check_files = [&](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
    is_stored &=
        std::ranges::all_of(files, std::bind_front(&FileIndex::is_stored, &files_), &storage::FileInfo::id);
  };
  CO_RETURN_IF_ERROR(co_await visit_captures(manifest, check_files));
  if (is_stored) {
    CO_RETURN_IF_ERROR(co_await verify_reused_files());
  }
  co_return is_stored;
}

Task<Result<std::optional<FileId>>> BackupDriver::find_missing_file(const Capture& capture) const {
  CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
  const auto file = std::ranges::find_if_not(files, std::bind_front(&FileIndex::is_stored, &files_),
                                             &storage::FileInfo::id);
  co_return file == files.end() ? std::nullopt : std::optional(file->id);
}

}  // namespace

Task<> drive_backup(BackupContext& context, RunningJob& job) {
  BackupDriver driver(context, job);
  co_await driver.run();
  co_await driver.close();
}

}  // namespace tabletdb::backup
