#include "backup/upload/upload_queue.h"

#include <algorithm>
#include <array>

#include "backup/upload/pin_receiver.h"
#include "runtime/run_on.h"
#include "storage/files/file_checksum.h"
#include "storage/files/file_registry.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t upload_concurrency = 4;
constexpr std::size_t max_upload_count = 16;  // Including the paused ones of every rank.
constexpr std::size_t max_commit_count = 3;
constexpr std::size_t stored_file_check_concurrency = 8;
constexpr std::uint64_t min_chunk_bytes = 4 * kibibyte;
constexpr std::uint64_t max_chunk_bytes = mebibyte;
constexpr std::uint64_t throttled_chunks_per_second = 20;
constexpr std::uint64_t throttled_windows_per_second = 10;
// Buffered bytes leave faster than the limit, so that the time between two requests costs no throughput.
constexpr std::uint64_t send_rate_factor = 2;
constexpr Duration min_retry_delay = 100ms;
constexpr Duration max_retry_delay = 3s;
constexpr Duration read_retry_timeout = 20s;
constexpr Duration hung_store_timeout = 1min;
constexpr std::size_t max_read_error_count = 4096;
// Unless a capture is slow, the backup's driver has released the stored files by then.
constexpr Duration stored_file_check_delay = 400ms;

std::string_view get_state_name(const PendingFile& file) {
  constexpr std::array<std::string_view, 6> names = {"cleaned_up", "compacted", "urgent",
                                                     "moving",     "live",      "spare"};
  return file.is_adopted && file.rank != UploadRank::cleaned_up ? "adopted"
                                                                : names[std::to_underlying(file.rank)];
}

}  // namespace

UploadQueue::UploadQueue(BackupContext& context, UploadResources& resources, std::string location)
    : context_(context),
      resources_(resources),
      location_(std::move(location)),
      store_(context.stores.open_store(location_)),
      retry_(context.runtime.random, {min_retry_delay, max_retry_delay}),
      tasks_(context.runtime.executor, SchedulingClass::backup) {}

void UploadQueue::set_files(std::map<FileId, PendingFile> files) {
  ranked_cleanup_count_ = context_.storage.get_durable_pins().get_cleanup_count();
  for (auto& [id, upload] : uploads_) {
    auto file = files.extract(id);
    upload.is_obsolete = file.empty();
    if (file && file.mapped().generation != upload.file.generation) {
      // The running upload ends for its own backups, and a later call starts the one of the other object.
      upload.file.rank = file.mapped().rank;
    } else if (file) {
      upload.file = std::move(file.mapped());
    } else if (upload.sent_bytes < upload.file.info.size_bytes) {
      upload.stop_source.request_stop();
    }
  }
  // A shard can have over 10,000 files, so this makes no search of the map and sorts only pointers.
  decltype(checked_files_) still_checked_files(checked_files_.size());
  std::map<UploadRank, std::vector<PendingFile*>, std::greater<>> files_by_rank;
  for (auto& [id, file] : files) {
    files_by_rank[file.rank].push_back(&file);
    if (const auto checked = checked_files_.find(id);
        checked != checked_files_.end() && checked->second == file.generation) {
      still_checked_files.insert(*checked);
    }
  }
  checked_files_ = std::move(still_checked_files);
  // All nodes take live files in token order, so tablets become complete one by one, which frees their
  // spares.
  for (const UploadRank rank : {UploadRank::urgent, UploadRank::live}) {
    std::ranges::stable_sort(files_by_rank[rank], {},
                             [](const PendingFile* file) { return file->info.first_token; });
  }
  // Other nodes can make the upload of a spare file unnecessary.
  for (const UploadRank rank : {UploadRank::cleaned_up, UploadRank::compacted}) {
    std::ranges::stable_sort(files_by_rank[rank], {}, [](const PendingFile* file) {
      return std::pair(!file->is_spare, file->is_urgent);
    });
  }
  waiting_files_.clear();
  for (PendingFile* file : files_by_rank | std::views::values | std::views::join) {
    waiting_files_.push_back(std::move(*file));
  }
  start_uploads();
  const auto is_checked = [this](const PendingFile& file) { return checked_files_.contains(file.info.id); };
  if (!is_checking_ && !std::ranges::all_of(waiting_files_, is_checked)) {
    is_checking_ = store_ && tasks_.spawn(release_stored_files());
  }
}

Task<> UploadQueue::release_stored_files() {
  const std::stop_token stop = tasks_.get_stop_token();
  for (bool has_checked = true; has_checked;) {
    co_await uploads_changed_.wait_until([this] { return waiting_files_.empty(); }, stop,
                                         context_.get_time() + stored_file_check_delay);
    std::vector<PendingFile> files = waiting_files_;
    std::erase_if(files, [this](const PendingFile& file) {
      return !checked_files_.emplace(file.info.id, file.generation).second;
    });
    has_checked = !files.empty();
    // After an error, the remaining files are checked at their turn.
    std::ignore = co_await for_each_concurrently(
        files, stored_file_check_concurrency, [&](const PendingFile& file) -> Task<Result<>> {
          CO_ASSIGN_OR_RETURN(
              const auto state,
              co_await get_stored_file_state(**store_, file.info, file.generation, file.start_time, stop));
          if (state == StoredFileState::intact) {
            context_.runtime.sync_points.mark("backup.waiting_file_was_stored");
            co_return co_await release_file(file);
          }
          co_return {};
        });
  }
  is_checking_ = false;
}

Task<> UploadQueue::close() {
  tasks_.begin_close();
  set_files({});
  for (Upload& upload : uploads_ | std::views::values) {
    upload.stop_source.request_stop();
  }
  co_await tasks_.join();
}

bool UploadQueue::is_uploading(BackupId backup) const {
  return std::ranges::any_of(uploads_ | std::views::values, [&](const Upload& upload) {
    return !upload.file.is_spare && std::ranges::contains(upload.file.backups, backup);
  });
}

bool UploadQueue::needs_bandwidth() const {
  return !uploads_.empty() && store_error_.empty() &&
         context_.get_time() < activity_time_ + hung_store_timeout;
}

bool UploadQueue::is_freeing_space() const {
  return needs_bandwidth() && std::ranges::any_of(uploads_ | std::views::values, [](const Upload& upload) {
           return !upload.is_stored &&
                  (upload.file.rank == UploadRank::cleaned_up || upload.file.rank == UploadRank::compacted);
         });
}

std::uint64_t UploadQueue::get_sent_bytes(FileId file) const {
  const auto upload = uploads_.find(file);
  return upload == uploads_.end() ? 0 : upload->second.sent_bytes;
}

void UploadQueue::start_uploads() {
  while (!waiting_files_.empty() && can_start(waiting_files_.back().rank)) {
    Upload& upload = uploads_[waiting_files_.back().info.id];
    upload.file = std::move(waiting_files_.back());
    waiting_files_.pop_back();
    activity_time_ = context_.get_time();
    tasks_.spawn(run_upload(upload));
  }
  uploads_changed_.notify_all();
}

// Under a limit, concurrency hides the store's latency for small files, but would delay the release of large
// ones. So another file starts only while the running ones add up to at most one window of the limit.
bool UploadQueue::can_start(UploadRank rank) const {
  std::size_t competing_count = 0;
  std::uint64_t competing_bytes = 0;
  for (const Upload& upload : uploads_ | std::views::values) {
    if (!upload.is_stored && upload.file.rank <= rank) {
      ++competing_count;
      competing_bytes += upload.file.info.size_bytes;
    }
  }
  const std::uint64_t rate = resources_.bytes_per_second;
  return rank != UploadRank::spare && competing_count < upload_concurrency &&
         (rank == UploadRank::cleaned_up || uploads_.size() < max_upload_count) &&
         (rate == 0 || competing_bytes <= rate / throttled_windows_per_second);
}

// An upload cannot pause after its last chunk, so max_commit_count bounds the number that can end ahead of a
// cleaned-up file, whether the limit or the store is the bottleneck.
bool UploadQueue::is_preempted(const Upload& upload) const {
  // The next ranking can be many short uploads away.
  if (upload.file.rank != UploadRank::cleaned_up &&
      ranked_cleanup_count_ != context_.storage.get_durable_pins().get_cleanup_count()) {
    return true;
  }
  // The next ranking wakes an upload that waits for another location.
  if (upload.file.rank > UploadRank::compacted && resources_.is_any_queue_freeing_space()) {
    return true;
  }
  auto uploads = uploads_ | std::views::values | std::views::filter(std::not_fn(&Upload::is_stored));
  const std::size_t commit_count = std::ranges::count_if(
      uploads, [](const Upload& other) { return other.sent_bytes == other.file.info.size_bytes; });
  return std::ranges::any_of(uploads,
                             [&](const Upload& other) { return other.file.rank < upload.file.rank; }) ||
         (upload.file.rank != UploadRank::cleaned_up && commit_count >= max_commit_count);
}

// An I/O error can be transient, and a second capture can be impossible. So the upload is retried until its
// reads have failed for read_retry_timeout.
bool UploadQueue::should_abandon(const Upload& upload) {
  auto& error_times = resources_.first_read_error_times;
  if (error_times.size() >= max_read_error_count) {
    error_times.clear();
  }
  const auto entry = error_times.try_emplace(upload.file.info.id, context_.get_time()).first;
  if (upload.read_error->code == ErrorCode::io && context_.get_time() - entry->second < read_retry_timeout) {
    return false;
  }
  error_times.erase(entry);
  return true;
}

Task<> UploadQueue::run_upload(Upload& upload) {
  const std::stop_token stop = upload.stop_source.get_token();
  const FileId id = upload.file.info.id;
  const Result<bool> was_uploaded = co_await store_file(upload);
  if (!upload.read_error) {
    resources_.first_read_error_times.erase(id);
  }
  Result<> outcome;
  if (was_uploaded) {
    upload.is_stored = true;
    start_uploads();
    // The space is free after this, so it must not wait behind the chunks of other uploads.
    outcome = co_await run_in_class(SchedulingClass::flush, finish_upload(upload, *was_uploaded));
  } else if (upload.read_error && !stop.stop_requested() && should_abandon(upload)) {
    resources_.on_unreadable_file(upload.file, *upload.read_error);
    outcome = co_await release_file(upload.file);
  } else {
    outcome = std::unexpected(was_uploaded.error());
  }
  if (!outcome && !stop.stop_requested() && !upload.is_obsolete) {
    if (std::exchange(store_error_, outcome.error().message).empty()) {
      context_.runtime.logger.warn("uploads to {} fail and are retried: {}", location_, outcome.error());
    }
    if (is_store_access_denied(outcome.error())) {
      context_.denied_locations.insert(location_);
    }
    upload.sent_bytes = 0;
    if (co_await sleep_for(retry_.take_delay(), stop)) {
      const auto position =
          std::ranges::lower_bound(waiting_files_, upload.file.rank, std::greater(), &PendingFile::rank);
      waiting_files_.insert(position, std::move(upload.file));
    }
  }
  uploads_.erase(id);
  start_uploads();
}

Task<Result<bool>> UploadQueue::store_file(Upload& upload) {
  if (!store_) {
    co_return std::unexpected(store_.error());
  }
  const std::stop_token stop = upload.stop_source.get_token();
  const storage::FileInfo info = upload.file.info;
  const Generation generation = upload.file.generation;
  CO_ASSIGN_OR_RETURN(const auto state, co_await get_stored_file_state(**store_, info, generation,
                                                                       upload.file.start_time, stop));
  if (state == StoredFileState::intact) {
    co_return false;
  }
  storage::FileChecksum checksum;
  // Withholding the last chunk keeps a corrupt file out of the store.
  const auto read_verified_chunk = [&]() -> Task<Result<Bytes>> {
    CO_ASSIGN_OR_RETURN(Bytes chunk, co_await read_chunk(upload));
    checksum.update(chunk);
    if (chunk.empty() || (upload.sent_bytes == info.size_bytes && !checksum.verify(info))) {
      upload.read_error = {ErrorCode::corruption,
                           fmt::format("file {} does not match its checksum", info.id)};
      if (const auto pin =
              context_.storage.get_file_registry().try_pin(info.id, storage::FileHolder::durable_pin)) {
        pin->mark_damaged(*upload.read_error);
      }
      co_return std::unexpected(*upload.read_error);
    }
    co_return chunk;
  };
  CO_RETURN_IF_ERROR(co_await (*store_)->put_object(get_file_key(info.id, generation), info.size_bytes,
                                                    read_verified_chunk, stop));
  if (state == StoredFileState::damaged) {
    CO_RETURN_IF_ERROR(co_await (*store_)->delete_object(get_damage_marker_key({info.id, generation}), stop));
  }
  co_return true;
}

Task<Result<>> UploadQueue::acquire_bandwidth(const Upload& upload, std::size_t byte_count) {
  const std::stop_token stop = upload.stop_source.get_token();
  while (true) {
    if (is_preempted(upload)) {
      context_.runtime.sync_points.mark("backup.upload_preempted");
      co_await uploads_changed_.wait_until([&] { return !is_preempted(upload); }, stop);
    }
    CO_RETURN_IF_ERROR(check_stop(stop));
    if (context_.get_topology()->get_cluster().background_work.is_upload_paused) {
      credit_bytes_ = 0;
    }
    if (credit_bytes_ >= byte_count) {
      credit_bytes_ -= byte_count;
      co_return {};
    }
    const std::uint64_t missing_bytes = byte_count - credit_bytes_;
    CO_RETURN_IF_ERROR(co_await resources_.limiter.acquire(missing_bytes, stop));
    credit_bytes_ += missing_bytes;
  }
}

Task<> UploadQueue::accumulate_credit() {
  while (needs_bandwidth() && credit_bytes_ < (*store_)->get_buffer_bytes() &&
         resources_.bytes_per_second >= min_chunk_bytes) {
    const std::uint64_t byte_count =
        std::min(max_chunk_bytes, resources_.bytes_per_second / throttled_chunks_per_second);
    if (!co_await resources_.limiter.acquire(byte_count, tasks_.get_stop_token())) {
      break;
    }
    credit_bytes_ += byte_count;
  }
  is_accumulating_credit_ = false;
}

Task<Result<Bytes>> UploadQueue::read_chunk(Upload& upload) {
  const std::uint64_t rate = resources_.bytes_per_second;
  const std::size_t size =
      std::min(upload.file.info.size_bytes - upload.sent_bytes,
               rate == 0 ? max_chunk_bytes
                         : std::clamp(rate / throttled_chunks_per_second, min_chunk_bytes, max_chunk_bytes));
  activity_time_ = context_.get_time();
  if (!is_freeing_space()) {
    CO_RETURN_IF_ERROR(
        co_await context_.runtime.background_throttle.wait_for_cpu(upload.stop_source.get_token()));
  }
  CO_RETURN_IF_ERROR(co_await acquire_bandwidth(upload, size));
  (*store_)->set_max_send_rate(resources_.node_bytes_per_second * send_rate_factor);
  if (rate != 0 && !std::exchange(is_accumulating_credit_, true)) {
    tasks_.spawn(accumulate_credit());
  }
  // The file is pinned only for the read, so that a stalled request cannot keep its space in use.
  const auto pin =
      context_.storage.get_file_registry().try_pin(upload.file.info.id, storage::FileHolder::durable_pin);
  if (!pin && std::ranges::contains(context_.storage.get_durable_pins().list_pins(), upload.file.info,
                                    &storage::DurablePin::file)) {
    upload.read_error = {ErrorCode::corruption,
                         fmt::format("file {} was missing when the node started", upload.file.info.id)};
    co_return std::unexpected(*upload.read_error);
  }
  if (!pin) {
    upload.stop_source.request_stop();
    co_return make_error(ErrorCode::cancelled, "file {} is no longer pinned", upload.file.info.id);
  }
  const std::uint64_t offset = upload.sent_bytes;
  upload.sent_bytes += size;  // is_preempted() must count a last chunk during its read.
  Result<Bytes> chunk = co_await pin->read(offset, size);
  upload.sent_bytes = offset + (chunk ? chunk->size() : 0);
  if (!chunk) {
    upload.read_error = chunk.error();
  }
  co_return chunk;
}

Task<Result<>> UploadQueue::finish_upload(const Upload& upload, bool was_uploaded) {
  store_error_.clear();
  context_.denied_locations.erase(location_);
  retry_.reset();
  UploadStatistics& statistics = resources_.statistics;
  if (was_uploaded) {
    context_.runtime.logger.info("uploaded file {} state={} bytes={}", upload.file.info.id,
                                 get_state_name(upload.file), upload.file.info.size_bytes);
    ++statistics.uploaded_file_count;
    statistics.uploaded_bytes += upload.file.info.size_bytes;
    statistics.uploaded_cleaned_up_file_count += upload.file.rank == UploadRank::cleaned_up ? 1 : 0;
  }
  const TimePoint end_time = context_.get_time();
  CO_RETURN_IF_ERROR(co_await release_file(upload.file));
  statistics.max_release_delay = std::max(statistics.max_release_delay, context_.get_time() - end_time);
  co_return {};
}

Task<Result<>> UploadQueue::release_file(PendingFile file) {
  for (const BackupId backup : file.backups) {
    CO_RETURN_IF_ERROR(co_await context_.storage.get_durable_pins().release_pins(backup, {file.info.id}));
  }
  co_return {};
}

}  // namespace tabletdb::backup
