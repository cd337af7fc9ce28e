#include "repair/replica_pull.h"

#include "coordinator/replica_writes.h"

namespace tabletdb::repair {

namespace {

constexpr Duration page_pull_timeout = 30s;

}  // namespace

Task<Result<replica::PullProgress>> pull_replica_page(const coordinator::RequestContext& context,
                                                      replica::ReplicaService& replicas,
                                                      PullPageRequest request, rpc::CallContext call) {
  const topology::TabletRecord& tablet = request.tablet;
  if (std::max(request.source_slot, request.destination_slot) >= tablet.replicas.size()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "tablet {} has {} replicas, but slots {} and {} were named", tablet.range,
                         tablet.replicas.size(), request.source_slot, request.destination_slot);
  }
  const auto get_target = [&](std::size_t slot) {
    return topology::ReplicaTarget{tablet.replicas[slot].incarnation, tablet.version};
  };
  CO_ASSIGN_OR_RETURN(ShardAddress source, context.find_address(tablet.replicas[request.source_slot]));
  const replica::PullOptions options{
      .source = std::move(source),
      .table = tablet.table,
      .target = get_target(request.source_slot),
      .range = request.range,
      .repaired_version = tablet.repaired_version,
      .purge_horizon = tablet.purge_horizon,
      .stop = call.stop,
      .scheduling_class = request.scheduling_class,
      .next_purge_horizon = tablet.next_purge_horizon,
      .copied_files = std::move(request.copied_files),
      .finds_source_differences = request.origin != topology::WriteOrigin::catch_up};
  const auto find_replica = [&](Token token) {
    return replicas.find_serving_replica(tablet.table, get_target(request.destination_slot), token, call);
  };
  // The ordinary write path checks the fence, and forwards to the destination of a move.
  const auto write_mutations = [&](const std::vector<Bytes>& mutations) {
    return coordinator::write_to_replica(context, tablet, request.destination_slot, mutations, request.origin,
                                         call.deadline, call.stop);
  };
  const replica::PullDestination destination{find_replica, write_mutations};
  replica::PullProgress progress{.position = std::move(request.resume_after)};
  CO_RETURN_IF_ERROR(
      co_await replica::pull_page(context.runtime, context.rpc, options, destination, progress));
  co_return progress;
}

Task<Result<replica::PullProgress>> request_page_pull(const coordinator::RequestContext& context,
                                                      const PullPageRequest& request, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(ShardAddress address,
                      context.find_address(request.tablet.replicas[request.destination_slot]));
  const rpc::CallOptions options{page_pull_timeout, rpc::Channel::bulk, std::move(stop)};
  co_return co_await context.rpc.call(std::move(address), request, options);
}

}  // namespace tabletdb::repair
