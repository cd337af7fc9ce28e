#include "coordinator/replica_ranking.h"

namespace tabletdb::coordinator {

namespace {

// Lower latencies count as equal, so that healthy replicas share the reads.
constexpr Duration min_ranked_latency = 1ms;
constexpr Duration latency_probe_interval = 100ms;
// Every coordinator sends probes, so a replica gets fewer from each the slower it is.
constexpr int probe_latency_factor = 10;
constexpr Duration max_latency_probe_interval = 5s;
constexpr Duration lag_penalty_duration = 2s;
// A read with a repair takes a second round trip and a log sync.
constexpr int lag_penalty_factor = 6;

}  // namespace

Duration ReplicaRanking::get_latency(const topology::ReplicaLocation& replica) {
  return std::max(get_state(replica).latency, min_ranked_latency);
}

ReplicaRanking::SlotList ReplicaRanking::rank_slots(const topology::TabletRecord& tablet) {
  const TimePoint now = context_.runtime.executor.get_time();
  std::array<std::pair<bool, Duration>, topology::max_replication_factor> ranks;
  SlotList slots;
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    if (const topology::ReplicaLocation& replica = tablet.replicas[slot]; replica.is_voter()) {
      // A random factor from 1 to 2 keeps all coordinators from choosing the same replica.
      Duration latency = get_latency(replica);
      if (replica.node != context_.rpc.get_local_address().node) {
        latency += Duration(context_.runtime.random() % latency.count());
      }
      latency *= now < get_state(replica).lag_end_time ? lag_penalty_factor : 1;
      ranks[slot] = {!context_.is_responsive(replica), latency};
      slots.push_back(slot);
    }
  }
  std::ranges::sort(slots, {}, [&](std::size_t slot) { return ranks[slot]; });
  return slots;
}

std::optional<std::size_t> ReplicaRanking::take_probe_slot(const topology::TabletRecord& tablet,
                                                           const SlotList& slots, std::size_t used_count) {
  const TimePoint now = context_.runtime.executor.get_time();
  for (std::size_t index = used_count; index < slots.size(); ++index) {
    const topology::ReplicaLocation& replica = tablet.replicas[slots[index]];
    if (get_latency(replica) > get_latency(tablet.replicas[slots[used_count - 1]]) * 3 / 2 &&
        now >= get_state(replica).next_probe_time && context_.is_responsive(replica)) {
      get_state(replica).next_probe_time =
          now + std::max({latency_probe_interval, context_.runtime.background_throttle.get_job_interval(),
                          std::min(probe_latency_factor * get_latency(replica), max_latency_probe_interval)});
      return slots[index];
    }
  }
  return std::nullopt;
}

void ReplicaRanking::record_latency(const topology::ReplicaLocation& replica, Duration latency) {
  // It rises faster than it falls, because the slow responses of a replica decide the tail latency.
  Duration& average = get_state(replica).latency;
  average += (latency - average) / (latency > average ? 4 : 8);
}

void ReplicaRanking::record_probe(const topology::ReplicaLocation& replica, Duration latency) {
  Duration& average = get_state(replica).latency;
  average = std::min(average, (average + latency) / 2);
}

void ReplicaRanking::record_min_latency(const topology::ReplicaLocation& replica, Duration latency) {
  record_latency(replica, std::max(latency, get_state(replica).latency));
}

void ReplicaRanking::record_lag(const topology::ReplicaLocation& replica) {
  get_state(replica).lag_end_time = context_.runtime.executor.get_deadline(lag_penalty_duration);
}

}  // namespace tabletdb::coordinator
