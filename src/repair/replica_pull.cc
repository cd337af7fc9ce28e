#include "repair/replica_pull.h"

#include "coordinator/replica_writes.h"
#include "repair/mutation_join.h"
#include "replica/purge_service.h"

namespace tabletdb::repair {

namespace {

constexpr Duration page_pull_timeout = 30s;
// Beyond these, the difference in a partition is written in parts.
constexpr std::uint64_t max_atomic_difference_bytes = 4 * mebibyte;
constexpr Duration partition_pull_timeout = 5s;

std::uint64_t sum_token_bytes(std::span<const Bytes> mutations, Token token) {
  std::uint64_t byte_count = 0;
  for (const Bytes& mutation : mutations) {
    byte_count += ByteReader(mutation).read_little_endian<Token>() == token ? mutation.size() : 0;
  }
  return byte_count;
}

// Several replicas cover `range` if this shard is ahead in a split or behind in a merge.
Task<Result<>> copy_purge_histories(rpc::RpcService& rpc, const replica::PullOptions& options,
                                    const replica::PullDestination& destination, TabletRange range) {
  for (Token token = range.get_first_token();; ++token) {
    CO_ASSIGN_OR_RETURN(const replica::ReplicaPointer replica, co_await destination.find_replica(token));
    token = replica->get_descriptor().range.get_last_token();
    CO_RETURN_IF_ERROR(
        co_await replica::copy_purge_history(rpc, options.source, options.target, replica, options.stop));
    if (token >= range.get_last_token()) {
      co_return {};
    }
  }
}

}  // namespace

Task<Result<replica::PullProgress>> pull_replica_page(const coordinator::RequestContext& context,
                                                      replica::ReplicaService& replicas,
                                                      std::uint64_t max_write_bytes, PullPageRequest request,
                                                      rpc::CallContext call) {
  const topology::TabletRecord& tablet = request.tablet;
  if (std::max(request.source_slot, request.destination_slot) >= tablet.replicas.size()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "tablet {} has {} replicas, but slots {} and {} were named", tablet.range,
                         tablet.replicas.size(), request.source_slot, request.destination_slot);
  }
  const auto get_target = [&](std::size_t slot) {
    return messages::ReplicaTarget{tablet.replicas[slot].incarnation, tablet.version};
  };
  CO_ASSIGN_OR_RETURN(ShardAddress source, context.find_address(tablet.replicas[request.source_slot]));
  replica::PullOptions options{.source = std::move(source),
                               .table = tablet.table,
                               .target = get_target(request.source_slot),
                               .range = request.range,
                               .repaired_version = tablet.repaired_version,
                               .purge_horizon = tablet.purge_horizon,
                               .stop = call.stop,
                               .scheduling_class = request.scheduling_class,
                               .next_purge_horizon = tablet.next_purge_horizon,
                               .copied_files = std::move(request.copied_files),
                               .finds_source_differences = request.origin != messages::WriteOrigin::catch_up};
  const auto find_replica = [&](Token token) {
    return replicas.find_serving_replica(tablet.table, get_target(request.destination_slot), token, call);
  };
  std::vector<Bytes> pieces;
  const auto collect_pieces = [&](const std::vector<Bytes>& mutations) -> Task<Result<>> {
    co_return append_page_pieces(pieces, mutations);
  };
  const replica::PullDestination destination{find_replica, collect_pieces};
  replica::PullProgress progress{.position = std::move(request.resume_after)};
  // A write that needs most of the commit log would stall the clients' writes until a flush.
  const std::uint64_t max_bytes = std::min(max_atomic_difference_bytes, max_write_bytes / 2);
  const TimePoint deadline = context.runtime.executor.get_deadline(partition_pull_timeout);
  // A page that ends in a differing partition can hold half of a batch.
  while (true) {
    CO_RETURN_IF_ERROR(
        co_await replica::pull_page(context.runtime, context.rpc, options, destination, progress));
    const std::uint64_t byte_count = sum_token_bytes(pieces, progress.position->token);
    if (!progress.position->clustering_bound || byte_count == 0 || byte_count > max_bytes ||
        context.runtime.executor.get_time() >= deadline) {
      break;
    }
    options.range.last_token = progress.position->token;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> mutations, join_mutations(std::move(pieces), max_bytes));
  // The ordinary write path checks the fence, and forwards to the destination of a move.
  CO_RETURN_IF_ERROR(co_await coordinator::write_to_replica(
      context, tablet, request.destination_slot, mutations, request.origin, call.deadline, call.stop));
  // The replicas that remain must also know what only a dropped one has purged.
  if (tablet.is_shrinking && request.origin == messages::WriteOrigin::repair &&
      progress.has_finished(request.range)) {
    CO_RETURN_IF_ERROR(co_await copy_purge_histories(context.rpc, options, destination, tablet.range));
  }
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
