#include "tests/cluster_simulator/cluster_checks.h"

#include "backup/jobs/job_store.h"
#include "model/reconcile.h"
#include "tests/cluster_simulator/batch_workload.h"
#include "tests/cluster_simulator/operations.h"
#include "tests/cluster_simulator/workload.h"
#include "topology/batch_log_table.h"

namespace tabletdb::simulator {

namespace {

using Finding = std::optional<Violation>;
using topology::Topology;

constexpr Duration settle_timeout = 180s;

template <typename... Arguments>
Finding make_stall(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Violation{"progress", fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Finding find_balancer_work(RunState& state) {
  for (server::Shard* candidate : state.list_shards()) {
    const auto status = state.cluster.run_on_shard(*candidate, [](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), balancer::BalancerStatusRequest{});
    });
    if (status && status->is_leader) {
      return status->is_settled ? std::nullopt : make_stall("the balancer waits for {}", status->waiting_for);
    }
  }
  return make_stall("no node leads");
}

// An operator repeats a removal that did not reach etcd.
Finding find_unready_node(RunState& state, const Topology& topology) {
  for (std::size_t index = 0; index < state.nodes.size(); ++index) {
    const topology::NodeRecord* record = topology.find_node(state.cluster.get_node_id(index));
    const auto& error = state.cluster.get_start_error(index);
    const NodeState& node = state.nodes[index];
    if (node.is_retired && record != nullptr && !record->is_removed()) {
      update_node(state, record->id, [](auto& removed) { removed.state = topology::NodeState::removed; });
      return make_stall("node {} is not removed", index);
    }
    if (node.is_retired == state.cluster.is_serving(index)) {
      return make_stall("node {} {}{}", index,
                        node.is_retired ? "serves after its removal" : "does not serve",
                        error ? ": " + error->message : "");
    }
    if (!node.is_retired && (record == nullptr || !record->is_active())) {
      const std::string blocked_reason = find_balancer_work(state).value_or(Violation()).message;
      return make_stall("node {} is not active; {}", index, blocked_reason);
    }
  }
  return std::nullopt;
}

Finding find_changing_tablet(const Topology& topology) {
  for (const auto& [id, table] : topology.get_tables()) {
    for (const auto& tablet : topology.list_tablets(id)) {
      const auto is_removed = [&](const auto& replica) {
        return topology.find_node(replica.node)->is_removed();
      };
      const std::pair<bool, const char*> conditions[] = {
          // NOLINT(*-avoid-c-arrays)
          {tablet->move.has_value(), "moves"},
          {tablet->is_splitting, "splits"},
          {tablet->is_merge_requested || tablet->has_unmerged_replica(), "merges"},
          {!tablet->has_only_voters(), "has a replica without a vote"},
          {tablet->is_repair_required(), "requires a repair"},
          {std::ranges::any_of(tablet->replicas, is_removed), "has a replica on a removed node"},
          {tablet->replicas.size() !=
               (topology::is_batch_log(table->schema)
                    ? topology::compute_batch_log_replication_factor(topology)
                    : topology.find_keyspace(table->schema.keyspace)->replication_factor),
           "does not have the replication factor"}};
      for (const auto& [is_true, description] : conditions) {
        if (is_true) {
          return make_stall("tablet {} of table {} ({}) {}", tablet->range, table->schema.name, id,
                            description);
        }
      }
    }
  }
  return std::nullopt;
}

Finding find_unlisted_replica(RunState& state, const Topology& topology) {
  std::set<std::tuple<NodeId, ShardIndex, IncarnationId, TabletRange>> listed;
  for (const TableId id : std::views::keys(topology.get_tables())) {
    for (const auto& tablet : topology.list_tablets(id)) {
      for (const topology::ReplicaLocation& replica : tablet->replicas) {
        listed.emplace(replica.node, replica.shard, replica.incarnation, tablet->range);
      }
    }
  }
  for (const auto& [shard, replica] : state.list_replicas()) {
    const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
    const std::string name =
        fmt::format("replica {} of tablet {} on shard {} of node {}", descriptor.incarnation,
                    descriptor.range, shard->index, state.get_node_index(*shard));
    if (listed.erase({shard->rpc->get_local_address().node, shard->index, descriptor.incarnation,
                      descriptor.range}) == 0) {
      return Violation{"P5", name + " is in no record"};
    }
    if (replica->get_compactions().is_major_pending() && state.configuration.fill_percent == 0) {
      return Violation{"P4", "the major compaction of " + name + " is not done"};
    }
  }
  if (!listed.empty()) {
    const auto& [node, shard, incarnation, range] = *listed.begin();
    return make_stall("replica {} of tablet {} is missing on shard {} of node {}", incarnation, range, shard,
                      state.cluster.get_node_index(node));
  }
  return std::nullopt;
}

// Space that is in use must belong to a name, and every SSTable to a replica.
Finding find_orphan_file(RunState& state) {
  for (std::size_t index = 0; index < state.nodes.size(); ++index) {
    if (!state.cluster.is_serving(index)) {
      continue;
    }
    std::size_t live_file_count = 0;
    for (std::size_t shard = 0; shard < state.configuration.cluster.shard_count; ++shard) {
      for (const auto& replica : state.cluster.get_shard(index, shard).storage->list_replicas()) {
        live_file_count += replica->get_file_count();
      }
    }
    const simulation::SimulatedDisk& disk = state.cluster.get_disk(index);
    std::size_t file_count = 0;
    std::map<std::uint64_t, std::uint64_t> inode_bytes;
    for (const std::string& path : disk.list_files(std::string(test::SimulatedCluster::data_directory))) {
      const FileStatus status = *disk.get_file_status(path);
      inode_bytes[status.inode] = storage::round_up_to_blocks(status.size_bytes);
      file_count += path.contains(".sst") ? 1 : 0;
    }
    const auto named_bytes = std::ranges::fold_left(std::views::values(inode_bytes), 0UZ, std::plus());
    if (file_count != live_file_count || named_bytes != disk.get_used_bytes()) {
      return Violation{"no orphan file",
                       fmt::format("node {} has {} SSTables, of which {} are live, and {} unlinked bytes",
                                   index, file_count, live_file_count, disk.get_used_bytes() - named_bytes)};
    }
  }
  return std::nullopt;
}

Finding find_running_job(RunState& state) {
  auto jobs = call_node(state, backup::ListJobsRequest{});
  if (!jobs) {
    return make_stall("cannot list the jobs: {}", jobs.error());
  }
  jobs->backups.append_range(jobs->restores);
  for (const backup::JobStatus& job : jobs->backups) {
    if (!job.is_finished()) {
      return make_stall("job {} stays in state {}: {}", job.id, std::to_underlying(job.state), job.message);
    }
  }
  return std::nullopt;
}

std::shared_ptr<const Topology> read_topology(RunState& state) {
  server::Shard* serving = state.draw_shard();
  const auto refresh = [](server::Shard& shard) { return shard.catalog->refresh({}); };
  return serving != nullptr && state.cluster.run_on_shard(*serving, refresh) ? serving->view.get_snapshot()
                                                                             : nullptr;
}

Finding find_unsettled_work(RunState& state) {
  const auto topology = read_topology(state);
  if (!topology) {
    return make_stall("no node can read the records");
  }
  if (state.get_task_count() > 0) {
    return make_stall("{} requests or operations have not ended", state.get_task_count());
  }
  return find_unready_node(state, *topology)
      .or_else([&] { return find_changing_tablet(*topology); })
      .or_else([&] { return find_unlisted_replica(state, *topology); })
      .or_else([&] { return find_running_job(state); })
      .or_else([&] { return find_orphan_file(state); })
      .or_else([&] { return find_balancer_work(state); });
}

// Data that expires within the clocks' offsets of `now` is left out, since a compaction may have dropped it.
Task<Result<CellMap>> read_replica(std::shared_ptr<storage::TabletReplica> replica, WallSeconds now) {
  const storage::ReplicaDescriptor descriptor = replica->get_descriptor();
  ReadCommand command{.table = descriptor.table,
                      .first_token = descriptor.range.get_first_token(),
                      .last_token = descriptor.range.get_last_token()};
  CellMap cells;
  do {
    CO_ASSIGN_OR_RETURN(ReadResult result, co_await replica->read(command));
    for (Partition& partition : result.partitions) {
      remove_dead_data(partition, now + max_clock_offset + 1s);
    }
    add_cells(result, cells);
    command.resume_after = std::move(result.stopped_at);
  } while (command.resume_after);
  co_return cells;
}

Finding find_differing_replica(RunState& state) {
  const WallSeconds now = std::chrono::floor<std::chrono::seconds>(state.get_wall_time());
  std::map<std::pair<TableId, TabletRange>, std::vector<LocalReplica>> tablets;
  for (const LocalReplica& local : state.list_replicas()) {
    const storage::ReplicaDescriptor& descriptor = local.replica->get_descriptor();
    const topology::TablePointer log = local.shard->view.get_snapshot()->find_batch_log();
    if (!log || log->schema.id != descriptor.table) {
      tablets[{descriptor.table, descriptor.range}].push_back(local);
    }
  }
  for (const auto& [tablet, replicas] : tablets) {
    std::optional<CellMap> first_cells;
    for (const LocalReplica& local : replicas) {
      auto cells = state.cluster.run_on_shard(
          *local.shard, [&](server::Shard&) { return read_replica(local.replica, now); });
      if (!cells || (first_cells && *cells != *first_cells)) {
        return make_stall("the replica of tablet {} of table {} on node {} {}", tablet.second, tablet.first,
                          state.get_node_index(*local.shard),
                          cells ? "differs from another" : "cannot be read: " + cells.error().message);
      }
      first_cells = *std::move(cells);
    }
  }
  return std::nullopt;
}

std::optional<backup::JobStatus> find_job(RunState& state, BackupId id) {
  auto jobs = test::require(call_node(state, backup::ListJobsRequest{}));
  jobs.backups.append_range(jobs.restores);
  const auto job = std::ranges::find(jobs.backups, id, &backup::JobStatus::id);
  return job == jobs.backups.end() ? std::nullopt : std::optional(*job);
}

// Returns false, and reports it, if the job has not completed.
bool check_job_complete(RunState& state, BackupId id) {
  const auto job = find_job(state, id);
  if (!job || job->state != backup::JobState::complete) {
    state.report_violation(
        {"backup", fmt::format("job {} failed: {}", id, job ? job->message : "not listed")});
  }
  return !state.report.violation;
}

// Returns the name of an event since the start of `backup` that can have cost it a capture.
std::optional<std::string> find_capture_loss(RunState& state, const BackupRecord& backup, WallTime end_time) {
  const auto was_mark_hit = [&](const std::string& mark) {
    const auto initial = backup.initial_hit_counts.find(mark);
    return state.cluster.get_hit_counts()[mark] >
           (initial == backup.initial_hit_counts.end() ? 0 : initial->second);
  };
  const auto is_during_backup = [&](WallTime time) {
    return backup.start_time <= time && time <= end_time + max_clock_offset;
  };
  if ((backup.may_meet_faults || state.configuration.fill_percent > 0) &&
      was_mark_hit("backup.pins_dropped")) {
    return "pins_dropped";
  }
  if (backup.may_meet_faults && was_mark_hit("backup.capture_list_lost")) {
    return "capture_list_lost";
  }
  if (backup.may_meet_faults &&
      (backup.was_loss_pending || std::ranges::any_of(state.permanent_loss_times, is_during_backup))) {
    return "permanent_loss";
  }
  return std::nullopt;
}

// The workload overwrites and deletes, so a backup that has lost a capture may refuse to take a second one.
// No table or column of main_keyspace is dropped.
bool has_failed_legitimately(RunState& state, const BackupRecord& backup) {
  const auto job = find_job(state, backup.id);
  if (!job || job->state != backup::JobState::failed ||
      !job->message.contains("can no longer be captured as it was")) {
    return false;
  }
  const auto cause = find_capture_loss(state, backup, job->end_time);
  if (cause) {
    state.count("backups.failed." + *cause);
  }
  return cause.has_value();
}

WallTime read_snapshot_time(RunState& state, BackupId id) {
  const auto job = test::require(
      state.cluster.run([&](server::Shard& shard) -> Task<Result<std::optional<backup::JobRecord>>> {
        backup::JobStore jobs(shard.runtime, shard.catalog->get_store());
        co_return co_await jobs.find_job(id, {});
      }));
  const bool is_reported_late = job.value().status.message.contains("after its start");
  const WallTime max_time = is_reported_late ? WallTime::max() : job->status.start_time + 60s;
  return std::min(job->snapshot_time.value(), max_time) + max_clock_offset;
}

}  // namespace

bool wait_until_satisfied(RunState& state, Duration timeout, const std::function<Finding()>& find_violation) {
  const TimePoint start_time = state.get_time();
  while (!state.report.violation) {
    Finding violation = find_violation();
    if (!violation) {
      return true;
    }
    const Duration elapsed = state.get_time() - start_time;
    if (elapsed >= timeout) {
      violation->message += fmt::format(" after {} ms", elapsed / 1ms);
      state.report_violation(*std::move(violation));
    }
    state.run_for(std::clamp<Duration>(elapsed / 4, 20ms, 4s));
  }
  return false;
}

void check_settled(RunState& state) {
  wait_until_satisfied(state, settle_timeout, [&] { return find_unsettled_work(state); });
}

void check_replicas_equal(RunState& state) {
  wait_until_satisfied(state, settle_timeout, [&] {
    return find_differing_replica(state).or_else([&] { return find_unsettled_work(state); });
  });
}

void check_tables(RunState& state) {
  for (const Table& table : state.tables) {
    if (!table.is_dropped) {
      check_table(state, table, table.schema, state.advance_sequence(), "P1");
    }
  }
}

void check_restore(RunState& state, const std::function<void()>& run_faults) {
  state.report.counters["backups.failed"] += std::erase_if(
      state.backups, [&](const BackupRecord& backup) { return has_failed_legitimately(state, backup); });
  for (const BackupRecord& backup : state.backups) {
    if (!check_job_complete(state, backup.id)) {
      return;
    }
    state.count("backups.completed");
  }
  if (state.backups.empty()) {
    return;
  }
  const BackupRecord backup =
      state.draw_one_in(2) ? state.backups.front() : state.draw_element(state.backups);
  // Few replicas, so that the copy fits beside the data.
  const auto keyspace =
      make_keyspace("restored", state.configuration.fill_percent > 0 ? 1 : 1 + state.draw(2));
  test::require(
      state.cluster.run([&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); }));
  const auto job = call_node(state, backup::StartRestoreRequest{.location = std::string(backup_location),
                                                                .backup = backup.id,
                                                                .target_keyspace = keyspace.name});
  if (!job) {
    if (job.error().code != ErrorCode::disk_full || state.configuration.fill_percent == 0) {
      state.report_violation({"backup", fmt::format("the restore is refused: {}", job.error())});
    }
    return;
  }
  run_faults();
  check_settled(state);
  if (state.report.violation || !check_job_complete(state, job->id)) {
    return;
  }
  // A batch that timed out can be in a backup although the cluster later discarded its entry.
  for (const BatchRecord& batch : state.batches) {
    for (WriteRecord* write : batch.writes) {
      if (!batch.is_rejected && write->outcome == WriteOutcome::rejected) {
        write->outcome = WriteOutcome::unknown;
      }
    }
  }
  state.run_for(100ms);
  const auto topology = read_topology(state);
  for (const Table& table : state.tables) {
    if (table.schema.keyspace == main_keyspace && table.creation_sequence < backup.start_sequence) {
      const TableSchema& restored = topology->find_table(keyspace.name, table.schema.name)->schema;
      check_table(state, table, restored, backup.start_sequence, "backup",
                  read_snapshot_time(state, backup.id));
    }
  }
  if (state.marker_table) {
    check_restored_batches_atomic(state,
                                  topology->find_table(keyspace.name, state.marker_table->name)->schema);
  }
  state.count("backups.restored");
}

}  // namespace tabletdb::simulator
