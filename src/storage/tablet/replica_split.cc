#include "storage/tablet/replica_split.h"

#include "storage/tablet/shard_engine.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

namespace {

constexpr std::array<std::size_t, 2> sides = {0, 1};

ReplicaDescriptor describe_child(ReplicaDescriptor parent, std::size_t side, std::uint64_t record_version) {
  parent.range = parent.range.get_child(side);
  parent.replay.routes = parent.replay.clip_routes(parent.range);
  parent.record_version = record_version;
  return parent;
}

void replace_by_children(TabletReplica& replica, std::uint64_t record_version) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  state.phase = ReplicaPhase::replaced;
  shard.replicas.erase(replica);
  for (const std::size_t side : sides) {
    const std::shared_ptr<CompactionGroup>& group = state.groups[side + 1].get_group();
    state.groups[side + 1]->parent.reset();
    std::ignore = shard.replicas.insert(std::make_shared<TabletReplica>(
        shard, describe_child(state.descriptor, side, record_version), group));
  }
  for (GroupContents& group : state.get_groups()) {
    group.flush.changed.notify_all();
  }
  state.groups.clear();
}

}  // namespace

Task<Result<>> begin_split(TabletReplica& replica) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  const auto self = replica.shared_from_this();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await state.descriptor_lock.acquire());
  CO_ASSIGN_OR_RETURN(const auto operation, state.begin_operation());
  CO_ASSIGN_OR_RETURN(const auto shard_operation, shard.begin_operation());
  if (state.is_splitting()) {
    co_return {};
  }
  if (state.descriptor.range.depth >= TabletRange::max_depth) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} has the maximum depth",
                         state.descriptor.range);
  }
  ManifestEdit edit{.groups = {{state.get_key().get_child(0)}, {state.get_key().get_child(1)}}};
  CO_RETURN_IF_ERROR(co_await shard.manifest.commit(std::move(edit), [&] {
    // A leaving replica gains no groups; its removal drops the children from the manifest.
    if (state.is_open()) {
      add_child_groups(replica);
    }
  }));
  co_return state.check_open();
}

void add_child_groups(TabletReplica& replica) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  GroupContents& parent = state.get_main_group();
  for (const std::size_t side : sides) {
    const auto child = std::make_shared<CompactionGroup>(state.get_key().get_child(side),
                                                         parent.memtables.create_child(side));
    GroupContents& contents = *state.groups.emplace_back(*child->try_enter());
    contents.parent = state.groups.front().get_group();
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
  for (const auto& group : state.groups) {
    shard.flusher.update_group(group);
  }
  replica.get_compactions().schedule_groups();
}

Task<Result<>> finish_split(TabletReplica& replica, std::uint64_t record_version) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await state.descriptor_lock.acquire());
  CO_RETURN_IF_ERROR(co_await shard.manifest.discard_failed_edits());
  CO_ASSIGN_OR_RETURN(const auto operation, state.begin_operation());
  if (!state.is_split_ready()) {
    co_return make_error(ErrorCode::invalid_argument, "tablet {} is not ready to split",
                         state.descriptor.range);
  }
  ManifestEdit edit{.removed_keys = {state.get_key()}};
  for (const std::size_t side : sides) {
    edit.stored_replicas.push_back(describe_child(state.descriptor, side, record_version));
    GroupContents& child = *state.groups[side + 1];
    child.purge_history.merge(state.get_main_group().purge_history, child.key.range);
    edit.groups.push_back({.key = child.key,
                           .flushed_position = state.get_main_group().memtables.get_flushed_position(),
                           .purge_history = child.purge_history});
  }
  // Cancelled work of the parent is not waited for: it can publish nothing.
  state.groups.front().get_group()->begin_close();
  CO_RETURN_IF_ERROR(co_await shard.manifest.commit(std::move(edit), [&] {
    if (state.is_open()) {
      replace_by_children(replica, record_version);
    }
  }));
  co_return state.phase == ReplicaPhase::replaced ? Result<>() : state.check_open();
}

}  // namespace tabletdb::storage
