// The immutable file list of a capture. Copies share it. Its summary is always in memory. Its entries are in
// memory, in a Spool, or discarded.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "backup/objects/object_id.h"
#include "backup/objects/spool.h"
#include "base/codec.h"
#include "storage/table/file_info.h"

namespace tabletdb::backup {

class FileList {
 public:
  struct Summary {
    std::uint64_t file_count = 0;
    std::uint64_t total_bytes = 0;
    std::uint64_t allocated_bytes = 0;  // In whole blocks.
    WallSeconds max_expiry_time = WallSeconds::min();
  };

  FileList() = default;
  explicit FileList(const std::vector<storage::FileInfo>& files, const GenerationMap& generations = {});

  [[nodiscard]] Summary get_summary() const { return contents_ ? contents_->summary : Summary(); }
  [[nodiscard]] bool empty() const { return !contents_; }

  // REQUIRES for these three, and for the encoding: the entries are in memory.
  [[nodiscard]] std::vector<storage::FileInfo> decode_files() const;
  // Only the lists of complete manifests and of sealed capture lists have generations.
  [[nodiscard]] GenerationMap decode_generations() const;
  // REQUIRES: `spool` outlives every read of the result.
  [[nodiscard]] FileList copy_to_spool(Spool& spool) const;
  [[nodiscard]] FileList copy_summary() const;

  // REQUIRES for these two: the entries are not discarded.
  Task<Result<FileList>> copy_to_memory() const;
  Task<Result<std::vector<storage::FileInfo>>> read_files() const;

  friend void encode_custom(ByteWriter& writer, const FileList& list);
  friend void decode_custom(ByteReader& reader, FileList& list);

 private:
  struct SpooledEntries {
    Spool* spool = nullptr;
    Spool::Extent extent;
  };
  struct Contents {
    Summary summary;
    // In the newest format version: the files, and their generations unless all are 0.
    std::variant<std::monostate, Bytes, SpooledEntries> entries;
  };

  [[nodiscard]] FileList replace_entries(decltype(Contents::entries) entries) const;

  std::shared_ptr<const Contents> contents_;  // Null for an empty list.
};

}  // namespace tabletdb::backup
