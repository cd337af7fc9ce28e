#include "tests/backup/backup_cluster.h"

#include "runtime/path.h"

namespace tabletdb::backup {

RowMap generate_rows(std::int64_t first_key, std::int64_t key_count, std::size_t value_bytes,
                     std::int64_t position) {
  Random random((first_key * 1'000'003) + position);
  RowMap rows;
  for (std::int64_t key = first_key; key < first_key + key_count; ++key) {
    Bytes& value = rows[{key, position}];
    while (value.size() < value_bytes) {
      ByteWriter(value).write_little_endian(random());
    }
  }
  return rows;
}

TableOptions make_unsplit_options() { return {.target_tablet_bytes = gibibyte}; }

Partition make_partition_deletion(std::int64_t key, WallTime time) {
  return {.key = test::make_partition_key(key),
          .deletion = {time.time_since_epoch().count(), std::chrono::floor<std::chrono::seconds>(time)}};
}

BackupId BackupCluster::start_backup(const std::string& location) {
  return require(call_operator(StartBackupRequest{.location = location})).id;
}

BackupId BackupCluster::start_restore(const std::string& target_keyspace) {
  return require(call_operator(
                     StartRestoreRequest{.location = test_location, .target_keyspace = target_keyspace}))
      .id;
}

BackupId BackupCluster::start_deletion(BackupId backup, bool is_forced) {
  return require(call_operator(StartDeletionRequest{test_location, backup, is_forced})).id;
}

JobStatus BackupCluster::verify_backup(BackupId backup) {
  return run_until_finished(require(call_operator(StartVerificationRequest{test_location, backup})).id);
}

std::vector<BackupId> BackupCluster::list_backups(StoredBackupState state) {
  std::vector<BackupId> ids;
  for (const StoredBackup& backup : require(call_operator(ListBackupsRequest{test_location})).backups) {
    if (backup.state == state) {
      ids.push_back(backup.id);
    }
  }
  return ids;
}

std::vector<std::string> BackupCluster::list_stored_files() {
  return get_store_disk().list_files(test_location + "/files");
}

std::vector<std::string> BackupCluster::list_stored_objects() {
  std::vector<std::string> paths = get_store_disk().list_files(test_location);
  std::string version_path;
  for (const std::string& path : paths) {
    version_path = path.ends_with(".version") ? std::max(version_path, path) : version_path;
  }
  std::erase_if(paths, [](const std::string& path) { return path.starts_with(test_location + "/catalog"); });
  if (!version_path.empty()) {
    const Bytes contents = require(get_store_disk().get_file_contents(version_path));
    const auto catalog = require(decode_stored<BackupCatalog>(contents.substr(sizeof(std::uint64_t))));
    for (const auto& [id, entry] : catalog.backups) {
      if (!entry.is_complete() || !entry.jobs.empty()) {
        paths.push_back(fmt::format("the catalog entry of backup {} with {} jobs", id, entry.jobs.size()));
      }
    }
  }
  return paths;
}

JobStatus BackupCluster::get_job(BackupId id) {
  JobList jobs = require(call_operator(ListJobsRequest{}));
  jobs.backups.append_range(jobs.restores);
  jobs.backups.append_range(jobs.verifications);
  jobs.backups.append_range(jobs.deletions);
  const auto job = std::ranges::find(jobs.backups, id, &JobStatus::id);
  if (job == jobs.backups.end()) {
    test::abort_test(make_error(ErrorCode::not_found, "job {} is not listed", id).error());
  }
  return *job;
}

JobStatus BackupCluster::run_until_job(BackupId id, const std::function<bool(const JobStatus&)>& is_satisfied,
                                       Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  JobStatus job = get_job(id);
  for (; !is_satisfied(job); job = get_job(id)) {
    if (get_time() > deadline) {
      test::abort_test(make_error(ErrorCode::timeout, "job {} stays in state {} at {} of {} bytes: {}", id,
                                  std::to_underlying(job.state), job.transferred_bytes, job.total_bytes,
                                  job.message)
                           .error());
    }
    get_simulation().run_for(50ms);
  }
  return job;
}

void BackupCluster::run_until(const std::function<bool()>& is_satisfied, std::string_view description,
                              Duration timeout) {
  if (!get_simulation().run_until(is_satisfied, timeout)) {
    test::abort_test(make_error(ErrorCode::timeout, "timed out waiting until {}", description).error());
  }
}

JobStatus BackupCluster::run_until_transferring(BackupId id) {
  return run_until_job(id, [](const JobStatus& job) { return job.state != JobState::preparing; });
}

JobStatus BackupCluster::run_until_finished(BackupId id) {
  return run_until_job(id, &JobStatus::is_finished);
}

JobStatus BackupCluster::expect_complete(BackupId id) {
  const JobStatus job = run_until_finished(id);
  EXPECT_EQ(job.state, JobState::complete) << job.message;
  EXPECT_EQ(job.transferred_bytes, job.total_bytes);
  for (int second = 0; second < 10 && !list_pins().empty(); ++second) {
    get_simulation().run_for(1s);
  }
  EXPECT_EQ(list_pins().size(), 0);
  return job;
}

RowMap BackupCluster::restore_rows(const std::string& table_name) {
  expect_complete(start_restore());
  return read_table("restored", table_name);
}

RowMap BackupCluster::read_table(const std::string& keyspace, const std::string& table_name) {
  const topology::TablePointer table = run([&](server::Shard& shard) -> Task<topology::TablePointer> {
    require(co_await shard.catalog->refresh({}));
    co_return shard.view.get_snapshot()->find_table(keyspace, table_name);
  });
  EXPECT_NE(table, nullptr) << keyspace << "." << table_name;
  return table ? read_all_rows(table->schema) : RowMap();
}

void BackupCluster::set_upload_rate(std::uint64_t bytes_per_second) {
  update_cluster([&](topology::ClusterRecord& cluster) {
    cluster.background_work.upload_bytes_per_second = bytes_per_second;
  });
}

simulation::SimulatedDisk& BackupCluster::get_store_disk() {
  return get_simulation().get_disk(std::string(backup_disk_name));
}

void BackupCluster::set_store_down(bool is_down) {
  get_store_disk().set_fault_hook([is_down](std::string_view, const std::string& path) {
    return is_down ? make_error(ErrorCode::io, "injected outage at {}", path) : Result<>();
  });
}

void BackupCluster::copy_store_from(BackupCluster& other) {
  FileSystem& file_system = get_process(0).mount_disk(get_store_disk());
  run_on_shard(get_shard(0), [&](server::Shard&) -> Task<> {
    for (const std::string& path : other.get_store_disk().list_files(test_location)) {
      require(co_await file_system.create_directories(split_path(path).directory));
      Bytes contents = require(other.get_store_disk().get_file_contents(path));
      require(co_await write_file_atomically(file_system, path, std::move(contents)));
    }
  });
}

std::string BackupCluster::get_object_path(FileId file, Generation generation) {
  return test_location + "/" + get_file_key(file, generation);
}

std::set<std::string> BackupCluster::list_newest_object_paths() {
  const BackupManifest manifest = read_newest_manifest();
  std::set<std::string> paths;
  for (const Capture& capture :
       manifest.tables | std::views::transform(&TableBackup::captures) | std::views::join) {
    const GenerationMap generations = capture.files.decode_generations();
    for (const storage::FileInfo& file : capture.files.decode_files()) {
      paths.insert(get_object_path(file.id, find_generation(generations, file.id)));
    }
  }
  return paths;
}

std::vector<storage::FileInfo> BackupCluster::list_newest_files() {
  const BackupManifest manifest = read_newest_manifest();
  std::set<FileId> ids;
  std::vector<storage::FileInfo> files;
  for (const Capture& capture :
       manifest.tables | std::views::transform(&TableBackup::captures) | std::views::join) {
    std::ranges::copy_if(capture.files.decode_files(), std::back_inserter(files),
                         [&](const storage::FileInfo& file) { return ids.insert(file.id).second; });
  }
  return files;
}

BackupManifest BackupCluster::read_newest_manifest(std::optional<BackupId> running_backup) {
  const std::size_t node_index = get_node_index(list_serving_shards().front()->rpc->get_local_address().node);
  WriterIdentity writer;
  DirectoryStore store(get_process(node_index).mount_disk(get_store_disk()), test_location, writer);
  return run_on_shard(get_shard(node_index), [&](server::Shard&) -> Task<BackupManifest> {
    if (running_backup) {
      const BackupCatalog catalog = require(co_await read_catalog(store, {}));
      co_return require(
          co_await read_manifest(store, catalog.backups.at(*running_backup).manifest_key, nullptr, {}));
    }
    const std::string key = require(co_await find_manifest_key(store, std::nullopt, {}));
    co_return require(co_await read_manifest(store, key, nullptr, {}));
  });
}

std::vector<server::Shard*> BackupCluster::list_serving_shards() {
  std::vector<server::Shard*> shards;
  for (std::size_t node_index = 0; node_index < get_node_count(); ++node_index) {
    const std::size_t shard_count =
        is_serving(node_index) ? get_process(node_index).get_runtimes().size() : 0;
    for (std::size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
      shards.push_back(&get_shard(node_index, shard_index));
    }
  }
  return shards;
}

std::vector<storage::DurablePin> BackupCluster::list_pins() {
  std::vector<storage::DurablePin> pins;
  for (server::Shard* shard : list_serving_shards()) {
    pins.append_range(shard->storage->get_durable_pins().list_pins());
  }
  return pins;
}

std::vector<std::shared_ptr<storage::TabletReplica>> BackupCluster::list_replicas(TableId table) {
  std::vector<std::shared_ptr<storage::TabletReplica>> replicas;
  for (server::Shard* shard : list_serving_shards()) {
    replicas.append_range(shard->storage->list_replicas());
  }
  std::erase_if(replicas, [&](const auto& replica) { return replica->get_descriptor().table != table; });
  return replicas;
}

std::string BackupCluster::find_file_path(std::size_t node_index, FileId file) {
  for (const std::string& path : get_disk(node_index).list_files(std::string(data_directory))) {
    if (path.contains(file.to_string())) {
      return path;
    }
  }
  return "";
}

std::size_t BackupCluster::count_hits(const std::string& sync_point) {
  std::size_t hit_count = 0;
  for (server::Shard* shard : list_serving_shards()) {
    hit_count += shard->runtime.sync_points.get_hit_count(sync_point);
  }
  return hit_count;
}

void BackupCluster::hold_everywhere(const std::string& sync_point) {
  for (server::Shard* shard : list_serving_shards()) {
    shard->runtime.sync_points.hold(sync_point);
  }
}

void BackupCluster::release_everywhere(const std::string& sync_point) {
  for (server::Shard* shard : list_serving_shards()) {
    shard->runtime.sync_points.release(sync_point);
  }
}

std::size_t BackupCluster::run_until_held(const std::string& sync_point) {
  const std::vector<server::Shard*> shards = list_serving_shards();
  const auto has_held_task = [&](server::Shard* shard) {
    return shard->runtime.sync_points.get_held_count(sync_point) > 0;
  };
  run_until([&] { return std::ranges::any_of(shards, has_held_task); }, "a task is held at " + sync_point);
  return get_node_index((*std::ranges::find_if(shards, has_held_task))->rpc->get_local_address().node);
}

void BackupCluster::release_pins(server::Shard& shard) {
  for (const storage::DurablePin& pin : shard.storage->get_durable_pins().list_pins()) {
    require(run_on_shard(shard, [&](server::Shard&) {
      return shard.storage->get_durable_pins().release_pins(pin.owner, {pin.file.id});
    }));
  }
}

void BackupCluster::release_all_pins() {
  for (server::Shard* shard : list_serving_shards()) {
    release_pins(*shard);
  }
}

void BackupCluster::write_logged_batch(const TableSchema& schema, const RowMap& rows,
                                       std::optional<std::size_t> node_index) {
  std::vector<coordinator::Mutation> mutations;
  for (const auto& [key, value] : rows) {
    mutations.push_back({&schema, test::make_row_write(schema, key.first, key.second, value,
                                                       get_wall_time().time_since_epoch().count())});
  }
  const auto write_batch = [&](server::Shard& shard) {
    return shard.coordinator->get_batch_coordinator().write_logged(*shard.catalog, mutations,
                                                                   Consistency::quorum, get_time() + 5s);
  };
  const auto result = node_index ? run_on_shard(get_shard(*node_index), write_batch) : run(write_batch);
  EXPECT_TRUE(result.has_value()) << result.error().error.message;
}

void BackupCluster::flush_all_replicas() {
  for (server::Shard* serving_shard : list_serving_shards()) {
    run_on_shard(*serving_shard, [](server::Shard& shard) -> Task<> {
      for (const auto& replica : shard.storage->list_replicas()) {
        require(co_await replica->flush({}));
      }
    });
  }
}

void BackupCluster::compact_replica(const topology::TabletRecord& tablet, std::size_t slot) {
  const topology::ReplicaLocation& location = tablet.replicas[slot];
  const auto replica =
      get_shard(location).storage->find_replica(location.incarnation, tablet.range.get_first_token());
  replica->get_compactions().request_major();
  run_until([&] { return !replica->get_compactions().is_major_pending(); },
            "the major compaction has finished");
}

void BackupCluster::write_to_slots(TableId table, const Partition& partition,
                                   const std::vector<std::size_t>& slots) {
  run([&](server::Shard& shard) -> Task<> {
    const auto topology = shard.view.get_snapshot();
    const topology::TabletPointer tablet = topology->find_tablet(table, partition.key.token);
    for (const std::size_t slot : slots) {
      const messages::WriteRequest request{.table = table,
                                           .target = {tablet->replicas[slot].incarnation, tablet->version},
                                           .token = partition.key.token,
                                           .partition = encode(partition)};
      const auto response = require(co_await shard.rpc->call(*topology->find_address(tablet->replicas[slot]),
                                                             messages::make_single_write_batch(request)));
      EXPECT_TRUE(response.unapplied_writes.empty());
    }
  });
}

void BackupCluster::write_to_majorities(const TableSchema& schema, const RowMap& rows) {
  for (const auto& [key, value] : rows) {
    const auto slot = static_cast<std::size_t>(key.first % 3);
    write_to_slots(schema.id, test::make_row_write(schema, key.first, key.second, value, 1),
                   {slot, (slot + 1) % 3});
  }
}

WallTime BackupCluster::get_wall_time() {
  return list_serving_shards().front()->runtime.executor.get_wall_time();
}

TimePoint BackupCluster::get_time() { return get_simulation().get_executor().get_time(); }

}  // namespace tabletdb::backup
