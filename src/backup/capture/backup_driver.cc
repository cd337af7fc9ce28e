#include "backup/capture/backup_driver.h"

#include "backup/capture/capture_collector.h"
#include "backup/capture/catalog_writer.h"
#include "backup/capture/exchange_planner.h"
#include "backup/capture/late_capture_check.h"
#include "backup/capture/object_repair.h"
#include "backup/capture/upload_monitor.h"
#include "backup/maintenance/file_verifier.h"
#include "backup/objects/backup_listing.h"
#include "backup/objects/damage_marker.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

// After this time the captures on an unreachable shard are taken again from other replicas.
constexpr Duration unreachable_shard_timeout = 60s;
constexpr Duration min_listing_interval = 5s;
constexpr int listing_pause_factor = 20;
// While a node waits for a listing to free its files, and for `fault_listing_duration` after a fault.
constexpr Duration min_urgent_listing_interval = 500ms;
constexpr int urgent_listing_pause_factor = 2;
constexpr Duration fault_listing_duration = 20s;
constexpr Duration min_stranded_plan_interval = 500ms;
constexpr int stranded_plan_pause_factor = 4;
// A backup that is `transferring` cannot repeat its first captures under a new leader. So it waits this long
// for a store that fails, or that does not answer, to take their list.
constexpr Duration failed_pending_manifest_timeout = 2s;
constexpr Duration slow_pending_manifest_timeout = 10s;

std::string describe_replaced_captures(std::size_t capture_count) {
  return fmt::format("{} lost captures were replaced by spare ones", capture_count);
}

class BackupDriver {
 public:
  BackupDriver(BackupContext& context, RunningJob& job)
      : context_(context),
        job_(job),
        id_(job.get_record().status.id),
        stop_(job.get_stop_token()),
        spool_(context.runtime, context.storage, &job),
        collector_(context, job, spool_),
        uploads_(context, job, files_, spare_files_, urgent_files_, objects_),
        planner_(context, job, collector_, uploads_, files_, urgent_files_,
                 std::bind_front(&BackupDriver::is_file_stored, this)) {}

  Task<> run();
  // The destructor would stall the shard.
  Task<> close() {
    co_await planner_.close();
    co_await collector_.load_manifest({});
    co_await files_.clear();
    co_await spare_files_.clear();
    co_await urgent_files_.clear();
    co_await reused_files_.clear();
    co_await repinned_files_.clear();
    co_await objects_.clear();
    co_await spool_.close();
  }

 private:
  Task<Result<>> write_backup();
  Task<Result<BackupManifest>> load_pending_manifest();
  Task<> release_reused_files_during_captures(std::stop_token stop);
  Task<Result<>> complete_backup();
  Task<Result<>> upload_captures();
  Task<Result<>> replace_lost_captures();
  // Returns false if a capture is lost: no reachable shard pins one of its files, and the store lacks it.
  Task<Result<bool>> upload_files(Duration unreachable_timeout);
  Task<Result<>> index_captured_files();
  // Returns false if the store then lacks a file.
  Task<Result<bool>> wait_for_stored_files();
  // Ends early if spare captures should replace others, and returns those.
  Task<Result<std::vector<CaptureExchange>>> wait_for_reachable_shards(bool waits_for_capture_list);
  Task<std::vector<CaptureExchange>> plan_exchanges(bool has_found_slow_nodes);
  Task<Result<>> save_pending_manifest(std::stop_token stop);
  // Ends early if spare captures should replace lost ones, and returns those.
  Task<std::vector<CaptureExchange>> watch_stored_files(std::stop_token stop);
  [[nodiscard]] Duration compute_listing_pause(Duration listing_duration) const;
  // After a loss or a repair, the spare captures may have been released, or be among `files_`.
  [[nodiscard]] bool can_exchange_captures() const {
    return !has_lost_captures_ && repinned_files_.get_file_count() == 0;
  }
  Task<Result<>> review_pins();
  Task<Result<>> list_stored_files(std::stop_token stop);
  Task<Result<bool>> check_stored_files();
  Task<bool> is_file_stored(storage::FileInfo file, std::stop_token stop);
  Task<Result<>> verify_reused_files();
  Task<Result<>> check_late_captures();
  Task<Result<BackupSummary>> summarize_captures() const;
  Task<Result<std::optional<FileId>>> find_missing_file(const Capture& capture) const;

  BackupContext& context_;
  RunningJob& job_;
  BackupId id_;
  std::stop_token stop_;
  std::unique_ptr<ObjectStore> store_;
  Spool spool_;
  CaptureCollector collector_;
  FileIndex files_;  // Also those of lost captures, whose pins may be needed again.
  FileIndex spare_files_;
  FileIndex urgent_files_;
  FileIndex repinned_files_;  // Their objects were damaged.
  // Stored at the first listing after the captures, so perhaps by an earlier backup, and not verified yet.
  FileIndex reused_files_;
  bool has_listed_reused_files_ = false;  // Since the last captures.
  bool has_listed_store_ = false;
  bool has_first_captures_ = false;
  bool has_lost_captures_ = false;
  bool has_skipped_shard_ = false;  // replace_lost_captures() has gone on without the pins of some shard.
  std::size_t replaced_capture_count_ = 0;  // During the uploads.
  TimePoint stranded_plan_time_;
  BackupSummary summary_;  // Of the last captures.
  ReusableObjects objects_;
  std::optional<CatalogWriter> catalog_;
  UploadMonitor uploads_;
  ExchangePlanner planner_;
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
}

Task<Result<>> BackupDriver::write_backup() {
  CO_ASSIGN_OR_RETURN(store_, co_await job_.retry([this]() -> Task<Result<std::unique_ptr<ObjectStore>>> {
    co_return context_.stores.open_store(job_.get_record().status.location);
  }));
  if (job_.get_record().outcome == JobOutcome::abort) {
    co_return {};
  }
  catalog_.emplace(context_, job_, *store_, objects_);
  if (job_.get_record().outcome == JobOutcome::commit) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await job_.retry([this] { return catalog_->confirm_entry(); }));
    if (entry.is_complete()) {
      co_return {};
    }
  }
  CO_ASSIGN_OR_RETURN(BackupManifest manifest,
                      co_await job_.retry([this] { return load_pending_manifest(); }));
  co_await collector_.load_manifest(std::move(manifest));
  TaskGroup reuse_tasks(co_await get_task_context());
  reuse_tasks.spawn(release_reused_files_during_captures(reuse_tasks.get_stop_token()));
  const Result<> result = co_await complete_backup();
  co_await reuse_tasks.close();
  co_return result;
}

Task<> BackupDriver::release_reused_files_during_captures(std::stop_token stop) {
  const auto report_error = [this](const Error& error) {
    uploads_.set_deferral_cause(error.message);
    return true;
  };
  Retry retry(context_.runtime.random, {RunningJob::retry_delay}, stop);
  std::ignore = co_await retry.run([&] { return catalog_->load_objects(stop); }, report_error);
  uploads_.set_deferral_cause("");
  co_await uploads_.assign_generations_while(
      [this] { return !has_first_captures_ && job_.get_record().generation > 0; }, stop);
}

Task<Result<>> BackupDriver::complete_backup() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await upload_captures());
    co_await context_.runtime.sync_points.reach("backup.files_verified", stop_);
    co_await collector_.discard_spare_captures();
    CO_RETURN_IF_ERROR(co_await job_.decide_outcome({}));
    if (job_.get_record().outcome != JobOutcome::commit) {
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const bool is_complete,
                        co_await catalog_->commit_backup(collector_.get_manifest(), summary_));
    if (is_complete) {
      co_return {};
    }
    catalog_->invalidate_captures();
  }
}

Task<Result<>> BackupDriver::check_late_captures() {
  return scan_late_captures(context_, job_, collector_.get_manifest(),
                            std::bind_front(&FileIndex::get_generation, &files_));
}

Task<Result<>> BackupDriver::upload_captures() {
  CO_RETURN_IF_ERROR(co_await collector_.capture_missing_ranges());
  for (Duration unreachable_timeout = unreachable_shard_timeout;; unreachable_timeout = Duration::max()) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await upload_files(unreachable_timeout));
    if (is_stored) {
      co_return co_await check_late_captures();
    }
    BackupManifest first_manifest = collector_.get_manifest();
    has_skipped_shard_ = false;
    if (const Result<> result = co_await replace_lost_captures();
        result || !has_skipped_shard_ || stop_.stop_requested()) {
      co_return result;
    }
    // Only the pins of an unreachable node still have the data, so wait until it returns or is removed.
    context_.runtime.sync_points.mark("backup.late_captures_discarded");
    catalog_->invalidate_captures();
    co_await collector_.load_manifest(std::move(first_manifest));
  }
}

Task<Result<>> BackupDriver::replace_lost_captures() {
  std::size_t released_count = 0;  // The loss of these is planned.
  const auto is_lost = [&](std::size_t table_index, const Capture& capture) -> Task<Result<bool>> {
    CO_ASSIGN_OR_RETURN(const std::optional<FileId> file, co_await find_missing_file(capture));
    if (file && planner_.is_released(table_index, capture)) {
      ++released_count;
    } else if (file) {
      context_.runtime.logger.info("backup {}: file {} of node {} is not in the store", id_, *file,
                                   context_.get_node_name(capture.node));
    }
    co_return file.has_value();
  };
  has_lost_captures_ = true;
  LossCounts totals;
  for (bool is_stored = false; !is_stored;) {
    context_.runtime.sync_points.mark("backup.captures_lost");
    has_skipped_shard_ |= uploads_.has_unreachable_shard();
    CO_ASSIGN_OR_RETURN(const LossCounts counts, co_await collector_.remove_captures_if(is_lost, files_));
    totals.replaced_count += counts.replaced_count;
    totals.missing_count += counts.missing_count;
    catalog_->invalidate_captures();
    // The new captures need the generation of the unsealed entry.
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return catalog_->load_objects(stop_); }));
    CO_RETURN_IF_ERROR(co_await collector_.capture_missing_ranges());
    CO_ASSIGN_OR_RETURN(is_stored, co_await upload_files(unreachable_shard_timeout));
  }
  CO_RETURN_IF_ERROR(co_await check_late_captures());
  if (totals.missing_count > 0) {
    job_.set_note(
        NoteKind::repeated_captures,
        fmt::format("{} replicas were captured again, and can have later rows", totals.missing_count));
  } else if (totals.replaced_count > released_count) {
    job_.set_note(
        NoteKind::repeated_captures,
        describe_replaced_captures(replaced_capture_count_ + totals.replaced_count - released_count));
  }
  co_return {};
}

// The first driver needs no request to the store, so an outage does not delay the captures.
Task<Result<BackupManifest>> BackupDriver::load_pending_manifest() {
  const JobRecord record = job_.get_record();
  if (record.has_pending_manifest || record.snapshot_time || record.outcome == JobOutcome::commit) {
    CO_ASSIGN_OR_RETURN(const CatalogEntry entry, co_await catalog_->confirm_entry());
    CO_RETURN_IF_ERROR(co_await write_probe(*store_, id_, stop_));  // An earlier release has written none.
    Result<BackupManifest> manifest;
    if (!entry.manifest_key.empty()) {
      manifest = co_await read_manifest(*store_, entry.manifest_key, &spool_, stop_);
    }
    if (manifest && !manifest->tables.empty() &&
        list_table_names(*manifest).size() == manifest->tables.size()) {
      catalog_->resume_captures(entry);
    }
    if (manifest ? !manifest->tables.empty() : !is_permanent_error(manifest.error())) {
      co_return manifest;
    }
  } else if (record.generation == 0) {
    objects_.set_loaded();
  }
  if (record.snapshot_time) {
    context_.runtime.sync_points.mark("backup.capture_list_lost");
  }
  co_return BackupManifest{.id = id_, .start_time = record.status.start_time, .series = record.series};
}

Task<Result<>> BackupDriver::index_captured_files() {
  const bool has_earlier_files = files_.get_file_count() > 0;
  const auto add_files = [this](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
    for (const storage::FileInfo& file : files) {
      if (files_.add_file(file) && has_listed_store_) {
        reused_files_.add_file(file);
      }
    }
  };
  const auto add_captures = [&] { return visit_captures(collector_.get_manifest(), add_files); };
  // A file that is no longer in the index can be a spare one.
  CO_RETURN_IF_ERROR(co_await (has_lost_captures_ ? add_captures() : files_.replace_files(add_captures)));
  has_listed_reused_files_ = false;
  summary_ = make_summary(collector_.get_manifest(), files_.get_file_count(), files_.get_total_bytes());
  if (has_earlier_files) {
    CO_ASSIGN_OR_RETURN(summary_, co_await summarize_captures());
  }
  co_return co_await review_pins();
}

Task<Result<bool>> BackupDriver::upload_files(Duration unreachable_timeout) {
  CO_RETURN_IF_ERROR(co_await index_captured_files());
  for (bool has_new_pins = true; has_new_pins;) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await wait_for_stored_files());
    if (is_stored) {
      co_return true;
    }
    CO_ASSIGN_OR_RETURN(has_new_pins,
                        co_await pin_damaged_files(context_, job_, *store_, collector_.get_manifest(), files_,
                                                   repinned_files_));
    has_listed_reused_files_ = false;  // Their new objects need no check.
  }
  if (!uploads_.has_unreachable_shard()) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(co_await uploads_.wait_for_uploads(summary_.total_bytes, unreachable_timeout));
  co_return co_await job_.retry([this] { return check_stored_files(); });
}

Task<Result<bool>> BackupDriver::wait_for_stored_files() {
  CO_RETURN_IF_ERROR(co_await uploads_.estimate_remaining_bytes(collector_.get_manifest()));
  // An unreachable shard may have no pins, so the store is checked before any wait for one.
  CO_ASSIGN_OR_RETURN(auto exchanges, co_await wait_for_reachable_shards(/*waits_for_capture_list=*/true));
  while (!exchanges.empty()) {
    context_.runtime.sync_points.mark("backup.captures_exchanged");
    context_.runtime.logger.info("backup {}: spare captures replace {} others", id_, exchanges.size());
    CO_RETURN_IF_ERROR(co_await collector_.exchange_captures(std::move(exchanges), urgent_files_));
    catalog_->invalidate_captures();
    CO_RETURN_IF_ERROR(co_await index_captured_files());
    CO_ASSIGN_OR_RETURN(exchanges, co_await wait_for_reachable_shards(/*waits_for_capture_list=*/false));
  }
  co_return co_await job_.retry([this] { return check_stored_files(); });
}

// After an error, the nodes keep their work until the next plan.
Task<std::vector<CaptureExchange>> BackupDriver::plan_exchanges(bool has_found_slow_nodes) {
  Result<std::vector<CaptureExchange>> exchanges;
  const TimePoint start_time = context_.get_time();
  if (!can_exchange_captures() || context_.get_topology()->get_cluster().background_work.is_upload_paused) {
    co_return {};
  }
  if (has_found_slow_nodes) {
    exchanges = co_await planner_.relieve_slow_nodes();
  } else if (planner_.should_replace_released_captures()) {
    exchanges = co_await planner_.replace_released_captures();
  } else if (planner_.has_unmirrored_files() && start_time >= stranded_plan_time_) {
    std::ignore = co_await planner_.prioritize_stranded_ranges();
    const TimePoint now = context_.get_time();
    stranded_plan_time_ =
        now + std::max(min_stranded_plan_interval, (now - start_time) * stranded_plan_pause_factor);
  }
  co_return std::move(exchanges).value_or(std::vector<CaptureExchange>());
}

Task<Result<std::vector<CaptureExchange>>> BackupDriver::wait_for_reachable_shards(
    bool waits_for_capture_list) {
  TaskGroup store_tasks(co_await get_task_context());
  bool is_saved = false;
  bool has_save_failed = false;
  Condition save_ended;
  std::vector<CaptureExchange> replacements;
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
    replacements = co_await watch_stored_files(stop);
  });
  if (const TimePoint start_time = context_.get_time(); waits_for_capture_list) {
    co_await save_ended.wait_until([&] { return is_saved; }, stop_,
                                   start_time + failed_pending_manifest_timeout);
    co_await save_ended.wait_until([&] { return is_saved || has_save_failed; }, stop_,
                                   start_time + slow_pending_manifest_timeout);
  }
  job_.set_transferring();
  has_first_captures_ = true;
  std::vector<CaptureExchange> exchanges;
  const auto find_exchanges = [&](bool has_found_slow_nodes) -> Task<bool> {
    exchanges = co_await plan_exchanges(has_found_slow_nodes);
    co_return !exchanges.empty() || !replacements.empty();
  };
  const Result<> result =
      co_await uploads_.wait_for_uploads(summary_.total_bytes, Duration(), find_exchanges);
  co_await store_tasks.close();
  CO_RETURN_IF_ERROR(result);
  if (replacements.empty() && exchanges.empty() && can_exchange_captures()) {
    co_return co_await planner_.replace_released_captures();
  }
  if (replacements.empty()) {
    co_return exchanges;
  }
  replaced_capture_count_ += replacements.size();
  job_.set_note(NoteKind::repeated_captures, describe_replaced_captures(replaced_capture_count_));
  co_return replacements;
}

// Counts each file once. Several passes avoid a second index of all files.
Task<Result<BackupSummary>> BackupDriver::summarize_captures() const {
  constexpr std::uint64_t files_per_pass = 1'000'000;
  const std::uint64_t pass_count = (files_.get_file_count() / files_per_pass) + 1;
  BackupSummary summary = make_summary(collector_.get_manifest(), 0, 0);
  for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
    FileIndex index;
    const auto add_files = [&](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
      for (const storage::FileInfo& file : files) {
        if (file.id.low % pass_count == pass) {
          index.add_file(file);
        }
      }
    };
    CO_RETURN_IF_ERROR(co_await visit_captures(collector_.get_manifest(), add_files));
    summary.file_count += index.get_file_count();
    summary.total_bytes += index.get_total_bytes();
    co_await index.clear();
  }
  co_return summary;
}

Task<Result<>> BackupDriver::save_pending_manifest(std::stop_token stop) {
  co_await context_.runtime.sync_points.reach("backup.before_pending_manifest", stop);
  CO_RETURN_IF_ERROR(co_await catalog_->save_captures(collector_.get_manifest(), summary_, stop));
  co_await context_.runtime.sync_points.reach("backup.pending_manifest_written", stop);
  co_return co_await job_.update_record([](JobRecord& record) { record.has_pending_manifest = true; });
}

// Lets the shards release the files of earlier backups, and the spare captures of ranges that are stored.
Task<std::vector<CaptureExchange>> BackupDriver::watch_stored_files(std::stop_token stop) {
  while (!stop.stop_requested()) {
    const TimePoint start_time = context_.get_time();
    // A file that has no pin before a listing, and no object in it, is lost.
    const bool has_listed_pins = uploads_.has_listed_all_pins();
    if (const Result<> listed = co_await list_stored_files(stop); !listed) {
      uploads_.set_deferral_cause(listed.error().message);
      co_await sleep_for(RunningJob::retry_delay, stop);
      continue;
    }
    uploads_.set_deferral_cause("");
    if (has_listed_pins && can_exchange_captures()) {
      if (auto exchanges = co_await planner_.replace_lost_captures(); exchanges && !exchanges->empty()) {
        co_return *std::move(exchanges);
      }
    }
    // After a failure no more pins are released early, and check_stored_files() reports it.
    std::ignore = co_await review_pins();
    const TimePoint end_time = context_.get_time();
    while (context_.get_time() < end_time + compute_listing_pause(end_time - start_time) &&
           !stop.stop_requested()) {
      co_await sleep_for(RunningJob::retry_delay, stop);
    }
  }
  co_return {};
}

Duration BackupDriver::compute_listing_pause(Duration listing_duration) const {
  const bool is_urgent = planner_.has_unmirrored_files() ||
                         context_.get_time() < uploads_.get_fault_time() + fault_listing_duration;
  const bool has_urgent_files = is_urgent || urgent_files_.get_file_count() > 0;
  return std::max(is_urgent ? min_urgent_listing_interval : min_listing_interval,
                  listing_duration * (has_urgent_files ? urgent_listing_pause_factor : listing_pause_factor));
}

Task<Result<>> BackupDriver::review_pins() {
  const auto add_needed_spare = [this](const SpareGroup& group) -> Task<Result<>> {
    for (const Capture* capture : group.captures) {
      CO_ASSIGN_OR_RETURN(const std::optional<FileId> file, co_await find_missing_file(*capture));
      if (file) {
        CO_ASSIGN_OR_RETURN(const auto files, co_await group.spare.files.read_files());
        std::ranges::for_each(files, std::bind_front(&FileIndex::add_file, &spare_files_));
        break;
      }
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await spare_files_.replace_files([&] { return collector_.visit_spare_groups(add_needed_spare); }));
  co_await uploads_.request_pin_listing();
  co_return {};
}

Task<Result<>> BackupDriver::list_stored_files(std::stop_token stop) {
  const BackupManifest& manifest = collector_.get_manifest();
  CO_RETURN_IF_ERROR(co_await catalog_->load_objects(stop));
  if (const Result<> sealed = co_await catalog_->save_captures(manifest, summary_, stop); !sealed) {
    has_listed_reused_files_ = false;  // The objects may be loaded again.
    co_return sealed;
  }
  const auto set_generations = [this](const Capture& /*capture*/, std::span<const storage::FileInfo> files) {
    for (const storage::FileInfo& file : files) {
      if (files_.set_generation(file.id, objects_.get_generation(file.id))) {
        reused_files_.add_file(file);
      }
    }
  };
  if (!has_listed_reused_files_) {
    CO_RETURN_IF_ERROR(co_await visit_captures(manifest, set_generations));
  }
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
    job_.set_progress_cause(
        verified_bytes < total_bytes
            ? fmt::format("{} bytes of reused files remain to be verified", total_bytes - verified_bytes)
            : "");
  };
  if (reused_files_.get_file_count() > 0) {
    // The reads can be slow, so the spare captures must not keep their pins meanwhile.
    CO_RETURN_IF_ERROR(co_await review_pins());
    co_await uploads_.poll_shards();
  }
  report_progress(0);
  FileVerifier verifier(context_, job_, get_probe_key(id_), reused_files_, report_progress,
                        std::bind_front(&FileIndex::get_generation, &files_));
  if (context_.runtime.version_gate.is_active(4) && !job_.get_record().status.location.starts_with('/')) {
    verifier.trust_store();
  }
  Result<> result = co_await verifier.verify_files(collector_.get_manifest());
  job_.set_progress_cause("");
  if (!result) {
    result.error().code = ErrorCode::unavailable;
  }
  co_return result;
}

// No deletion removes an object that this listing accepts, unless it makes the commit fail.
Task<Result<bool>> BackupDriver::check_stored_files() {
  const BackupManifest& manifest = collector_.get_manifest();
  CO_RETURN_IF_ERROR(co_await catalog_->check_entry());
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

Task<bool> BackupDriver::is_file_stored(storage::FileInfo file, std::stop_token stop) {
  if (!objects_.is_loaded()) {
    co_return false;
  }
  const auto state = co_await get_stored_file_state(*store_, file, objects_.get_generation(file.id),
                                                    job_.get_record().status.start_time, stop);
  co_return state == StoredFileState::intact;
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
