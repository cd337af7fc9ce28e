// Writes a new file of the registry. The file is created by the first append, and its blocks count against
// the disk budget until it has been deleted. It is written back as it grows, so that its final sync does not
// fill the device's queue in front of the commit log. Single shard; one call at a time.
#pragma once

#include "storage/files/file_pin.h"

namespace tabletdb::storage {

class FileOutput {
 public:
  FileOutput(FileSystem& file_system, FilePin file, PageRetention retention = PageRetention::keep)
      : file_system_(&file_system), file_(std::move(file)), retention_(retention) {}

  [[nodiscard]] FileId get_id() const { return file_.get_info().id; }

  // Continues an existing file at `offset`. REQUIRES: the first call.
  Task<Result<>> reopen(std::uint64_t offset);
  Task<Result<>> sync() { return descriptor_->sync(); }  // REQUIRES: an append has succeeded.
  // Takes the blocks from `space`, before it writes.
  Task<Result<>> append(BytesView bytes, SpaceReservation& space);
  // Syncs and closes the file. REQUIRES: the last call.
  Task<Result<FilePin>> finish();

 private:
  Task<Result<>> create_if_missing();
  Task<Result<>> write_back();

  FileSystem* file_system_;
  FilePin file_;
  PageRetention retention_;
  std::unique_ptr<File> descriptor_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t written_back_bytes_ = 0;
  Result<> write_back_outcome_;  // Keeps a failure, because the sync would not report it.
};

}  // namespace tabletdb::storage
