// The services of one shard that the parts of this module use. Single shard.
#pragma once

#include "replica/unconfirmed_replicas.h"
#include "rpc/rpc_service.h"
#include "storage/shard_storage.h"
#include "topology/catalog.h"

namespace tabletdb::replica {

using ReplicaPointer = std::shared_ptr<storage::TabletReplica>;

struct ReplicaContext {
  Runtime& runtime;
  storage::ShardStorage& storage;
  topology::Catalog& catalog;
  rpc::RpcService& rpc;
  UnconfirmedReplicas& unconfirmed;

  [[nodiscard]] topology::TopologyView& get_view() const { return catalog.get_view(); }
  // Valid until the next suspension or change of the view.
  [[nodiscard]] const topology::Topology& get_topology() const { return *get_view().get_snapshot(); }
  [[nodiscard]] TimePoint get_time() const { return runtime.executor.get_time(); }

  [[nodiscard]] bool is_local(const topology::ReplicaLocation& location) const {
    return location.is_on_shard(rpc.get_local_address());
  }

  [[nodiscard]] Result<ShardAddress> get_address(const topology::ReplicaLocation& location) const {
    if (std::optional<ShardAddress> address = get_topology().find_address(location)) {
      return *std::move(address);
    }
    return make_error(ErrorCode::unavailable, "node {} is not known yet", location.node);
  }

  // The replica that holds `token` for a slot of `tablet`: one half while this shard has not merged them.
  [[nodiscard]] ReplicaPointer find_replica(const topology::TabletRecord& tablet,
                                            const topology::ReplicaLocation& location, Token token) const {
    if (location.merged_incarnation && tablet.range.get_child(1).contains(token)) {
      if (ReplicaPointer upper = storage.find_replica(*location.merged_incarnation, token)) {
        return upper;
      }
    }
    return storage.find_replica(location.incarnation, token);
  }

  // REQUIRES: `service` stays alive until RpcNode::close() has completed.
  template <typename Service, typename Request>
  void register_handler(Service* service,
                        Task<Result<typename Request::Response>> (Service::*method)(Request,
                                                                                    rpc::CallContext),
                        SchedulingClass scheduling_class = SchedulingClass::foreground) const {
    rpc.register_handler<Request>(std::bind_front(method, service), scheduling_class);
  }
};

}  // namespace tabletdb::replica
