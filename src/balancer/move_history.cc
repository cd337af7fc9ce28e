#include "balancer/move_history.h"

#include <algorithm>

#include "runtime/retry.h"

namespace tabletdb::balancer {

namespace {

// Only the leader plans, so it needs no jitter.
constexpr RetryPolicy abort_retry_policy{200ms, 15s};
constexpr std::size_t max_retry_count = 3;  // To the same destination.
// A destination keeps the files of an aborted move for this long.
constexpr Duration aborted_move_retention = 30s;
constexpr Duration backoff_retention = 5min;
constexpr Duration request_move_retention = 5min;
constexpr Duration arrival_retention = 2h;  // Longer than a scale-out.

template <typename Map>
bool is_backed_off(const Map& backoffs, const typename Map::key_type& key, TimePoint now) {
  const auto entry = backoffs.find(key);
  return entry != backoffs.end() && now < entry->second.end_time;
}

// Returns the replica of `current` that the move of `moving` has created, or null.
const topology::ReplicaLocation* find_moved_replica(const topology::TabletRecord& current,
                                                    const topology::TabletRecord& moving) {
  const topology::ReplicaLocation& destination = moving.move->destination;
  const auto replica =
      std::ranges::find(current.replicas, destination.node, &topology::ReplicaLocation::node);
  return replica != current.replicas.end() && replica->shard == destination.shard && replica->is_voter()
             ? &*replica
             : nullptr;
}

}  // namespace

void MoveHistory::record_moves(const std::vector<ActiveMove>& moves, const topology::Topology& topology,
                               TimePoint now) {
  for (const auto& [tablet, byte_count] : moves) {
    const topology::ReplicaLocation& destination = tablet.move->destination;
    const std::pair tablet_key(tablet.table, tablet.range);
    const std::pair route(tablet.replicas[tablet.move->slot].node, destination.node);
    const topology::TabletPointer current =
        topology.find_tablet(tablet.table, tablet.range.get_first_token());
    last_move_times_[route.first] = now;
    last_move_times_[route.second] = now;
    // A move that resumes after a restart has a new destination incarnation.
    arrivals_.erase(destination.incarnation);
    if (current && current->move && current->move->id == tablet.move->id) {
      arrivals_[current->move->destination.incarnation] = {tablet.range.depth, byte_count};
    } else if (const auto* replica = current ? find_moved_replica(*current, tablet) : nullptr) {
      arrivals_[replica->incarnation] = {tablet.range.depth, byte_count, now};
      commits_.emplace_back(now, replica->incarnation);
      aborted_moves_.erase(tablet_key);
      tablet_backoffs_.erase(tablet_key);
      route_backoffs_.erase(route);
    } else if (current && current->version > tablet.version) {
      // Without a later version, the move was planned but never started.
      extend_backoff(tablet_backoffs_[tablet_key], now);
      extend_backoff(route_backoffs_[route], now);
      aborted_moves_[tablet_key] = {tablet.replicas[tablet.move->slot].incarnation, destination, now};
      if (tablet_backoffs_[tablet_key].count > max_retry_count) {
        aborted_moves_.erase(tablet_key);
      }
    }
  }
  remove_expired(now);
}

void MoveHistory::record_merge_candidates(const std::vector<TabletKey>& candidates, TimePoint now) {
  std::map<TabletKey, TimePoint> times;
  for (const TabletKey& tablet : candidates) {
    times.emplace(tablet, now - get_merge_candidate_age(tablet, now));
  }
  merge_candidate_times_ = std::move(times);
}

void MoveHistory::record_request_moves(const std::vector<SlotKey>& slots, TimePoint now) {
  std::erase_if(request_move_times_,
                [now](const auto& entry) { return entry.second + request_move_retention < now; });
  for (const SlotKey& slot : slots) {
    request_move_times_[slot] = now;
  }
}

Duration MoveHistory::get_merge_candidate_age(TabletKey tablet, TimePoint now) const {
  const auto entry = merge_candidate_times_.find(tablet);
  return entry != merge_candidate_times_.end() ? now - entry->second : Duration::zero();
}

void MoveHistory::extend_backoff(Failures& failures, TimePoint now) {
  // Moves that abort together count once.
  if (now >= failures.end_time) {
    failures.end_time = now + abort_retry_policy.get_mean_delay(failures.count++);
    last_backoff_end_time_ = std::max(last_backoff_end_time_, failures.end_time);
  }
}

const AbortedMove* MoveHistory::find_aborted_move(TabletKey tablet) const {
  const auto entry = aborted_moves_.find(tablet);
  return entry != aborted_moves_.end() ? &entry->second : nullptr;
}

TimePoint MoveHistory::get_last_move_time(NodeId node) const {
  const auto entry = last_move_times_.find(node);
  return entry != last_move_times_.end() ? entry->second : TimePoint::min();
}

bool MoveHistory::is_route_failing(NodeId source, NodeId destination) const {
  const auto entry = route_backoffs_.find({source, destination});
  return entry != route_backoffs_.end() && entry->second.count > max_retry_count;
}

void MoveHistory::remove_expired(TimePoint now) {
  for (; !commits_.empty() && commits_.front().first + arrival_retention < now; commits_.pop_front()) {
    arrivals_.erase(commits_.front().second);
  }
  const auto is_expired = [now](const auto& entry) {
    return entry.second.end_time + backoff_retention < now;
  };
  std::erase_if(tablet_backoffs_, is_expired);
  std::erase_if(route_backoffs_, is_expired);
  std::erase_if(aborted_moves_,
                [now](const auto& entry) { return entry.second.time + aborted_move_retention < now; });
}

const Arrival* MoveHistory::find_arrival(IncarnationId incarnation) const {
  const auto entry = arrivals_.find(incarnation);
  return entry != arrivals_.end() ? &entry->second : nullptr;
}

bool MoveHistory::is_tablet_backed_off(TableId table, TabletRange range, TimePoint now) const {
  return is_backed_off(tablet_backoffs_, {table, range}, now);
}

bool MoveHistory::is_route_backed_off(NodeId source, NodeId destination, TimePoint now) const {
  return is_backed_off(route_backoffs_, {source, destination}, now);
}

}  // namespace tabletdb::balancer
