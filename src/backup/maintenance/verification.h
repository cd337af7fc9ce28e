// Checks every object of a backup against its size and checksum. The leader's shard 0 hands the files out to
// all shards; a new leader starts again.
#pragma once

#include "backup/jobs/running_job.h"
#include "backup/upload/uploader.h"
#include "storage/files/file_checksum.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_verification(BackupContext& context, RunningJob& job);

// The shard's side.
class ObjectVerifier {
 public:
  ObjectVerifier(BackupContext& context, Uploader& uploader) : context_(context), uploader_(uploader) {}

  Task<Result<FileVerification>> verify_file(VerifyFileRequest request, rpc::CallContext call);

 private:
  struct PartialRead {
    storage::FileChecksum checksum;
    std::uint64_t acquired_bytes = 0;  // From the upload limit.
    TimePoint expiry_time;
  };

  // Returns false if the call must end before the object does.
  Task<Result<bool>> continue_read(ObjectStore& store, const VerifyFileRequest& request, PartialRead& read,
                                   std::stop_token stop);

  BackupContext& context_;
  Uploader& uploader_;
  std::string refused_manifest_key_;  // Of the last job for which the store has refused check_unchanged().
  std::map<std::tuple<std::string, std::string, ObjectId>, PartialRead> partial_reads_;  // Between two calls.
};

}  // namespace tabletdb::backup
