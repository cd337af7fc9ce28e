// The merge of two sibling replicas. One manifest edit gives all their files to one new group, which also
// takes over their memtables, so nothing is written and no work is left for later.
#include "storage/tablet/shard_engine.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

namespace {

Result<> check_siblings(const ReplicaDescriptor& lower, const ReplicaDescriptor& upper) {
  const TabletRange parent = lower.range.get_parent();
  if (lower.table != upper.table || lower.range != parent.get_child(0) ||
      upper.range != parent.get_child(1)) {
    return make_error(
        ErrorCode::invalid_argument,
        "tablet {} of table {} and tablet {} of table {} are not the lower and the upper half of "
        "one tablet",
        lower.range, lower.table, upper.range, upper.table);
  }
  return {};
}

// A half's fence, history_start_time and discarded records can change while the manifest edit is in flight.
void inherit_fences(ReplicaDescriptor& merged, const ReplicaDescriptor& lower,
                    const ReplicaDescriptor& upper) {
  merged.fence = std::max(lower.fence, upper.fence);
  merged.replay.max_unlisted_position =
      std::max(lower.replay.max_unlisted_position, upper.replay.max_unlisted_position);
  merged.history_start_time = std::max(lower.history_start_time, upper.history_start_time);
  merged.replay.discarded_positions.clear();
  std::ranges::set_union(lower.replay.discarded_positions, upper.replay.discarded_positions,
                         std::back_inserter(merged.replay.discarded_positions));
}

}  // namespace

bool TabletReplica::is_merging() const { return !groups_.empty() && get_main_group().is_merging; }

void TabletReplica::set_merging(bool is_merging) {
  for (GroupContents& group : get_groups()) {
    group.is_merging = is_merging;
  }
  for (const auto& group : groups_) {
    shard_.flusher.update_group(group);
  }
  schedule_compactions();
}

Task<Result<std::shared_ptr<TabletReplica>>> TabletReplica::merge(TabletReplica& upper,
                                                                  std::uint64_t record_version) {
  CO_RETURN_IF_ERROR(check_siblings(descriptor_, upper.descriptor_));
  CO_ASSIGN_OR_RETURN(const auto lower_lock, co_await descriptor_lock_.acquire());
  CO_ASSIGN_OR_RETURN(const auto upper_lock, co_await upper.descriptor_lock_.acquire());
  CO_RETURN_IF_ERROR(check_open());
  CO_RETURN_IF_ERROR(upper.check_open());
  set_merging(true);
  upper.set_merging(true);
  auto merged = co_await commit_merge(upper, record_version);
  set_merging(false);
  upper.set_merging(false);
  co_return merged;
}

Task<Result<std::shared_ptr<TabletReplica>>> TabletReplica::commit_merge(TabletReplica& upper,
                                                                         std::uint64_t record_version) {
  const auto has_pending_edit = [](const GroupContents& group) { return group.pending_edit_count > 0; };
  if (std::ranges::any_of(get_groups(), has_pending_edit) ||
      std::ranges::any_of(upper.get_groups(), has_pending_edit)) {
    shard_.runtime.sync_points.mark("storage.merge.waits_for_edit");
    CO_RETURN_IF_ERROR(co_await shard_.manifest.commit({}));
  }
  co_await shard_.runtime.sync_points.reach("storage.merge.before_commit", shard_.tasks.get_stop_token());
  // From here on only the close of the shard can close a half.
  CO_RETURN_IF_ERROR(check_open());

  ReplicaDescriptor descriptor{descriptor_.table, descriptor_.incarnation, descriptor_.range.get_parent(),
                               record_version};
  inherit_fences(descriptor, descriptor_, upper.descriptor_);
  descriptor.has_compaction_request =
      descriptor_.has_compaction_request || upper.descriptor_.has_compaction_request;
  const LogPosition next_position = shard_.log.get_next_position();
  descriptor.replay.routes.push_back({{descriptor.incarnation, upper.descriptor_.range}, next_position});
  ManifestEdit edit{.groups = {{{descriptor.incarnation, descriptor.range}, next_position}}};
  add_to_merge_edit(edit, descriptor.replay.routes);
  upper.add_to_merge_edit(edit, descriptor.replay.routes);
  edit.groups.front().purge_history.emplace(get_purge_history()).merge(upper.get_purge_history());
  edit.stored_replicas = {descriptor};
  CO_RETURN_IF_ERROR(shard_.replicas.check_disjoint(descriptor, std::array{this, &upper}));

  const LogPosition flushed_position = edit.groups.front().flushed_position;
  std::shared_ptr<TabletReplica> merged;
  CO_RETURN_IF_ERROR(co_await shard_.manifest.commit(std::move(edit), [&] {
    if (is_open()) {
      merged = replace_by_merged(upper, std::move(descriptor), flushed_position);
    }
  }));
  if (!merged) {
    co_return make_error(ErrorCode::closed, "the storage is closed");
  }
  co_return merged;
}

void TabletReplica::add_to_merge_edit(ManifestEdit& edit, std::vector<LogRoute>& routes) const {
  GroupEdit& merged_group = edit.groups.front();
  for (const GroupContents& group : get_groups()) {
    edit.removed_keys.push_back(group.key);
    merged_group.added_files.append_range(group.list_files());
    if (!group.children.empty()) {
      continue;
    }
    const LogPosition position =
        group.memtables.get_replay_position(shard_.pending_writes.get_min_pending_position(group.key));
    merged_group.flushed_position = std::min(merged_group.flushed_position, position);
    // Since this object exists, its records have been logged with its own incarnation.
    if (descriptor_.replay.routes.empty() ||
        position >= std::max(creation_position_, shard_.log.get_open_position())) {
      routes.push_back({group.key, position});
    } else {
      shard_.runtime.sync_points.mark("storage.merge.inherited_routes");
      routes.append_range(descriptor_.replay.clip_routes(group.key.range, position));
    }
  }
}

std::shared_ptr<TabletReplica> TabletReplica::replace_by_merged(TabletReplica& upper,
                                                                ReplicaDescriptor descriptor,
                                                                LogPosition flushed_position) {
  inherit_fences(descriptor, descriptor_, upper.descriptor_);
  const auto group = std::make_shared<CompactionGroup>(RangeKey{descriptor.incarnation, descriptor.range},
                                                       MemtableList(descriptor.range, flushed_position));
  const GroupHolder holder = *group->try_enter();
  CompactionPolicy& policy = holder->policy;
  policy = get_main_group().policy;
  policy.purge_horizon = std::min(policy.purge_horizon, upper.get_main_group().policy.purge_horizon);
  policy.repaired_version = std::min(policy.repaired_version, upper.get_main_group().policy.repaired_version);
  policy.is_paused |= upper.get_main_group().policy.is_paused;
  policy.fence = descriptor.fence;
  shard_.pending_writes.reassign_writes(upper.get_key(), descriptor.incarnation);
  transfer_groups(*holder);
  upper.transfer_groups(*holder);

  const auto merged = std::make_shared<TabletReplica>(shard_, descriptor, group);
  std::ignore = shard_.replicas.insert(merged);
  shard_.flusher.update_group(holder);
  merged->schedule_compactions();
  return merged;
}

// Cancelled flushes and compactions are not waited for: they can publish nothing.
void TabletReplica::transfer_groups(GroupContents& merged) {
  if (is_splitting()) {
    shard_.runtime.sync_points.mark("storage.merge.revoked_split");
  }
  merged.compaction.requested_major_count += is_major_compaction_pending() ? 1 : 0;
  merged.purge_history.merge(get_purge_history());
  close_groups();
  for (GroupContents& group : get_groups()) {
    merged.memtables.take_from(group.memtables);
    std::ranges::move(std::exchange(group.files, {}), std::back_inserter(merged.files));
  }
  state_ = State::replaced;
  groups_.clear();
  shard_.replicas.erase(*this);
}

}  // namespace tabletdb::storage
