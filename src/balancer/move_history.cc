#include "balancer/move_history.h"

#include <algorithm>

namespace tabletdb::balancer {

namespace {

constexpr Duration min_backoff_delay = 200ms;
constexpr Duration max_backoff_delay = 15s;
constexpr Duration backoff_retention = 5min;
constexpr Duration arrival_retention = 2h;  // Longer than a scale-out.

template <typename Map>
bool is_backed_off(const Map& backoffs, const typename Map::key_type& key, TimePoint now) {
  const auto entry = backoffs.find(key);
  return entry != backoffs.end() && now < entry->second.end_time;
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
    if (current && current->move == tablet.move) {
      arrivals_[destination.incarnation] = {tablet.range.depth, byte_count};
    } else if (current && std::ranges::contains(current->replicas, destination)) {
      arrivals_[destination.incarnation] = {tablet.range.depth, byte_count, now};
      commits_.emplace_back(now, destination.incarnation);
      tablet_backoffs_.erase(tablet_key);
      route_backoffs_.erase(route);
    } else {
      arrivals_.erase(destination.incarnation);
      // Without a later version, the move was planned but never started.
      if (current && current->version > tablet.version) {
        extend_backoff(tablet_backoffs_[tablet_key], now);
        extend_backoff(route_backoffs_[route], now);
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

Duration MoveHistory::get_merge_candidate_age(TabletKey tablet, TimePoint now) const {
  const auto entry = merge_candidate_times_.find(tablet);
  return entry != merge_candidate_times_.end() ? now - entry->second : Duration::zero();
}

void MoveHistory::extend_backoff(Backoff& backoff, TimePoint now) {
  // Moves that abort together count once.
  if (now >= backoff.end_time) {
    backoff.delay = std::clamp(backoff.delay * 2, min_backoff_delay, max_backoff_delay);
    backoff.end_time = now + backoff.delay;
    last_backoff_end_time_ = std::max(last_backoff_end_time_, backoff.end_time);
  }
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
