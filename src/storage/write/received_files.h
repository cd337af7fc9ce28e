// Keeps what an interrupted transfer has received, whole files and prefixes, for a later attempt, also across
// a restart. A file is immutable and has a unique id, so it does not matter which attempt or source supplied
// its bytes. The files belong to no replica, and are deleted after retention_time. Single shard.
#pragma once

#include <map>

#include "storage/write/staged_file.h"

namespace tabletdb::storage {

class ReceivedFiles {
 public:
  static constexpr Duration retention_time = 30s;

  explicit ReceivedFiles(ShardCore& shard) : shard_(shard) {}

  // Returns the retained file, or else a new one. Deletes the other retained files if their space is needed.
  Task<Result<std::unique_ptr<StagedFile>>> take_file(FileInfo info, SpacePriority priority);
  // REQUIRES: no append to `file` has failed.
  void retain_file(std::unique_ptr<StagedFile> file);
  void discard_file(FileId file) { entries_.erase(file); }
  [[nodiscard]] std::uint64_t get_received_bytes(FileId file) const;

  // The rest is internal to storage.

  // Retains the files of the previous run.
  Task<Result<>> recover(std::string directory);
  // REQUIRES: the registry is closed, so that the files stay on disk.
  void close() { entries_.clear(); }

 private:
  struct Entry {
    std::unique_ptr<StagedFile> staged;
    std::optional<PartialFile> recovered;  // Set instead of `staged` for a file of the previous run.
    TimePoint expiry_time;
  };

  void add_entry(FileId file, Entry entry);
  Task<> expire_entries();

  ShardCore& shard_;
  std::map<FileId, Entry> entries_;
  bool is_expiring_ = false;
};

}  // namespace tabletdb::storage
