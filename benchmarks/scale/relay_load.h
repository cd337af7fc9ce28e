// One of a cluster's relays, with simulated followers that only count what they fetch over loopback RPC.
#pragma once

#include "benchmarks/scale/stopwatch.h"
#include "runtime/task_group.h"
#include "server/watch_relay.h"

namespace tabletdb::scale_benchmark {

class RelayLoad {
 public:
  RelayLoad(Runtime& relay_runtime, Runtime& follower_runtime, std::unique_ptr<topology::MetadataStore> store,
            const topology::EtcdCluster& etcd);

  // REQUIRES: close_and_print() follows, also after a failure.
  Task<Result<>> start(topology::Revision revision, std::size_t node_count);
  Task<> close_and_print(std::size_t move_count);

 private:
  Task<> fetch_changes(topology::Revision revision);

  Runtime& relay_runtime_;
  Runtime& follower_runtime_;
  std::unique_ptr<topology::MetadataStore> store_;
  const topology::EtcdCluster& etcd_;
  rpc::RpcNode relay_rpc_;
  rpc::RpcNode follower_rpc_;
  topology::TopologyView view_;
  server::WatchRelay relay_{relay_runtime_, *store_, view_, relay_rpc_.get_service(0)};
  std::optional<Stopwatch> stopwatch_;
  std::size_t follower_count_ = 0;
  std::size_t fetched_bytes_ = 0;
  TaskGroup relay_tasks_{relay_runtime_.executor};
  TaskGroup follower_tasks_{follower_runtime_.executor};
};

}  // namespace tabletdb::scale_benchmark
