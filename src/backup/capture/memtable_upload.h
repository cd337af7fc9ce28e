// A flush needs free blocks. Without them, a capture encodes its memtables as SSTables in memory, and writes
// those straight to the store. They never exist on the disk, and so need no pin. Single shard.
#pragma once

#include "backup/upload/uploader.h"

namespace tabletdb::backup {

class MemtableUploader {
 public:
  MemtableUploader(BackupContext& context, Uploader& uploader) : context_(context), uploader_(uploader) {}

  // Returns the files that hold the data of `memtables`, which is ReplicaSnapshot::unflushed.
  Task<Result<std::vector<storage::FileInfo>>> upload_memtables(const CaptureRequest& request,
                                                                storage::PartitionStream& memtables,
                                                                std::stop_token stop);

 private:
  Task<Result<>> upload_file(ObjectStore& store, std::string key, Bytes contents, std::stop_token stop);

  BackupContext& context_;
  Uploader& uploader_;
  Semaphore upload_permits_{4};  // Each upload has one file in memory.
};

}  // namespace tabletdb::backup
