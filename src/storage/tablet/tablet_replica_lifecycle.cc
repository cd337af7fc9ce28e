// The operations that change a replica's groups: creation, recovery, split and removal.
#include "storage/backoff.h"
#include "storage/tablet/shard_engine.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

namespace {

constexpr std::array<std::size_t, 2> sides = {0, 1};
// After this time, work that ignores its cancellation no longer keeps the shared commit log from being
// reused.
constexpr Duration drain_timeout = 1s;

ReplicaDescriptor describe_child(ReplicaDescriptor parent, std::size_t side, std::uint64_t record_version) {
  parent.range = parent.range.get_child(side);
  parent.replay.routes = parent.replay.clip_routes(parent.range);
  parent.record_version = record_version;
  return parent;
}

}  // namespace

TabletReplica::TabletReplica(ShardEngine& shard, const ReplicaDescriptor& descriptor,
                             const std::shared_ptr<CompactionGroup>& group)
    : shard_(shard), descriptor_(descriptor), creation_position_(shard.log.get_next_position()) {
  if (group) {
    groups_.push_back(*group->try_enter());
    state_ = State::open;
  }
}

Task<Result<>> TabletReplica::create() {
  // Records of an earlier replica with the same key are never replayed.
  const LogPosition position = shard_.log.get_next_position();
  ManifestEdit edit{.stored_replicas = {descriptor_}, .groups = {{get_key(), position}}};
  co_return co_await shard_.manifest.commit(std::move(edit), [&] {
    if (state_ == State::creating) {
      groups_.push_back(
          *std::make_shared<CompactionGroup>(get_key(), MemtableList(descriptor_.range, position))
               ->try_enter());
      get_main_group().policy.fence = descriptor_.fence;
      state_ = State::open;
    }
  });
}

void TabletReplica::recover(const std::map<FileId, FilePin>& files) {
  const std::map<RangeKey, GroupRecord>& records = shard_.manifest.get_state().groups;
  groups_.push_back(*std::make_shared<CompactionGroup>(
                         get_key(), MemtableList(descriptor_.range, records.at(get_key()).flushed_position))
                         ->try_enter());
  get_main_group().policy.fence = descriptor_.fence;
  state_ = State::open;
  if (records.contains(get_key().get_child(0))) {
    add_child_groups();
  }
  for (GroupContents& group : get_groups()) {
    const GroupRecord& record = records.at(group.key);
    group.compaction.requested_major_count =
        descriptor_.has_compaction_request && group.children.empty() ? 1 : 0;
    group.purge_history = record.purge_history.value_or(PurgeHistory());
    group.memtables.complete_flush({}, record.flushed_position);
    for (const auto& [id, info] : record.files) {
      group.files.push_back(files.at(id).clone(FileHolder::live_set));
    }
  }
}

bool TabletReplica::is_splitting() const { return groups_.size() > 1; }

bool TabletReplica::is_split_ready() const {
  return is_open() && is_splitting() && get_main_group().files.empty() &&
         get_main_group().pending_edit_count == 0 && !shard_.manifest.has_failed_edits();
}

Task<Result<>> TabletReplica::begin_split() {
  const auto self = shared_from_this();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await descriptor_lock_.acquire());
  CO_ASSIGN_OR_RETURN(const auto operation, begin_operation());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard_.begin_operation());
  if (is_splitting()) {
    co_return {};
  }
  if (descriptor_.range.depth >= TabletRange::max_depth) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} has the maximum depth", descriptor_.range);
  }
  ManifestEdit edit{.groups = {{get_key().get_child(0)}, {get_key().get_child(1)}}};
  CO_RETURN_IF_ERROR(co_await shard_.manifest.commit(std::move(edit), [this] {
    // A leaving replica gains no groups; its removal drops the children from the manifest.
    if (is_open()) {
      add_child_groups();
    }
  }));
  co_return check_open();
}

void TabletReplica::add_child_groups() {
  GroupContents& parent = get_main_group();
  for (const std::size_t side : sides) {
    const auto child =
        std::make_shared<CompactionGroup>(get_key().get_child(side), parent.memtables.create_child(side));
    GroupContents& contents = *groups_.emplace_back(*child->try_enter());
    contents.parent = groups_.front().get_group();
    contents.policy = parent.policy;
    contents.purge_history.merge(parent.purge_history, contents.key.range);
    contents.compaction.requested_major_count = parent.compaction.is_major_pending() ? 1 : 0;
    parent.children.push_back(child);
  }
  parent.memtables.clear();
  parent.flush.attempts.clear();
  parent.flush.changed.notify_all();
  parent.compaction.cancel_jobs();
  parent.compaction.requested_major_count = 0;
  for (const auto& group : groups_) {
    shard_.flusher.update_group(group);
  }
  schedule_compactions();
}

Task<Result<>> TabletReplica::finish_split(std::uint64_t record_version) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await descriptor_lock_.acquire());
  CO_RETURN_IF_ERROR(co_await shard_.manifest.discard_failed_edits());
  CO_ASSIGN_OR_RETURN(const auto operation, begin_operation());
  if (!is_split_ready()) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} is not ready to split", descriptor_.range);
  }
  ManifestEdit edit{.removed_keys = {get_key()}};
  for (const std::size_t side : sides) {
    edit.stored_replicas.push_back(describe_child(descriptor_, side, record_version));
    GroupContents& child = *groups_[side + 1];
    child.purge_history.merge(get_main_group().purge_history, child.key.range);
    edit.groups.push_back({.key = child.key,
                           .flushed_position = get_main_group().memtables.get_flushed_position(),
                           .purge_history = child.purge_history});
  }
  // Cancelled work of the parent is not waited for: it can publish nothing.
  groups_.front().get_group()->begin_close();
  CO_RETURN_IF_ERROR(co_await shard_.manifest.commit(std::move(edit), [&] {
    if (is_open()) {
      replace_by_children(record_version);
    }
  }));
  co_return state_ == State::replaced ? Result<>() : check_open();
}

void TabletReplica::replace_by_children(std::uint64_t record_version) {
  state_ = State::replaced;
  shard_.replicas.erase(*this);
  for (const std::size_t side : sides) {
    const std::shared_ptr<CompactionGroup>& group = groups_[side + 1].get_group();
    groups_[side + 1]->parent.reset();
    std::ignore = shard_.replicas.insert(
        std::make_shared<TabletReplica>(shard_, describe_child(descriptor_, side, record_version), group));
  }
  for (GroupContents& group : get_groups()) {
    group.flush.changed.notify_all();
  }
  groups_.clear();
}

void TabletReplica::begin_close() {
  if (state_ != State::open && state_ != State::creating) {
    return;
  }
  state_ = State::leaving;
  close_groups();
  shard_.pending_writes.revoke_writes(get_key());
}

void TabletReplica::close_groups() {
  for (const auto& group : groups_) {
    group.get_group()->begin_close();
    shard_.flusher.remove_group(*group);
    group->flush.changed.notify_all();
  }
}

void TabletReplica::release_contents() {
  for (GroupContents& group : get_groups()) {
    group.memtables.clear();
    for (const FilePin& file : group.files) {
      file.set_dropped_state(FileState::cleaned_up);
    }
    group.files.clear();
  }
  groups_.clear();
}

Task<Result<RemovalReport>> TabletReplica::remove() {
  // A merge holds the lock until its outcome is known. If the shard closes meanwhile, it may never be.
  while (is_merging()) {
    CO_RETURN_IF_ERROR(co_await descriptor_lock_.acquire());
    CO_RETURN_IF_ERROR(shard_.begin_operation());
  }
  if (state_ == State::replaced) {
    co_return std::unexpected(check_open().error());
  }
  if (is_open()) {
    shard_.runtime.sync_points.mark("storage.remove.begin");
  }
  begin_close();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await removal_lock_.acquire());
  RemovalReport report;
  if (state_ == State::removed) {
    co_return report;
  }
  report.drain_duration = co_await drain_groups();
  if (Result<> result = co_await commit_removal(); !result) {
    if (!std::exchange(is_retrying_removal_, true)) {
      shard_.tasks.spawn([self = shared_from_this()] { return self->retry_removal(); });
    }
    co_return std::unexpected(std::move(result).error());
  }
  for (const GroupContents& group : get_groups()) {
    report.files.append_range(group.list_files());
  }
  release_contents();
  state_ = State::removed;
  shard_.replicas.erase(*this);
  co_await shard_.registry.wait_for_deletions();
  co_return report;
}

Task<Duration> TabletReplica::drain_groups() {
  const TimePoint start_time = shard_.runtime.executor.get_time();
  TaskGroup watchdog(co_await get_task_context());
  watchdog.spawn([&]() -> Task<> {
    if (co_await sleep_for(drain_timeout, watchdog.get_stop_token())) {
      // This is safe before the drain, because no edit for a closing group is submitted.
      shard_.runtime.sync_points.mark("storage.remove.drain_timeout");
      std::ignore = co_await commit_removal();
    }
  });
  for (GroupHolder& group : groups_) {
    co_await group.drain_other_holders();
  }
  const Duration drain_duration = shard_.runtime.executor.get_time() - start_time;
  co_await operations_.wait_until_drained();
  co_await watchdog.close();
  co_return drain_duration;
}

Task<Result<>> TabletReplica::commit_removal() {
  if (is_removal_durable_) {
    co_return {};
  }
  // A split whose edit was in flight may have stored the children.
  ManifestEdit edit{.removed_keys = {get_key(), get_key().get_child(0), get_key().get_child(1)}};
  co_return co_await shard_.manifest.commit(std::move(edit), [this] {
    is_removal_durable_ = true;
    for (GroupContents& group : get_groups()) {
      group.memtables.clear();
    }
  });
}

Task<> TabletReplica::retry_removal() {
  for (std::size_t failure_count = 1; state_ == State::leaving; ++failure_count) {
    if (!co_await sleep_for(get_backoff_delay(failure_count), shard_.tasks.get_stop_token())) {
      co_return;
    }
    std::ignore = co_await remove();
  }
}

}  // namespace tabletdb::storage
