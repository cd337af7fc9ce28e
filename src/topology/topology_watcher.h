// Follows the records in etcd with one watch for each node, and applies them to the view of every shard.
// Survives outages of etcd and compaction of its history. Runs on shard 0.
//
// It keeps a mirror of etcd's records. The views share its memory, but also learn from other sources.
#pragma once

#include <set>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "topology/metadata_store.h"
#include "topology/topology_view.h"

namespace tabletdb::topology {

class TopologyWatcher {
 public:
  struct Shard {
    Executor* executor;
    TopologyView* view;
  };

  struct Mirror {
    Topology records;
    Revision revision = 0;
    Bytes heartbeat;  // The last value of leader_key.
  };

  // Every heartbeat is unique, so a history that has `next_heartbeat` also has all changes in `mirror`.
  struct Checkpoint {
    Mirror mirror;
    Bytes next_heartbeat;
    Revision next_revision = 0;  // The heartbeat was written after mirror.revision, and no later than this.
  };

  using WatchFunction = std::function<Task<Error>(Revision, std::function<void(Listing)>, std::stop_token)>;

  using ListFunction = std::function<Task<Result<Listing>>(std::stop_token)>;

  TopologyWatcher(Runtime& runtime, MetadataStore& store, std::vector<Shard> shards);

  // Replaces the store's watch of watched_prefix. REQUIRES: before start().
  void set_watch_function(WatchFunction watch_records) { watch_records_ = std::move(watch_records); }
  // Replaces the store's listing of watched_prefix. REQUIRES: before start().
  void set_list_function(ListFunction list_records) { list_records_ = std::move(list_records); }
  // Returns when every view has `listing`, or else a new one; retries until then or until `stop`. Fails if a
  // record cannot be decoded.
  Task<Result<>> start(std::stop_token stop, std::optional<Listing> listing = std::nullopt);
  // Returns when every view has this record, and so every change that etcd committed before it.
  Task<Result<>> wait_until_published(NodeRecord node, std::stop_token stop);
  Task<> close();
  // Replaces the watch by one that begins with `listing`, because etcd's revisions may have changed.
  void restart_watch(std::optional<Listing> listing);
  // Replaces the watch by one that begins at `checkpoint`. Lists the records only if that is not part of
  // etcd's history, or has been compacted.
  void rewind_watch(Checkpoint checkpoint);
  // The newest one since the watch was last replaced.
  [[nodiscard]] std::optional<Checkpoint> get_checkpoint() const;
  // The tablets, as they are now, of the tables that `records` lacks, also of those that are being created.
  [[nodiscard]] std::vector<TabletPointer> list_tablets_of_other_tables(const Topology& records) const;
  // Returns etcd's records at `revision` or later, or nothing after `stop` or `deadline`.
  Task<std::optional<Topology>> wait_for_records(Revision revision, std::stop_token stop, TimePoint deadline);

 private:
  Task<Result<Listing>> fetch_listing(std::stop_token stop);
  Task<Result<>> list_records(std::stop_token stop);
  Task<> follow_changes();
  Task<> publish_changes();
  void receive_changes(const Listing& changes);
  Result<> append_entry(const KeyValue& entry, Mirror& mirror, TopologyUpdate& update);
  void enqueue_update(TopologyUpdate update);
  void log_skipped_record(const Result<>& result) const;
  [[nodiscard]] bool is_mirror_valid() const {
    return !restart_.stop_requested() && !unconfirmed_checkpoint_;
  }
  Task<> apply_to_views();

  Runtime& runtime_;
  std::vector<Shard> shards_;
  WatchFunction watch_records_;
  ListFunction list_records_;
  Mirror mirror_;
  std::optional<Checkpoint> checkpoint_;
  std::optional<Checkpoint> next_checkpoint_;         // Where the next watch begins.
  std::optional<Checkpoint> unconfirmed_checkpoint_;  // Where this watch began, until its heartbeat arrives.
  std::optional<Listing> next_listing_;  // Saves a request, which takes seconds in a large cluster.
  std::map<NodeId, RecordVersion> published_versions_;
  // The tablet records of a new table precede its table record, and are withheld until that arrives.
  std::set<TableId> known_tables_;
  std::map<std::string, TabletPointer> withheld_tablets_;  // By key.
  TopologyUpdate unpublished_;
  std::stop_source restart_;
  Condition enqueued_;
  Condition published_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::topology
