// Opens the SSTables of a backup where they are, so that a merge of them needs no disk space for its inputs.
// Single shard.
#pragma once

#include "backup/objects/object_id.h"
#include "backup/store/object_store.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"
#include "storage/files/file_stream.h"

namespace tabletdb::backup {

// REQUIRES: outlives its files; close() has completed before destruction.
class ObjectReader {
 public:
  // `retry_timeout` is that of read_range().
  ObjectReader(ObjectStore& store, GenerationMap generations, TaskContext context,
               const std::stop_token& stop, Duration retry_timeout = {});
  Task<> close() { return tasks_.close(); }

  [[nodiscard]] std::vector<storage::SourceFile> open_files(std::span<const storage::FileInfo> files);
  [[nodiscard]] std::uint64_t get_downloaded_bytes() const { return downloaded_bytes_; }
  // If a stream has found a wrong checksum, marks that object as damaged, and names it in the result.
  Task<Error> describe_failure(Error error);

 private:
  class ObjectSource;

  ObjectStore& store_;
  GenerationMap generations_;
  Duration retry_timeout_;
  TaskGroup tasks_;
  std::stop_callback<std::function<void()>> stop_callback_;
  Semaphore buffer_bytes_;
  std::uint64_t downloaded_bytes_ = 0;
  std::optional<FileId> corrupt_file_;
};

}  // namespace tabletdb::backup
