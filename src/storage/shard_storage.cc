#include "storage/shard_storage.h"

#include "storage/files/file_registry.h"
#include "storage/tablet/replica_creation.h"
#include "storage/tablet/replica_merge.h"
#include "storage/tablet/replica_removal.h"
#include "storage/tablet/replica_split.h"
#include "storage/tablet/shard_engine.h"

namespace tabletdb::storage {

namespace {

constexpr std::uint64_t min_disk_share_bytes = 4 * mebibyte;
constexpr std::uint64_t min_memory_bytes = mebibyte;
// A log segment has at most 64 MiB, and an entry more than 16 bytes.
constexpr int entry_index_bits = 22;
constexpr Duration group_check_interval = 500ms;

// The manifest does not say why a file with a durable pin left the live set. Its replica is gone unless one
// of the same table covers it.
void restore_dropped_states(const ManifestState& state, const std::map<FileId, FilePin>& files) {
  std::set<std::pair<TableId, TabletRange>> tablets;
  for (const auto& [key, descriptor] : state.replicas) {
    tablets.emplace(descriptor.table, descriptor.range);
  }
  for (const auto& [key, pin] : state.durable_pins) {
    const bool has_replica =
        std::ranges::any_of(std::views::iota(0, TabletRange::max_depth + 1), [&](int depth) {
          return tablets.contains({pin.table, TabletRange::from_token(pin.file.first_token, depth)});
        });
    files.at(pin.file.id).set_dropped_state(has_replica ? FileState::compacted : FileState::cleaned_up);
  }
}

std::vector<std::shared_ptr<CompactionGroup>> list_open_groups(const ShardEngine& shard) {
  std::vector<std::shared_ptr<CompactionGroup>> groups;
  for (const auto& replica : shard.replicas.list_open()) {
    groups.append_range(std::views::transform(replica->get_state().groups, &GroupHolder::get_group));
  }
  return groups;
}

Task<> check_groups_periodically(ShardEngine& shard) {
  while (co_await sleep_for(group_check_interval, shard.tasks.get_stop_token())) {
    co_await shard.compactions.check_groups(list_open_groups(shard));
    for (const auto& replica : shard.replicas.list_open()) {
      replica->get_compactions().update_stored_request();
    }
  }
}

}  // namespace

ShardStorage::ShardStorage(std::unique_ptr<ShardEngine> shard) : shard_(std::move(shard)) {}

ShardStorage::~ShardStorage() = default;

Task<Result<std::unique_ptr<ShardStorage>>> ShardStorage::open(Runtime& runtime, DiskBudget& budget,
                                                               StorageOptions options) {
  CO_ASSIGN_OR_RETURN(auto storage, co_await load(runtime, budget, std::move(options)));
  if (Result<> result = co_await storage->make_writable(); !result) {
    co_await storage->close();
    co_return std::unexpected(std::move(result).error());
  }
  co_return storage;
}

Task<Result<std::unique_ptr<ShardStorage>>> ShardStorage::load(Runtime& runtime, DiskBudget& budget,
                                                               StorageOptions options) {
  if (options.shard_count == 0 || budget.get_capacity_bytes() / options.shard_count < min_disk_share_bytes ||
      options.memory_bytes < min_memory_bytes || options.max_open_file_count == 0) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "each shard needs {} bytes of disk, {} bytes of memory and one open file, but {} shards "
        "share a disk of {} bytes, memory_bytes is {} and max_open_file_count is {}",
        min_disk_share_bytes, min_memory_bytes, options.shard_count, budget.get_capacity_bytes(),
        options.memory_bytes, options.max_open_file_count);
  }
  std::unique_ptr<ShardStorage> storage(
      new ShardStorage(std::make_unique<ShardEngine>(runtime, budget, std::move(options))));
  if (Result<> result = co_await storage->recover(); !result) {
    co_await storage->close();
    co_return std::unexpected(std::move(result).error());
  }
  co_return storage;
}

Task<Result<>> ShardStorage::recover() {
  ShardEngine& shard = *shard_;
  CO_ASSIGN_OR_RETURN(const bool has_manifest, co_await shard.manifest.load(shard.options.directory));
  CO_ASSIGN_OR_RETURN(const auto files, co_await shard.registry.load(has_manifest));
  const ManifestState& state = shard.manifest.get_state();
  restore_dropped_states(state, files);
  for (const auto& [key, descriptor] : state.replicas) {
    const auto replica = std::make_shared<TabletReplica>(shard, descriptor);
    CO_RETURN_IF_ERROR(shard.replicas.insert(replica));
    recover_replica(*replica, files);
  }
  CO_RETURN_IF_ERROR(co_await shard.log.load(shard.options.directory + "/log",
                                             std::bind_front(&WritePath::replay, &shard.writes)));
  if (shard.options.accepts_damage) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(shard.manifest.check_damage());
  if (!has_manifest && (shard.options.must_exist || shard.log.get_durable_position() != LogPosition())) {
    co_return make_error(ErrorCode::corruption, "{} has no manifest", shard.options.directory);
  }
  co_return shard.log.check_damage(has_manifest);
}

Task<Result<>> ShardStorage::make_writable() {
  ShardEngine& shard = *shard_;
  CO_RETURN_IF_ERROR(co_await shard.runtime.file_system.create_directories(shard.options.directory));
  CO_RETURN_IF_ERROR(co_await shard.manifest.make_writable());
  CO_RETURN_IF_ERROR(co_await shard.registry.get_unlisted_files().remove_files());
  CO_RETURN_IF_ERROR(co_await shard.log.make_writable());
  // The first commit writes a checkpoint, so that no SSTable ever exists without a manifest.
  CO_RETURN_IF_ERROR(co_await shard.manifest.commit({}));
  shard.registry.enable_deletion();
  CO_RETURN_IF_ERROR(co_await shard.received_files.recover(shard.options.directory + "/data"));
  shard.flusher.start();
  shard.compactions.start();
  shard.tasks.spawn(check_groups_periodically(shard), SchedulingClass::compaction);
  if (shard.options.scrub_period > Duration()) {
    shard.tasks.spawn(shard.scrubber.run(shard.options.scrub_period, shard.tasks.get_stop_token()),
                      SchedulingClass::backup);
  }
  co_return {};
}

Task<> ShardStorage::close() {
  shard_->operations.begin_close();
  shard_->tasks.begin_close();
  for (const auto& replica : shard_->replicas.list_all()) {
    replica->get_removal().begin_close();
  }
  co_await shard_->operations.close();
  co_await shard_->tasks.close();
  co_await shard_->registry.close();
  shard_->received_files.close();
  co_await shard_->log.close();
  co_await shard_->manifest.close();
  for (const auto& replica : shard_->replicas.list_all()) {
    replica->get_removal().release_contents();
  }
}

std::shared_ptr<TabletReplica> ShardStorage::find_replica(IncarnationId incarnation, Token token) const {
  TabletReplica* replica = shard_->replicas.find(incarnation, token);
  return replica != nullptr ? replica->shared_from_this() : nullptr;
}

std::vector<std::shared_ptr<TabletReplica>> ShardStorage::list_replicas() const {
  return shard_->replicas.list_open();
}

Task<Result<std::shared_ptr<TabletReplica>>> ShardStorage::create_replica(ReplicaDescriptor descriptor) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_->begin_operation());
  if (!descriptor.range.is_valid()) {
    co_return make_error(ErrorCode::invalid_argument, "{} is not a valid tablet range", descriptor.range);
  }
  descriptor.replay = {};
  const auto replica = std::make_shared<TabletReplica>(*shard_, descriptor);
  CO_RETURN_IF_ERROR(shard_->replicas.insert(replica));
  if (Result<> result = co_await store_new_replica(*replica); !result) {
    shard_->replicas.erase(*replica);
    co_return std::unexpected(std::move(result).error());
  }
  co_return replica;
}

Task<Result<RemovalReport>> ShardStorage::remove_replica(std::shared_ptr<TabletReplica> replica) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_->begin_operation());
  shard_->budget.record_recovery_progress(shard_->runtime.executor.get_time());
  co_return co_await replica->get_removal().remove();
}

Task<Result<>> ShardStorage::finish_split(std::shared_ptr<TabletReplica> replica,
                                          std::uint64_t record_version) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_->begin_operation());
  co_return co_await storage::finish_split(*replica, record_version);
}

Task<Result<std::shared_ptr<TabletReplica>>> ShardStorage::merge_replicas(
    std::shared_ptr<TabletReplica> lower, std::shared_ptr<TabletReplica> upper,
    std::uint64_t record_version) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard_->begin_operation());
  co_return co_await merge_siblings(*lower, *upper, record_version);
}

Task<Result<std::vector<Result<LoggedWrite>>>> ShardStorage::log_writes(std::span<const WriteInput> inputs,
                                                                        TimePoint deadline) {
  return shard_->writes.log_writes(inputs, deadline);
}

bool ShardStorage::expects_space() const {
  return shard_->budget.expects_space(shard_->runtime.executor.get_time());
}

std::uint64_t ShardStorage::get_max_write_bytes() const { return shard_->log.get_max_payload_bytes(); }

Task<Result<std::unique_ptr<StagedFile>>> ShardStorage::stage_file(FileInfo info, SpacePriority priority) {
  return StagedFile::create(*shard_, info, {.priority = priority});
}

Task<Result<std::unique_ptr<StagedFile>>> ShardStorage::stage_link(FileInfo info, std::string path) {
  return StagedFile::create(*shard_, info, {.link_target = std::move(path)});
}

ReceivedFiles& ShardStorage::get_received_files() { return shard_->received_files; }

DurablePosition ShardStorage::get_durable_position() const {
  const LogPosition position = shard_->log.get_durable_position();
  return {(position.segment_sequence << entry_index_bits) + position.entry_index,
          shard_->manifest.get_edit_count()};
}

Condition& ShardStorage::get_corruption_condition() {
  return shard_->registry.get_damage_monitor().get_damage_condition();
}

FileRegistry& ShardStorage::get_file_registry() { return shard_->registry; }

DurablePins& ShardStorage::get_durable_pins() { return shard_->registry.get_durable_pins(); }

DiskHealth& ShardStorage::get_disk_health() { return shard_->health; }

DiskBudget& ShardStorage::get_budget() { return shard_->budget; }

std::uint64_t ShardStorage::get_memory_limit_bytes() const { return shard_->options.memory_bytes; }

StorageStatistics ShardStorage::get_statistics() const {
  StorageStatistics statistics = shard_->statistics;
  statistics.log_bytes = shard_->log.get_size_bytes() + shard_->manifest.get_size_bytes();
  if (shard_->runtime.version_gate.is_active(4)) {
    statistics.scrubbed_bytes = shard_->scrubber.get_scrubbed_bytes();
  }
  return statistics;
}

PartitionReadStatistics ShardStorage::get_partition_read_statistics() const {
  return shard_->reader.get_statistics();
}

Task<ReclaimableSpace> ShardStorage::estimate_reclaimable_space() const {
  ReclaimableSpace space;
  for (const auto& group : list_open_groups(*shard_)) {
    if (const std::optional<GroupHolder> holder = group->try_enter()) {
      add_reclaimable_space(*shard_, **holder, shard_->compactions.is_paused(), space);
    }
    co_await maybe_yield();
  }
  co_return space;
}

TaskGroup& ShardStorage::get_tasks() { return shard_->tasks; }

void ShardStorage::set_compaction_rate(std::uint64_t bytes_per_second) {
  shard_->compactions.set_rate(bytes_per_second);
}

void ShardStorage::delay_rewrites(const TabletReplica& replica, Duration duration) {
  for (const GroupHolder& group : replica.get_state().groups) {
    for (const CompactionKind kind :
         {CompactionKind::split, CompactionKind::major, CompactionKind::regular}) {
      shard_->compactions.delay(group, kind, duration);
    }
  }
}

void ShardStorage::set_compaction_paused(bool is_paused) { shard_->compactions.set_paused(is_paused); }

}  // namespace tabletdb::storage
