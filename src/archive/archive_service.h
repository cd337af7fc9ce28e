// The writing side of continuous backup on one shard (docs/internals/continuous-backup.md). It follows the
// settings in the cluster record, and costs a write nothing while they are empty.
#pragma once

#include "backup/store/store_factory.h"
#include "replica/replica_service.h"
#include "topology/leader_election.h"

namespace tabletdb::archive {

struct NodeProcess {
  std::optional<topology::BootId> boot;
  bool is_new_node = false;  // No earlier process of the node has served.
};

class ArchiveService {
 public:
  // Registers the RPC handlers. `election` is set on shard 0, which also serves the operator's calls and,
  // while its node leads, publishes the watermark.
  ArchiveService(Runtime& runtime, const storage::ShardStorage& storage, replica::ReplicaService& replicas,
                 topology::Catalog& catalog, rpc::RpcService& rpc, backup::StoreAccess store_access,
                 NodeProcess process, const topology::LeaderElection* election);
  ~ArchiveService();

  // REQUIRES: before ReplicaService::start().
  void start();
  // Uploads the last writes. REQUIRES: RpcNode::close() has completed.
  Task<> close();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tabletdb::archive
