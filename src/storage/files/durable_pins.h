// The pins that the manifest stores, so that they survive a restart. The space of a dropped file that they
// keep on disk is revocable: their owner must release them when the disk fills. Single shard.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/condition.h"
#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class Manifest;

struct DurablePin {
  PinOwnerId owner;
  TableId table;
  FileInfo file;
  FileState state = FileState::live;
};

class DurablePins {
 public:
  // Adding an existing pin and releasing a missing one succeed.
  Task<Result<>> add_pins(PinOwnerId owner, TableId table, const std::vector<FilePin>& files);
  // On return a file without another holder is unlinked and closed.
  Task<Result<>> release_pins(PinOwnerId owner, std::vector<FileId> files);
  [[nodiscard]] std::vector<DurablePin> list_pins() const;
  // Calls `visit` for what list_pins() would return of `owner`. It must not add or release a pin.
  void visit_pins(PinOwnerId owner, const std::function<void(const DurablePin&)>& visit) const;
  // Of the files that have a pin.
  [[nodiscard]] std::size_t get_file_count() const { return owner_counts_.size(); }
  [[nodiscard]] std::uint64_t get_file_bytes() const { return file_bytes_; }
  // Notified when a durable pin is added or the state of a pinned file changes.
  [[nodiscard]] Condition& get_change_condition() { return changed_; }
  // The number of pinned files that have become `cleaned_up` since the shard started.
  [[nodiscard]] std::uint64_t get_cleanup_count() const { return cleanup_count_; }
  // Waits until the disk needs the space of dropped files that have durable pins. Returns this shard's share
  // of the bytes to release, or 0 if `stop` was requested.
  Task<std::uint64_t> wait_for_revocation(std::stop_token stop);
  // SpaceUsage::pinned_bytes by owner. A file that several hold counts for each.
  [[nodiscard]] std::map<PinOwnerId, std::uint64_t> get_pinned_bytes_by_owner() const;

  // The rest is internal to storage.

  DurablePins(FileRegistry& registry, DiskBudget& budget, Manifest& manifest)
      : registry_(registry), budget_(budget), manifest_(manifest) {}

  // For a pin that the manifest already has.
  void hold_file(PinOwnerId owner, const FilePin& file);
  // Call when the file has entered or left a live set.
  void notify_if_pinned(const RegistryEntry& entry);
  // Call when the holders of the file have changed, unless it is about to be deleted.
  void update_pinned_bytes(RegistryEntry& entry);
  // Call after an attempt to delete the file.
  void clear_pinned_bytes(RegistryEntry& entry) { set_counted(entry, false); }

 private:
  void release_file(PinOwnerId owner, FileId file);
  void set_counted(RegistryEntry& entry, bool is_counted);

  FileRegistry& registry_;
  DiskBudget& budget_;
  Manifest& manifest_;
  Condition changed_;
  std::uint64_t cleanup_count_ = 0;
  std::uint64_t pinned_bytes_ = 0;  // This shard's part of DiskBudget::get_pinned_bytes().
  boost::unordered_flat_map<FileId, std::size_t> owner_counts_;
  std::uint64_t file_bytes_ = 0;
  // The manifest has the same keys. Destroyed first, because a release uses the members above.
  std::map<std::pair<PinOwnerId, FileId>, FilePin> pins_;
};

}  // namespace tabletdb::storage
