#include "replica/reconciler.h"

#include <algorithm>

#include "replica/backoff.h"
#include "replica/move_messages.h"
#include "replica/outgoing_move.h"
#include "replica/tablet_records.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;
using topology::TabletPointer;
using topology::TabletRecord;

constexpr Duration max_retry_delay = 2s;
constexpr std::size_t max_move_report_count = 2048;

bool has_ended(const std::shared_ptr<MoveReport>& report) {
  return report->stage == MoveStage::done || report->stage == MoveStage::aborted;
}

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

Reconciler::Reconciler(ShardContext shard, Admission& admission)
    : shard_(shard),
      admission_(admission),
      stream_rate_limiter_(shard.runtime.executor),
      tasks_(shard.runtime.executor) {}

void Reconciler::start() {
  subscription_ = shard_.get_view().subscribe(std::bind_front(&Reconciler::handle_update, this));
  apply_rate_limits();
  for (const ReplicaPointer& replica : shard_.storage.list_replicas()) {
    add_replica(replica);
  }
  for (const auto& [id, table] : shard_.get_topology().get_tables()) {
    handle_table(*table);
  }
}

Task<> Reconciler::close() {
  subscription_.reset();
  co_await tasks_.close();
  entries_.clear();
}

void Reconciler::add_replica(const ReplicaPointer& replica) {
  const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
  const Key key{descriptor.table, descriptor.range, descriptor.incarnation};
  Entry& entry = entries_[key];
  entry.replica = replica;
  mark_dirty(key, entry);
}

std::vector<MoveReport> Reconciler::list_moves() const {
  std::vector<MoveReport> moves;
  moves.reserve(move_reports_.size());
  for (const auto& report : move_reports_) {
    moves.push_back(*report);
  }
  return moves;
}

std::size_t Reconciler::get_pending_cleanup_count() const {
  return std::ranges::count_if(entries_, [&](const auto& element) {
    const Entry& entry = element.second;
    return entry.has_task && entry.replica &&
           is_obsolete(shard_.get_topology(), entry.replica->get_descriptor());
  });
}

void Reconciler::handle_update(const topology::TopologyUpdate& update) {
  if (update.cluster || !update.nodes.empty()) {
    apply_rate_limits();
  }
  for (const topology::TablePointer& table : update.tables) {
    handle_table(*table);
  }
  for (const TabletPointer& tablet : update.tablets) {
    handle_tablet(*tablet);
  }
}

void Reconciler::handle_table(const topology::TableRecord& table) {
  const TableId id = table.schema.id;
  for (auto next = entries_.lower_bound({id}); next != entries_.end() && next->first.table == id; ++next) {
    mark_dirty(next->first, next->second);
  }
  if (table.state != topology::TableState::dropped) {
    for (const TabletPointer& tablet : shard_.get_topology().list_tablets(id)) {
      handle_tablet(*tablet);
    }
  }
}

void Reconciler::handle_tablet(const TabletRecord& tablet) {
  for (const ReplicaLocation& location : tablet.replicas) {
    if (shard_.is_local(location) &&
        !shard_.storage.find_replica(location.incarnation, tablet.range.get_first_token())) {
      entries_.try_emplace({tablet.table, tablet.range, location.incarnation});
    }
  }
  // The replicas of this range, and those of its ancestors, which have yet to finish their split.
  for (std::uint8_t depth = 0; depth <= tablet.range.depth; ++depth) {
    const TabletRange range = TabletRange::from_token(tablet.range.get_first_token(), depth);
    for (auto next = entries_.lower_bound({tablet.table, range});
         next != entries_.end() && next->first.table == tablet.table && next->first.range == range; ++next) {
      mark_dirty(next->first, next->second);
    }
  }
}

void Reconciler::apply_rate_limits() {
  const topology::Topology& topology = shard_.get_topology();
  const topology::NodeRecord* node = topology.find_node(shard_.rpc.get_local_address().node);
  const std::uint64_t shard_count = node == nullptr ? 1 : std::max<ShardIndex>(node->shard_count, 1);
  // Never rounds a limit down to 0, which means unlimited.
  const auto get_share = [&](std::uint64_t limit) {
    return std::max(limit / shard_count, std::min(limit, 1UL));
  };
  shard_.storage.set_compaction_rate(get_share(topology.get_cluster().compaction_bytes_per_second));
  stream_rate_limiter_.set_rate(get_share(topology.get_cluster().stream_bytes_per_second));
}

void Reconciler::mark_dirty(const Key& key, Entry& entry) {
  entry.is_dirty = true;
  entry.dirtied.notify_all();
  if (!entry.has_task) {
    entry.has_task = tasks_.spawn(run_entry(key, entry));
  }
}

Task<> Reconciler::run_entry(Key key, Entry& entry) {
  const std::stop_token stop = tasks_.get_stop_token();
  Backoff backoff(max_retry_delay);
  std::string logged_message;
  while (entry.is_dirty && !stop.stop_requested()) {
    entry.is_dirty = false;
    const Result<> result = co_await reconcile(key, entry);
    if (!result && !entry.is_dirty && !stop.stop_requested()) {
      if (std::exchange(logged_message, result.error().message) != result.error().message) {
        shard_.runtime.logger.warn("replica {} of tablet {} of table {}: retrying: {}", key.incarnation,
                                   key.range, key.table, result.error());
      }
      co_await entry.dirtied.wait(stop, shard_.get_time() + backoff.take_delay());
      entry.is_dirty = true;
    }
  }
  entry.has_task = false;
  if (!entry.replica) {
    entries_.erase(key);
  }
}

Task<Result<>> Reconciler::reconcile(const Key& key, Entry& entry) {
  if (!entry.replica) {
    co_return co_await create_if_initial(key, entry);
  }
  if (is_obsolete(shard_.get_topology(), entry.replica->get_descriptor())) {
    co_return co_await clean_up(key, entry);
  }
  const topology::TablePointer table = shard_.get_topology().find_table(key.table);
  const TabletPointer tablet = shard_.get_topology().find_tablet(key.table, key.range.get_first_token());
  if (!table || !tablet || tablet->version < entry.replica->get_descriptor().record_version ||
      tablet->range.depth < key.range.depth) {
    co_return {};  // The view is behind the replica.
  }
  entry.replica->set_compaction_options(table->schema.options.compaction);
  if (tablet->range != key.range) {
    co_return co_await finish_split(entry);
  }
  // An incoming replica neither compacts nor splits: its empty parent group would count as ready.
  if (!has_vote(*tablet, key.incarnation)) {
    co_return {};
  }
  co_return co_await reconcile_voter(entry, tablet);
}

// Only the records of a new table mark a location as initial, and only the newest record counts. A replica is
// removed only once that record has changed, and the view never moves back, so none is created twice.
Task<Result<>> Reconciler::create_if_initial(const Key& key, Entry& entry) {
  const topology::TablePointer table = shard_.get_topology().find_table(key.table);
  const TabletPointer tablet = shard_.get_topology().find_tablet(key.table, key.range.get_first_token());
  if (!table || table->state == topology::TableState::dropped || !tablet || tablet->range != key.range ||
      shard_.storage.find_replica(key.incarnation, key.range.get_first_token())) {
    co_return {};
  }
  const auto location = std::ranges::find(tablet->replicas, key.incarnation, &ReplicaLocation::incarnation);
  if (location == tablet->replicas.end()) {
    co_return {};
  }
  if (!location->is_initial) {
    shard_.runtime.logger.error("replica {} of tablet {} of table {} is missing from this shard's manifest",
                                key.incarnation, key.range, key.table);
    co_return {};
  }
  co_await shard_.runtime.sync_points.reach("replica.create.before_create", tasks_.get_stop_token());
  const storage::ReplicaDescriptor descriptor{.table = key.table,
                                              .incarnation = key.incarnation,
                                              .range = key.range,
                                              .record_version = tablet->version};
  CO_ASSIGN_OR_RETURN(entry.replica, co_await shard_.storage.create_replica(descriptor));
  entry.is_dirty = true;
  admission_.notify_replicas_changed();
  co_return {};
}

Task<Result<>> Reconciler::reconcile_voter(Entry& entry, TabletPointer tablet) {
  storage::TabletReplica& replica = *entry.replica;
  const ReplicaLocation* source = find_move_source(*tablet);
  const bool is_source = source != nullptr && source->incarnation == replica.get_descriptor().incarnation;
  if (is_source && !(entry.last_move && entry.last_move->id == tablet->move->id)) {
    co_await move_out(entry, tablet);
    entry.is_dirty = true;
    co_return {};
  }
  if (!tablet->move) {
    replica.set_purge_horizon(tablet->purge_horizon);
  }
  replica.set_compaction_paused(false);
  if (is_source) {
    // This shard has abandoned the move.
    CO_RETURN_IF_ERROR(co_await try_end_move(shard_.catalog, get_move_key(*tablet), MoveOutcome::aborted,
                                             tasks_.get_stop_token()));
  }
  if (tablet->is_splitting) {
    CO_RETURN_IF_ERROR(co_await replica.begin_split());
  }
  co_return {};
}

Task<Result<>> Reconciler::finish_split(Entry& entry) {
  const storage::ReplicaDescriptor parent = entry.replica->get_descriptor();
  co_await shard_.runtime.sync_points.reach("replica.split.before_finish", tasks_.get_stop_token());
  if (!entry.replica->is_split_ready()) {
    entry.replica->set_compaction_paused(false);
    CO_RETURN_IF_ERROR(co_await entry.replica->begin_split());
    co_return make_error(ErrorCode::unavailable,
                         "the tablet has split, but its split compaction has not ended");
  }
  // The children's records may have changed since the split, each on its own. This version is at most that of
  // their first records, so any record that no longer lists a child is strictly newer.
  CO_RETURN_IF_ERROR(co_await shard_.storage.finish_split(entry.replica, parent.record_version + 1));
  entry.replica.reset();
  for (const std::size_t side : {0, 1}) {
    const Token token = parent.range.get_child(side).get_first_token();
    if (const ReplicaPointer child = shard_.storage.find_replica(parent.incarnation, token)) {
      add_replica(child);
    }
  }
  admission_.notify_replicas_changed();
  co_return {};
}

Task<> Reconciler::move_out(Entry& entry, TabletPointer tablet) {
  const Logger& logger = shard_.runtime.logger;
  entry.last_move = add_move_report(*tablet);
  MoveReport& report = *entry.last_move;
  logger.info("move {}: sending tablet {} of table {} to shard {} of node {}", report.id, report.range,
              report.table, report.destination_shard, report.destination_node);
  OutgoingMove move(shard_, admission_, stream_rate_limiter_, entry.replica, tablet, report);
  if (const Result<> result = co_await move.run(tasks_.get_stop_token()); !result) {
    report.stage = MoveStage::aborted;
    report.abort_reason = result.error().message;
    report.end_time = shard_.runtime.executor.get_wall_time();
    logger.warn("move {}: aborted: {}", report.id, report.abort_reason);
    co_return;
  }
  report.stage = MoveStage::cleanup;
  report.commit_time = shard_.runtime.executor.get_wall_time();
  logger.info("move {}: committed after {} bytes, {} forwarded writes and a handoff of {:.1f} ms", report.id,
              report.sent_bytes, report.forwarded_write_count, to_milliseconds(report.handoff_duration));
  const auto destination = shard_.get_topology().find_address(tablet->move->destination);
  const TabletPointer committed =
      shard_.get_topology().find_tablet(report.table, report.range.get_first_token());
  if (destination && committed) {
    tasks_.spawn(notify_destination(*destination, committed));
  }
}

Task<> Reconciler::notify_destination(ShardAddress destination, TabletPointer tablet) {
  const NotifyCommitRequest request{*tablet};
  const rpc::CallOptions options{.stop = tasks_.get_stop_token()};
  // After a failure the destination learns of the commit from etcd or from a request.
  std::ignore = co_await shard_.rpc.call(std::move(destination), request, options);
}

Task<Result<>> Reconciler::clean_up(const Key& key, Entry& entry) {
  co_await shard_.runtime.sync_points.reach("replica.cleanup.before_remove", tasks_.get_stop_token());
  CO_ASSIGN_OR_RETURN(const auto removal, co_await shard_.storage.remove_replica(entry.replica));
  entry.replica.reset();
  if (!entry.last_move || entry.last_move->stage != MoveStage::cleanup) {
    shard_.runtime.logger.debug("removed replica {} of tablet {} of table {} with {} files", key.incarnation,
                                key.range, key.table, removal.files.size());
    co_return {};
  }
  MoveReport& report = *entry.last_move;
  report.stage = MoveStage::done;
  report.end_time = shard_.runtime.executor.get_wall_time();
  report.compaction_wait = removal.drain_duration;
  for (const storage::FileInfo& file : removal.files) {
    report.dropped_files.push_back(file.id);
  }
  shard_.runtime.logger.info("move {}: dropped {} files after waiting {:.1f} ms for cancelled work",
                             report.id, removal.files.size(), to_milliseconds(report.compaction_wait));
  co_return {};
}

std::shared_ptr<MoveReport> Reconciler::add_move_report(const TabletRecord& tablet) {
  if (move_reports_.size() >= max_move_report_count) {
    if (const auto oldest = std::ranges::find_if(move_reports_, has_ended); oldest != move_reports_.end()) {
      move_reports_.erase(oldest);
    }
  }
  return move_reports_.emplace_back(
      std::make_shared<MoveReport>(MoveReport{.id = tablet.move->id,
                                              .table = tablet.table,
                                              .range = tablet.range,
                                              .destination_node = tablet.move->destination.node,
                                              .destination_shard = tablet.move->destination.shard,
                                              .start_time = shard_.runtime.executor.get_wall_time()}));
}

}  // namespace tabletdb::replica
