#include "repair/repair_handlers.h"

#include <xxhash.h>

#include "model/reconcile.h"
#include "repair/repair_messages.h"

namespace tabletdb::repair {

namespace {

Task<Result<ChangeList>> list_changes(replica::ReplicaService& replicas, ListChangesRequest request,
                                      rpc::CallContext context) {
  const ReadCommand& command = request.command;
  CO_ASSIGN_OR_RETURN(const auto replica,
                      co_await replicas.find_serving_replica(command.table, request.target,
                                                             command.get_start_token(), context));
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await replica->read(command, request.min_epoch));
  ChangeList changes{.stopped_at = std::move(result.stopped_at)};
  for (const Partition& partition : result.partitions) {
    changes.regions.push_back(
        {partition.key, {coordinator::compute_hull(coordinator::list_written_ranges(partition))}});
  }
  co_return changes;
}

Task<Result<DigestList>> compute_digests(replica::ReplicaService& replicas, DigestRequest request,
                                         rpc::CallContext context) {
  DigestList list;
  for (const Region& region : request.regions) {
    CO_ASSIGN_OR_RETURN(const auto replica, co_await replicas.find_serving_replica(
                                                request.table, request.target, region.key.token, context));
    const ReadCommand command = create_region_read(request.table, region);
    CO_ASSIGN_OR_RETURN(ReadResult result, co_await replica->read(command));
    Partition partition =
        result.partitions.empty() ? Partition{region.key} : std::move(result.partitions.front());
    compact_partition(partition, {request.now, request.purge_horizon});
    const Bytes encoded = encode(partition);
    const XXH128_hash_t digest = XXH3_128bits(encoded.data(), encoded.size());
    list.digests.push_back(result.stopped_at ? std::nullopt
                                             : std::optional(std::pair(digest.high64, digest.low64)));
    co_await maybe_yield();
  }
  co_return list;
}

}  // namespace

void register_repair_handlers(rpc::RpcService& rpc, replica::ReplicaService& replicas) {
  rpc.register_handler<ListChangesRequest>(std::bind_front(list_changes, std::ref(replicas)),
                                           SchedulingClass::compaction);
  rpc.register_handler<DigestRequest>(std::bind_front(compute_digests, std::ref(replicas)),
                                      SchedulingClass::compaction);
}

}  // namespace tabletdb::repair
