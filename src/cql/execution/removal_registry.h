// The statements that are removing a keyspace, a table or its rows on this shard, so that a copy of one on
// any shard can wait for it. Single shard.
#pragma once

#include <map>
#include <memory>

#include "rpc/rpc_service.h"
#include "runtime/gate.h"
#include "topology/topology_view.h"

namespace tabletdb::cql {

class RemovalRegistry {
 public:
  // Registers an RPC handler, which fails once close() has begun.
  RemovalRegistry(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc);
  Task<> close();

  // A removal of `object` holds the result from its start to its response, except in await_removals().
  [[nodiscard]] std::shared_ptr<void> register_removal(std::string object);
  // Waits, for a bounded time, until those that are registered on any responsive shard now have ended.
  Task<> await_removals(std::string object);

 private:
  Task<Result<Acknowledgement>> await_local_removals(std::string object);

  Runtime& runtime_;
  topology::TopologyView& view_;
  rpc::RpcService& rpc_;
  std::map<std::uint64_t, std::string> removed_objects_;  // By the number of their registration.
  std::uint64_t removal_count_ = 0;
  Condition removal_ended_;
  std::stop_source closing_;
  Gate handler_gate_;
};

}  // namespace tabletdb::cql
