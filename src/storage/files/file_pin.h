// A counted reference to an SSTable of a shard. Single shard.
#pragma once

#include <array>
#include <list>
#include <memory>
#include <stop_token>

#include "runtime/file_system.h"
#include "storage/space/disk_budget.h"
#include "storage/table/file_info.h"

namespace tabletdb::storage {

class FileRegistry;

// Only a compaction group holds a file as `live_set`.
enum class FileHolder : std::uint8_t { reader, compaction, stream, durable_pin, live_set };

// In the order in which the owner of a durable pin should release its files.
enum class FileState : std::uint8_t {
  cleaned_up,  // Its replica was removed.
  compacted,   // Dropped by a compaction or by expiry.
  live,
};

// The registry's record of one file. Internal to storage.
struct RegistryEntry {
  FileRegistry& registry;
  FileInfo info;
  SpaceReservation reservation;  // The blocks of a file that is being written.
  DiskBudget::Charge charge;
  std::optional<FileId> partial_of;  // The file that is being received into this one.
  bool is_complete = false;          // Synced, and present at boot.
  bool is_verified = false;          // Has matched its checksum in this process.
  bool is_being_replaced = false;
  bool is_being_deleted = false;
  bool is_renamed = false;  // Another entry has adopted the file.
  std::weak_ptr<SpaceReservation> space_recipient;
  std::optional<SpaceReservation> working_space;   // See FileRegistry::keep_working_space().
  std::uint64_t live_bytes = 0;                    // Counted by FileRegistry::update_space_usage().
  std::int64_t pinned_bytes = 0;                   // Counted by DiskBudget::add_pinned_bytes().
  FileState dropped_state = FileState::compacted;  // Applies while no live set holds the file.
  std::array<std::uint32_t, 5> pin_counts{};       // Indexed by FileHolder.
  std::shared_ptr<File> descriptor;
  std::list<RegistryEntry*>::iterator descriptor_position;  // Valid if `descriptor` is set.

  [[nodiscard]] bool is_held_by(FileHolder holder) const {
    return pin_counts[std::to_underlying(holder)] > 0;
  }
  [[nodiscard]] bool needs_verification() const { return !info.summary && !is_verified; }
};

// Keeps a file on disk. Move-only.
class FilePin {
 public:
  [[nodiscard]] const FileInfo& get_info() const { return entry_->info; }
  [[nodiscard]] std::string get_path() const;
  // PageRetention::evict is for bytes that are read once: it adds no pages to the cache.
  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size,
                           PageRetention retention = PageRetention::keep) const;
  // Reads the whole file. Fails with `corruption`, and marks the file as damaged, unless it is intact.
  Task<Result<>> verify(std::stop_token stop) const;
  // Only the checksum of the whole file detects a block of another file in format version 1.
  [[nodiscard]] bool needs_verification() const { return entry_->needs_verification(); }
  // Waits until needs_verification() is false. All callers share one pass over the file.
  Task<Result<>> wait_for_verification() const;
  // Makes the replica that has the file corrupt. For a caller that has itself found a wrong checksum.
  void mark_damaged(const Error& cause) const;
  [[nodiscard]] bool is_damaged() const;
  // Fails if the file is damaged: with `io` while it is only unreadable, which can end, else with
  // `corruption`.
  [[nodiscard]] Result<> check_damage() const;

  [[nodiscard]] FilePin clone(FileHolder holder) const { return {*entry_, holder}; }
  [[nodiscard]] bool is_held_by(FileHolder holder) const { return entry_->is_held_by(holder); }
  [[nodiscard]] FileState get_state() const {
    return is_held_by(FileHolder::live_set) ? FileState::live : entry_->dropped_state;
  }
  // Sets the state that the file has once it is in no live set.
  void set_dropped_state(FileState state) const { entry_->dropped_state = state; }
  // The deletion of the file refills `working_space`.
  void set_space_recipient(std::weak_ptr<SpaceReservation> working_space) const {
    entry_->space_recipient = std::move(working_space);
  }

 private:
  friend FileRegistry;
  friend class FileOutput;

  struct Release {
    FileHolder holder;
    void operator()(RegistryEntry* entry) const;
  };

  FilePin(RegistryEntry& entry, FileHolder holder);

  std::unique_ptr<RegistryEntry, Release> entry_;
};

}  // namespace tabletdb::storage
