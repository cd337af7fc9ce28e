// The writing side of continuous backup on one shard (docs/internals/continuous-backup.md). It follows the
// settings in the cluster record, and costs a write nothing while they are empty.
#pragma once

#include "backup/store/store_factory.h"
#include "replica/replica_service.h"
#include "topology/leader_election.h"

namespace tabletdb::archive {

struct NodeProcess {
  std::optional<topology::BootId> boot;
  // No earlier process of the node has served with this shard or a later one. Absent if that is unknown.
  std::optional<ShardIndex> first_new_shard;
  // An earlier process can have served with the sequence number of `boot`, because its disk was full.
  bool follows_unstored_boot = false;
};

class ArchiveService {
 public:
  // Registers the RPC handlers. `election` is set on shard 0, which also serves the operator's calls and,
  // while its node leads, publishes the watermark.
  ArchiveService(Runtime& runtime, const storage::ShardStorage& storage, replica::ReplicaService& replicas,
                 topology::Catalog& catalog, rpc::RpcService& rpc, backup::StoreAccess store_access,
                 NodeProcess process, topology::LeaderElection* election);
  ~ArchiveService();

  // REQUIRES: before ReplicaService::start().
  void start();
  // On shard 0, between start() and ReplicaService::start(). True if a standby has requested a fence, for
  // example while all nodes were stopped. Gives up after a few seconds, so that no start depends on the
  // store.
  Task<bool> find_fence_request(std::stop_token stop);
  // Until the continuous backup is disabled.
  void refuse_client_writes();
  [[nodiscard]] bool is_fenced() const;
  // REQUIRES: RpcNode::close() has completed.
  Task<> upload_last_writes();
  // On the last node that shuts down, publishes the end of the stream.
  // REQUIRES: upload_last_writes() has completed on all shards.
  Task<> close();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tabletdb::archive
