#include "coordinator/response_age.h"

#include "coordinator/acknowledgement_age.h"
#include "runtime/task_group.h"

namespace tabletdb::coordinator {

namespace {

// The monotonic clocks of two nodes diverge by less than 1 in this many.
constexpr int uptime_rate_tolerance = 1000;
constexpr Duration min_uptime_call_timeout = 1s;

}  // namespace

void register_uptime_handler(const RequestContext& context) {
  const Clock& clock = context.runtime.executor;
  context.rpc.register_handler<UptimeRequest>(
      [&clock, start_time = clock.get_time()](UptimeRequest, rpc::CallContext) -> Task<Result<Duration>> {
        co_return clock.get_time() - start_time;
      });
}

bool are_responses_recent(const RequestContext& context, const Quorum& quorum,
                          std::span<const std::size_t> slots, TimePoint send_time) {
  return quorum.required_count == 1 || std::ranges::all_of(slots, [&](std::size_t slot) {
           return can_count_acknowledgement(context, quorum.tablet->replicas[slot].node, send_time);
         });
}

Task<Result<>> check_uptimes(const RequestContext& context, const Quorum& quorum,
                             std::span<const std::size_t> slots, TimePoint send_time, TimePoint deadline) {
  const Clock& clock = context.runtime.executor;
  context.runtime.sync_points.mark("coordinator.read.checked_uptimes");
  // A replica that has stopped since must leave time for another round.
  const Duration timeout = std::min(deadline - clock.get_time(),
                                    std::max(clock.get_time() - send_time, min_uptime_call_timeout) * 2);
  const auto check_slot = [&](std::size_t slot) -> Task<Result<>> {
    const topology::ReplicaLocation& replica = quorum.tablet->replicas[slot];
    bool has_restarted = context.rpc.has_peer_started_since(replica.node, send_time);
    if (!has_restarted && context.runtime.version_gate.is_active(5)) {
      CO_ASSIGN_OR_RETURN(const ShardAddress address, context.find_address(replica));
      CO_ASSIGN_OR_RETURN(const Duration uptime,
                          co_await context.rpc.call(address, UptimeRequest{}, {.timeout = timeout}));
      has_restarted = uptime - (uptime / uptime_rate_tolerance) <= clock.get_time() - send_time;
    }
    if (has_restarted) {
      co_return make_error(ErrorCode::unavailable, "node {} has restarted during the read", replica.node);
    }
    co_return {};
  };
  co_return co_await for_each_concurrently(slots, slots.size(), check_slot);
}

}  // namespace tabletdb::coordinator
