#include "backup/capture/capture_collector.h"

#include <algorithm>

#include <fmt/ranges.h>

#include "backup/capture/derived_capture.h"
#include "backup/capture/late_capture_check.h"
#include "backup/objects/manifest_roles.h"
#include "backup/shard_messages.h"
#include "model/reconcile.h"
#include "runtime/cluster_clock_wait.h"
#include "runtime/retry.h"
#include "runtime/run_on.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"
#include "topology/tablet_listing.h"
#include "topology/user_types.h"

namespace tabletdb::backup {

namespace {

// Each response has a file list, and all can arrive at once.
constexpr std::size_t max_captures_in_flight = 2048;
// A round lasts as long as its slowest shard, which therefore gets the permits that the others no longer
// need.
constexpr std::size_t max_captures_in_flight_for_each_shard = 64;
constexpr std::size_t max_capture_task_count = 6 * max_captures_in_flight;
// A missing spare capture is requested again for this long, so a short outage of its node does not cost it.
constexpr Duration spare_capture_timeout = 15s;
// The logged batches of that time go into the leader's memory and the manifest, so more than this ends the
// wait.
constexpr std::uint64_t max_spare_wait_batch_bytes = 2 * mebibyte;
// After that timeout, only the first rounds request spare captures, and only from shards without a failure.
constexpr std::size_t max_spare_round_count = 3;
constexpr Duration capture_timeout = 10s;
// Retention of the batch log delays replays, so it lasts longer only if an attempt has shown the need.
constexpr Duration min_batch_retention_duration = 35s;
constexpr Duration max_batch_retention_duration = 10min;
// For a capture that must upload its memtables, and that no other replica can replace.
constexpr Duration memtable_upload_timeout = 10min;
constexpr Duration slow_round_report_interval = 3s;
constexpr Duration min_round_delay = 10ms;
constexpr Duration max_round_delay = 500ms;

bool is_dropped(const topology::Topology& topology, TableId id) {
  const topology::TablePointer table = topology.find_table(id);
  return !table || table->state == topology::TableState::dropped ||
         topology.find_keyspace(table->schema.keyspace) == nullptr;
}

// The current type of a column can read all its earlier values. Dropped columns keep their types.
void refresh_column_types(const topology::Topology& topology, TableSchema& schema) {
  if (is_dropped(topology, schema.id)) {
    return;
  }
  for (const Column& current : topology.find_table(schema.id)->schema.columns) {
    if (const auto column = std::ranges::find(schema.columns, current.id, &Column::id);
        column != schema.columns.end()) {
      column->type = current.type;
    }
  }
}

// A restore sends the batches of a tablet in one request, together with its file list.
Task<Result<>> check_batch_sizes(const TableBackup& table) {
  constexpr std::uint64_t max_tablet_batch_bytes = rpc::max_message_bytes - (16 * mebibyte);
  std::map<Token, std::uint64_t> bytes_by_tablet;
  for (const auto& [key, partition] : table.batch_partitions) {
    const auto range = std::ranges::lower_bound(table.ranges, key.token, {}, &TabletRange::get_last_token);
    std::uint64_t& byte_count = bytes_by_tablet[range->get_last_token()];
    byte_count += encode(partition).size();
    if (byte_count > max_tablet_batch_bytes) {
      co_return make_changed_data_error(
          get_qualified_name(table.schema),
          fmt::format("logged batches wrote over {} bytes to tablet {} during the captures",
                      max_tablet_batch_bytes, *range));
    }
    co_await maybe_yield();
  }
  co_return {};
}

// After a split during the captures, different slots can cover the parts of `range`.
SlotCounts count_slots_by_range(const CaptureSet& captures, TabletRange range) {
  SlotCounts slot_counts;
  for (const Capture* capture : captures.find_overlapping(range)) {
    const TabletRange part = range.contains(capture->range) ? capture->range : range;
    slot_counts.emplace_back(part, captures.count_covering_slots(part));
  }
  return slot_counts;
}

bool has_slot_counts(const CaptureSet& captures, const SlotCounts& slot_counts) {
  return std::ranges::all_of(slot_counts, [&](const auto& entry) {
    return captures.count_covering_slots(entry.first) >= entry.second;
  });
}

}  // namespace

CaptureCollector::CaptureCollector(BackupContext& context, RunningJob& job, Spool& spool)
    : context_(context),
      job_(job),
      spool_(spool),
      table_ids_(job.get_record().tables),
      snapshot_time_(job.get_record().snapshot_time.value_or(WallTime::max())) {}

Task<> CaptureCollector::load_manifest(BackupManifest manifest) {
  co_await clear_captures(manifest_);
  for (auto&& [captures, spares] : std::views::zip(capture_sets_, spare_captures_)) {
    co_await captures.clear();
    co_await spares.clear();
  }
  manifest_ = std::move(manifest);
  manifest_.tables.resize(table_ids_.size());
  earlier_captures_.assign(table_ids_.size(), {});
  lost_captures_.assign(table_ids_.size(), {});
  unchecked_late_captures_.clear();
  replicas_without_history_.clear();
  capture_sets_.clear();
  spare_captures_.clear();
  for (const TableBackup& table : manifest_.tables) {
    CaptureSet captures = co_await build_capture_set(table.captures);
    capture_sets_.push_back(std::move(captures));
    captures = co_await build_capture_set(table.spare_captures);
    spare_captures_.push_back(std::move(captures));
  }
}

Task<Result<>> CaptureCollector::capture_missing_ranges() {
  if (manifest_.keyspaces.empty()) {
    co_return co_await take_first_captures();
  }
  const auto table =
      std::ranges::find_if(manifest_.tables, [](const TableBackup& other) { return other.ranges.empty(); });
  if (table == manifest_.tables.end()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await run_rounds(/*batches=*/nullptr));
  CO_RETURN_IF_ERROR(co_await wait_for_clock());
  const Duration age = context_.runtime.cluster_clock.get_upper_bound() - manifest_.start_time;
  if (!co_await is_batch_log_idle(context_, job_.get_record(), age, job_.get_stop_token())) {
    co_return make_changed_data_error(get_qualified_name(table->schema),
                                      "it may have a part of a later logged batch");
  }
  co_return {};
}

Task<Result<>> CaptureCollector::take_first_captures() {
  CO_RETURN_IF_ERROR(co_await wait_for_clock());
  const BackupManifest empty_manifest = manifest_;
  for (Duration retention_duration = min_batch_retention_duration;;) {
    const TimePoint start_time = context_.get_time();
    BatchRecorder batches(context_, manifest_.id, retention_duration, job_.get_stop_token());
    stragglers_.emplace(context_.runtime.executor, job_.get_stop_token(), spare_capture_timeout);
    const Result<bool> is_captured = co_await try_capture_with_batches(batches);
    stragglers_.reset();
    co_await batches.close();
    initial_topology_.reset();
    CO_RETURN_IF_ERROR(is_captured);
    if (*is_captured) {
      CO_RETURN_IF_ERROR(co_await wait_for_clock());
      snapshot_time_ = std::min(snapshot_time_, context_.runtime.cluster_clock.get_upper_bound());
      job_.set_snapshot_time(snapshot_time_);
      manifest_.snapshot_time = snapshot_time_;
      if (std::string note = describe_late_snapshot(manifest_.start_time, snapshot_time_); !note.empty()) {
        job_.set_note(NoteKind::late_snapshot, std::move(note));
      }
      co_return {};
    }
    context_.runtime.sync_points.mark("backup.batch_missed");
    job_.set_wait_cause("the captures are repeated, because they may have a part of a logged batch");
    retention_duration =
        std::clamp(2 * (context_.get_time() - start_time), retention_duration, max_batch_retention_duration);
    co_await load_manifest(empty_manifest);
    co_await sleep_for(RunningJob::retry_delay, job_.get_stop_token());
  }
}

Task<Result<bool>> CaptureCollector::try_capture_with_batches(BatchRecorder& batches) {
  CO_RETURN_IF_ERROR(co_await job_.retry([&] { return batches.start(); }));
  initial_topology_ = context_.get_topology();
  remaining_spare_round_count_ = max_spare_round_count;
  CO_ASSIGN_OR_RETURN(const bool is_captured, co_await capture_tables_and_batches(batches));
  remaining_spare_round_count_ = 0;
  if (!is_captured) {
    co_return false;
  }
  co_return co_await complete_spare_captures(batches);
}

Task<Result<bool>> CaptureCollector::complete_spare_captures(BatchRecorder& batches) {
  if (get_guaranteed_upper_bound(context_.runtime) > snapshot_time_ ||
      batches.get_retained_bytes() > max_spare_wait_batch_bytes) {
    co_return true;
  }
  co_await remove_incompatible_captures();
  if (!is_spare_missing_) {
    co_return true;
  }
  BackupManifest first_manifest = manifest_;
  manifest_.keyspaces.clear();
  for (TableBackup& table : manifest_.tables) {
    table.ranges.clear();
  }
  job_.set_wait_cause("spare captures are missing");
  spare_deadline_ = context_.get_time() + spare_capture_timeout;
  const Result<bool> is_captured = co_await capture_tables_and_batches(batches);
  spare_deadline_ = TimePoint::min();
  CO_RETURN_IF_ERROR(check_stop(job_.get_stop_token()));
  const auto is_unchanged = [this](std::size_t index) {
    return check_table(*context_.get_topology(), index).has_value();
  };
  if (is_captured && std::ranges::all_of(std::views::iota(0UZ, table_ids_.size()), is_unchanged)) {
    co_return is_captured;
  }
  // A TRUNCATE or DROP during the wait costs only the missing spare captures.
  failures_.clear();
  job_.set_wait_cause("");
  co_await load_manifest(std::move(first_manifest));
  co_return true;
}

Task<Result<bool>> CaptureCollector::capture_tables_and_batches(BatchRecorder& batches) {
  CO_RETURN_IF_ERROR(co_await run_rounds(&batches));
  co_await context_.runtime.sync_points.reach("backup.tables_captured", job_.get_stop_token());
  for (const topology::KeyspaceRecord* keyspace : context_.get_topology()->list_keyspaces()) {
    if (job_.get_record().selection.includes_keyspace(keyspace->name)) {
      manifest_.keyspaces.try_emplace(keyspace->name, *keyspace);
    }
  }
  manifest_.roles = context_.get_topology()->get_cluster().roles;
  manifest_.has_role_definitions = true;
  if (const Selection& selection = job_.get_record().selection;
      !selection.keyspace.empty() || !selection.tables.empty()) {
    keep_only_grants(manifest_, selection.tables.empty());
    manifest_.has_only_named_tables = !selection.tables.empty();
  }
  co_return co_await job_.retry([&]() -> Task<Result<bool>> {
    auto mutations = co_await batches.read_mutations();
    if (!mutations && mutations.error().code == ErrorCode::conflict) {
      co_return false;
    }
    CO_RETURN_IF_ERROR(mutations);
    CO_RETURN_IF_ERROR(co_await add_batch_mutations(*std::move(mutations)));
    co_return true;
  });
}

Task<Result<>> CaptureCollector::add_batch_mutations(std::vector<coordinator::LoggedMutation> mutations) {
  if (mutations.empty()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await wait_for_clock());
  const bool is_late = get_guaranteed_upper_bound(context_.runtime) > snapshot_time_;
  // A batch can write a column that was added after the last capture.
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(job_.get_stop_token()));
  std::map<TableId, TableBackup*> tables;
  for (std::size_t index = 0; index < table_ids_.size(); ++index) {
    tables[table_ids_[index]] = &manifest_.tables[index];
    if (check_table(*context_.get_topology(), index)) {
      CO_RETURN_IF_ERROR(copy_schema(*context_.get_topology(), index));
    } else {
      manifest_.tables[index].lifetime_bound = unbounded_lifetime;  // A batch can have raised it.
    }
  }
  for (coordinator::LoggedMutation& mutation : mutations) {
    const auto table = tables.find(mutation.table);
    if (table == tables.end()) {
      CO_RETURN_IF_ERROR(check_not_new_table(mutation.table));
      continue;
    }
    if (is_late) {
      co_return make_changed_data_error(get_qualified_name(table->second->schema),
                                        "later logged batches write to it");
    }
    const PartitionKey key = mutation.partition.key;
    merge_partition(table->second->batch_partitions.try_emplace(key, key).first->second,
                    std::move(mutation.partition));
    co_await maybe_yield();
  }
  for (const TableBackup& table : manifest_.tables) {
    CO_RETURN_IF_ERROR(co_await check_batch_sizes(table));
  }
  co_return {};
}

// A backup lacks a selected table that is newer than it, and so a part of each batch that writes to that
// table.
Result<> CaptureCollector::check_not_new_table(TableId id) const {
  const topology::TablePointer table = context_.get_topology()->find_table(id);
  const bool was_dropped = initial_topology_->find_table(id) && is_dropped(*initial_topology_, id);
  if (table && !was_dropped &&
      job_.get_record().selection.includes_table(get_qualified_name(table->schema))) {
    return make_changed_data_error(get_qualified_name(table->schema),
                                   "it was dropped or truncated, or is new");
  }
  return {};
}

Task<Result<>> CaptureCollector::run_rounds(const BatchRecorder* batches) {
  const std::stop_token stop = job_.get_stop_token();
  for (Retry retry(context_.runtime.random, {min_round_delay, max_round_delay}, stop);;) {
    if (batches != nullptr && batches->get_retained_bytes() > max_spare_wait_batch_bytes) {
      spare_deadline_ = TimePoint::min();
    }
    // The manifest's schema is read after the last capture, so it has every column of the captured data.
    if (const Result<> result = co_await context_.catalog.refresh_schema(stop); result) {
      const auto topology = context_.get_topology();
      // The captures must end before the snapshot time, also if clients and uploads saturate this shard.
      const auto plan = [&] { return plan_round(*topology); };
      CO_ASSIGN_OR_RETURN(const Round round, co_await run_in_class(SchedulingClass::flush, plan));
      if (!round.voter_shortage.empty()) {
        job_.set_wait_cause(round.voter_shortage);
      } else if (round.captures.empty() && !round.has_incomplete_topology && !round.has_unreachable_spare) {
        if (round.skipped_replica_count > 0) {
          job_.set_note(
              NoteKind::unreachable_replicas,
              fmt::format(
                  "{} removed or non-voting replicas of tables with consistency_floor ONE are left out, "
                  "with the writes that only they have",
                  round.skipped_replica_count));
        }
        failures_.clear();
        job_.set_wait_cause("");
        is_spare_missing_ = round.is_spare_missing;
        co_return co_await complete_manifest(*topology);
      }
      CO_RETURN_IF_ERROR(co_await run_in_class(SchedulingClass::flush, [&] { return run_round(round); }));
      if (context_.get_time() < spare_deadline_) {
        co_await remove_incompatible_captures();
      }
      remaining_spare_round_count_ -= std::min(remaining_spare_round_count_, 1UZ);
    } else {
      job_.set_wait_cause(fmt::format("the schema cannot be read from etcd: {}", result.error()));
    }
    co_await retry.wait();
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
}

// A spare capture can replace only a capture of the same basis. The next round repeats the older ones.
Task<> CaptureCollector::remove_incompatible_captures() {
  for (auto&& [captures, spares] : std::views::zip(capture_sets_, spare_captures_)) {
    std::vector<Capture> incompatible_spares;
    for (const Capture& spare : spares.list_captures()) {
      if (std::ranges::any_of(captures.find_overlapping(spare.range),
                              [&](const Capture* capture) { return capture->basis != spare.basis; })) {
        incompatible_spares.push_back(spare);
      }
      co_await maybe_yield();
    }
    for (Capture& spare : incompatible_spares) {
      is_spare_missing_ = true;
      spares.remove_capture(spare);
      captures.add_capture(std::move(spare));  // Keeps only the captures of the newest basis.
      co_await maybe_yield();
    }
  }
}

Task<Result<LossCounts>> CaptureCollector::remove_captures_if(CapturePredicate is_lost,
                                                              const FileIndex& files) {
  LossCounts counts;
  for (std::size_t index = 0; index < table_ids_.size(); ++index) {
    TableBackup& table = manifest_.tables[index];
    if (earlier_captures_[index].list_captures().empty()) {
      earlier_captures_[index] = co_await build_capture_set(table.captures);
    }
    std::vector<std::pair<const Capture*, SlotCounts>> losses;
    for (const Capture& capture : table.captures) {
      co_await maybe_yield();
      CO_ASSIGN_OR_RETURN(const bool is_capture_lost, co_await is_lost(index, capture));
      if (is_capture_lost) {
        losses.emplace_back(&capture, count_slots_by_range(capture_sets_[index], capture.range));
      }
    }
    for (const Capture* lost : losses | std::views::keys) {
      add_failure({lost->node, lost->shard});
      capture_sets_[index].remove_capture(*lost);
      lost_captures_[index].add_capture(*lost);
      co_await maybe_yield();
    }
    for (const auto& [lost, slot_counts] : losses) {
      replace_by_spare(index, *lost, slot_counts);
      if (!has_slot_counts(capture_sets_[index], slot_counts)) {
        CO_RETURN_IF_ERROR(co_await add_derived_capture(index, lost->range, files));
      }
      if (has_slot_counts(capture_sets_[index], slot_counts)) {
        ++counts.replaced_count;
      } else {
        ++counts.missing_count;
        table.ranges.clear();
      }
      co_await maybe_yield();
    }
    table.captures = co_await capture_sets_[index].copy_captures();
    table.spare_captures = co_await spare_captures_[index].copy_captures();
  }
  co_return counts;
}

// `slot_counts` are those from before the loss. The lost capture becomes the spare one, so that the stored
// list keeps it: if its replacement is lost too, a new leader may have to derive it.
void CaptureCollector::replace_by_spare(std::size_t table_index, const Capture& lost,
                                        const SlotCounts& slot_counts) {
  CaptureSet& captures = capture_sets_[table_index];
  for (const Capture* found : spare_captures_[table_index].find_overlapping(lost.range)) {
    if (const Capture spare = *found; spare.basis == lost.basis && !has_slot_counts(captures, slot_counts) &&
                                      !lost_captures_[table_index].is_covered(spare.range, spare.slot)) {
      spare_captures_[table_index].remove_capture(spare);
      captures.add_capture(spare);
      if (can_derive_capture(lost, spare)) {
        spare_captures_[table_index].add_capture(lost);
      }
    }
  }
}

// The base can be a spare capture whose files have yet to be uploaded.
Task<Result<>> CaptureCollector::add_derived_capture(std::size_t table_index, TabletRange range,
                                                     const FileIndex& files) {
  CaptureSet& captures = capture_sets_[table_index];
  const std::vector<const Capture*> losses = lost_captures_[table_index].find_overlapping(range);
  const std::vector<const Capture*> bases = captures.find_overlapping(range);
  for (const auto [lost, base] : std::views::cartesian_product(losses, bases)) {
    if (!can_derive_capture(*lost, *base) || captures.is_covered(lost->range, lost->slot)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const LoadedCapture loaded_lost, co_await load_capture(*lost));
    CO_ASSIGN_OR_RETURN(const LoadedCapture loaded_base, co_await load_capture(*base));
    if (std::ranges::all_of(list_distinct_files(loaded_lost, loaded_base),
                            std::bind_front(&FileIndex::is_stored, &files), &storage::FileInfo::id)) {
      context_.runtime.sync_points.mark("backup.capture_derived");
      Capture derived = derive_capture(loaded_lost, loaded_base);
      derived.files = derived.files.copy_to_spool(spool_);
      captures.add_capture(std::move(derived));
      co_return co_await spool_.spill();
    }
  }
  co_return {};
}

std::optional<SpareGroup> CaptureCollector::find_spare_group(TableId table, Token token) const {
  const std::size_t index = std::ranges::find(table_ids_, table) - table_ids_.begin();
  if (index >= spare_captures_.size()) {
    return std::nullopt;
  }
  const Capture* spare = spare_captures_[index].find_capture(token);
  if (spare == nullptr) {
    return std::nullopt;
  }
  return SpareGroup{index, *spare, capture_sets_[index].find_overlapping(spare->range)};
}

Task<Result<>> CaptureCollector::visit_spare_groups(
    std::function<Task<Result<>>(const SpareGroup&)> visit) const {
  for (std::size_t index = 0; index < spare_captures_.size(); ++index) {
    for (const Capture& spare : spare_captures_[index].list_captures()) {
      const SpareGroup group{index, spare, capture_sets_[index].find_overlapping(spare.range)};
      CO_RETURN_IF_ERROR(co_await visit(group));
      co_await maybe_yield();
    }
  }
  co_return {};
}

Task<Result<>> CaptureCollector::exchange_captures(std::vector<CaptureExchange> exchanges, FileIndex& files) {
  for (const auto& [index, capture, spare] : exchanges) {
    capture_sets_[index].remove_capture(capture);
    capture_sets_[index].add_capture(spare);
    spare_captures_[index].remove_capture(spare);
    spare_captures_[index].add_capture(capture);
    for (const Capture* needed : capture_sets_[index].find_overlapping(spare.range)) {
      CO_ASSIGN_OR_RETURN(const auto needed_files, co_await needed->files.read_files());
      std::ranges::for_each(needed_files, std::bind_front(&FileIndex::add_file, &files));
    }
    co_await maybe_yield();
  }
  for (std::size_t index = 0; index < table_ids_.size(); ++index) {
    manifest_.tables[index].captures = co_await capture_sets_[index].copy_captures();
    manifest_.tables[index].spare_captures = co_await spare_captures_[index].copy_captures();
  }
  co_return {};
}

Task<> CaptureCollector::discard_spare_captures() {
  for (auto&& [table, spares] : std::views::zip(manifest_.tables, spare_captures_)) {
    table.spare_captures.clear();
    co_await spares.clear();
  }
}

Result<> CaptureCollector::check_table(const topology::Topology& topology, std::size_t table_index) const {
  const JobRecord& record = job_.get_record();
  const std::string& name = record.status.tables[table_index];
  if (is_dropped(topology, table_ids_[table_index])) {
    return make_changed_data_error(name, "it was dropped or truncated");
  }
  // Like a deletion, a drop before the snapshot time may be in the backup. A job of format version 1 has no
  // counts.
  if (is_after_snapshot_time() && table_index < record.dropped_column_counts.size() &&
      topology.find_table(table_ids_[table_index])->schema.dropped_column_ids.size() >
          record.dropped_column_counts[table_index]) {
    return make_changed_data_error(name, "one of its columns was dropped");
  }
  return {};
}

Task<Result<CaptureCollector::Round>> CaptureCollector::plan_round(const topology::Topology& topology) const {
  Round round;
  for (std::size_t index = 0; index < manifest_.tables.size(); ++index) {
    if (!manifest_.tables[index].ranges.empty()) {
      continue;
    }
    CO_RETURN_IF_ERROR(check_table(topology, index));
    const topology::TablePointer table = topology.find_table(table_ids_[index]);
    std::vector<topology::TabletPointer> tablets = co_await list_tablets_in_steps(topology, table->schema.id);
    std::vector<TabletRange> ranges;
    for (topology::TabletPointer& entry : tablets) {
      const topology::TabletPointer tablet = std::move(entry);
      ranges.push_back(tablet->range);
      plan_tablet(index, tablet, table->get_stored_floor(), round);
      CO_RETURN_IF_ERROR(round.outcome);
      co_await maybe_yield();
    }
    round.has_incomplete_topology |= !is_ring_tiled(ranges);
  }
  co_return round;
}

void CaptureCollector::plan_tablet(std::size_t table_index, const topology::TabletPointer& tablet,
                                   Consistency consistency_floor, Round& round) const {
  const std::size_t slot_count = tablet->get_counted_slot_count();
  std::vector<std::uint8_t> open_slots;
  std::size_t covered_count = 0;
  for (std::uint8_t slot = 0; slot < static_cast<std::uint8_t>(tablet->replicas.size()); ++slot) {
    const topology::ReplicaLocation& replica = tablet->replicas[slot];
    if (capture_sets_[table_index].is_covered(tablet->range, slot, get_capture_basis(*tablet).slot_version)) {
      ++covered_count;
    } else if (replica.is_voter() && !context_.is_removed(replica.node)) {
      open_slots.push_back(slot);
    }
  }
  // A majority also meets the writes that were acknowledged before the last change of the slot count.
  std::size_t required_count = (slot_count / 2) + 1;
  if (consistency_floor == Consistency::one) {
    // Any voter can have the only copy of an acknowledged write.
    required_count = std::max(1UZ, covered_count + open_slots.size());
    round.skipped_replica_count += slot_count - std::min(slot_count, required_count);
  }
  // Any other voter can have the only remaining copy of a write that an unconfirmed one has lost.
  if (std::ranges::any_of(capture_sets_[table_index].find_overlapping(tablet->range),
                          &Capture::is_unconfirmed)) {
    required_count = std::max(required_count, covered_count + open_slots.size());
  }
  if (covered_count + open_slots.size() < required_count) {
    round.voter_shortage = fmt::format(
        "tablet {} of {} needs {} captures, but has only {} replicas until its rebuild ends", tablet->range,
        job_.get_record().status.tables[table_index], required_count, covered_count + open_slots.size());
  }
  const auto is_history_missing = [&](const topology::ReplicaLocation& replica) {
    return replicas_without_history_.contains({replica.incarnation, tablet->range});
  };
  // The range decides unless that overloads a node, so the next backup takes mostly the same replicas, and
  // can reuse their files.
  const std::size_t rotation = select_slot_rotation(tablet->range, tablet->replicas.size());
  std::ranges::stable_sort(open_slots, {}, [&](std::uint8_t slot) {
    const topology::ReplicaLocation& replica = tablet->replicas[slot];
    return std::tuple(is_history_missing(replica), get_failure_count(replica),
                      !context_.rpc.is_responsive(replica.node), round.shares[replica.node].get_imbalance(),
                      (slot + rotation) % tablet->replicas.size());
  });
  const std::size_t missing_count = required_count - std::min(required_count, covered_count);
  const bool is_optional = open_slots.size() > missing_count;
  for (const std::uint8_t slot : open_slots) {
    const topology::ReplicaLocation& replica = tablet->replicas[slot];
    NodeShare& share = round.shares[replica.node];
    ++share.replica_count;
    share.excess_count -= static_cast<double>(missing_count) / static_cast<double>(open_slots.size());
    if (covered_count++ < required_count) {
      ++share.excess_count;
      if (is_history_missing(replica)) {
        round.outcome = make_changed_data_error(
            job_.get_record().status.tables[table_index],
            fmt::format(
                "replicas of tablet {} may have been rebuilt, moved or compacted after rows were overwritten",
                tablet->range));
      }
      round.captures[{replica.node, replica.shard}].push_back(
          {table_index, tablet, slot, false, is_optional});
    } else if (!spare_captures_[table_index].is_covered(tablet->range, slot)) {
      plan_spare_capture({table_index, tablet, slot, true, true}, round);
    }
  }
}

void CaptureCollector::plan_spare_capture(PlannedCapture spare, Round& round) const {
  const topology::ReplicaLocation& replica = spare.tablet->replicas[spare.slot];
  round.is_spare_missing = true;
  if (stragglers_ && stragglers_->is_expired() && stragglers_->is_straggler(replica.node)) {
    return;
  }
  const bool can_wait = context_.get_time() < spare_deadline_;
  if (!context_.rpc.is_responsive(replica.node)) {
    round.has_unreachable_spare |= can_wait;
  } else if (can_wait || (remaining_spare_round_count_ > 0 && get_failure_count(replica) == 0)) {
    round.captures[{replica.node, replica.shard}].push_back(std::move(spare));
  }
}

std::size_t CaptureCollector::get_failure_count(const topology::ReplicaLocation& replica) const {
  const auto failures = failures_.find({replica.node, replica.shard});
  return failures == failures_.end() ? 0 : failures->second;
}

void CaptureCollector::add_failure(ShardKey shard) { ++failures_[shard]; }

Task<Result<>> CaptureCollector::run_round(const Round& round) {
  Result<> outcome;
  const std::size_t captures_in_flight_for_each_shard = std::clamp(
      max_capture_task_count / (round.captures.size() + 1), 1UZ, max_captures_in_flight_for_each_shard);
  Semaphore permits(max_captures_in_flight);
  std::map<NodeId, std::size_t> remaining_counts;
  for (const auto& [shard, captures] : round.captures) {
    remaining_counts[shard.first] += captures.size();
  }
  const TimePoint start_time = context_.get_time();
  const bool may_find_stragglers = stragglers_ && !stragglers_->is_started();
  std::size_t finished_node_count = 0;
  const auto capture_on_shard = [&](const auto& entry) -> Task<Result<>> {
    const ShardKey shard = entry.first;
    const Result<> result = co_await for_each_concurrently(
        entry.second, captures_in_flight_for_each_shard,
        [&](const PlannedCapture& planned) -> Task<Result<>> {
          CO_ASSIGN_OR_RETURN(const auto permit, co_await permits.acquire());
          const Result<> captured = co_await request_timed_capture(shard, planned, may_find_stragglers);
          if (captured && --remaining_counts[shard.first] == 0 && may_find_stragglers &&
              ++finished_node_count > remaining_counts.size() / 2) {
            stragglers_->start(start_time);
          }
          if (!captured && captured.error().code == ErrorCode::corruption &&
              planned.tablet->replicas.size() == 1) {
            outcome = make_error(ErrorCode::corruption,
                                 "the only replica of tablet {} of {}, on node {}, is corrupt: {}",
                                 planned.tablet->range, job_.get_record().status.tables[planned.table_index],
                                 context_.get_node_name(shard.first), captured.error());
          }
          co_return captured;
        });
    if (result) {
      failures_.erase(shard);
    } else {
      add_failure(shard);
      job_.set_wait_cause(fmt::format("a capture on node {} failed: {}", context_.get_node_name(shard.first),
                                      result.error()));
    }
    co_return {};
  };
  TaskGroup reporter(co_await get_task_context());
  reporter.spawn([&]() -> Task<> {
    while (co_await sleep_for(slow_round_report_interval, reporter.get_stop_token())) {
      const auto& [node, count] =
          *std::ranges::max_element(remaining_counts, {}, [](const auto& entry) { return entry.second; });
      job_.set_progress_cause(
          fmt::format("node {} has {} captures left", context_.get_node_name(node), count));
    }
  });
  std::ignore = co_await for_each_concurrently(round.captures, max_captures_in_flight, capture_on_shard);
  co_await reporter.close();
  job_.set_progress_cause("");
  // Above, an error of the spool has counted as one of a shard.
  CO_RETURN_IF_ERROR(co_await spool_.spill());
  co_return outcome;
}

Task<Result<>> CaptureCollector::request_timed_capture(ShardKey shard, const PlannedCapture& planned,
                                                       bool may_find_stragglers) {
  if (!stragglers_ || !planned.is_optional ||
      !(may_find_stragglers || (stragglers_->is_straggler(shard.first) && !stragglers_->is_expired()))) {
    co_return co_await request_capture(shard, planned, job_.get_stop_token());
  }
  const Result<> result = co_await request_capture(shard, planned, stragglers_->get_token());
  // A node that is down gets the whole wait for spare captures, in which it may restart.
  if (!result && (stragglers_->is_expired() || result.error().code == ErrorCode::timeout) &&
      context_.rpc.is_responsive(shard.first)) {
    stragglers_->add_straggler(shard.first);
  }
  co_return result;
}

Task<Result<CaptureResponse>> CaptureCollector::send_capture_request(ShardKey shard, CaptureRequest request,
                                                                     std::stop_token stop) {
  rpc::CallOptions options{.timeout = capture_timeout, .stop = std::move(stop)};
  CO_ASSIGN_OR_RETURN(CaptureResponse response,
                      co_await context_.call_shard(shard.first, shard.second, request, options));
  if (!response.space_error) {
    co_return response;
  }
  // After its first failure the planner prefers the other replicas, so the round need not wait for the store.
  if (context_.get_topology()->get_cluster().background_work.is_upload_paused || !failures_.contains(shard)) {
    co_return std::unexpected(*response.space_error);
  }
  context_.runtime.sync_points.mark("backup.memtable_upload_requested");
  job_.set_wait_cause(fmt::format("node {} uploads memtables, because it cannot flush them: {}",
                                  context_.get_node_name(shard.first), *response.space_error));
  request.location = job_.get_record().status.location;
  if (!request.is_spare && context_.get_time() >= spare_deadline_) {
    options = {.timeout = memtable_upload_timeout, .stop = job_.get_stop_token()};
  }
  co_return co_await context_.call_shard(shard.first, shard.second, request, options);
}

Task<Result<>> CaptureCollector::request_capture(ShardKey shard, const PlannedCapture& planned,
                                                 std::stop_token stop) {
  const bool needs_history = !has_only_expired_data(planned.table_index, planned.tablet->range);
  const CaptureRequest request{.backup = manifest_.id,
                               .tablet = *planned.tablet,
                               .slot = planned.slot,
                               .is_spare = planned.is_spare,
                               .max_history_start_time = needs_history ? snapshot_time_ : WallTime::max(),
                               .generation = job_.get_record().generation};
  CO_ASSIGN_OR_RETURN(CaptureResponse response, co_await send_capture_request(shard, request, stop));
  if (response.capture) {
    CO_RETURN_IF_ERROR(co_await wait_for_clock());
    response.capture->files = response.capture->files.copy_to_spool(spool_);
  }
  if (response.capture && planned.is_spare) {
    if (get_guaranteed_upper_bound(context_.runtime) <= snapshot_time_) {
      spare_captures_[planned.table_index].add_capture(*std::move(response.capture));
    }
  } else if (response.capture) {
    CO_RETURN_IF_ERROR(co_await add_capture(planned.table_index, *std::move(response.capture)));
  } else if (response.is_history_missing) {
    replicas_without_history_.insert(
        {planned.tablet->replicas[planned.slot].incarnation, planned.tablet->range});
  } else if (response.tablet) {
    context_.catalog.get_view().apply(*std::move(response.tablet));
  }
  co_return co_await spool_.spill();
}

// Without the cluster time, everything would count as later than the snapshot time.
Task<Result<>> CaptureCollector::wait_for_clock() {
  if (context_.runtime.cluster_clock.get_bounds().is_synchronized) {
    co_return {};  // retry() would clear the job's wait cause.
  }
  co_return co_await job_.retry([&] { return wait_for_synchronization(context_.runtime); });
}

bool CaptureCollector::is_after_snapshot_time() const {
  return !manifest_.keyspaces.empty() || get_guaranteed_upper_bound(context_.runtime) > snapshot_time_;
}

// True if the earlier captures of `range` have no value left that a later write could hide.
bool CaptureCollector::has_only_expired_data(std::size_t table_index, TabletRange range) const {
  const WallSeconds now = context_.runtime.cluster_clock.get_lower_bound_seconds();
  const auto is_expired = [&](const Capture* capture) {
    return capture->files.get_summary().max_expiry_time < now;
  };
  const std::vector<const Capture*> captures = earlier_captures_[table_index].find_overlapping(range);
  return !captures.empty() && std::ranges::all_of(captures, is_expired);
}

Task<Result<>> CaptureCollector::add_capture(std::size_t table_index, Capture capture) {
  if (is_after_snapshot_time() && !has_only_expired_data(table_index, capture.range)) {
    std::set<FileId> snapshot_files;
    for (const Capture* earlier : earlier_captures_[table_index].find_overlapping(capture.range)) {
      CO_ASSIGN_OR_RETURN(const auto earlier_files, co_await earlier->files.read_files());
      for (const auto& [index, file] : std::views::enumerate(earlier_files)) {
        if (!earlier->is_late_file(index)) {
          snapshot_files.insert(file.id);
        }
      }
    }
    CO_ASSIGN_OR_RETURN(const auto files, co_await capture.files.read_files());
    for (const auto& [index, file] : std::views::enumerate(files)) {
      if (file.flush_time > snapshot_time_ && !snapshot_files.contains(file.id)) {
        capture.late_file_indexes.push_back(index);
      }
    }
    unchecked_late_captures_.emplace_back(table_index, capture);
  }
  capture_sets_[table_index].add_capture(std::move(capture));
  co_return {};
}

Task<Result<>> CaptureCollector::complete_manifest(const topology::Topology& topology) {
  for (const auto& [index, capture] : unchecked_late_captures_) {
    CO_RETURN_IF_ERROR(co_await check_late_capture(topology, topology.find_table(table_ids_[index])->schema,
                                                   capture, snapshot_time_));
    co_await maybe_yield();
  }
  unchecked_late_captures_.clear();
  for (const auto& [id, node] : topology.get_nodes()) {
    if (!node.is_removed()) {
      manifest_.racks[id] = node.rack;
    }
  }
  for (std::size_t index = 0; index < table_ids_.size(); ++index) {
    TableBackup& table = manifest_.tables[index];
    if (!table.ranges.empty()) {
      continue;
    }
    CO_RETURN_IF_ERROR(copy_schema(topology, index));
    table.replica_shards.clear();
    std::vector<topology::TabletPointer> tablets =
        co_await list_tablets_in_steps(topology, table_ids_[index]);
    for (topology::TabletPointer& entry : tablets) {
      const topology::TabletPointer tablet = std::move(entry);
      table.ranges.push_back(tablet->range);
      auto& shards = table.replica_shards.emplace_back();
      for (const topology::ReplicaLocation& replica : tablet->replicas) {
        shards.emplace_back(replica.node, replica.shard);
      }
      co_await maybe_yield();
    }
    table.captures = co_await capture_sets_[index].copy_captures();
    table.spare_captures = co_await spare_captures_[index].copy_captures();
  }
  co_return {};
}

Result<> CaptureCollector::copy_schema(const topology::Topology& topology, std::size_t table_index) {
  const TableSchema& schema = topology.find_table(table_ids_[table_index])->schema;
  manifest_.tables[table_index].schema = schema;
  manifest_.tables[table_index].lifetime_bound = topology.find_table(table_ids_[table_index])->lifetime_bound;
  topology::KeyspaceRecord& keyspace = manifest_.keyspaces[schema.keyspace];
  const topology::UserTypes earlier_types =
      std::exchange(keyspace, *topology.find_keyspace(schema.keyspace)).user_types;
  if (earlier_types == keyspace.user_types) {
    return {};
  }
  for (TableBackup& table : manifest_.tables) {
    if (table.schema.keyspace != schema.keyspace) {
      continue;
    }
    refresh_column_types(topology, table.schema);
    if (!topology::import_user_types(table.schema, earlier_types, keyspace.user_types)) {
      return make_changed_data_error(
          get_qualified_name(schema),
          fmt::format("a type of the table {} was replaced", get_qualified_name(table.schema)));
    }
  }
  return {};
}

}  // namespace tabletdb::backup
