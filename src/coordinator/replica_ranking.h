// Orders the replicas for a read by what this shard has observed of their shards. Only a hint: any quorum
// gives a right result. Single shard.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "coordinator/quorum.h"

namespace tabletdb::coordinator {

class ReplicaRanking {
 public:
  using SlotList = boost::container::static_vector<std::size_t, topology::max_replication_factor>;

  explicit ReplicaRanking(const RequestContext& context) : context_(context) {}

  // The voters: responsive ones first, and then by expected latency. Similar
  // latencies are in random order, with the local node first.
  [[nodiscard]] SlotList rank_slots(const topology::TabletRecord& tablet);
  // A replica that ranks after the first `used_count` of `slots` because of an old latency, and so gets no
  // reads. The caller measures it with an extra read, for which no client waits.
  [[nodiscard]] std::optional<std::size_t> take_probe_slot(const topology::TabletRecord& tablet,
                                                           const SlotList& slots, std::size_t used_count);
  [[nodiscard]] Duration get_latency(const topology::ReplicaLocation& replica);

  void record_latency(const topology::ReplicaLocation& replica, Duration latency);
  // In addition, for a successful probe. Those are rare, so each counts more towards a recovery.
  void record_probe(const topology::ReplicaLocation& replica, Duration latency);
  // For a request that was cancelled after `latency`.
  void record_min_latency(const topology::ReplicaLocation& replica, Duration latency);
  // The replica lacks writes or fails, so a read from it would probably need a repair or another replica.
  void record_lag(const topology::ReplicaLocation& replica);

 private:
  struct ShardState {
    Duration latency{};  // Exponentially weighted.
    TimePoint lag_end_time = TimePoint::min();
    TimePoint next_probe_time = TimePoint::min();
  };

  [[nodiscard]] ShardState& get_state(const topology::ReplicaLocation& replica) {
    return states_[{replica.node, replica.shard}];
  }

  const RequestContext& context_;
  boost::unordered_flat_map<std::pair<NodeId, ShardIndex>, ShardState> states_;  // Never iterated.
};

}  // namespace tabletdb::coordinator
