// What the planner remembers between plans: the sizes of moved replicas, which their destinations report
// late, the tablets and node pairs whose moves abort, the schedule, and since when siblings could merge.
// Losing it costs only efficiency. Single shard.
#pragma once

#include <deque>
#include <map>

#include <boost/unordered/unordered_flat_map.hpp>

#include "balancer/move_schedule.h"
#include "topology/topology.h"

namespace tabletdb::balancer {

using TabletKey = std::pair<TableId, TabletRange>;

using SlotKey = std::pair<TabletKey, std::size_t>;

struct ActiveMove {
  topology::TabletRecord tablet;  // Has a move.
  std::uint64_t byte_count = 0;
};

// The replica that a move creates.
struct Arrival {
  std::uint8_t depth = 0;  // Of the range that moved.
  std::uint64_t byte_count = 0;
  TimePoint commit_time = TimePoint::max();  // When the commit was observed.
};

struct AbortedMove {
  IncarnationId source;
  topology::ReplicaLocation destination;
  TimePoint time;
};

class MoveHistory {
 public:
  // Takes the moves that the last plan found or added, and records those that have ended in `topology`.
  void record_moves(const std::vector<ActiveMove>& moves, const topology::Topology& topology, TimePoint now);
  // Takes the candidates of the last plan, and removes all others.
  void record_merge_candidates(const std::vector<TabletKey>& candidates, TimePoint now);
  void record_request_moves(const std::vector<SlotKey>& slots, TimePoint now);

  void record_schedule(MoveSchedule schedule) { schedule_ = std::move(schedule); }

  [[nodiscard]] const MoveSchedule& get_schedule() const { return schedule_; }
  // Returns null unless the destination may still have the files, and is worth another attempt.
  [[nodiscard]] const AbortedMove* find_aborted_move(TabletKey tablet) const;
  // When a move from or to `node` was last in flight.
  [[nodiscard]] TimePoint get_last_move_time(NodeId node) const;
  // Reads follow latency, so a replica's request rate can change with its move. It then stays for a while.
  [[nodiscard]] bool has_recent_request_move(const SlotKey& slot) const {
    return request_move_times_.contains(slot);
  }
  // True after several aborts in a row.
  [[nodiscard]] bool is_route_failing(NodeId source, NodeId destination) const;
  [[nodiscard]] Duration get_merge_candidate_age(TabletKey tablet, TimePoint now) const;
  [[nodiscard]] const Arrival* find_arrival(IncarnationId incarnation) const;
  [[nodiscard]] bool is_tablet_backed_off(TableId table, TabletRange range, TimePoint now) const;
  [[nodiscard]] bool is_route_backed_off(NodeId source, NodeId destination, TimePoint now) const;
  // True if the last record_moves(), at `now`, found a committed move.
  [[nodiscard]] bool has_recent_commit(TimePoint now) const {
    return !commits_.empty() && commits_.back().first == now;
  }
  [[nodiscard]] bool has_backoff(TimePoint now) const { return now < last_backoff_end_time_; }

 private:
  struct Failures {
    std::size_t count = 0;
    TimePoint end_time = TimePoint::min();
  };

  void extend_backoff(Failures& failures, TimePoint now);
  void remove_expired(TimePoint now);

  boost::unordered_flat_map<IncarnationId, Arrival> arrivals_;
  std::deque<std::pair<TimePoint, IncarnationId>> commits_;
  std::map<TabletKey, TimePoint> merge_candidate_times_;
  std::map<SlotKey, TimePoint> request_move_times_;
  std::map<TabletKey, Failures> tablet_backoffs_;
  std::map<std::pair<NodeId, NodeId>, Failures> route_backoffs_;
  std::map<TabletKey, AbortedMove> aborted_moves_;
  boost::unordered_flat_map<NodeId, TimePoint> last_move_times_;
  MoveSchedule schedule_;
  TimePoint last_backoff_end_time_ = TimePoint::min();
};

}  // namespace tabletdb::balancer
