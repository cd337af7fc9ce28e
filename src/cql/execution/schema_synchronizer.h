// A shard learns of schema changes from a watch, some time after they commit. This class closes that gap
// from both sides: a schema statement returns only when the other shards have its change, and a statement
// that names something unknown first reads the stored schema. Single shard.
#pragma once

#include <map>
#include <memory>

#include "rpc/rpc_service.h"
#include "runtime/task_group.h"
#include "topology/catalog.h"

namespace tabletdb::cql {

class SchemaSynchronizer {
 public:
  // The RPC handler that this registers shares the ownership, and fails once close() has begun.
  static std::shared_ptr<SchemaSynchronizer> create(Runtime& runtime, topology::Catalog& catalog,
                                                    rpc::RpcService& rpc);
  SchemaSynchronizer(Runtime& runtime, topology::Catalog& catalog, rpc::RpcService& rpc);
  Task<> close();

  // On success the view has every change that committed before the call. Concurrent callers share one read
  // of the metadata store. Takes at most one second.
  Task<Result<>> refresh_schema();

  // Waits, for a bounded time, until every responsive shard of the cluster has this shard's schema, and has
  // removed the replicas of `dropped_tables`.
  Task<> publish_change(std::vector<topology::TablePointer> dropped_tables);
  // Sends this shard's roles to every responsive shard, which needs no etcd to apply them.
  Task<> publish_roles();
  // The same, but fails with `unavailable` if any node has not applied them after a few seconds.
  Task<Result<>> confirm_roles();
  // Sends the record `table` to every shard, which needs no etcd to apply it. Fails with `unavailable` if
  // more than `tolerance` nodes have not done so after a few seconds.
  Task<Result<>> confirm_table(topology::TablePointer table, std::uint32_t tolerance);
  // Completes the drop of one of Topology::get_unfenced_tables(), which frees its name.
  Task<Result<>> fence_table(TableId table);

  // All role statements change one etcd key, so concurrent ones would only conflict. Superusers have their
  // own queue, which other roles cannot fill.
  [[nodiscard]] Semaphore& get_role_lock(bool is_superuser) {
    return is_superuser ? superuser_role_lock_ : role_lock_;
  }

  // A removal of `object` holds the result from its start to its response, except in await_removals().
  [[nodiscard]] std::shared_ptr<void> register_removal(std::string object);
  // Waits, for a bounded time, until those that are registered on any responsive shard now have ended.
  Task<> await_removals(std::string object);

  // For work that ends with close().
  [[nodiscard]] TaskGroup& get_tasks() { return tasks_; }

 private:
  Task<Result<Acknowledgement>> apply_table(topology::TablePointer table);
  Task<Result<Acknowledgement>> apply_cluster(topology::ClusterRecord cluster);
  Task<Result<Acknowledgement>> await_local_removals(std::string object);
  Task<> run_refreshes();
  Task<Result<Acknowledgement>> await_schema(Bytes schema_version);

  Runtime& runtime_;
  topology::Catalog& catalog_;
  rpc::RpcService& rpc_;
  std::map<std::uint64_t, std::string> removed_objects_;  // By the number of their registration.
  std::uint64_t removal_count_ = 0;
  Condition removal_ended_;
  Semaphore role_lock_{1};
  Semaphore superuser_role_lock_{1};
  Gate handler_gate_;
  TaskGroup tasks_;
  Condition refresh_finished_;
  std::uint64_t requested_count_ = 0;
  std::uint64_t served_count_ = 0;  // The requests that precede the start of the last finished refresh.
  Result<> last_result_;
};

}  // namespace tabletdb::cql
