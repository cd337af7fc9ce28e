#include "storage/files/file_registry.h"

#include <algorithm>
#include <ranges>

#include "storage/log/manifest.h"
#include "storage/retry_policy.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t recovery_concurrency = 32;
// A sync of the commit log waits for the requests in the device's queue, which include the discards of
// deleted files (journal/scale-out-speed.md).
constexpr std::size_t deletion_concurrency = 4;
// The file system removes this many small files one after another, without a step of the shard between them.
// On a shard that is short of CPU time, each step takes far longer than a removal.
constexpr std::size_t small_deletions_per_permit = 32;
constexpr std::uint64_t min_gradual_deletion_bytes = mebibyte;

Result<> ignore_not_found(Result<> result) {
  return result || result.error().code == ErrorCode::not_found ? Result<>() : std::move(result);
}

std::uint64_t get_allocated_bytes(const RegistryEntry& entry) {
  return entry.charge ? round_up_to_blocks(entry.info.size_bytes) : entry.reservation.get_bytes();
}

std::uint64_t& select_counter(SpaceUsage& usage, const RegistryEntry& entry) {
  const std::array<std::pair<FileHolder, std::uint64_t*>, 5> counters = {{
      {FileHolder::live_set, &usage.live_bytes},
      {FileHolder::durable_pin, &usage.pinned_bytes},
      {FileHolder::stream, &usage.stream_bytes},
      {FileHolder::compaction, &usage.compaction_bytes},
      {FileHolder::reader, &usage.reader_bytes},
  }};
  for (const auto& [holder, counter] : counters) {
    if (entry.is_held_by(holder)) {
      return *counter;
    }
  }
  return usage.deleting_bytes;
}

}  // namespace

FileRegistry::FileRegistry(Runtime& runtime, DiskBudget& budget, Manifest& manifest, std::string directory,
                           std::size_t max_descriptor_count)
    : runtime_(runtime),
      budget_(budget),
      manifest_(manifest),
      directory_(std::move(directory)),
      descriptors_(max_descriptor_count),
      deletion_permits_(deletion_concurrency * small_deletions_per_permit),
      tasks_(runtime.executor),
      directory_syncs_(runtime.executor,
                       [this](std::monostate&) { return runtime_.file_system.sync_directory(directory_); }),
      damage_(runtime, *this, tasks_),
      unlisted_files_(runtime, budget, *this, tasks_),
      durable_pins_(*this, budget, manifest) {}

FileRegistry::~FileRegistry() = default;

Task<Result<std::map<FileId, FilePin>>> FileRegistry::load(bool has_manifest) {
  std::map<FileId, FilePin> files;
  for (const auto& [key, group] : manifest_.get_state().groups) {
    for (const auto& [id, info] : group.files) {
      files.emplace(id, FilePin(get_or_add_entry(info), FileHolder::reader));
    }
  }
  for (const auto& [key, pin] : manifest_.get_state().durable_pins) {
    files.emplace(pin.file.id, FilePin(get_or_add_entry(pin.file), FileHolder::reader));
    durable_pins_.hold_file(key.first, files.at(pin.file.id));
  }
  if (!has_manifest) {
    CO_ASSIGN_OR_RETURN(const auto paths, co_await unlisted_files_.find_paths());
    if (!paths.empty()) {
      co_return make_error(ErrorCode::corruption,
                           "{} holds {} SSTables, but the manifest is missing or damaged", directory_,
                           paths.size());
    }
  }
  // An unusable file costs its replica, not the shard.
  const auto charge_listed_file = [&](auto& element) -> Task<Result<>> {
    RegistryEntry& entry = element.second;
    const Result<> result = co_await charge_file(entry);
    if (!result && result.error().code == ErrorCode::io) {
      // The error can be transient. The first read of the file finds out.
      entry.is_complete = true;
      co_return entry.reservation.grow(round_up_to_blocks(entry.info.size_bytes));
    }
    if (!result) {
      damage_.mark_damaged(element.first, result.error());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(entries_, recovery_concurrency, charge_listed_file));
  co_return files;
}

std::vector<FileId> FileRegistry::list_file_ids(FileId first, FileId last) const {
  return std::ranges::to<std::vector>(
      std::views::keys(std::ranges::subrange(entries_.lower_bound(first), entries_.upper_bound(last))));
}

bool FileRegistry::has_missing_files() const {
  return std::ranges::any_of(damage_.list_damaged_files(), [this](FileId file) {
    const auto entry = entries_.find(file);
    return entry != entries_.end() && !entry->second.is_complete;
  });
}

Task<> FileRegistry::close() {
  is_deletion_enabled_ = false;
  co_await tasks_.close();
  co_await directory_syncs_.close();
  co_await descriptors_.close();
}

std::string FileRegistry::get_path(FileId file) const {
  const auto entry = entries_.find(file);
  return entry != entries_.end() ? get_path(entry->second)
                                 : fmt::format("{}/{}{}", directory_, file, file_extension);
}

std::string FileRegistry::get_path(const RegistryEntry& entry) const {
  return entry.partial_of
             ? fmt::format("{}/{}.{}{}", directory_, *entry.partial_of, entry.info.id, partial_extension)
             : fmt::format("{}/{}{}", directory_, entry.info.id, file_extension);
}

RegistryEntry& FileRegistry::get_or_add_entry(const FileInfo& info) {
  RegistryEntry& entry =
      entries_.try_emplace(info.id, *this, info, SpaceReservation::create_for_file(budget_)).first->second;
  update_space_usage(entry);
  return entry;
}

void FileRegistry::update_space_usage(RegistryEntry& entry) {
  const bool is_counted = entry.charge && entry.is_held_by(FileHolder::live_set);
  const std::uint64_t live_bytes = is_counted ? round_up_to_blocks(entry.info.size_bytes) : 0;
  live_bytes_ += live_bytes - std::exchange(entry.live_bytes, live_bytes);
  if (is_counted) {
    uncounted_entries_.erase(&entry);
  } else {
    uncounted_entries_.insert(&entry);
  }
}

FilePin FileRegistry::allocate_file(FileHolder holder) {
  return {get_or_add_entry({.id = FileId::generate(runtime_.random)}), holder};
}

FilePin FileRegistry::add_partial_file(FileId file, FileId temporary_id, std::uint64_t size_bytes) {
  auto& entry = get_or_add_entry({.id = temporary_id});
  entry.partial_of = file;
  std::ignore = entry.reservation.grow(round_up_to_blocks(size_bytes));  // It has no limit.
  return {entry, FileHolder::stream};
}

Task<Result<>> FileRegistry::charge_file(RegistryEntry& entry) {
  CO_ASSIGN_OR_RETURN(const FileStatus status,
                      co_await runtime_.file_system.get_file_status(get_path(entry)));
  entry.charge = budget_.add_charge(
      {entry.info.id, status.inode, round_up_to_blocks(status.size_bytes) + status.metadata_bytes},
      entry.reservation);
  update_space_usage(entry);
  entry.is_complete = true;
  if (status.size_bytes != entry.info.size_bytes) {
    co_return damage_.mark_damaged(entry.info.id,
                                   make_error(ErrorCode::corruption, "SSTable {} has {} bytes; expected {}",
                                              entry.info.id, status.size_bytes, entry.info.size_bytes)
                                       .error());
  }
  damage_.clear_damage(entry.info.id);
  co_return {};
}

Task<Result<>> FileRegistry::complete_file(const FilePin& file, FileInfo info) {
  file.entry_->info = info;
  return charge_file(*file.entry_);
}

Task<Result<std::optional<FilePin>>> FileRegistry::find_intact_copy(FileInfo info) {
  std::optional<FilePin> copy = try_pin(info.id, FileHolder::stream);
  if (!copy) {
    co_return std::nullopt;
  }
  if (copy->get_info() != info) {
    co_return make_error(ErrorCode::invalid_argument, "file {} exists on this shard with other metadata",
                         info.id);
  }
  const Result<> verification = co_await copy->verify({});
  if (copy->is_damaged()) {
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(verification);
  runtime_.sync_points.mark("storage.stage.reused_file");
  co_return copy;
}

Task<Result<FilePin>> FileRegistry::adopt_file(FilePin temporary, FileInfo info) {
  const auto is_available = [&] {
    const auto entry = entries_.find(info.id);
    return entry == entries_.end() || (!entry->second.is_being_deleted && !entry->second.is_being_replaced);
  };
  const TimePoint deadline = runtime_.executor.get_time() + 10s;
  if (co_await entries_changed_.wait_until(is_available, {}, deadline) != WaitStatus::ready) {
    co_return make_error(ErrorCode::io, "the previous copy of {} cannot be deleted", get_path(info.id));
  }
  RegistryEntry& entry = get_or_add_entry(info);
  FilePin file(entry, FileHolder::stream);
  if (entry.is_complete && !file.is_damaged()) {
    co_return file;
  }
  entry.is_being_replaced = true;
  Result<> result = co_await runtime_.file_system.rename_file(temporary.get_path(), file.get_path());
  if (result) {
    // A hard link has no reservation, and keeps its name if the target is the same inode.
    temporary.entry_->is_renamed = temporary.entry_->reservation.get_bytes() > 0;
    descriptors_.take_descriptor(entry);
    entry.reservation.merge(std::move(temporary.entry_->reservation));
    result = co_await charge_file(entry);
  }
  entry.is_being_replaced = false;
  entries_changed_.notify_all();
  CO_RETURN_IF_ERROR(std::move(result));
  co_return file;
}

std::optional<FilePin> FileRegistry::try_pin(FileId file, FileHolder holder) {
  const auto entry = entries_.find(file);
  if (entry == entries_.end() || !entry->second.is_complete || entry->second.is_being_deleted) {
    return std::nullopt;
  }
  return FilePin(entry->second, holder);
}

SpaceUsage FileRegistry::get_space_usage() const {
  SpaceUsage usage{.live_bytes = live_bytes_};
  for (const RegistryEntry* entry : uncounted_entries_) {
    select_counter(usage, *entry) += get_allocated_bytes(*entry);
  }
  return usage;
}

std::uint64_t FileRegistry::sum_held_bytes(const std::vector<FileInfo>& files, FileHolder holder) const {
  std::uint64_t bytes = 0;
  for (const FileInfo& file : files) {
    const auto entry = entries_.find(file.id);
    bytes +=
        entry != entries_.end() && entry->second.is_held_by(holder) ? round_up_to_blocks(file.size_bytes) : 0;
  }
  return bytes;
}

Task<Result<Bytes>> FileRegistry::read_file(RegistryEntry& entry, std::uint64_t offset, std::size_t size,
                                            PageRetention retention) {
  std::shared_ptr<File> descriptor = descriptors_.find_descriptor(entry);
  if (!descriptor) {
    auto file = co_await runtime_.file_system.open_file(get_path(entry), OpenMode::read);
    if (!file && file.error().code == ErrorCode::not_found) {
      co_return damage_.mark_damaged(entry.info.id, file.error());
    }
    if (!file) {
      co_return damage_.check_read(entry, offset, size, std::unexpected(std::move(file).error()));
    }
    descriptor = *std::move(file);
    descriptors_.add_descriptor(entry, descriptor);
  }
  const bool is_direct =
      retention == PageRetention::evict && descriptor->count_uncached_bytes(offset, size) > 0;
  auto reading = is_direct ? descriptor->read_directly(offset, size) : descriptor->read(offset, size);
  Result<Bytes> bytes = co_await reading;
  co_return damage_.check_read(entry, offset, size, std::move(bytes));
}

void FileRegistry::release_pin(RegistryEntry& entry, FileHolder holder) {
  if (--entry.pin_counts[std::to_underlying(holder)] > 0) {
    return;
  }
  if (holder == FileHolder::live_set) {
    update_space_usage(entry);
  }
  if (!is_deletion_enabled_) {
    return durable_pins_.update_pinned_bytes(entry);
  }
  if (holder == FileHolder::live_set) {
    durable_pins_.notify_if_pinned(entry);
  }
  if (std::ranges::max(entry.pin_counts) == 0) {
    entry.is_being_deleted = true;
    pending_deletions_.emplace(++deletion_count_, &entry);
    // In the foreground class of a saturated shard, each step would wait behind all queued requests.
    tasks_.spawn(run_deletion(entry, deletion_count_), SchedulingClass::flush);
  } else {
    durable_pins_.update_pinned_bytes(entry);
  }
}

Task<> FileRegistry::run_deletion(RegistryEntry& entry, std::uint64_t deletion_number) {
  for (std::size_t failure_count = 1;; ++failure_count) {
    const Result<> result = co_await delete_file(entry);
    pending_deletions_.erase(deletion_number);
    // The charge of a deleted file goes first, because other shards watch the count.
    if (result) {
      entry.charge.reset();
      entry.reservation.release();
      if (const std::shared_ptr<SpaceReservation> recipient = entry.space_recipient.lock()) {
        recipient->refill_working_space(round_up_to_blocks(entry.info.size_bytes));
      }
    }
    entry.working_space.reset();
    durable_pins_.clear_pinned_bytes(entry);
    entries_changed_.notify_all();
    if (result) {
      damage_.clear_damage(entry.info.id);
      uncounted_entries_.erase(&entry);
      entries_.erase(FileId(entry.info.id));
      co_return;
    }
    runtime_.logger.error("cannot delete file {}: {}", entry.info.id, result.error());
    if (!co_await sleep_for(background_retry_policy.draw_delay(failure_count, runtime_.random),
                            tasks_.get_stop_token())) {
      co_return;
    }
  }
}

// The one function that deletes an SSTable of a running shard. The removal need not be durable, because
// open() deletes what the manifest does not list.
Task<Result<>> FileRegistry::delete_file(RegistryEntry& entry) {
  if (const std::shared_ptr<File> descriptor = descriptors_.take_descriptor(entry)) {
    co_await descriptor->close();
  }
  if (entry.is_renamed) {
    co_return {};
  }
  const bool is_large = entry.info.size_bytes > min_gradual_deletion_bytes;
  CO_ASSIGN_OR_RETURN(const auto permit,
                      co_await deletion_permits_.acquire(is_large ? small_deletions_per_permit : 1));
  co_await runtime_.sync_points.reach("storage.before_delete_file", tasks_.get_stop_token());
  // A failed edit may list the file.
  CO_RETURN_IF_ERROR(co_await manifest_.discard_failed_edits());
  const bool is_gradual = is_large && !budget_.is_nearly_full();
  auto removal = is_gradual ? runtime_.file_system.remove_file_gradually(get_path(entry))
                            : runtime_.file_system.remove_file(get_path(entry));
  co_return ignore_not_found(co_await removal);
}

void FileRegistry::keep_working_space(const std::shared_ptr<SpaceReservation>& working_space) {
  for (RegistryEntry* entry : std::views::values(pending_deletions_)) {
    if (entry->space_recipient.lock() == working_space) {
      entry->working_space = working_space->split_working_space(get_allocated_bytes(*entry));
    }
  }
}

Task<> FileRegistry::wait_for_deletions(std::stop_token stop) {
  co_await entries_changed_.wait_until(
      [this, last_deletion = deletion_count_] {
        return pending_deletions_.empty() || pending_deletions_.begin()->first > last_deletion;
      },
      std::move(stop));
}

}  // namespace tabletdb::storage
