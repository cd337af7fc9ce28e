#include "storage/core/compaction_group.h"

#include <ranges>

#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"

namespace tabletdb::storage {

namespace {

FileId get_file_id(const FilePin& file) { return file.get_info().id; }

GroupEdit create_group_edit(const RangeKey& key, const GroupChange& change) {
  return {key, change.flushed_position,
          std::ranges::to<std::vector>(std::views::transform(change.added_files, &FilePin::get_info)),
          std::ranges::to<std::vector>(std::views::transform(change.removed_files, &FileInfo::id))};
}

void apply_change(GroupContents& group, const GroupChange& change) {
  for (const FilePin& file : change.added_files) {
    if (!group.files.contains(get_file_id(file))) {
      group.files.add_file(file.clone(FileHolder::live_set));
      group.compaction.has_unmerged_deletions |=
          file.get_info().may_have_deletions() && !group.compaction.is_claimed(get_file_id(file));
    }
  }
  group.files.remove_files(change.removed_files);
}

Result<std::vector<GroupHolder>> enter_groups(const std::vector<GroupChange>& changes,
                                              const std::stop_token& stop) {
  std::vector<GroupHolder> holders;
  for (const GroupChange& change : changes) {
    std::optional<GroupHolder> holder = change.group->try_enter();
    if (!holder) {
      return make_error(ErrorCode::closed, "a target compaction group is closing");
    }
    if ((*holder)->is_merging) {
      return make_error(ErrorCode::closed, "a target compaction group is being merged");
    }
    holders.push_back(*std::move(holder));
  }
  RETURN_IF_ERROR(check_stop(stop));
  return holders;
}

}  // namespace

bool CompactionState::is_claimed(FileId file) const {
  return std::ranges::any_of(compaction_kinds, [&](CompactionKind kind) {
    return has_claim(kind) && claims[kind]->files.contains(file);
  });
}

void CompactionState::cancel_jobs() const {
  for (const auto& claim : claims.values) {
    if (claim) {
      claim->stop.request_stop();
    }
  }
}

std::vector<FileInfo> GroupContents::list_files() const {
  return std::ranges::to<std::vector>(std::views::transform(files, &FilePin::get_info));
}

bool GroupContents::has_damaged_file() const { return std::ranges::any_of(files, &FilePin::is_damaged); }

std::vector<FilePin> GroupContents::pin_files(const std::vector<FileInfo>& selection,
                                              FileHolder holder) const {
  const auto ids = collect_ids(selection);
  std::vector<FilePin> pins;
  for (const FilePin& file : files) {
    if (ids.contains(get_file_id(file))) {
      pins.push_back(file.clone(holder));
    }
  }
  return pins;
}

std::stop_token GroupHolder::get_stop_token() const { return group_->stop_.get_token(); }

bool GroupHolder::is_closing() const { return group_->gate_.is_closed(); }

Task<> GroupHolder::drain_other_holders() {
  holder_.reset();
  return group_->gate_.wait_until_drained();
}

std::optional<GroupHolder> CompactionGroup::try_enter() {
  std::optional<Gate::Holder> holder = gate_.try_enter();
  if (!holder) {
    return std::nullopt;
  }
  return GroupHolder(shared_from_this(), *std::move(holder));
}

void CompactionGroup::begin_close() {
  gate_.begin_close();
  stop_.request_stop();
  contents_.compaction.cancel_jobs();
}

std::optional<GroupHolder> try_enter(const std::weak_ptr<CompactionGroup>& group) {
  const std::shared_ptr<CompactionGroup> owner = group.lock();
  return owner ? owner->try_enter() : std::nullopt;
}

bool is_purge_history_stored(const ShardCore& shard, const GroupContents& group) {
  const auto& records = shard.manifest.get_state().groups;
  const auto record = records.find(group.key);
  return record != records.end() &&
         record->second.purge_history.value_or(PurgeHistory()) == group.purge_history;
}

Task<Result<>> publish_changes(ShardCore& shard, std::vector<GroupChange> changes, std::stop_token stop,
                               std::move_only_function<void()> on_durable) {
  const Result<std::vector<GroupHolder>> holders = enter_groups(changes, stop);
  if (!holders) {
    shard.runtime.sync_points.mark("storage.output_discarded");
    co_return std::unexpected(holders.error());
  }
  ManifestEdit edit;
  for (const auto& [holder, change] : std::views::zip(*holders, changes)) {
    edit.groups.push_back(create_group_edit(holder->key, change));
    if (!is_purge_history_stored(shard, *holder)) {
      edit.groups.back().purge_history = holder->purge_history;
    }
    ++holder->pending_edit_count;
  }
  const Result<> result = co_await shard.manifest.commit(std::move(edit), [&] {
    for (const auto& [holder, change] : std::views::zip(*holders, changes)) {
      apply_change(*holder, change);
    }
    if (on_durable) {
      on_durable();
    }
  });
  for (const GroupHolder& holder : *holders) {
    --holder->pending_edit_count;
    shard.on_files_changed(holder.get_group());
  }
  co_return result;
}

std::vector<GroupChange> distribute_files(const std::shared_ptr<CompactionGroup>& group,
                                          const GroupContents& contents, std::vector<FilePin> files) {
  std::vector<GroupChange> changes;
  changes.emplace_back(group);
  for (const auto& child : contents.children) {
    changes.emplace_back(child);
  }
  for (FilePin& file : files) {
    std::size_t target_index = 0;
    for (std::size_t side = 0; side < contents.children.size(); ++side) {
      if (is_within(file.get_info(), contents.key.range.get_child(side))) {
        target_index = side + 1;
      }
    }
    changes[target_index].added_files.push_back(std::move(file));
  }
  return changes;
}

}  // namespace tabletdb::storage
