// The distinct files of a backup, their objects, and which of those the store has, in 16 bytes for each file.
// Single shard.
//
// It compares 76 bits of a hash of each id. Among 3 million files, two are confused with a probability below
// 1e-10.
#pragma once

#include <vector>

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

// An index of the files of many manifests is limited to about a seventh of the shard's memory.
inline constexpr std::uint64_t shard_memory_bytes_for_each_indexed_file = 128;

class FileIndex {
 public:
  // Returns false if the index has the file already.
  bool add_file(const storage::FileInfo& file);
  // Returns false if the index lacks the file.
  bool remove_file(const storage::FileInfo& file);
  // REQUIRES: `manifest` does not change until the task ends.
  Task<Result<>> add_files(const BackupManifest& manifest);
  // Lists the store. From then on is_stored() is true for the files whose objects are not marked as damaged,
  // and can be reused by a backup that started at `start_time`.
  Task<Result<>> find_stored_files(ObjectStore& store, WallTime start_time, std::stop_token stop);

  // A file has generation 0 until this is called. Returns false if the index lacks the file, or it has that
  // generation already. Otherwise the file is then not stored.
  bool set_generation(FileId file, Generation generation);

  // Both ignore a file that the index lacks.
  void set_pinned(FileId file);
  [[nodiscard]] bool is_pinned(FileId file) const;
  Task<> clear_pins();

  // Removes the files that `add_files` does not add again. Meanwhile the index has the old and the new ones,
  // and needs no second copy. get_total_bytes() still counts the removed files.
  Task<Result<>> replace_files(std::function<Task<Result<>>()> add_files);
  // Frees the memory without stalling the shard.
  Task<> clear();

  [[nodiscard]] bool contains(FileId file) const { return find_position(file).is_found; }
  [[nodiscard]] bool is_stored(FileId file) const;
  [[nodiscard]] Generation get_generation(FileId file) const;
  [[nodiscard]] std::uint64_t get_file_count() const { return file_count_; }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  using Fingerprint = std::pair<std::uint32_t, std::uint32_t>;

  struct Entry {
    Fingerprint fingerprint;
    Generation generation = 0;
    std::uint32_t size_hash : 28 = 0;
    std::uint32_t is_listed : 1 = 0;    // During find_stored_files().
    std::uint32_t is_obsolete : 1 = 0;  // During replace_files().
    std::uint32_t is_stored : 1 = 0;
    std::uint32_t is_pinned : 1 = 0;
  };
  static_assert(sizeof(Entry) == 16);

  // Where the entry of a file is, or belongs.
  struct Position {
    Fingerprint fingerprint;
    std::size_t partition_index = 0;
    std::ptrdiff_t entry_index = 0;
    bool is_found = false;
  };

  // So many that an insertion into a sorted partition moves a few kilobytes.
  static constexpr std::size_t partition_count = 4096;

  [[nodiscard]] Position find_position(FileId file) const;

  Task<> visit_partitions(std::function<void(std::vector<Entry>&)> visit);

  std::vector<std::vector<Entry>> partitions_ = decltype(partitions_)(partition_count);
  std::uint64_t file_count_ = 0;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace tabletdb::backup
