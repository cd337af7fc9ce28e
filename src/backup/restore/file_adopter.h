// Downloads SSTables of a backup to this shard's disk without decoding them. All imports of the shard share
// its buffer memory. Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/store/object_store.h"
#include "runtime/semaphore.h"
#include "storage/write/staged_file.h"

namespace tabletdb::backup {

struct AdoptedFile {
  storage::FileInfo source;
  Generation generation = 0;
  storage::FileInfo target;
  std::unique_ptr<storage::StagedFile> staged;
};

// The metadata with which a captured file enters `table`. It gets another id, because the cluster can still
// have the original. The same arguments give the same result, so an interrupted download can be resumed.
[[nodiscard]] storage::FileInfo make_adopted_info(const storage::FileInfo& source, TableId table,
                                                  std::uint64_t epoch);

class FileAdopter {
 public:
  FileAdopter(BackupContext& context, Duration retry_timeout);

  // Stages and verifies each file, from where an earlier attempt has stopped.
  Task<Result<>> download_files(ObjectStore& store, std::vector<AdoptedFile>& files,
                                storage::SpacePriority priority, std::stop_token stop);
  // Keeps what has been received for the next attempt.
  void retain_files(std::vector<AdoptedFile>& files);

 private:
  Task<Result<>> download_file(ObjectStore& store, AdoptedFile& file, std::stop_token stop);

  BackupContext& context_;
  Duration retry_timeout_;
  Semaphore buffer_bytes_;
  Semaphore file_permits_;
};

}  // namespace tabletdb::backup
