// Keeps the newest load report of every shard. Each shard has its own polling task, so a dead or paused node
// delays no other. Single shard.
#pragma once

#include "balancer/cluster_loads.h"
#include "rpc/rpc_service.h"
#include "runtime/task_group.h"
#include "topology/topology_view.h"

namespace tabletdb::balancer {

class LoadPoller {
 public:
  // `on_first_report` is called when a shard responds for the first time, or again after a failure.
  LoadPoller(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc,
             std::function<void()> on_first_report);

  // Starts to poll the shards that are new in the view, and removes those that are gone.
  void update_shards();
  // Polls every shard without waiting for the interval. Returns when each has reported or is failing.
  Task<WaitStatus> poll_now(std::stop_token stop, TimePoint deadline);
  Task<> close();

  [[nodiscard]] const ClusterLoads& get_loads() const { return loads_; }
  // Grows with the number of shards and replicas, to bound the cost of reports.
  [[nodiscard]] Duration get_interval() const;
  [[nodiscard]] std::size_t get_replica_count() const { return replica_count_; }

 private:
  Task<> poll_shard(NodeId node, ShardIndex shard);
  void store_report(ShardStatus& status, std::shared_ptr<const ShardReport> report);

  Runtime& runtime_;
  topology::TopologyView& view_;
  rpc::RpcService& rpc_;
  std::function<void()> on_first_report_;
  ClusterLoads loads_;
  std::size_t replica_count_ = 0;
  std::size_t shard_count_ = 0;
  TimePoint demand_time_ = TimePoint::min();  // Of the last poll_now().
  Condition poll_demanded_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::balancer
