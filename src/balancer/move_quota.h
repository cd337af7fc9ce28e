// The limits on the moves in flight. A destination receives its moves in order, so it needs only enough of
// them that its link does not idle while one commits and the next is planned. A source pins their files.
#pragma once

#include <algorithm>
#include <optional>

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"

namespace tabletdb::balancer {

struct MoveLimits {
  std::uint32_t move_count = 0;
  // A small move spends most of its time in round trips to etcd and in syncs. So further moves start while
  // all together have fewer than small_move_bytes.
  std::uint32_t small_move_count = 0;
  std::uint64_t small_move_bytes = 0;
};

inline constexpr MoveLimits outgoing_shard_limits{3, 16, 64 * mebibyte};
inline constexpr MoveLimits incoming_shard_limits{4, 48, 96 * mebibyte};

[[nodiscard]] constexpr MoveLimits get_incoming_node_limits(std::uint32_t shard_count) {
  return {incoming_shard_limits.move_count + (shard_count / 2),
          incoming_shard_limits.small_move_count * shard_count,
          incoming_shard_limits.small_move_bytes * shard_count};
}

// The moves of a slow node accumulate until they reach a limit. So while the moves involve fewer than this
// many other nodes, a further node may start one.
inline constexpr std::uint32_t min_move_partner_count = 3;

// The moves from or to one shard or node.
class MoveQuota {
 public:
  explicit MoveQuota(MoveLimits limits) : limits_(limits) {}

  // `partner` is the index of the node at the other end. Without it, the limits have no exception.
  [[nodiscard]] bool is_open(std::optional<std::uint32_t> partner = {}) const {
    return move_count_ < limits_.move_count ||
           (move_count_ < limits_.small_move_count && byte_count_ < limits_.small_move_bytes) ||
           (partner && is_missing_partner(*partner));
  }
  void add_move(double byte_count, std::uint32_t partner) {
    ++move_count_;
    byte_count_ += static_cast<std::uint64_t>(byte_count);
    if (is_missing_partner(partner)) {
      partners_.push_back(partner);
    }
  }

 private:
  [[nodiscard]] bool is_missing_partner(std::uint32_t partner) const {
    return partners_.size() < min_move_partner_count && !std::ranges::contains(partners_, partner);
  }

  MoveLimits limits_;
  std::uint32_t move_count_ = 0;
  std::uint64_t byte_count_ = 0;
  boost::container::static_vector<std::uint32_t, min_move_partner_count> partners_;
};

}  // namespace tabletdb::balancer
