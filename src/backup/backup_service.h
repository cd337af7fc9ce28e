// Backup and restore on one shard: captures and uploads its files, and imports files into its replicas.
#pragma once

#include "backup/backup_messages.h"
#include "backup/store/store_factory.h"
#include "model/partition_key_codec.h"
#include "replica/replica_service.h"
#include "topology/leader_election.h"

namespace tabletdb::coordinator {
class Coordinator;
}  // namespace tabletdb::coordinator

namespace tabletdb::backup {

// Counters are since the start of the process.
struct UploadStatistics {
  std::uint64_t pending_file_count = 0;
  std::uint64_t pending_bytes = 0;
  std::uint64_t uploaded_file_count = 0;
  std::uint64_t uploaded_bytes = 0;
  std::uint64_t uploaded_cleaned_up_file_count = 0;
  Duration max_release_delay{};  // From the verified end of an upload until its pin is released.
};

class BackupService {
 public:
  // Registers the RPC handlers. `election` is set on shard 0, which also serves the operator's calls and,
  // while its node leads, drives the jobs.
  BackupService(Runtime& runtime, storage::ShardStorage& storage, replica::ReplicaService& replicas,
                coordinator::Coordinator& coordinator, topology::Catalog& catalog, rpc::RpcService& rpc,
                StoreAccess store_access, PartitionKeyCodec key_codec, topology::LeaderElection* election);
  ~BackupService();

  void start();
  // REQUIRES: RpcNode::close() has completed.
  Task<> close();

  [[nodiscard]] UploadStatistics get_statistics() const;

 private:
  struct Parts;

  std::unique_ptr<Parts> parts_;
};

}  // namespace tabletdb::backup
