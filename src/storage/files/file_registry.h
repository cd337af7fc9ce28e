// Counts the references to each SSTable of a shard, and deletes a file when its count reaches zero. Single
// shard.
#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/semaphore.h"
#include "storage/log/group_committer.h"
#include "storage/space/disk_budget.h"
#include "storage/table/file_info.h"

namespace tabletdb::storage {

class FileRegistry;
class Manifest;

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
  std::weak_ptr<SpaceReservation> space_recipient;
  std::int64_t pinned_bytes = 0;                   // Counted by DiskBudget::add_pinned_bytes().
  FileState dropped_state = FileState::compacted;  // Applies while no live set holds the file.
  std::array<std::uint32_t, 5> pin_counts{};       // Indexed by FileHolder.
  std::shared_ptr<File> descriptor;
  std::list<RegistryEntry*>::iterator descriptor_position;  // Valid if `descriptor` is set.

  [[nodiscard]] bool is_held_by(FileHolder holder) const {
    return pin_counts[std::to_underlying(holder)] > 0;
  }
};

// Keeps a file on disk. Move-only.
class FilePin {
 public:
  [[nodiscard]] const FileInfo& get_info() const { return entry_->info; }
  [[nodiscard]] std::string get_path() const;
  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) const;
  // Reads the whole file. Fails with `corruption`, and marks the file as damaged, unless it is intact.
  Task<Result<>> verify(std::stop_token stop) const;
  // Only the checksum of the whole file detects a block of another file in format version 1.
  [[nodiscard]] bool needs_verification() const { return !entry_->info.summary && !entry_->is_verified; }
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

struct DurablePin {
  PinOwnerId owner;
  TableId table;
  FileInfo file;
  FileState state = FileState::live;
};

// Each file counts once, for the first of these that applies, in allocated bytes.
struct SpaceUsage {
  std::uint64_t live_bytes = 0;
  std::uint64_t pinned_bytes = 0;
  std::uint64_t stream_bytes = 0;      // Held for outgoing moves, or staged.
  std::uint64_t compaction_bytes = 0;  // Held inputs and unpublished outputs, also of flushes.
  std::uint64_t reader_bytes = 0;
  std::uint64_t deleting_bytes = 0;
};

class FileRegistry {
 public:
  // Durable pins, which survive a restart. Adding an existing pin and releasing a missing one succeed.
  Task<Result<>> add_durable_pins(PinOwnerId owner, TableId table, const std::vector<FilePin>& files);
  // On return a file without another holder is unlinked and closed.
  Task<Result<>> release_durable_pins(PinOwnerId owner, std::vector<FileId> files);
  [[nodiscard]] std::vector<DurablePin> list_durable_pins() const;
  // Notified when a durable pin is added or the state of a pinned file changes.
  [[nodiscard]] Condition& get_durable_pin_condition() { return durable_pins_changed_; }
  // The number of pinned files that have become `cleaned_up` since the shard started.
  [[nodiscard]] std::uint64_t get_pinned_cleanup_count() const { return cleanup_count_; }
  // Waits until the disk needs the space of dropped files that have durable pins. Returns this shard's share
  // of the bytes to release, or 0 if `stop` was requested.
  Task<std::uint64_t> wait_for_pin_revocation(std::stop_token stop);

  // Returns nothing if the file is being deleted or is unknown.
  [[nodiscard]] std::optional<FilePin> try_pin(FileId file, FileHolder holder);
  [[nodiscard]] SpaceUsage get_space_usage() const;
  // SpaceUsage::pinned_bytes by owner. A file that several hold counts for each.
  [[nodiscard]] std::map<PinOwnerId, std::uint64_t> get_pinned_bytes_by_owner() const;

  // The rest is internal to storage.

  FileRegistry(Runtime& runtime, DiskBudget& budget, Manifest& manifest, std::string directory,
               std::size_t max_descriptor_count);
  ~FileRegistry();

  // Returns a pin for each file that the manifest lists. Changes no file.
  Task<Result<std::map<FileId, FilePin>>> load(bool has_manifest);
  // While a listed file is missing, the unlisted ones are only renamed: one of them can be its replacement,
  // whose manifest edit was lost.
  Task<Result<>> remove_unlisted_files();
  // Call once the live sets hold their files.
  void enable_deletion() { is_deletion_enabled_ = true; }
  // From this call on, releasing the last pin of a file leaves it on disk.
  Task<> close();

  // Returns a pin for a new random id. The file does not exist yet.
  [[nodiscard]] FilePin allocate_file(FileHolder holder);
  // The same for the copy of `file` that a transfer receives, which open() does not delete. It has
  // `size_bytes` on disk, and the name <file>.<temporary_id><partial_extension>.
  [[nodiscard]] FilePin add_partial_file(FileId file, FileId temporary_id, std::uint64_t size_bytes);
  static constexpr std::string_view partial_extension = ".sst.partial";
  // Charges a file whose contents are durable, and makes it available to try_pin().
  Task<Result<>> complete_file(const FilePin& file, FileInfo info);
  // Returns nothing unless this shard has an intact copy of the file; reads it to find out.
  Task<Result<std::optional<FilePin>>> find_intact_copy(FileInfo info);
  // Renames `temporary`, whose contents are durable, to the file `info`, unless this shard has that already.
  Task<Result<FilePin>> adopt_file(FilePin temporary, FileInfo info);
  // Makes the names of all complete files durable. Concurrent calls share a sync.
  [[nodiscard]] std::string get_path(FileId file) const;
  Task<Result<>> sync_directory() { return directory_syncs_.commit(); }
  // Waits until each deletion that has begun has succeeded, or has failed once.
  Task<> wait_for_deletions();
  [[nodiscard]] std::uint64_t sum_held_bytes(const std::vector<FileInfo>& files, FileHolder holder) const;
  [[nodiscard]] bool has_damaged_files() const { return !damaged_files_.empty(); }
  [[nodiscard]] Condition& get_damage_condition() { return damage_found_; }

 private:
  friend FilePin;
  friend class FileOutput;

  RegistryEntry& get_or_add_entry(const FileInfo& info);
  Task<Result<std::vector<std::string>>> find_unlisted_files();
  [[nodiscard]] bool has_missing_files() const;
  Task<> remove_retained_files(std::map<std::string, DiskBudget::Charge> files);
  Task<Result<>> charge_file(RegistryEntry& entry);
  void notify_if_pinned(const RegistryEntry& entry);

  Task<Result<Bytes>> read_file(RegistryEntry& entry, std::uint64_t offset, std::size_t size);
  std::shared_ptr<File> take_descriptor(RegistryEntry& entry);

  // Returns `cause`, as ErrorCode::corruption unless it is ErrorCode::io.
  std::unexpected<Error> mark_damaged(FileId file, const Error& cause);
  Result<Bytes> check_read(RegistryEntry& entry, std::uint64_t offset, std::size_t size, Result<Bytes> bytes);
  Task<> probe_extent(FileId file, std::uint64_t offset, std::size_t size);

  void set_reclaimable(RegistryEntry& entry, bool is_reclaimable);
  void update_reclaimable(RegistryEntry& entry);
  void release_pin(RegistryEntry& entry, FileHolder holder);
  Task<> run_deletion(RegistryEntry& entry, std::uint64_t deletion_number);
  Task<Result<>> delete_file(RegistryEntry& entry);

  Runtime& runtime_;
  DiskBudget& budget_;
  Manifest& manifest_;
  const std::string directory_;
  const std::size_t max_descriptor_count_;
  std::map<FileId, RegistryEntry> entries_;
  std::list<RegistryEntry*> open_entries_;  // The least recently read is first.
  Condition entries_changed_;               // Notified when a deletion or a replacement ends.
  Condition durable_pins_changed_;
  std::uint64_t cleanup_count_ = 0;
  std::uint64_t pinned_bytes_ = 0;  // This shard's part of DiskBudget::get_pinned_bytes().
  std::set<std::uint64_t> pending_deletions_;
  std::uint64_t deletion_count_ = 0;
  Semaphore deletion_permits_;
  Semaphore write_back_permits_;
  bool is_deletion_enabled_ = false;
  std::map<FileId, Error> damaged_files_;  // With the error of FilePin::check_damage().
  std::set<FileId> probed_files_;
  std::set<FileId> verifying_files_;
  Condition verification_ended_;
  Condition damage_found_;
  TaskGroup tasks_;  // Deletions and probes.
  GroupCommitter<std::monostate> directory_syncs_;
  std::map<std::pair<PinOwnerId, FileId>, FilePin> durable_pins_;  // The manifest has the same keys.
};

}  // namespace tabletdb::storage
