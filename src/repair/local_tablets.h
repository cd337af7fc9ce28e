// The tablets that have a replica on this shard, with the state of their catch-up and repair. The state
// follows splits and merges, and is lost with the process or the replica. Single shard.
#pragma once

#include <array>
#include <span>

#include "coordinator/missed_writes.h"
#include "runtime/condition.h"
#include "topology/topology_view.h"

namespace tabletdb::repair {

struct RepairChain;

// What the local replica knows that another replica of its tablet lacks.
struct Backlog {
  coordinator::MissedWrites::Writes writes;
  // The local replica has started or arrived since that replica last caught up, so it may have missed
  // reports.
  bool is_incomplete = false;
  TimePoint start_time = no_deadline;

  [[nodiscard]] bool has_writes() const { return !writes.ranges.ranges.empty(); }
  [[nodiscard]] bool is_empty() const { return !has_writes() && !is_incomplete; }
  // Adds the part of `other` within `bounds`.
  void add(const Backlog& other, TabletRange bounds = {});
};

struct PeerBacklog {
  Backlog claimed;  // A catch-up that started after these writes will release them.
  Backlog unclaimed;
  TimePoint next_notice_time = TimePoint::min();

  [[nodiscard]] bool is_empty() const { return claimed.is_empty() && unclaimed.is_empty(); }
  [[nodiscard]] std::uint64_t get_write_count() const {
    return claimed.writes.count + unclaimed.writes.count;
  }
};

// The progress of ReplicaConfirmer with an unconfirmed voter.
struct Confirmation {
  TimePoint start_time;
  std::string error;
  bool lacks_witness = false;  // A node that it needs is down.
  bool is_running = false;
  TimePoint next_attempt_time = TimePoint::min();
  std::size_t failure_count = 0;
};

struct LocalTablet {
  topology::TabletPointer record;  // Null once the tablet has left this shard, split or merged.
  std::size_t slot = 0;
  std::array<PeerBacklog, topology::max_replication_factor> peers;  // By slot; that of `slot` stays empty.
  bool has_arrived = false;                                         // After this process had started.

  std::optional<TimePoint> catch_up_due_time;  // Set until a catch-up that started later has succeeded.
  std::string catch_up_error;                  // Of the last attempt.
  bool is_catching_up = false;
  TimePoint next_catch_up_time = TimePoint::min();
  std::size_t catch_up_failure_count = 0;
  std::optional<Confirmation> confirmation;

  TimePoint next_repair_time = TimePoint::min();
  std::size_t repair_failure_count = 0;
  std::shared_ptr<RepairChain> repair_chain;
};

// The slot that is on `node` now, or else `former_slot`: a merge or a lower replication factor renumbers the
// slots, and a move changes the node of one.
[[nodiscard]] std::optional<std::size_t> find_current_slot(const topology::TabletRecord& tablet, NodeId node,
                                                           std::size_t former_slot);

class LocalTablets {
 public:
  LocalTablets(const Clock& clock, topology::TopologyView& view, ShardAddress address)
      : clock_(clock), view_(view), address_(std::move(address)) {}

  // Lists the tablets once, and then follows the changes of the view.
  void start();

  // Returns null unless a local tablet has exactly this range.
  [[nodiscard]] std::shared_ptr<LocalTablet> find_tablet(TableId table, TabletRange range) const;
  [[nodiscard]] std::vector<std::shared_ptr<LocalTablet>> list_overlapping(TableId table,
                                                                           TabletRange range) const;
  // Those of serving tables.
  [[nodiscard]] std::vector<std::shared_ptr<LocalTablet>> list_tablets() const;
  // Notified when a catch-up has become due or has ended.
  [[nodiscard]] Condition& get_catch_up_condition() { return catch_up_changed_; }

 private:
  using Key = std::tuple<TableId, Token, std::uint8_t>;  // The first token and the depth.

  void update_tablet(const topology::TabletPointer& record);
  void add_tablet(const topology::TabletPointer& record,
                  std::span<const std::shared_ptr<LocalTablet>> predecessors);
  [[nodiscard]] std::optional<std::size_t> find_local_slot(const topology::TabletRecord& record) const;

  const Clock& clock_;
  topology::TopologyView& view_;
  ShardAddress address_;
  std::map<Key, std::shared_ptr<LocalTablet>> tablets_;
  Condition catch_up_changed_;
  topology::TopologyView::Subscription subscription_;
};

}  // namespace tabletdb::repair
