// Finds and records the damaged SSTables of a shard: by their checksums, and by repeating reads that have
// failed. Internal to storage. Single shard.
#pragma once

#include <map>
#include <ranges>
#include <set>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class DamageMonitor {
 public:
  // Probes run in `tasks`.
  DamageMonitor(Runtime& runtime, FileRegistry& registry, TaskGroup& tasks)
      : runtime_(runtime), registry_(registry), tasks_(tasks) {}

  [[nodiscard]] bool has_damaged_files() const { return !damaged_files_.empty(); }
  [[nodiscard]] auto list_damaged_files() const { return std::views::keys(damaged_files_); }
  [[nodiscard]] bool is_damaged(FileId file) const { return damaged_files_.contains(file); }
  // Notified when a file becomes damaged.
  [[nodiscard]] Condition& get_damage_condition() { return damage_found_; }

  // Returns `cause`, as ErrorCode::corruption unless it is ErrorCode::io.
  std::unexpected<Error> mark_damaged(FileId file, const Error& cause);
  // For a file that has been replaced or deleted.
  void clear_damage(FileId file) { damaged_files_.erase(file); }
  // Returns the outcome of a read, or `corruption` if it shows a truncated file. An I/O error starts a probe.
  Result<Bytes> check_read(RegistryEntry& entry, std::uint64_t offset, std::size_t size, Result<Bytes> bytes);

  // See FilePin. REQUIRES: the caller holds a pin.
  [[nodiscard]] Result<> check_damage(FileId file) const;
  Task<Result<>> verify_file(RegistryEntry& entry, std::stop_token stop);
  Task<Result<>> wait_for_verification(RegistryEntry& entry);

 private:
  Task<> probe_extent(FileId file, std::uint64_t offset, std::size_t size);

  Runtime& runtime_;
  FileRegistry& registry_;
  TaskGroup& tasks_;
  std::map<FileId, Error> damaged_files_;  // With the error of FilePin::check_damage().
  std::set<FileId> probed_files_;
  std::set<FileId> verifying_files_;
  Condition verification_ended_;
  Condition damage_found_;
};

}  // namespace tabletdb::storage
