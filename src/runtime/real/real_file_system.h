// Buffered file I/O through one shard's io_uring.
#pragma once

#include "runtime/file_system.h"
#include "runtime/real/blocking_thread.h"
#include "runtime/real/io_ring.h"

namespace tabletdb::real {

class RealFileSystem final : public FileSystem {
 public:
  // All shards of a node share `truncation_thread`, as they share the device.
  RealFileSystem(IoRing& ring, BlockingThread& truncation_thread)
      : ring_(ring), truncation_thread_(truncation_thread) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) override;
  Task<Result<FileStatus>> get_file_status(std::string path) override;
  Task<Result<>> remove_file(std::string path) override;
  Task<Result<>> remove_file_gradually(std::string path) override;
  Task<Result<>> rename_file(std::string old_path, std::string new_path) override;
  Task<Result<>> link_file(std::string existing_path, std::string new_path) override;
  Task<Result<>> create_directories(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<>> visit_directory(std::string path, NameBatchVisitor visit) override;
  Task<Result<>> sync_directory(std::string path) override;
  Task<Result<FileSystemSpace>> get_space(std::string path) override;

 private:
  Task<Result<struct statx>> read_metadata(const std::string& path);

  IoRing& ring_;
  BlockingThread& truncation_thread_;
  BlockingThread blocking_thread_;
  // Any number of queued removals is one request at the device, and needs one wake-up of this thread.
  BlockingThread removal_thread_;
};

}  // namespace tabletdb::real
