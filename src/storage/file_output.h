// Writes a new file of the ledger. The file is created by the first append, and its blocks count against the
// disk budget until it has been deleted. Single shard; one call at a time.
#pragma once

#include "storage/file_ledger.h"

namespace tabletdb::storage {

class FileOutput {
 public:
  FileOutput(FileSystem& file_system, FilePin file) : file_system_(&file_system), file_(std::move(file)) {}

  [[nodiscard]] FileId get_id() const { return file_.get_info().id; }

  // Takes the blocks from `space`, before it writes.
  Task<Result<>> append(BytesView bytes, SpaceReservation& space);
  // Syncs and closes the file. REQUIRES: the last call.
  Task<Result<FilePin>> finish();

 private:
  Task<Result<>> create_if_missing();

  FileSystem* file_system_;
  FilePin file_;
  std::unique_ptr<File> descriptor_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace tabletdb::storage
