// Counts the references to each SSTable of a shard, and deletes a file when its count reaches zero. Single
// shard.
#pragma once

#include <map>
#include <set>
#include <variant>
#include <vector>

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/semaphore.h"
#include "storage/files/damage_monitor.h"
#include "storage/files/descriptor_cache.h"
#include "storage/files/durable_pins.h"
#include "storage/files/space_usage.h"
#include "storage/files/unlisted_files.h"
#include "storage/log/group_committer.h"

namespace tabletdb::storage {

class FileRegistry {
 public:
  [[nodiscard]] DurablePins& get_durable_pins() { return durable_pins_; }

  // Returns nothing if the file is being deleted or is unknown.
  [[nodiscard]] std::optional<FilePin> try_pin(FileId file, FileHolder holder);
  [[nodiscard]] SpaceUsage get_space_usage() const;

  // The rest is internal to storage.

  static constexpr std::string_view file_extension = ".sst";
  static constexpr std::string_view partial_extension = ".sst.partial";

  FileRegistry(Runtime& runtime, DiskBudget& budget, Manifest& manifest, std::string directory,
               std::size_t max_descriptor_count);
  ~FileRegistry();

  // Returns a pin for each file that the manifest lists. Changes no file.
  Task<Result<std::map<FileId, FilePin>>> load(bool has_manifest);
  // Call once the live sets hold their files.
  void enable_deletion() { is_deletion_enabled_ = true; }
  // From this call on, releasing the last pin of a file leaves it on disk.
  Task<> close();

  // Returns a pin for a new random id. The file does not exist yet.
  [[nodiscard]] FilePin allocate_file(FileHolder holder);
  // The same for the copy of `file` that a transfer receives, which open() does not delete. It has
  // `size_bytes` on disk, and the name <file>.<temporary_id><partial_extension>.
  [[nodiscard]] FilePin add_partial_file(FileId file, FileId temporary_id, std::uint64_t size_bytes);
  // Charges a file whose contents are durable, and makes it available to try_pin().
  Task<Result<>> complete_file(const FilePin& file, FileInfo info);
  // Returns nothing unless this shard has an intact copy of the file; reads it to find out.
  Task<Result<std::optional<FilePin>>> find_intact_copy(FileInfo info);
  // Renames `temporary`, whose contents are durable, to the file `info`, unless this shard has that already.
  Task<Result<FilePin>> adopt_file(FilePin temporary, FileInfo info);
  [[nodiscard]] std::string get_path(FileId file) const;
  // Makes the names of all complete files durable. Concurrent calls share a sync.
  Task<Result<>> sync_directory() { return directory_syncs_.commit(); }
  // Waits until each deletion that has begun has succeeded, or has failed once, or until `stop` is requested.
  Task<> wait_for_deletions(std::stop_token stop = {});
  // Call before the release of `working_space`. Each file that is being deleted, and has it as its recipient,
  // keeps its part. It would otherwise count as data that stays, and fill the disk for every other writer.
  void keep_working_space(const std::shared_ptr<SpaceReservation>& working_space);
  [[nodiscard]] std::uint64_t sum_held_bytes(const std::vector<FileInfo>& files, FileHolder holder) const;
  // REQUIRES: the caller holds a pin.
  Task<Result<Bytes>> read_file(RegistryEntry& entry, std::uint64_t offset, std::size_t size,
                                PageRetention retention = PageRetention::keep);

  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] bool contains(FileId file) const { return entries_.contains(file); }
  // Both bounds are inclusive.
  [[nodiscard]] std::vector<FileId> list_file_ids(FileId first, FileId last) const;
  // True if load() has not found a file of the manifest, and that has not been replaced or dropped since.
  [[nodiscard]] bool has_missing_files() const;
  // Notified when a deletion or a replacement ends.
  [[nodiscard]] Condition& get_change_condition() { return entries_changed_; }
  [[nodiscard]] DamageMonitor& get_damage_monitor() { return damage_; }
  [[nodiscard]] UnlistedFiles& get_unlisted_files() { return unlisted_files_; }

 private:
  friend FilePin;
  friend class FileOutput;

  [[nodiscard]] std::string get_path(const RegistryEntry& entry) const;
  RegistryEntry& get_or_add_entry(const FileInfo& info);
  Task<Result<>> charge_file(RegistryEntry& entry);
  // Call when the entry was added, was charged, or has entered or left a live set.
  void update_space_usage(RegistryEntry& entry);
  void release_pin(RegistryEntry& entry, FileHolder holder);
  Task<> run_deletion(RegistryEntry& entry, std::uint64_t deletion_number);
  Task<Result<>> delete_file(RegistryEntry& entry);

  Runtime& runtime_;
  DiskBudget& budget_;
  Manifest& manifest_;
  const std::string directory_;
  std::map<FileId, RegistryEntry> entries_;
  // Nearly all entries are live and charged. get_space_usage() has their sum, and visits only the others.
  std::uint64_t live_bytes_ = 0;
  boost::unordered_flat_set<const RegistryEntry*> uncounted_entries_;
  DescriptorCache descriptors_;
  Condition entries_changed_;
  std::map<std::uint64_t, RegistryEntry*> pending_deletions_;  // By the number of the deletion.
  std::uint64_t deletion_count_ = 0;
  Semaphore deletion_permits_;
  bool is_deletion_enabled_ = false;
  TaskGroup tasks_;  // Deletions and probes.
  GroupCommitter<std::monostate> directory_syncs_;
  DamageMonitor damage_;
  UnlistedFiles unlisted_files_;
  DurablePins durable_pins_;  // Destroyed first, because it releases pins.
};

}  // namespace tabletdb::storage
