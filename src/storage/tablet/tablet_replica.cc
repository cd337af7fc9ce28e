// The data operations of a replica. tablet_replica_lifecycle.cc has those that change its groups.
#include "storage/tablet/tablet_replica.h"

#include "model/dropped_columns.h"
#include "model/omitted_values.h"
#include "model/timestamp_range.h"
#include "storage/compaction/purge_rules.h"
#include "storage/read/file_merge.h"
#include "storage/read/result_builder.h"
#include "storage/tablet/shard_engine.h"

namespace tabletdb::storage {

namespace {

// Far longer than a log sync, so that a fence refuses only writes that their caller is holding.
constexpr Duration fence_drain_timeout = 100ms;
constexpr Duration compaction_request_timeout = 30s;

}  // namespace

GroupContents& TabletReplica::get_main_group() const { return *groups_.front(); }

Result<> TabletReplica::check_open() const {
  if (!is_open()) {
    return make_error(ErrorCode::closed, "tablet {} of incarnation {} has been removed, split or merged",
                      descriptor_.range, descriptor_.incarnation);
  }
  return {};
}

Result<Gate::Holder> TabletReplica::begin_operation() {
  RETURN_IF_ERROR(check_open());
  return *operations_.try_enter();
}

std::optional<GroupHolder> TabletReplica::try_enter_write_group(Token token) const {
  if (!is_open()) {
    return std::nullopt;
  }
  const bool is_in_upper_half = !descriptor_.range.get_child(0).contains(token);
  return groups_[is_splitting() ? 1 + static_cast<std::size_t>(is_in_upper_half) : 0]
      .get_group()
      ->try_enter();
}

std::uint64_t TabletReplica::get_live_bytes() const {
  std::uint64_t live_bytes = 0;
  for (const GroupContents& group : get_groups()) {
    live_bytes += group.memtables.estimate_disk_bytes();
    for (const FilePin& file : group.files) {
      live_bytes += round_up_to_blocks(file.get_info().size_bytes);
    }
  }
  return live_bytes;
}

std::size_t TabletReplica::get_file_count() const {
  std::size_t file_count = 0;
  for (const GroupContents& group : get_groups()) {
    file_count += group.files.size();
  }
  return file_count;
}

ReplicaActivity TabletReplica::get_activity() const {
  ReplicaActivity activity;
  for (const GroupContents& group : get_groups()) {
    activity.is_flushing |= group.flush.running_count > 0;
    activity.is_split_compacting |= group.compaction.running_counts[CompactionKind::split] > 0;
    activity.is_major_compacting |= group.compaction.running_counts[CompactionKind::major] > 0;
    activity.has_durable_pins |= std::ranges::any_of(
        group.files, [](const FilePin& file) { return file.is_held_by(FileHolder::durable_pin); });
    activity.started_flush_count += group.flush.started_count;
  }
  return activity;
}

bool TabletReplica::is_corrupt() const {
  return shard_.registry.get_damage_monitor().has_damaged_files() &&
         std::ranges::any_of(get_groups(), &GroupContents::has_damaged_file);
}

Task<Result<>> TabletReplica::verify_files(std::stop_token stop) {
  const auto self = shared_from_this();
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  CO_ASSIGN_OR_RETURN(ReplicaSnapshot snapshot, take_snapshot(FileHolder::reader));
  snapshot.unflushed.reset();
  Result<> result;
  for (; !snapshot.files.empty(); snapshot.files.pop_back()) {
    CO_RETURN_IF_ERROR(check_open());
    if (Result<> verified = co_await snapshot.files.back().verify(stop); result) {
      result = std::move(verified);
    }
  }
  co_return result;
}

Result<> TabletReplica::apply(LoggedWrite write) {
  PendingWrite& pending = write.get_pending_write();
  RETURN_IF_ERROR(check_open());
  if (!pending.is_linked()) {
    return make_error(ErrorCode::closed, "the replica was fenced after the write was logged");
  }
  if (!pending.is_for(get_key())) {
    return make_error(ErrorCode::invalid_argument,
                      "the write for token {} of incarnation {} is not for tablet {} of incarnation {}",
                      pending.partition.token, pending.incarnation, descriptor_.range,
                      descriptor_.incarnation);
  }
  shard_.writes.apply(pending, *try_enter_write_group(pending.partition.token));
  return {};
}

void TabletReplica::discard_record(const Partition& partition, LogPosition position) {
  (*try_enter_write_group(partition.key.token))
      ->memtables.add_replayable_record(position, get_timestamp_range(partition).min);
  LogPosition min_flushed_position = position;
  for (const GroupContents& group : get_groups()) {
    min_flushed_position = std::min(min_flushed_position, group.memtables.get_flushed_position());
  }
  descriptor_.replay.discard_record(position, min_flushed_position);
}

Task<Result<ReadResult>> TabletReplica::read(const ReadCommand& command) {
  CO_ASSIGN_OR_RETURN(PackedResult result, co_await read_packed(command));
  co_return unpack_result(std::move(result));
}

std::vector<SourceFile> TabletReplica::pin_read_files(TokenInterval tokens, Timestamp min_timestamp,
                                                      const TimestampLimit& limit) const {
  std::vector<SourceFile> files;
  files.reserve(get_file_count());
  for (const GroupContents& group : get_groups()) {
    for (const FilePin& file : group.files) {
      if (overlaps(file.get_info(), tokens.first, tokens.last) &&
          file.get_info().max_timestamp >= min_timestamp && !limit.excludes(file.get_info())) {
        files.emplace_back(file.get_info(), create_byte_source(file.clone(FileHolder::reader)));
      }
    }
  }
  return files;
}

Result<ReadSnapshot> TabletReplica::take_read_snapshot(const PartitionKey& key) const {
  RETURN_IF_ERROR(check_open());
  ReadSnapshot snapshot{.key = key, .files = pin_read_files({key.token, key.token}, no_timestamp, {})};
  for (const GroupContents& group : get_groups()) {
    group.memtables.add_to_snapshot(snapshot);
  }
  return snapshot;
}

Task<Result<PackedResult>> TabletReplica::read_packed(const ReadCommand& command, TimestampLimit limit,
                                                      TimePoint deadline, const ReadSnapshot* snapshot) {
  CO_RETURN_IF_ERROR(check_open());
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  const Token start_token = command.get_start_token();
  const Token last_token = std::min(command.last_token, descriptor_.range.get_last_token());
  if (!descriptor_.range.contains(start_token)) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} does not cover the read's start token {}",
                         descriptor_.range, start_token);
  }
  // The read copies what it needs in this step and holds no group, so it delays no removal or split.
  std::vector<std::unique_ptr<PartitionStream>> sources;
  const std::vector<ColumnId> dropped_column_ids = get_main_group().policy.dropped_column_ids;
  std::vector<SourceFile> files;
  if (snapshot != nullptr) {
    for (const ReadSnapshot::UnflushedPart& part : snapshot->unflushed_parts) {
      sources.push_back(part.memtable->create_stream(command, part.snapshot));
    }
    std::ranges::copy_if(snapshot->files, std::back_inserter(files), [&](const SourceFile& file) {
      return file.info.max_timestamp >= command.min_timestamp;
    });
  } else {
    for (const GroupContents& group : get_groups()) {
      group.memtables.add_streams(command, sources, limit);
    }
    files = pin_read_files({start_token, last_token}, command.min_timestamp, limit);
  }
  const auto stream = merge_files(shard_.reader, std::move(files), command, std::move(sources), deadline);
  std::function<void(Partition&)> filter;
  if (!dropped_column_ids.empty() || !command.omitted_column_ids.empty()) {
    filter = [&](Partition& partition) {
      // Otherwise read repair would copy these cells back to the replicas that have compacted them.
      remove_dropped_cells(partition, dropped_column_ids);
      omit_column_values(partition, command.omitted_column_ids);
    };
  }
  const auto check_deadline = [&clock = shard_.runtime.executor, deadline]() -> Result<> {
    if (clock.get_time() > deadline) {
      return make_error(ErrorCode::timeout, "the read did not end before its deadline");
    }
    return {};
  };
  CO_ASSIGN_OR_RETURN(PackedResult result,
                      co_await collect_packed_result(*stream, command, std::move(filter), check_deadline));
  if (!result.stopped_at && last_token < command.last_token) {
    result.stopped_at = ReadPosition{last_token};
  }
  co_return result;
}

Timestamp TabletReplica::get_min_unrepaired_timestamp(TokenInterval tokens,
                                                      std::uint64_t repaired_version) const {
  Timestamp timestamp = max_timestamp;
  for (const GroupContents& group : get_groups()) {
    timestamp = std::min(timestamp, group.memtables.get_min_timestamp());
    for (const FilePin& file : group.files) {
      if (overlaps(file.get_info(), tokens.first, tokens.last)) {
        timestamp = std::min(timestamp, file.get_info().get_min_unrepaired_timestamp(repaired_version));
      }
    }
  }
  return timestamp;
}

void TabletReplica::set_repaired_version(std::uint64_t repaired_version) {
  for (GroupContents& group : get_groups()) {
    group.policy.repaired_version = repaired_version;
  }
}

template <typename Predicate>
Task<Result<>> TabletReplica::flush_groups(Predicate needs_flush, bool is_running_flush_enough,
                                           std::stop_token stop) {
  const auto self = shared_from_this();
  while (true) {
    CO_RETURN_IF_ERROR(check_open());
    CO_RETURN_IF_ERROR(check_stop(stop));
    std::optional<GroupHolder> awaited_group;  // Closing it ends the wait.
    for (const auto& group : groups_) {
      const std::optional<GroupHolder> holder = group.get_group()->try_enter();
      if (!holder || !needs_flush((*holder)->memtables)) {
        continue;
      }
      awaited_group = group.get_group()->try_enter();
      if (!is_running_flush_enough || (*holder)->flush.attempts.empty() ||
          (*holder)->memtables.has_unsealed_writes()) {
        shard_.flusher.request_flush(*holder);
      }
    }
    if (!awaited_group) {
      co_return {};
    }
    FlushState& state = (*awaited_group)->flush;
    const std::size_t failure_count = state.failure_count;
    co_await state.changed.wait(stop);
    if (state.failure_count > failure_count) {
      co_return std::unexpected(state.last_error);
    }
  }
}

Task<Result<>> TabletReplica::flush(std::stop_token stop) {
  CO_RETURN_IF_ERROR(check_open());
  const auto needs_flush = [end_position = shard_.log.get_next_position()](const MemtableList& memtables) {
    return memtables.get_first_position().value_or(end_position) < end_position;
  };
  co_return co_await flush_groups(needs_flush, true, stop);
}

Result<ReplicaSnapshot> TabletReplica::take_snapshot(FileHolder holder, TokenInterval tokens) {
  RETURN_IF_ERROR(check_open());
  ReadCommand command{.first_token = std::max(tokens.first, descriptor_.range.get_first_token()),
                      .last_token = std::min(tokens.last, descriptor_.range.get_last_token())};
  // The receiver may log each chunk as one write.
  command.byte_limit = std::min(64 * kibibyte, shard_.log.get_max_payload_bytes() / 16);
  ReplicaSnapshot snapshot{.purge_history = get_purge_history()};
  std::vector<std::unique_ptr<PartitionStream>> sources;
  for (const GroupContents& group : get_groups()) {
    group.memtables.add_streams(command, sources);
    for (const FilePin& file : group.files) {
      if (!overlaps(file.get_info(), tokens.first, tokens.last)) {
        continue;
      }
      if (file.is_damaged() || !is_behind_horizon(file.get_info(), group.policy.lifetime_horizon)) {
        snapshot.files.push_back(file.clone(holder));
      } else {
        snapshot.purge_history.add_mark(create_purge_mark(file.get_info()));
      }
    }
  }
  for (const FilePin& file : std::views::join(pending_files_)) {
    if (holder == FileHolder::stream && overlaps(file.get_info(), tokens.first, tokens.last) &&
        !std::ranges::contains(snapshot.files, file.get_info(), &FilePin::get_info)) {
      snapshot.files.push_back(file.clone(holder));
    }
  }
  snapshot.unflushed = merge_streams_detecting_overwrites(std::move(sources));
  return snapshot;
}

std::shared_ptr<void> TabletReplica::register_pending_files(const std::vector<FilePin>& files) {
  const auto entry = pending_files_.emplace(pending_files_.end());
  for (const FilePin& file : files) {
    entry->push_back(file.clone(FileHolder::stream));
  }
  return {this, [entry](TabletReplica* replica) { replica->pending_files_.erase(entry); }};
}

std::vector<FileInfo> TabletReplica::list_copyable_files(WallSeconds purge_horizon) const {
  if (is_corrupt()) {
    return {};
  }
  std::vector<FileInfo> files;
  Timestamp max_purgeable_timestamp = no_timestamp;
  for (const GroupContents& group : get_groups()) {
    files.append_range(group.list_files());
    max_purgeable_timestamp =
        std::max(max_purgeable_timestamp, group.memtables.get_max_purgeable_timestamp(purge_horizon));
  }
  for (const FileInfo& file : files) {
    if (file.min_expiry_time < purge_horizon) {
      max_purgeable_timestamp = std::max(max_purgeable_timestamp, file.max_timestamp);
    }
  }
  std::erase_if(files, [&](const FileInfo& file) { return file.min_timestamp <= max_purgeable_timestamp; });
  return files;
}

Result<ReplicaSnapshot> TabletReplica::take_intact_snapshot(TokenInterval tokens, WallSeconds purge_horizon) {
  ASSIGN_OR_RETURN(ReplicaSnapshot snapshot, take_snapshot(FileHolder::stream, tokens));
  snapshot.damage.purge_horizon = purge_horizon;
  for (const FilePin& file : snapshot.files | std::views::filter(&FilePin::is_damaged)) {
    snapshot.damage.files.push_back(file.get_info());
  }
  std::erase_if(snapshot.files, [](const FilePin& file) { return file.is_damaged(); });
  std::vector<std::unique_ptr<PartitionStream>> streams;
  streams.push_back(std::move(snapshot.unflushed));
  snapshot.unflushed = merge_intact_streams(std::move(streams), snapshot.damage);
  return snapshot;
}

void TabletReplica::remove_expired_files(ReplicaSnapshot& snapshot) const {
  for (const GroupContents& group : get_groups()) {
    // The view of a parent does not have the data of its children.
    if (group.children.empty()) {
      const std::vector<FileInfo> files =
          pick_expired_files(create_purge_view(shard_, group), group.list_files());
      for (const FileInfo& file : files) {
        snapshot.purge_history.add_mark(create_purge_mark(file));
      }
      const std::set<FileId> ids = collect_ids(files);
      std::erase_if(snapshot.files, [&](const FilePin& file) { return ids.contains(file.get_info().id); });
    }
  }
}

Task<Result<>> TabletReplica::raise_fence(std::uint64_t fence) {
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(check_open());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  descriptor_.fence = std::max(descriptor_.fence, fence);
  for (GroupContents& group : get_groups()) {
    group.policy.fence = descriptor_.fence;
  }
  co_await shard_.pending_writes.drain_writes(get_key(),
                                              shard_.runtime.executor.get_time() + fence_drain_timeout);

  // Only a flush moves the start of replay past an unapplied record that the descriptor does not list.
  const auto needs_flush = [end_position = shard_.pending_writes.get_min_pending_position(get_key()),
                            unlisted_position =
                                descriptor_.replay.max_unlisted_position](const MemtableList& memtables) {
    return memtables.has_replayable_records() && memtables.get_flushed_position() < end_position &&
           memtables.get_flushed_position() <= unlisted_position;
  };
  CO_RETURN_IF_ERROR(co_await flush_groups(needs_flush, false, {}));

  co_return co_await store_descriptor();
}

Task<Result<>> TabletReplica::set_history_start_time(WallTime time) {
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(check_open());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  descriptor_.history_start_time = time;
  co_return co_await store_descriptor();
}

Task<Result<>> TabletReplica::store_descriptor() {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await descriptor_lock_.acquire());
  CO_ASSIGN_OR_RETURN(const auto operation, begin_operation());
  ManifestEdit edit{.stored_replicas = {descriptor_}};
  co_return co_await shard_.manifest.commit(std::move(edit));
}

void TabletReplica::schedule_compactions() {
  for (const auto& group : groups_) {
    shard_.compactions.schedule(group.get_group());
  }
}

void TabletReplica::set_compaction_paused(bool is_paused) {
  for (GroupContents& group : get_groups()) {
    if (std::exchange(group.policy.is_paused, is_paused) == is_paused) {
      return;
    }
    group.compaction.cancel_jobs();
  }
  schedule_compactions();
}

void TabletReplica::set_compaction_options(const CompactionOptions& options) {
  for (GroupContents& group : get_groups()) {
    if (std::exchange(group.policy.options, options) == options) {
      return;
    }
  }
  schedule_compactions();
}

void TabletReplica::set_dropped_columns(const std::vector<ColumnId>& column_ids) {
  for (GroupContents& group : get_groups()) {
    group.policy.dropped_column_ids = column_ids;
  }
}

void TabletReplica::set_purge_horizon(WallSeconds purge_horizon) {
  for (GroupContents& group : get_groups()) {
    const WallSeconds previous_horizon = std::exchange(group.policy.purge_horizon, purge_horizon);
    if (purge_horizon == previous_horizon) {
      return;
    }
    if (purge_horizon < previous_horizon) {
      group.compaction.cancel_jobs();
    }
    group.compaction.purge_attempt_count = 0;
  }
  schedule_compactions();
}

void TabletReplica::set_lifetime_horizon(const LifetimeHorizon& horizon) {
  for (GroupContents& group : get_groups()) {
    if (std::exchange(group.policy.lifetime_horizon, horizon) == horizon) {
      return;
    }
  }
  schedule_compactions();
}

void TabletReplica::request_major_compaction() {
  for (GroupContents& group : get_groups()) {
    group.compaction.requested_major_count += group.children.empty() ? 1 : 0;
    group.compaction.major_error.reset();
  }
  schedule_compactions();
}

Task<Result<>> TabletReplica::store_compaction_request() {
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(check_open());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  descriptor_.has_compaction_request = is_major_compaction_pending();
  is_compaction_request_unsaved_ = false;
  const Result<> result = co_await store_descriptor();
  is_compaction_request_unsaved_ |= !result && descriptor_.has_compaction_request;
  co_return result;
}

Task<Result<>> TabletReplica::wait_for_stored_compaction_request(std::stop_token stop) {
  const auto self = shared_from_this();
  const TimePoint deadline = shard_.runtime.executor.get_deadline(compaction_request_timeout);
  while (true) {
    const Result<> result = co_await store_compaction_request();
    if (result || result.error().code != ErrorCode::disk_full) {
      co_return result;
    }
    if (!is_major_compaction_pending()) {
      co_return {};
    }
    if (shard_.runtime.executor.get_time() >= deadline) {
      co_return make_error(ErrorCode::disk_full,
                           "the compaction has started, but a restart would forget it: {}", result.error());
    }
    co_await sleep_for(1s, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
}

void TabletReplica::update_stored_compaction_request() {
  if (is_compaction_request_unsaved_ ||
      (descriptor_.has_compaction_request && !is_major_compaction_pending())) {
    // After a failure to remove the request, a restart repeats the compaction.
    shard_.tasks.spawn(
        [self = shared_from_this()]() -> Task<> { std::ignore = co_await self->store_compaction_request(); });
  }
}

bool TabletReplica::is_major_compaction_pending() const {
  return std::ranges::any_of(get_groups(),
                             [](const GroupContents& group) { return group.compaction.is_major_pending(); });
}

}  // namespace tabletdb::storage
