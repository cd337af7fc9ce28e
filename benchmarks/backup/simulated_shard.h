// A data shard, reduced to its responses to the driver of a job. It reads and uploads nothing. Single shard.
#pragma once

#include <set>

#include "backup/shard_messages.h"
#include "benchmarks/backup/generated_files.h"
#include "rpc/rpc_service.h"

namespace tabletdb::backup_benchmark {

class SimulatedShard {
 public:
  SimulatedShard(rpc::RpcService& rpc, GeneratedFiles files);

 private:
  backup::CaptureResponse capture_replica(const backup::CaptureRequest& request);
  backup::UploadProgress get_progress(const backup::UploadProgressRequest& request);
  backup::ReleasedPins release_pins(const backup::ReleasePinsRequest& request);

  ShardAddress address_;
  GeneratedFiles files_;
  std::set<BackupId> backups_;
  std::vector<FileId> pinned_files_;
  std::size_t poll_count_ = 0;  // Since the last capture.
};

}  // namespace tabletdb::backup_benchmark
