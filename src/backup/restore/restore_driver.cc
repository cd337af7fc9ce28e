#include "backup/restore/restore_driver.h"

#include <set>

#include "backup/maintenance/file_verifier.h"
#include "backup/objects/manifest_roles.h"
#include "backup/replay/recovery_point.h"
#include "backup/replay/standby.h"
#include "backup/restore/restore_placement.h"
#include "backup/restore/restore_plan.h"
#include "backup/restore/restore_selection.h"
#include "backup/shard_messages.h"
#include "runtime/cluster_clock_wait.h"
#include "runtime/task_group.h"
#include "topology/tablet_listing.h"
#include "topology/user_types.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t imports_in_flight_for_each_shard = 8;
// A request that starts an import has its file list in memory.
constexpr std::size_t import_starts_in_flight_for_each_node = 2;
constexpr std::size_t import_listing_concurrency = 256;
// Applying more records to the view in one step would stall the shard.
constexpr std::size_t tablets_for_each_refresh = 512;
constexpr Duration replica_creation_delay = 20ms;
// A full disk fails the restore once no import has completed on the node for this long.
constexpr Duration disk_full_timeout = 20s;
// The objects of an import that has failed for this long are verified. Each verification doubles it.
constexpr Duration min_import_failure_duration = 1min;
// An HTTP error nearly always means throttling, which more reads would prolong.
constexpr int refused_import_factor = 30;

topology::TablePointer find_restoring_table(const topology::Topology& topology, TableSchema schema) {
  for (const auto& [id, table] : topology.get_tables()) {
    schema.id = id;
    if (table->state == topology::TableState::restoring && table->schema == schema) {
      return table;
    }
  }
  return nullptr;
}

class RestoreDriver {
 public:
  RestoreDriver(BackupContext& context, RunningJob& job)
      : context_(context),
        job_(job),
        stop_(job.get_stop_token()),
        import_scope_(stop_),
        spool_(context.runtime, context.storage) {}

  Task<Result<>> run();
  // The destructor would stall the shard.
  Task<> close();

 private:
  struct ReplicaImport {
    ShardKey shard;
    IncarnationId incarnation;
    std::size_t table_index = 0;
    TabletRange range;
    std::size_t slot = 0;
    std::size_t replica_count = 0;
    std::uint64_t total_bytes = 0;
    std::uint64_t downloaded_bytes = 0;
  };

  struct NodeImports {
    Semaphore start_slots{import_starts_in_flight_for_each_node};
    std::uint64_t allocated_bytes = 0;  // Of those in `imports_`.
    std::uint64_t total_bytes = 0;      // The same, without any merge.
    std::optional<bool> may_adopt;      // Decided before the first of them starts.
    bool may_defer_merges = false;      // The same.
  };

  Task<Result<>> fill_tables();
  // Without `spool`, the result has only the summaries of its file lists.
  Task<Result<BackupManifest>> load_manifest(Spool* spool);
  Task<Result<RestorePlacement>> place_tablets(const BackupManifest& manifest);
  Task<Result<>> create_tables(const BackupManifest& manifest);
  // Succeeds if the keyspace exists.
  Task<Result<>> create_keyspace(const topology::KeyspaceRecord& keyspace);
  // Creates the keyspace and those of its types that no restored table has needed.
  Task<Result<>> complete_keyspace(const topology::KeyspaceRecord& keyspace);
  Task<Result<TableId>> create_table(const BackupManifest& manifest, const TableBackup& table,
                                     const RestorePlacement::value_type& placement);
  Task<Result<>> set_purge_limits(TableId table, const TableBackup& backup);
  Task<PurgedRanges> list_purged_ranges() const;
  Task<Result<>> refresh_tables();
  // Skips the shards that do not answer, whose imports then report that they are complete.
  Task<> find_earlier_imports();
  Task<Result<>> plan_imports();
  Task<Result<>> plan_tablet(std::size_t table_index, const topology::TabletRecord& tablet);
  Task<Result<std::vector<ImportPlan>>> plan_replicas(std::size_t table_index, TabletRange range,
                                                      std::size_t replica_count);
  Task<Result<>> run_imports();
  // A merge can take less space than its inputs, so a node whose files would not fit adopts none.
  Task<Result<bool>> check_may_adopt(NodeId node);
  Task<Result<>> import_replica(ReplicaImport& import);
  // Fails with `corruption` if an object is unreadable for several nodes, while the store otherwise works.
  Task<Result<>> verify_objects(const ReplicaImport& import);
  Task<Result<>> start_import(const ReplicaImport& import);
  Task<Result<ImportProgress>> request_progress(const ReplicaImport& import, bool is_started);
  void set_downloaded_bytes(ReplicaImport& import, std::uint64_t downloaded_bytes);
  void report_progress();
  // Shows the error of one of the imports that have one. An empty `cause` removes that of `import`.
  void set_wait_cause(const ReplicaImport& import, std::string cause);
  [[nodiscard]] bool has_stayed_full(NodeId node);
  Task<Result<>> restore_roles();
  Task<Result<>> serve_table(TableId table);
  Task<Result<>> drop_tables();
  Task<Result<>> finish_job();

  BackupContext& context_;
  RunningJob& job_;
  std::stop_token stop_;
  StopScope import_scope_;
  Spool spool_;
  BackupManifest manifest_;
  std::vector<TableId> table_ids_;        // Of each table of the manifest.
  std::vector<CaptureSet> capture_sets_;  // The same. They replace the captures of `manifest_`.
  std::map<ShardKey, std::vector<ReplicaImport>> imports_;
  std::map<NodeId, NodeImports> nodes_;
  std::set<std::pair<IncarnationId, TabletRange>> complete_replicas_;
  // These two are from an earlier leader. The replicas move to `complete_replicas_` once they are counted.
  std::set<std::pair<IncarnationId, TabletRange>> earlier_replicas_;
  std::map<NodeId, std::uint64_t> earlier_running_bytes_;
  std::map<std::pair<IncarnationId, TabletRange>, std::string> wait_causes_;
  std::map<NodeId, TimePoint> disk_full_times_;  // The first since the node's last complete import.
  Duration import_failure_duration_ = min_import_failure_duration;
  bool is_verifying_ = false;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t downloaded_bytes_ = 0;
  std::uint64_t reported_bytes_ = job_.get_record().status.transferred_bytes;
};

Task<Result<>> RestoreDriver::run() {
  if (job_.get_record().outcome == JobOutcome::undecided) {
    const Result<> result = co_await fill_tables();
    CO_RETURN_IF_ERROR(co_await job_.decide_outcome(result));
  }
  stop_ = job_.get_driver_stop_token();
  co_await context_.runtime.sync_points.reach("backup.restore_decided", stop_);
  const JobRecord record = job_.get_record();
  if (record.outcome != JobOutcome::commit) {
    std::ignore = co_await job_.retry([this] { return drop_tables(); }, stop_);
    CO_RETURN_IF_ERROR(check_stop(stop_));
    co_return co_await finish_job();
  }
  for (const auto& [table, name] : std::views::zip(record.tables, record.status.tables)) {
    const Result<> result = co_await job_.retry([&] { return serve_table(table); }, stop_);
    CO_RETURN_IF_ERROR(check_stop(stop_));
    if (!result) {
      job_.set_note(NoteKind::failure, fmt::format("the table {} cannot serve: {}", name, result.error()));
    }
  }
  if (record.selection.includes_roles) {
    const Result<> result = co_await job_.retry([this] { return restore_roles(); }, stop_);
    CO_RETURN_IF_ERROR(check_stop(stop_));
    if (!result) {
      job_.set_note(NoteKind::failure, fmt::format("the roles cannot be restored: {}", result.error()));
    }
  }
  co_return co_await finish_job();
}

Task<Result<>> RestoreDriver::finish_job() {
  if (job_.get_record().recovery_point) {
    CO_RETURN_IF_ERROR(co_await job_.update_record([](JobRecord&) {}));  // Stores the notes.
    const auto end_restore = [this] { return end_standby_restore(context_, job_.get_record(), stop_); };
    CO_RETURN_IF_ERROR(co_await job_.retry(end_restore, stop_));
  }
  co_return co_await job_.finish();
}

Task<> RestoreDriver::close() {
  co_await clear_captures(manifest_);
  for (CaptureSet& captures : capture_sets_) {
    co_await captures.clear();
  }
  while (!complete_replicas_.empty()) {
    complete_replicas_.erase(complete_replicas_.begin());
    co_await maybe_yield();
  }
  co_await spool_.close();
}

Task<Result<>> RestoreDriver::restore_roles() {
  CO_ASSIGN_OR_RETURN(BackupManifest manifest, co_await load_manifest(nullptr));
  co_await clear_captures(manifest);
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  if (std::string note = limit_grants(manifest, *context_.get_topology()); !note.empty()) {
    job_.set_note(NoteKind::summary, std::move(note));
  }
  const auto add_roles = [&](topology::ClusterRecord& cluster) -> Result<> {
    add_restored_roles(cluster, manifest);
    if (cluster.is_standby() && cluster.standby->location == job_.get_record().status.location &&
        context_.runtime.version_gate.is_active(5)) {
      cluster.standby->copied_role_versions.insert(cluster.version);
    }
    return {};
  };
  co_return co_await context_.catalog.update_cluster(add_roles, stop_);
}

// Repeats until the current records have no replica that is not known to be complete.
Task<Result<>> RestoreDriver::fill_tables() {
  CO_ASSIGN_OR_RETURN(manifest_, co_await job_.retry([this] { return load_manifest(&spool_); }));
  CO_RETURN_IF_ERROR(
      co_await job_.retry([this] { return begin_standby(context_, job_.get_record(), stop_); }));
  CO_RETURN_IF_ERROR(co_await create_tables(manifest_));
  if (const Selection selection = job_.get_record().selection;
      selection.includes_keyspace(selection.keyspace)) {
    for (const topology::KeyspaceRecord& keyspace : manifest_.keyspaces | std::views::values) {
      CO_RETURN_IF_ERROR(co_await job_.retry([&] { return complete_keyspace(keyspace); }));
    }
  }
  table_ids_ = job_.get_record().tables;
  for (TableBackup& table : manifest_.tables) {
    const std::vector<Capture> captures = std::exchange(table.captures, {});
    CaptureSet set = co_await build_capture_set(captures);
    capture_sets_.push_back(std::move(set));
  }
  if (job_.get_record().status.state == JobState::transferring &&
      context_.runtime.version_gate.is_active(4)) {
    co_await find_earlier_imports();
  }
  while (true) {
    CO_RETURN_IF_ERROR(co_await job_.retry([this] { return plan_imports(); }));
    if (imports_.empty()) {
      break;
    }
    report_progress();
    job_.set_transferring();
    CO_RETURN_IF_ERROR(co_await run_imports());
    earlier_running_bytes_.clear();
  }
  if (job_.get_record().recovery_point) {
    PurgedRanges ranges = co_await list_purged_ranges();
    CO_RETURN_IF_ERROR(co_await replay_to_recovery_point(context_, job_, manifest_, std::move(ranges)));
  }
  co_return {};
}

Task<Result<>> RestoreDriver::run_imports() {
  Result<> outcome;
  const auto import_or_stop = [&](ReplicaImport& import) -> Task<Result<>> {
    const Result<> result = co_await import_replica(import);
    if (!result && outcome) {
      outcome = result;
      import_scope_.request_stop();
    }
    co_return result;
  };
  std::ignore = co_await for_each_concurrently(imports_, imports_.size(), [&](auto& shard) {
    // A large import that started last would run alone.
    std::ranges::stable_sort(shard.second, std::greater(), &ReplicaImport::total_bytes);
    return for_each_concurrently(shard.second, imports_in_flight_for_each_shard, import_or_stop);
  });
  job_.set_wait_cause("");
  co_return outcome;
}

Task<Result<BackupManifest>> RestoreDriver::load_manifest(Spool* spool) {
  CO_ASSIGN_OR_RETURN(const auto store, context_.stores.open_store(job_.get_record().status.location));
  const std::string key = job_.get_record().manifest_key;
  auto download = spool != nullptr ? read_manifest(*store, key, spool, stop_)
                                   : scan_manifest(*store, key, nullptr, stop_);
  CO_ASSIGN_OR_RETURN(auto manifest, co_await download);
  CO_RETURN_IF_ERROR(
      co_await apply_recovery_point(context_, *store, job_.get_record().recovery_point, manifest, stop_));
  CO_RETURN_IF_ERROR(
      apply_selection(manifest, job_.get_record().selection, job_.get_record().target_keyspace));
  if (manifest.tables.size() != job_.get_record().status.tables.size()) {
    co_return make_error(ErrorCode::corruption, "the manifest {} has changed since the restore started",
                         store->describe_object(job_.get_record().manifest_key));
  }
  co_return manifest;
}

Task<Result<RestorePlacement>> RestoreDriver::place_tablets(const BackupManifest& manifest) {
  auto result = co_await place_restored_tablets(context_, manifest, job_.get_record().selection.rows, stop_);
  if (!result && result.error().code == ErrorCode::disk_full && has_stayed_full(NodeId())) {
    result.error().code = ErrorCode::invalid_argument;
  }
  co_return result;
}

Task<Result<>> RestoreDriver::create_tables(const BackupManifest& manifest) {
  RestorePlacement placement;
  while (job_.get_record().tables.size() < manifest.tables.size()) {
    const std::size_t index = job_.get_record().tables.size();
    const auto place_and_create = [&]() -> Task<Result<TableId>> {
      CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
      // The keyspace can be created or altered after the placement.
      if (placement.empty() ||
          placement[index].front().size() !=
              get_replication_factor(*context_.get_topology(), manifest, manifest.tables[index])) {
        CO_ASSIGN_OR_RETURN(placement, co_await place_tablets(manifest));
      }
      co_return co_await create_table(manifest, manifest.tables[index], placement[index]);
    };
    CO_ASSIGN_OR_RETURN(const TableId table, co_await job_.retry(place_and_create));
    CO_RETURN_IF_ERROR(co_await job_.retry([&] { return set_purge_limits(table, manifest.tables[index]); }));
    co_await context_.runtime.sync_points.reach("backup.table_created", stop_);
    CO_RETURN_IF_ERROR(co_await job_.update_record([&](JobRecord& record) {
      if (record.tables.size() == index) {
        record.tables.push_back(table);
      }
    }));
  }
  co_return {};
}

Task<Result<>> RestoreDriver::create_keyspace(const topology::KeyspaceRecord& keyspace) {
  if (context_.get_topology()->find_keyspace(keyspace.name) == nullptr) {
    const Result<> result = co_await context_.catalog.create_keyspace(keyspace, stop_);
    if (!result && result.error().code != ErrorCode::already_exists) {
      co_return std::unexpected(result.error());
    }
  }
  co_return {};
}

Task<Result<>> RestoreDriver::complete_keyspace(const topology::KeyspaceRecord& keyspace) {
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  CO_RETURN_IF_ERROR(co_await create_keyspace(keyspace));
  const auto import_types = [&](topology::KeyspaceSchema& target) -> Result<> {
    for (const DataType& type : keyspace.user_types | std::views::values) {
      TableSchema user{.columns = {{.type = type}}};
      // No restored data has the type, so an existing definition may differ.
      std::ignore = topology::import_user_types(user, keyspace.user_types, target.keyspace.user_types);
    }
    return {};
  };
  co_return co_await context_.catalog.update_keyspace_schema(keyspace.name, import_types, stop_);
}

// No other running job restores this name, so a restoring table that has it is empty and was created for us.
Task<Result<TableId>> RestoreDriver::create_table(const BackupManifest& manifest, const TableBackup& table,
                                                  const RestorePlacement::value_type& placement) {
  CO_RETURN_IF_ERROR(co_await create_keyspace(manifest.keyspaces.at(table.schema.keyspace)));
  TableSchema schema;
  const auto import_types = [&](topology::KeyspaceSchema& target) {
    schema = table.schema;
    return topology::import_user_types(schema, manifest.keyspaces.at(schema.keyspace).user_types,
                                       target.keyspace.user_types);
  };
  CO_RETURN_IF_ERROR(
      co_await context_.catalog.update_keyspace_schema(table.schema.keyspace, import_types, stop_));
  const auto source = job_.get_record().recovery_point.transform(
      [&](const RecoveryPoint& point) { return topology::TableSource{table.schema.id, point.time}; });
  const auto id = co_await context_.catalog.create_table(schema, topology::TableState::restoring,
                                                         table.ranges, stop_, placement, source);
  if (id || id.error().code != ErrorCode::already_exists) {
    co_return id;
  }
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  const topology::TablePointer existing_table = find_restoring_table(*context_.get_topology(), schema);
  co_return existing_table ? existing_table->schema.id : id;
}

// A restoring table is created without a bound, and takes no writes that could raise one.
Task<Result<>> RestoreDriver::set_purge_limits(TableId table, const TableBackup& backup) {
  Lifetime bound = backup.lifetime_bound;
  Timestamp purged_write_time = no_timestamp;
  std::vector<PurgeMark> nanosecond_marks;
  for (const Capture& capture : backup.captures) {
    merge_marks(nanosecond_marks, capture.nanosecond_marks);
    bound = std::max(bound, capture.max_lifetime);
    purged_write_time = std::max(purged_write_time, capture.purged_write_time);
  }
  WallSeconds purge_limit;
  if (purged_write_time != no_timestamp && context_.runtime.version_gate.is_active(5)) {
    CO_RETURN_IF_ERROR(co_await wait_for_synchronization(context_.runtime));
    const WallSeconds now = context_.runtime.cluster_clock.get_lower_bound_seconds();
    purge_limit = purged_write_time >= convert_to_timestamp(now) ? now : WallSeconds();
  }
  const auto set_bound = [&](topology::TableRecord& record) -> Result<> {
    if (record.state == topology::TableState::restoring) {
      record.lifetime_bound = bound;
      record.restored_purge_time = purged_write_time;
      record.restored_nanosecond_marks = nanosecond_marks;
      record.earlier_purge_limit = purge_limit;
    }
    return {};
  };
  if (bound == unbounded_lifetime && purged_write_time == no_timestamp) {
    co_return {};
  }
  co_return co_await context_.catalog.update_table(table, set_bound, stop_);
}

Task<PurgedRanges> RestoreDriver::list_purged_ranges() const {
  PurgedRanges ranges;
  for (const auto& [table, captures] : std::views::zip(manifest_.tables, capture_sets_)) {
    for (const TabletRange range : table.ranges) {
      PurgedRange purged{range, WallSeconds::max()};
      for (const Capture* capture : captures.find_overlapping(range)) {
        purged.repair_time = std::min(purged.repair_time, capture->repair_time);
        purged.purged_write_time = std::max(purged.purged_write_time, capture->purged_write_time);
      }
      if (purged.purged_write_time != no_timestamp && purged.repair_time != WallSeconds()) {
        ranges[table.schema.id].push_back(purged);
      }
      co_await maybe_yield();
    }
  }
  co_return ranges;
}

Task<Result<>> RestoreDriver::refresh_tables() {
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  for (const auto& [id, table] : std::views::zip(table_ids_, manifest_.tables)) {
    const auto depth =
        static_cast<std::uint8_t>(std::bit_width(table.ranges.size() / tablets_for_each_refresh));
    for (TabletRange range{depth, 0}; range.index >> depth == 0; ++range.index) {
      CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_tablets(id, range, stop_));
    }
  }
  co_return {};
}

Task<> RestoreDriver::find_earlier_imports() {
  const ListImportsRequest request{table_ids_};
  const rpc::CallOptions options{.stop = stop_};
  const auto list_on_shard = [&](ShardKey shard) -> Task<Result<>> {
    if (!context_.rpc.is_responsive(shard.first)) {
      co_return {};
    }
    if (const auto list = co_await context_.call_shard(shard.first, shard.second, request, options); list) {
      earlier_replicas_.insert_range(list->complete_replicas);
      earlier_running_bytes_[shard.first] += list->running_bytes;
    }
    co_return {};
  };
  const std::vector<ShardKey> shards = context_.list_shards();
  std::ignore = co_await for_each_concurrently(shards, import_listing_concurrency, list_on_shard);
}

Task<Result<>> RestoreDriver::plan_imports() {
  CO_RETURN_IF_ERROR(co_await refresh_tables());
  const auto topology = context_.get_topology();
  imports_.clear();
  nodes_.clear();
  total_bytes_ = downloaded_bytes_;
  for (const auto& [table_index, id] : std::views::enumerate(table_ids_)) {
    // A restored etcd can hold a record of this job from before its commit.
    if (const auto stored = topology->find_table(id);
        stored && stored->state == topology::TableState::serving) {
      continue;
    }
    std::vector<TabletRange> ranges;
    std::vector<topology::TabletPointer> tablets = co_await list_tablets_in_steps(*topology, id);
    for (topology::TabletPointer& entry : tablets) {
      const topology::TabletPointer tablet = std::move(entry);
      ranges.push_back(tablet->range);
      CO_RETURN_IF_ERROR(co_await plan_tablet(table_index, *tablet));
      co_await maybe_yield();
    }
    if (!is_ring_tiled(ranges)) {
      co_return make_error(ErrorCode::not_found, "the table {} was dropped during the restore",
                           get_qualified_name(manifest_.tables[table_index].schema));
    }
  }
  co_return {};
}

// A replica on a removed node is left to its rebuild, which starts only once the table serves.
Task<Result<>> RestoreDriver::plan_tablet(std::size_t table_index, const topology::TabletRecord& tablet) {
  CO_ASSIGN_OR_RETURN(const auto plans,
                      co_await plan_replicas(table_index, tablet.range, tablet.replicas.size()));
  std::size_t voter_count = 0;
  for (std::size_t slot = 0; slot < plans.size(); ++slot) {
    const topology::ReplicaLocation& replica = tablet.replicas[slot];
    if (context_.is_removed(replica.node)) {
      continue;
    }
    ++voter_count;
    const std::uint64_t byte_count = compute_total_bytes(plans[slot].files);
    if (auto earlier = earlier_replicas_.extract({replica.incarnation, tablet.range})) {
      complete_replicas_.insert(std::move(earlier));
      downloaded_bytes_ += byte_count;
      total_bytes_ += byte_count;
    } else if (!complete_replicas_.contains({replica.incarnation, tablet.range})) {
      const ShardKey shard(replica.node, replica.shard);
      imports_[shard].push_back(
          {shard, replica.incarnation, table_index, tablet.range, slot, plans.size(), byte_count});
      nodes_[replica.node].total_bytes += byte_count;
      nodes_[replica.node].allocated_bytes += plans[slot].allocated_bytes;
      total_bytes_ += byte_count;
    }
  }
  if (voter_count < tablet.get_required_source_count()) {
    co_return make_error(
        ErrorCode::not_found,
        "tablet {} of {} has only {} of its {} replicas, because nodes were removed; repeat the restore",
        tablet.range, get_qualified_name(manifest_.tables[table_index].schema), voter_count,
        tablet.replicas.size());
  }
  co_return {};
}

Task<Result<std::vector<ImportPlan>>> RestoreDriver::plan_replicas(std::size_t table_index, TabletRange range,
                                                                   std::size_t replica_count) {
  const RowSelection rows = job_.get_record().selection.rows;
  CO_ASSIGN_OR_RETURN(const auto tablet,
                      co_await read_captured_tablet(capture_sets_[table_index], range, rows));
  // This must not change during the job. Without the repaired versions of format version 4, the first repair
  // would compare everything.
  const bool may_replicas_differ =
      manifest_.stored_format_version >= 4 && rows.includes_all_rows(range) &&
      manifest_.tables[table_index].schema.options.consistency_floor != Consistency::one;
  const bool is_version_active = context_.runtime.version_gate.is_active(4);
  if (may_replicas_differ && !is_version_active) {
    co_return make_error(ErrorCode::unavailable, "format version 4 is not active; repeat `upgrade finalize`");
  }
  std::vector<ImportPlan> plans = plan_replica_imports(tablet, replica_count, may_replicas_differ);
  for (ImportPlan& plan : plans) {
    if (!is_version_active || !rows.includes_all_rows(range)) {
      plan.adopted_files.clear();
    }
    if (!may_replicas_differ || plan.unmerged_files.size() != plan.files.size()) {
      plan.unmerged_files.clear();
    }
  }
  co_return plans;
}

Task<Result<bool>> RestoreDriver::check_may_adopt(NodeId node) {
  NodeImports& imports = nodes_.at(node);
  if (!imports.may_adopt) {
    CO_ASSIGN_OR_RETURN(const NodeSpace space,
                        co_await measure_node_space(context_, node, import_scope_.get_token()));
    const std::uint64_t needed_bytes =
        imports.allocated_bytes - std::min(imports.allocated_bytes, earlier_running_bytes_[node]);
    if (!imports.may_adopt) {
      // The compactions need room for their outputs.
      imports.may_defer_merges = std::cmp_less_equal(2 * imports.total_bytes, space.below_move_limit);
    }
    imports.may_adopt =
        imports.may_adopt.value_or(std::cmp_less_equal(needed_bytes, space.below_restore_limit));
  }
  co_return *imports.may_adopt;
}

Task<Result<>> RestoreDriver::import_replica(ReplicaImport& import) {
  const std::stop_token stop = import_scope_.get_token();
  const NodeId node = import.shard.first;
  bool is_started = false;
  TimePoint failure_start_time = context_.get_time();
  while (!stop.stop_requested()) {
    if (context_.is_removed(node)) {
      set_downloaded_bytes(import, 0);
      set_wait_cause(import, "");
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const ImportProgress progress, co_await request_progress(import, is_started));
    is_started = !progress.error;
    if (!progress.error) {
      set_wait_cause(import, "");
      set_downloaded_bytes(import, progress.is_complete
                                       ? import.total_bytes
                                       : std::min(progress.downloaded_bytes, import.total_bytes));
      if (progress.is_complete) {
        disk_full_times_.erase(node);
        complete_replicas_.emplace(import.incarnation, import.range);
        co_return {};
      }
      failure_start_time = context_.get_time();
      continue;
    }
    const Error error{progress.error->code,
                      fmt::format("node {} cannot import tablet {}: {}", context_.get_node_name(node),
                                  import.range, *progress.error)};
    if (is_permanent_error(error) || (error.code == ErrorCode::disk_full && has_stayed_full(node))) {
      co_return std::unexpected(error);
    }
    set_wait_cause(import, error.message);
    if (!context_.rpc.is_responsive(node)) {
      failure_start_time = context_.get_time();
    } else if (!is_verifying_ &&
               context_.get_time() >
                   failure_start_time +
                       (import_failure_duration_ * (has_http_status(error) ? refused_import_factor : 1))) {
      is_verifying_ = true;
      const Result<> verified = co_await verify_objects(import);
      is_verifying_ = false;
      CO_RETURN_IF_ERROR(verified);
      import_failure_duration_ *= 2;
      failure_start_time = context_.get_time();
    }
    co_await sleep_for(error.code == ErrorCode::closed ? replica_creation_delay : RunningJob::retry_delay,
                       stop);
  }
  co_return check_stop(stop);
}

Task<Result<>> RestoreDriver::verify_objects(const ReplicaImport& import) {
  const auto list_files = [&]() -> Task<Result<FileList>> {
    CO_ASSIGN_OR_RETURN(const auto plans,
                        co_await plan_replicas(import.table_index, import.range, import.replica_count));
    CO_ASSIGN_OR_RETURN(const auto generations,
                        co_await read_generations(capture_sets_[import.table_index], import.range));
    co_return FileList(plans[import.slot].files, generations);
  };
  BackupManifest part{.id = manifest_.id};
  CO_ASSIGN_OR_RETURN(const FileList list, co_await job_.retry(list_files));
  part.tables.emplace_back().captures.push_back({.files = list});
  FileIndex files;
  CO_RETURN_IF_ERROR(co_await files.add_files(part));
  FileVerifier verifier(context_, job_, job_.get_record().manifest_key, files, nullptr);
  co_return co_await verifier.verify_files(part);
}

// Notes a refusal for lack of space, on `node` or, for the default id, in the whole cluster.
bool RestoreDriver::has_stayed_full(NodeId node) {
  const TimePoint now = context_.get_time();
  return now > disk_full_times_.emplace(node, now).first->second + disk_full_timeout;
}

Task<Result<>> RestoreDriver::start_import(const ReplicaImport& import) {
  const rpc::CallOptions options{.stop = import_scope_.get_token()};
  const auto [node, shard] = import.shard;
  CO_ASSIGN_OR_RETURN(const auto permit, co_await nodes_.at(node).start_slots.acquire(1, options.stop));
  CO_ASSIGN_OR_RETURN(const bool may_adopt, co_await check_may_adopt(node));
  CO_ASSIGN_OR_RETURN(const auto plans,
                      co_await plan_replicas(import.table_index, import.range, import.replica_count));
  const ImportPlan& plan = plans[import.slot];
  const CaptureSet& captures = capture_sets_[import.table_index];
  ImportRequest request{
      .location = job_.get_record().status.location,
      .table = table_ids_[import.table_index],
      .incarnation = import.incarnation,
      .range = import.range,
      .batch_partitions = list_batch_partitions(manifest_.tables[import.table_index], import.range),
      .rows = job_.get_record().selection.rows,
      .slot_count = plan.slot_count,
      .adopted_files = may_adopt ? plan.adopted_files : std::vector<FileId>(),
      .unrepaired_files = plan.unrepaired_files};
  if (nodes_.at(node).may_defer_merges && !plan.unmerged_files.empty()) {
    request.adopted_files = plan.unmerged_files;
  }
  CO_ASSIGN_OR_RETURN(const auto generations, co_await read_generations(captures, import.range));
  request.files = FileList(plan.files, generations);
  CO_RETURN_IF_ERROR(co_await context_.call_shard(node, shard, request, options));
  co_return {};
}

// Fails only if the table has been dropped. The failure of a call is returned as that of the import.
Task<Result<ImportProgress>> RestoreDriver::request_progress(const ReplicaImport& import, bool is_started) {
  const topology::TablePointer table = context_.get_topology()->find_table(table_ids_[import.table_index]);
  if (!table || table->state != topology::TableState::restoring) {
    co_return make_error(ErrorCode::not_found, "the table {} was dropped during the restore",
                         get_qualified_name(manifest_.tables[import.table_index].schema));
  }
  if (!is_started) {
    if (const Result<> started = co_await start_import(import); !started) {
      co_return ImportProgress{.error = started.error()};
    }
  }
  const ImportProgressRequest request{import.incarnation, import.range};
  const rpc::CallOptions options{.stop = import_scope_.get_token()};
  const auto progress =
      co_await context_.call_shard(import.shard.first, import.shard.second, request, options);
  co_return progress ? *progress : ImportProgress{.error = progress.error()};
}

void RestoreDriver::set_downloaded_bytes(ReplicaImport& import, std::uint64_t downloaded_bytes) {
  downloaded_bytes_ += downloaded_bytes - std::exchange(import.downloaded_bytes, downloaded_bytes);
  report_progress();
}

// The count stands still while downloads are repeated, or a new leader learns of them.
void RestoreDriver::report_progress() {
  reported_bytes_ = std::min(std::max(reported_bytes_, downloaded_bytes_), total_bytes_);
  job_.set_byte_counts(total_bytes_, reported_bytes_);
}

void RestoreDriver::set_wait_cause(const ReplicaImport& import, std::string cause) {
  const std::pair key(import.incarnation, import.range);
  if (!cause.empty()) {
    wait_causes_[key] = cause;
    job_.set_wait_cause(std::move(cause));
  } else if (wait_causes_.erase(key) > 0) {
    job_.set_wait_cause(wait_causes_.empty() ? "" : wait_causes_.begin()->second);
  }
}

Task<Result<>> RestoreDriver::serve_table(TableId table) {
  return context_.catalog.update_table(
      table,
      [](topology::TableRecord& record) -> Result<> {
        if (record.state == topology::TableState::dropped) {
          return make_error(ErrorCode::not_found, "it was dropped during the restore");
        }
        record.state = topology::TableState::serving;
        return {};
      },
      stop_);
}

// Never drops a serving table. The last table that was created may be missing from the record.
Task<Result<>> RestoreDriver::drop_tables() {
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  const auto topology = context_.get_topology();
  const JobRecord record = job_.get_record();
  const std::size_t next_index = record.tables.size();
  for (const auto& [id, table] : topology->get_tables()) {
    const bool is_next = next_index < record.status.tables.size() &&
                         record.status.tables[next_index] == get_qualified_name(table->schema);
    if (table->state == topology::TableState::restoring &&
        (is_next || std::ranges::contains(record.tables, id))) {
      const Result<> result = co_await context_.catalog.drop_table(id, stop_);
      if (!result && result.error().code != ErrorCode::not_found) {
        co_return result;
      }
    }
  }
  co_return {};
}

}  // namespace

Task<> drive_restore(BackupContext& context, RunningJob& job) {
  RestoreDriver driver(context, job);
  // It fails only when the driver must stop.
  std::ignore = co_await driver.run();
  co_await driver.close();
}

}  // namespace tabletdb::backup
