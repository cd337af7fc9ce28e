// The services of one shard that the parts of this module use.
#pragma once

#include <set>

#include "backup/jobs/job_store.h"
#include "backup/store/store_factory.h"
#include "model/partition_key_codec.h"
#include "replica/replica_service.h"
#include "topology/node_list.h"

namespace tabletdb::coordinator {
class Coordinator;
}  // namespace tabletdb::coordinator

namespace tabletdb::backup {

using ShardKey = std::pair<NodeId, ShardIndex>;

struct BackupContext {
  Runtime& runtime;
  storage::ShardStorage& storage;
  replica::ReplicaService& replicas;
  coordinator::Coordinator& coordinator;
  topology::Catalog& catalog;
  rpc::RpcService& rpc;
  StoreFactory stores;
  JobStore jobs;
  std::set<std::string> denied_locations;  // This shard's last upload to them was refused access.
  // The pinned files of spare captures. The driver sends them again after a restart or an adoption.
  std::map<BackupId, std::set<FileId>> spare_files;
  std::map<BackupId, std::set<FileId>> urgent_files;  // From the last ReleasePinsRequest.
  // From AssignGenerationsRequest. A capture adds its backup, and removes its files, unless its generation is
  // 0.
  std::map<BackupId, GenerationMap> assigned_generations;
  // Called if the admission of a backup has failed, although its record may exist. Can be empty.
  std::function<void(const JobRecord&)> on_unconfirmed_backup;
  PartitionKeyCodec key_codec;  // For restores of selected partitions.

  [[nodiscard]] bool is_spare(const storage::DurablePin& pin) const {
    const auto files = spare_files.find(pin.owner);
    return files != spare_files.end() && files->second.contains(pin.file.id);
  }
  [[nodiscard]] bool is_urgent(const storage::DurablePin& pin) const {
    const auto files = urgent_files.find(pin.owner);
    return files != urgent_files.end() && files->second.contains(pin.file.id);
  }
  [[nodiscard]] TimePoint get_time() const { return runtime.executor.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const { return runtime.cluster_clock.get_lower_bound(); }
  [[nodiscard]] std::shared_ptr<const topology::Topology> get_topology() const {
    return catalog.get_view().get_snapshot();
  }
  [[nodiscard]] std::string get_node_name(NodeId node) const {
    return topology::get_node_name(*get_topology(), node);
  }
  [[nodiscard]] bool is_removed(NodeId node) const {
    const topology::NodeRecord* record = get_topology()->find_node(node);
    return record != nullptr && record->is_removed();
  }
  // Never decreases, because a removed node keeps its record.
  [[nodiscard]] std::uint64_t count_removed_nodes() const {
    return std::ranges::count_if(get_topology()->get_nodes() | std::views::values,
                                 &topology::NodeRecord::is_removed);
  }
  // Without the removed ones.
  [[nodiscard]] std::vector<topology::NodeRecord> list_nodes() const {
    return list_member_nodes(*get_topology());
  }
  [[nodiscard]] std::vector<ShardKey> list_shards() const {
    std::vector<ShardKey> shards;
    for (const topology::NodeRecord& node : list_nodes()) {
      for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
        shards.emplace_back(node.id, shard);
      }
    }
    return shards;
  }

  template <typename Request>
  Task<Result<typename Request::Response>> call_shard(NodeId node, ShardIndex shard, const Request& request,
                                                      rpc::CallOptions options) {
    const auto address = get_topology()->find_address({.node = node, .shard = shard});
    if (!address) {
      co_return make_error(ErrorCode::unavailable, "node {} has no record", node);
    }
    co_return co_await rpc.call(*address, request, std::move(options));
  }
};

}  // namespace tabletdb::backup
