#include "coordinator/replica_writes.h"

#include "runtime/task_group.h"

namespace tabletdb::coordinator {

namespace {

// Bounds the step in which the replica logs or applies one call, and so the delay of its clients.
constexpr std::size_t max_call_mutation_count = 256;
// The next call starts after this even if the last has not ended, so that a long queue at a busy replica does
// not throttle its catch-up.
constexpr Duration max_call_interval = 8ms;
// More would fill the queue of a stalled log, which then refuses client writes.
constexpr std::size_t max_concurrent_call_count = 4;

Task<Result<>> send_replica_writes(const RequestContext& context, ShardAddress address,
                                   const messages::WriteBatchRequest& request, rpc::CallOptions options) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await context.rpc.call(std::move(address), request, options));
  CO_ASSIGN_OR_RETURN(const auto outcome, messages::summarize_write_batch(response));
  if (outcome.redirect) {
    context.apply_redirect(*outcome.redirect);
    co_return make_error(ErrorCode::closed, "the tablet changed during a repair");
  }
  co_return {};
}

}  // namespace

Task<Result<>> write_to_replica(const RequestContext& context, const topology::TabletRecord& tablet,
                                std::size_t slot, std::span<const Bytes> mutations,
                                messages::WriteOrigin origin, TimePoint deadline, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ShardAddress address, context.find_address(tablet.replicas[slot]));
  TaskGroup calls(co_await get_task_context());
  Condition call_ended;
  Result<> outcome;
  while (outcome && !mutations.empty()) {
    messages::WriteBatchRequest request{.can_wait = true};
    for (const Bytes& mutation : mutations.first(std::min(mutations.size(), max_call_mutation_count))) {
      if (!request.writes.empty() &&
          request.partitions.size() + mutation.size() > messages::WriteBatchRequest::target_bytes) {
        break;
      }
      const auto token = ByteReader(mutation).read_little_endian<Token>();
      request.add_write({.table = tablet.table, .token = token, .origin = origin},
                        {tablet.replicas[slot].incarnation, tablet.version}, mutation);
    }
    const rpc::CallOptions options{.timeout = deadline - context.runtime.executor.get_time(), .stop = stop};
    mutations = mutations.subspan(request.writes.size());
    calls.spawn([&, options, request = std::move(request)]() -> Task<> {
      if (Result<> result = co_await send_replica_writes(context, address, request, options); outcome) {
        outcome = std::move(result);
      }
      call_ended.notify_all();
    });
    if (!mutations.empty()) {
      const bool can_overlap = calls.get_task_count() < max_concurrent_call_count;
      const TimePoint next_call_time =
          can_overlap ? context.runtime.executor.get_deadline(max_call_interval) : no_deadline;
      co_await call_ended.wait({}, next_call_time);
    }
  }
  co_await calls.join();
  co_return outcome;
}

}  // namespace tabletdb::coordinator
