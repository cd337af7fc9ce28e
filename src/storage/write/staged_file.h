// An SSTable that is being received. It is written under a temporary id, because the shard may still have, or
// be receiving, another copy. Deleted if it is destroyed before a replica has attached it. Single shard.
#pragma once

#include "storage/files/file_checksum.h"
#include "storage/files/file_output.h"

namespace tabletdb::storage {

struct ShardCore;

// The file into which a resumable transfer writes.
struct PartialFile {
  FilePin pin;
  std::uint64_t size_bytes = 0;  // What the previous run of this shard has left in it.
};

struct StagingOptions {
  SpacePriority priority = SpacePriority::background;
  std::optional<std::string> link_target;  // Makes the file a finished hard link.
  std::optional<PartialFile> partial;      // Makes the file resumable.
};

class StagedFile {
 public:
  [[nodiscard]] const FileInfo& get_info() const { return info_; }
  // The offset of the next append. Starts at 0 unless the file is resumable.
  [[nodiscard]] std::uint64_t get_received_bytes() const {
    return is_finished_ ? info_.size_bytes : checksum_.get_size_bytes();
  }
  // One call at a time. REQUIRES: for a resumable file, `bytes` spans no multiple of 1 MiB.
  Task<Result<>> append(BytesView bytes);
  // Verifies size and checksum (`corruption`), and syncs. Idempotent.
  Task<Result<>> verify();
  // verify(), and gives the file its id. From here on it survives a restart only in the manifest.
  Task<Result<>> finish();
  // REQUIRES: the file is finished.
  [[nodiscard]] std::unique_ptr<StagedFile> clone_finished() const;

  // The rest is internal to storage.

  static Task<Result<std::unique_ptr<StagedFile>>> create(ShardCore& shard, FileInfo info,
                                                          StagingOptions options);
  StagedFile(ShardCore& shard, const FileInfo& info);
  // Fails with `invalid_argument` unless the file is finished.
  [[nodiscard]] Result<FilePin> pin_finished_file() const;

 private:
  Task<Result<>> link_to(std::string link_target);
  Task<Result<>> resume(PartialFile partial);
  Task<Result<>> read_prefix(const FilePin& file, std::uint64_t size_bytes);

  ShardCore& shard_;
  FileInfo info_;
  SpaceReservation space_;
  FileChecksum checksum_;
  std::optional<FileOutput> output_;  // Absent if the shard had the file, and from verify() on.
  std::optional<FilePin> verified_;   // Between verify() and finish().
  std::optional<FilePin> file_;
  bool is_resumable_ = false;
  bool is_finished_ = false;
};

}  // namespace tabletdb::storage
