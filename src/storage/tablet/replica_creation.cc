#include "storage/tablet/replica_creation.h"

#include "storage/tablet/replica_split.h"
#include "storage/tablet/shard_engine.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

Task<Result<>> store_new_replica(TabletReplica& replica) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  // Records of an earlier replica with the same key are never replayed.
  const LogPosition position = shard.log.get_next_position();
  ManifestEdit edit{.stored_replicas = {state.descriptor}, .groups = {{state.get_key(), position}}};
  co_return co_await shard.manifest.commit(std::move(edit), [&] {
    if (state.phase == ReplicaPhase::creating) {
      state.groups.push_back(
          *std::make_shared<CompactionGroup>(state.get_key(), MemtableList(state.descriptor.range, position))
               ->try_enter());
      state.get_main_group().policy.fence = state.descriptor.fence;
      state.phase = ReplicaPhase::open;
    }
  });
}

void recover_replica(TabletReplica& replica, const std::map<FileId, FilePin>& files) {
  ShardEngine& shard = replica.get_shard();
  ReplicaState& state = replica.get_state();
  const std::map<RangeKey, GroupRecord>& records = shard.manifest.get_state().groups;
  state.groups.push_back(*std::make_shared<CompactionGroup>(
                              state.get_key(), MemtableList(state.descriptor.range,
                                                            records.at(state.get_key()).flushed_position))
                              ->try_enter());
  state.get_main_group().policy.fence = state.descriptor.fence;
  state.phase = ReplicaPhase::open;
  if (records.contains(state.get_key().get_child(0))) {
    add_child_groups(replica);
  }
  for (GroupContents& group : state.get_groups()) {
    const GroupRecord& record = records.at(group.key);
    group.compaction.requested_major_count =
        state.descriptor.has_compaction_request && group.children.empty() ? 1 : 0;
    group.purge_history = record.purge_history.value_or(PurgeHistory());
    group.memtables.complete_flush({}, record.flushed_position);
    for (const auto& [id, info] : record.files) {
      group.files.add_file(files.at(id).clone(FileHolder::live_set));
    }
  }
}

}  // namespace tabletdb::storage
