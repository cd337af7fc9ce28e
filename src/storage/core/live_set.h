// The live files of a compaction group. It keeps the totals that periodic checks and reports need, so that
// they visit a shard's hundreds of groups, and not its tens of thousands of files. Single shard.
#pragma once

#include <vector>

#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class LiveSet {
 public:
  [[nodiscard]] auto begin() const { return files_.begin(); }
  [[nodiscard]] auto end() const { return files_.end(); }
  [[nodiscard]] std::size_t size() const { return files_.size(); }
  [[nodiscard]] bool empty() const { return files_.empty(); }

  // In whole blocks.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return totals_.size_bytes; }
  // The least FileInfo::min_expiry_time.
  [[nodiscard]] WallSeconds get_min_expiry_time() const { return totals_.min_expiry_time; }
  // Of the set of ids.
  [[nodiscard]] std::uint64_t get_hash() const { return totals_.hash; }

  [[nodiscard]] bool contains(FileId id) const;
  // REQUIRES: `file` is held as FileHolder::live_set, and is not in the set.
  void add_file(FilePin file);
  // Ignores the files that are not in the set. The others get the state FileState::compacted.
  void remove_files(const std::vector<FileInfo>& files);
  // Leaves the set empty.
  std::vector<FilePin> take_files();

 private:
  struct Totals {
    std::uint64_t size_bytes = 0;
    WallSeconds min_expiry_time = WallSeconds::max();
    std::uint64_t hash = 0;

    void add_file(const FileInfo& file);
  };

  std::vector<FilePin> files_;
  Totals totals_;
};

}  // namespace tabletdb::storage
