#include "storage/tablet/tablet_replica.h"

#include "model/dropped_columns.h"
#include "model/omitted_values.h"
#include "storage/read/file_merge.h"
#include "storage/read/result_builder.h"
#include "storage/table/index_node.h"
#include "storage/tablet/replica_removal.h"
#include "storage/tablet/replica_split.h"
#include "storage/tablet/shard_engine.h"

namespace tabletdb::storage {

namespace {

// Far longer than a log sync, so that a fence refuses only writes that their caller is holding.
constexpr Duration fence_drain_timeout = 100ms;
// Each outlier costs a comparison two more pages.
constexpr std::size_t max_replica_outlier_count = 256;

}  // namespace

TabletReplica::TabletReplica(ShardEngine& shard, const ReplicaDescriptor& descriptor,
                             const std::shared_ptr<CompactionGroup>& group)
    : shard_(shard),
      state_(std::make_unique<ReplicaState>(shard, descriptor, shard.log.get_next_position())),
      removal_(std::make_unique<ReplicaRemoval>(shard, *this, *state_)) {
  if (group) {
    state_->groups.push_back(*group->try_enter());
    state_->phase = ReplicaPhase::open;
  }
}

TabletReplica::~TabletReplica() = default;

const ReplicaDescriptor& TabletReplica::get_descriptor() const { return state_->descriptor; }

bool TabletReplica::is_open() const { return state_->is_open(); }

Result<> TabletReplica::check_open() const { return state_->check_open(); }

bool TabletReplica::is_corrupt() const { return state_->is_corrupt(); }

Task<Result<>> TabletReplica::begin_split() { return storage::begin_split(*this); }

bool TabletReplica::is_splitting() const { return state_->is_splitting(); }

bool TabletReplica::is_split_ready() const { return state_->is_split_ready(); }

std::vector<FileInfo> TabletReplica::list_files() const {
  std::vector<FileInfo> files;
  for (const GroupContents& group : state_->get_groups()) {
    files.append_range(group.list_files());
  }
  return files;
}

std::uint64_t TabletReplica::get_live_bytes() const {
  std::uint64_t live_bytes = 0;
  for (const GroupContents& group : state_->get_groups()) {
    live_bytes += group.memtables.estimate_disk_bytes() + group.files.get_size_bytes();
  }
  return live_bytes;
}

std::uint64_t TabletReplica::get_file_set_hash() const {
  std::uint64_t hash = 0;
  for (const GroupContents& group : state_->get_groups()) {
    hash += group.files.get_hash();
  }
  return hash;
}

std::size_t TabletReplica::get_file_count() const {
  std::size_t file_count = 0;
  for (const GroupContents& group : state_->get_groups()) {
    file_count += group.files.size();
  }
  return file_count;
}

ReplicaActivity TabletReplica::get_activity() const {
  ReplicaActivity activity;
  for (const GroupContents& group : state_->get_groups()) {
    activity.is_flushing |= group.flush.running_count > 0;
    activity.is_split_compacting |= group.compaction.running_counts[CompactionKind::split] > 0;
    activity.is_major_compacting |= group.compaction.running_counts[CompactionKind::major] > 0;
    activity.has_durable_pins |= std::ranges::any_of(
        group.files, [](const FilePin& file) { return file.is_held_by(FileHolder::durable_pin); });
    activity.started_flush_count += group.flush.started_count;
  }
  return activity;
}

Result<> TabletReplica::apply(LoggedWrite write) {
  PendingWrite& pending = write.get_pending_write();
  RETURN_IF_ERROR(state_->check_open());
  if (!pending.is_linked()) {
    return make_error(ErrorCode::closed, "the replica was fenced after the write was logged");
  }
  if (!pending.is_for(state_->get_key())) {
    return make_error(ErrorCode::invalid_argument,
                      "the write for token {} of incarnation {} is not for tablet {} of incarnation {}",
                      pending.partition.token, pending.incarnation, state_->descriptor.range,
                      state_->descriptor.incarnation);
  }
  shard_.writes.apply(pending, *state_->try_enter_write_group(pending.partition.token));
  return {};
}

Task<Result<ReadResult>> TabletReplica::read(const ReadCommand& command) {
  CO_ASSIGN_OR_RETURN(PackedResult result, co_await read_packed(command));
  co_return unpack_result(std::move(result));
}

std::vector<SourceFile> TabletReplica::pin_read_files(TokenInterval tokens, Timestamp min_timestamp,
                                                      const TimestampLimit& limit,
                                                      const Bytes* partition_key) const {
  std::vector<const FilePin*> candidates;
  std::vector<FileId> ids;
  candidates.reserve(get_file_count());
  ids.reserve(get_file_count());
  for (const GroupContents& group : state_->get_groups()) {
    for (const FilePin& file : group.files) {
      if (const FileInfo& info = file.get_info(); overlaps(info, tokens.first, tokens.last) &&
                                                  info.max_timestamp >= min_timestamp &&
                                                  !limit.excludes(info)) {
        candidates.push_back(&file);
        ids.push_back(info.id);
      }
    }
  }
  const std::vector<bool> is_needed = partition_key != nullptr && !ids.empty()
                                          ? shard_.reader.check_filters(ids, {tokens.first, *partition_key})
                                          : std::vector(ids.size(), true);
  std::vector<SourceFile> files;
  for (const auto [index, file] : std::views::enumerate(candidates)) {
    if (is_needed[index]) {
      files.emplace_back(file->get_info(), create_byte_source(file->clone(FileHolder::reader)));
    }
  }
  return files;
}

Result<ReadSnapshot> TabletReplica::take_read_snapshot(const PartitionKey& key) const {
  RETURN_IF_ERROR(state_->check_open());
  ReadSnapshot snapshot{.key = key,
                        .files = pin_read_files({key.token, key.token}, no_timestamp, {}, &key.bytes)};
  for (const GroupContents& group : state_->get_groups()) {
    group.memtables.add_to_snapshot(snapshot);
  }
  return snapshot;
}

Result<ScanSources> TabletReplica::open_scan_sources(const ReadCommand& command) const {
  RETURN_IF_ERROR(state_->check_open());
  ScanSources sources{.files = pin_read_files({command.first_token, command.last_token}, no_timestamp, {}),
                      .cache = shard_.reader.get_cache()};
  for (const GroupContents& group : state_->get_groups()) {
    group.memtables.add_streams(command, sources.memtable_streams);
  }
  return sources;
}

Task<Result<PackedResult>> TabletReplica::read_packed(const ReadCommand& command, TimestampLimit limit,
                                                      TimePoint deadline, const ReadSnapshot* snapshot) {
  CO_RETURN_IF_ERROR(state_->check_open());
  CO_ASSIGN_OR_RETURN(const auto operation, shard_.begin_operation());
  const Token start_token = command.get_start_token();
  const Token last_token = std::min(command.last_token, state_->descriptor.range.get_last_token());
  if (!state_->descriptor.range.contains(start_token)) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} does not cover the read's start token {}",
                         state_->descriptor.range, start_token);
  }
  // The read copies what it needs in this step and holds no group, so it delays no removal or split.
  std::vector<std::unique_ptr<PartitionStream>> sources;
  const std::vector<ColumnId> dropped_column_ids = state_->get_main_group().policy.dropped_column_ids;
  std::vector<SourceFile> files;
  if (snapshot != nullptr) {
    for (const ReadSnapshot::UnflushedPart& part : snapshot->unflushed_parts) {
      sources.push_back(part.memtable->create_stream(command, part.snapshot));
    }
    std::ranges::copy_if(snapshot->files, std::back_inserter(files), [&](const SourceFile& file) {
      return file.info.max_timestamp >= command.min_timestamp;
    });
  } else {
    for (const GroupContents& group : state_->get_groups()) {
      group.memtables.add_streams(command, sources, limit);
    }
    files = pin_read_files({start_token, last_token}, command.min_timestamp, limit,
                           command.partition_key ? &*command.partition_key : nullptr);
  }
  if (command.partition_key) {
    co_await prefetch_roots(shard_.reader, files, deadline);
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
  return get_unrepaired_timestamps(tokens, repaired_version).get_min();
}

MinTimestamps TabletReplica::get_unrepaired_timestamps(TokenInterval tokens,
                                                       std::uint64_t repaired_version) const {
  MinTimestamps timestamps;
  bool has_repaired_data = false;
  for (const GroupContents& group : state_->get_groups()) {
    group.memtables.add_min_timestamps(tokens, max_replica_outlier_count, timestamps);
    for (const FilePin& pin : group.files) {
      if (const FileInfo& file = pin.get_info(); overlaps(file, tokens.first, tokens.last)) {
        file.add_unrepaired_timestamps(repaired_version, tokens, max_replica_outlier_count, timestamps);
        has_repaired_data |= file.unrepaired_timestamps ||
                             file.get_min_unrepaired_timestamp(repaired_version) > file.min_timestamp;
      }
    }
  }
  timestamps.remove_recent_outliers(shard_.runtime.cluster_clock.get_lower_bound_seconds());
  if (!has_repaired_data || repaired_version == 0) {
    timestamps.lower_common(timestamps.get_min());
  }
  return timestamps;
}

Timestamp TabletReplica::get_min_timestamp_since(WallTime time) const {
  Timestamp timestamp = max_timestamp;
  for (const GroupContents& group : state_->get_groups()) {
    timestamp = std::min(timestamp, group.memtables.get_min_timestamp());
    for (const FilePin& file : group.files) {
      timestamp = std::min(timestamp, file.get_info().get_min_timestamp_since(time));
    }
  }
  return timestamp;
}

template <typename Predicate>
Task<Result<>> TabletReplica::flush_groups(Predicate needs_flush, bool is_running_flush_enough,
                                           std::stop_token stop) {
  const auto self = shared_from_this();
  while (true) {
    CO_RETURN_IF_ERROR(state_->check_open());
    CO_RETURN_IF_ERROR(check_stop(stop));
    std::optional<GroupHolder> awaited_group;  // Closing it ends the wait.
    for (const auto& group : state_->groups) {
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
  CO_RETURN_IF_ERROR(state_->check_open());
  const auto needs_flush = [end_position = shard_.log.get_next_position()](const MemtableList& memtables) {
    return memtables.get_first_position().value_or(end_position) < end_position;
  };
  co_return co_await flush_groups(needs_flush, true, stop);
}

Task<Result<>> TabletReplica::raise_fence(std::uint64_t fence) {
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(state_->check_open());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  state_->descriptor.fence = std::max(state_->descriptor.fence, fence);
  for (GroupContents& group : state_->get_groups()) {
    group.policy.fence = state_->descriptor.fence;
  }
  co_await shard_.pending_writes.drain_writes(state_->get_key(),
                                              shard_.runtime.executor.get_time() + fence_drain_timeout);

  // Only a flush moves the start of replay past an unapplied record that the descriptor does not list.
  const auto needs_flush =
      [end_position = shard_.pending_writes.get_min_pending_position(state_->get_key()),
       unlisted_position = state_->descriptor.replay.max_unlisted_position](const MemtableList& memtables) {
        return memtables.has_replayable_records() && memtables.get_flushed_position() < end_position &&
               memtables.get_flushed_position() <= unlisted_position;
      };
  CO_RETURN_IF_ERROR(co_await flush_groups(needs_flush, false, {}));

  co_return co_await state_->store_descriptor();
}

Task<Result<>> TabletReplica::set_history_start_time(WallTime time) {
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(state_->check_open());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  state_->descriptor.history_start_time = time;
  co_return co_await state_->store_descriptor();
}

}  // namespace tabletdb::storage
