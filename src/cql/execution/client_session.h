// What a node knows of the client of one connection, for the order of its schema and role statements and for
// the system tables. Single shard.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "base/id.h"
#include "model/partition.h"

namespace tabletdb::cql {

// How a driver makes copies of a request.
enum class CopyBehavior : std::uint8_t {
  unknown,           // It may not answer a challenge, so it gets as few as possible.
  shared_timestamp,  // Retries and speculative executions have the timestamp of the first execution.
  new_timestamp,     // Each has a new timestamp, or none.
};

struct ClientSession {
  std::uint64_t connection_id = 0;
  std::string host;
  CopyBehavior copy_behavior = CopyBehavior::unknown;
  bool repeats_only_unprepared = false;
  // The client had a response from this time before it sent any request that arrives from now on.
  WallTime min_send_time;
  // The lowest difference between the arrival of a request and its client timestamp.
  std::optional<Timestamp> min_lag;
  std::uint32_t consecutive_challenge_count = 0;
  const std::set<NodeId>* hidden_peers =
      nullptr;  // The nodes that system.peers omits for this client, if any.
};

// Keeps the sums and differences of timestamps from overflowing.
[[nodiscard]] inline Timestamp clamp_client_timestamp(Timestamp timestamp) {
  return std::clamp<Timestamp>(timestamp, 0, INT64_MAX / 4);
}

}  // namespace tabletdb::cql
