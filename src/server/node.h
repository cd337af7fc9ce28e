// One node: creates the services of every shard, and starts and closes them in dependency order. The same
// class runs in production and in the simulator. Its methods are called on shard 0.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "admin/admin_server.h"
#include "admin/shard_service.h"
#include "backup/backup_service.h"
#include "balancer/balancer_service.h"
#include "coordinator/coordinator.h"
#include "cql/cql_server.h"
#include "repair/repair_service.h"
#include "replica/replica_service.h"
#include "runtime/task_group.h"
#include "server/node_options.h"
#include "topology/topology_watcher.h"

namespace tabletdb::server {

// What differs between production and the simulator. The functions are called on the runtime's shard.
struct NodeEnvironment {
  std::vector<Runtime*> runtimes;
  std::function<Result<std::unique_ptr<topology::MetadataStore>>(Runtime&)> connect_metadata_store;
  std::function<backup::StoreAccess(Runtime&)> get_store_access;
};

// The services of one shard, in the order of their creation. Used only on that shard.
struct Shard {
  Runtime& runtime;
  ShardIndex index = 0;
  topology::TopologyView view;
  std::unique_ptr<topology::MetadataStore> metadata_store;
  std::unique_ptr<topology::Catalog> catalog;
  std::unique_ptr<storage::ShardStorage> storage;
  rpc::RpcService* rpc = nullptr;
  std::unique_ptr<replica::ReplicaService> replicas;
  std::unique_ptr<coordinator::Coordinator> coordinator;
  std::unique_ptr<repair::RepairService> repair;
  std::unique_ptr<backup::BackupService> backup;
  std::unique_ptr<admin::ShardService> admin;
  std::unique_ptr<cql::CqlServer> cql;
};

class Node {
 public:
  Node(NodeEnvironment environment, NodeOptions options);

  // Waits for etcd until `stop`. REQUIRES: close() follows, also after a failure.
  Task<Result<>> start(std::stop_token stop);
  // REQUIRES: start() has returned.
  Task<> close();

  [[nodiscard]] NodeId get_id() const { return identity_.node; }
  [[nodiscard]] Shard& get_shard(std::size_t index) { return *shards_.at(index); }

 private:
  using ShardFunction = std::function<Task<Result<>>(Shard&)>;

  // Runs `function` on every shard concurrently, and returns the first error.
  Task<Result<>> run_on_all_shards(ShardFunction function);
  // Stop tokens stay on their shard, so this passes each shard its own, which follows `stop`.
  Task<Result<>> run_on_all_shards(std::stop_token stop,
                                   std::function<Task<Result<>>(Shard&, std::stop_token)> function);
  template <typename Service>
  Task<> close_on_all_shards(std::unique_ptr<Service> Shard::* service);
  Task<Result<>> create_budget();
  Task<Result<>> connect_metadata(std::stop_token stop);
  Task<Result<>> open_storage();
  Task<Result<>> create_services();
  Task<Result<>> register_node(std::stop_token stop);
  Task<Result<>> start_services(std::stop_token stop);
  Task<> monitor_free_space();

  NodeEnvironment environment_;
  NodeOptions options_;
  Runtime& runtime_;
  rpc::NodeIdentity identity_;
  std::unique_ptr<storage::DiskBudget> budget_;
  std::unique_ptr<rpc::RpcNode> rpc_;
  cql::PreparedStatementRegistry prepared_statements_;
  std::unique_ptr<topology::LeaderElection> election_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::unique_ptr<topology::TopologyWatcher> watcher_;
  std::unique_ptr<balancer::BalancerService> balancer_;
  std::unique_ptr<admin::AdminServer> admin_server_;
  TaskGroup background_tasks_;
};

}  // namespace tabletdb::server
