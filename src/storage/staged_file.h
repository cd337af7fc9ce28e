// An SSTable that is being received. It is written under a temporary id, because the shard may still have, or
// be receiving, another copy. Deleted if it is destroyed before a replica has attached it. Single shard.
#pragma once

#include "storage/file_checksum.h"
#include "storage/file_output.h"

namespace tabletdb::storage {

struct ShardContext;

class StagedFile {
 public:
  [[nodiscard]] const FileInfo& get_info() const { return info_; }
  // One call at a time.
  Task<Result<>> append(BytesView bytes);
  // Verifies size and checksum (`corruption`), and syncs.
  Task<Result<>> finish();

  // The rest is internal to storage.

  // Creates a finished hard link if `link_target` is set.
  static Task<Result<std::unique_ptr<StagedFile>>> create(ShardContext& shard, FileInfo info,
                                                          std::optional<std::string> link_target);
  StagedFile(ShardContext& shard, const FileInfo& info);
  // Fails with `invalid_argument` unless the file is finished.
  [[nodiscard]] Result<FilePin> pin_finished_file() const;

 private:
  Task<Result<>> link_to(std::string link_target);

  ShardContext& shard_;
  FileInfo info_;
  SpaceReservation space_;
  FileChecksum checksum_;
  std::optional<FileOutput> output_;  // Absent if the shard had the file, and from finish() on.
  std::optional<FilePin> file_;
  bool is_finished_ = false;
};

}  // namespace tabletdb::storage
