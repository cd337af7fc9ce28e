// Keeps the replicas of one shard in line with the records in its view. Single shard.
//
// Each replica has at most one task, which compares it with the newest record and takes one action at a time:
// create, split, move out or clean up. So the actions on one replica never race, and a slow replica delays no
// other. A change of a record wakes only the replicas that it covers.
#pragma once

#include <deque>
#include <map>

#include "replica/admission.h"
#include "replica/move_report.h"
#include "runtime/rate_limiter.h"
#include "runtime/task_group.h"

namespace tabletdb::replica {

class Reconciler {
 public:
  Reconciler(ShardContext shard, Admission& admission);

  // REQUIRES: the view has no move that an earlier run of this shard may have begun.
  void start();
  // REQUIRES: Admission::close() has been called.
  Task<> close();

  // Takes charge of a replica that exists in storage. Idempotent.
  void add_replica(const ReplicaPointer& replica);

  [[nodiscard]] std::vector<MoveReport> list_moves() const;
  [[nodiscard]] std::size_t get_pending_cleanup_count() const;

 private:
  struct Key {
    TableId table;
    TabletRange range;
    IncarnationId incarnation;

    friend auto operator<=>(const Key&, const Key&) = default;
  };

  struct Entry {
    ReplicaPointer replica;  // Null before creation, and after cleanup or the end of a split.
    std::shared_ptr<MoveReport> last_move;
    bool is_dirty = false;
    bool has_task = false;
    Condition dirtied;
  };

  void handle_update(const topology::TopologyUpdate& update);
  void handle_table(const topology::TableRecord& table);
  void handle_tablet(const topology::TabletRecord& tablet);
  void apply_rate_limits();
  void mark_dirty(const Key& key, Entry& entry);

  Task<> run_entry(Key key, Entry& entry);
  Task<Result<>> reconcile(const Key& key, Entry& entry);
  Task<Result<>> create_if_initial(const Key& key, Entry& entry);
  Task<Result<>> reconcile_voter(Entry& entry, topology::TabletPointer tablet);
  Task<Result<>> finish_split(Entry& entry);
  Task<> move_out(Entry& entry, topology::TabletPointer tablet);
  Task<> notify_destination(ShardAddress destination, topology::TabletPointer tablet);
  Task<Result<>> clean_up(const Key& key, Entry& entry);
  std::shared_ptr<MoveReport> add_move_report(const topology::TabletRecord& tablet);

  ShardContext shard_;
  Admission& admission_;
  RateLimiter stream_rate_limiter_;
  std::map<Key, Entry> entries_;
  std::deque<std::shared_ptr<MoveReport>> move_reports_;  // Oldest first.
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::replica
