// The rule of acknowledgement_age.h for reads. A read returns only what a quorum holds, so that no later read
// contradicts it. A replica that has answered or stored a repair can lose that data and restart, and then
// fetches only what the others have by then. So it counts only if its process has outlasted the round. Single
// shard.
#pragma once

#include "coordinator/quorum.h"

namespace tabletdb::coordinator {

struct UptimeRequest {
  static constexpr std::string_view verb = "replica.get_uptime";
  static constexpr FormatVersion first_format_version = 5;
  using Response = Duration;  // Since before the shard served its first request.
};

// REQUIRES: the shard has served no request.
void register_uptime_handler(const RequestContext& context);

// True if the responses of `slots` to calls from `send_time` on count without check_uptimes().
[[nodiscard]] bool are_responses_recent(const RequestContext& context, const Quorum& quorum,
                                        std::span<const std::size_t> slots, TimePoint send_time);

// Fails with a transient error unless each replica of `slots` shows that it has run since `send_time`.
Task<Result<>> check_uptimes(const RequestContext& context, const Quorum& quorum,
                             std::span<const std::size_t> slots, TimePoint send_time, TimePoint deadline);

}  // namespace tabletdb::coordinator
