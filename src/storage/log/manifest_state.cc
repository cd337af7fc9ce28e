#include "storage/log/manifest_state.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tabletdb::storage {
namespace {

// Far above any real file, and low enough that sums of sizes cannot overflow.
constexpr std::uint64_t max_file_bytes = std::uint64_t{1} << 40;

Result<> validate_file(const FileInfo& file) {
  if (file.size_bytes > max_file_bytes) {
    return make_error(ErrorCode::corruption, "the manifest lists file {} with {} bytes; the limit is {}",
                      file.id, file.size_bytes, max_file_bytes);
  }
  return {};
}

constexpr std::size_t checkpoint_edit_entry_count = 256;

using PinKey = std::pair<PinOwnerId, FileId>;

// The part of a state that some edits refer to, after those edits.
struct ChangedState {
  std::set<RangeKey> keys;
  std::set<PinKey> pin_keys;
  ManifestState state;

  void add_edit(const ManifestState& base, const ManifestEdit& edit) {
    const auto copy_entry = [](const auto& source, const auto& key, auto& target) {
      if (const auto entry = source.find(key); entry != source.end()) {
        target.insert(*entry);
      }
    };
    const auto add_key = [&](const RangeKey& key) {
      if (keys.insert(key).second) {
        copy_entry(base.replicas, key, state.replicas);
        copy_entry(base.groups, key, state.groups);
      }
    };
    std::ranges::for_each(edit.removed_keys, add_key);
    for (const ReplicaDescriptor& descriptor : edit.stored_replicas) {
      add_key({descriptor.incarnation, descriptor.range});
    }
    std::ranges::for_each(edit.groups, add_key, &GroupEdit::key);
    // An edit replaces or removes a whole pin.
    for (const DurablePinEdit& pin_edit : edit.durable_pins) {
      for (const FileInfo& file : pin_edit.added_files) {
        pin_keys.emplace(pin_edit.owner, file.id);
      }
      for (const FileId file : pin_edit.removed_files) {
        pin_keys.emplace(pin_edit.owner, file);
      }
    }
    state.apply(edit);
  }
};

}  // namespace

std::size_t ManifestEdit::count_entries() const {
  std::size_t entry_count = groups.size();
  for (const GroupEdit& group : groups) {
    entry_count += group.added_files.size();
  }
  for (const DurablePinEdit& pin : durable_pins) {
    entry_count += pin.added_files.size();
  }
  return entry_count;
}

void ManifestState::apply(const ManifestEdit& edit) {
  for (const RangeKey& key : edit.removed_keys) {
    replicas.erase(key);
    groups.erase(key);
  }
  for (const ReplicaDescriptor& descriptor : edit.stored_replicas) {
    replicas[{descriptor.incarnation, descriptor.range}] = descriptor;
  }
  for (const GroupEdit& group_edit : edit.groups) {
    GroupRecord& group = groups[group_edit.key];
    group.flushed_position = std::max(group.flushed_position, group_edit.flushed_position);
    if (group_edit.purge_history) {
      group.purge_history = group_edit.purge_history;
    }
    for (const FileInfo& file : group_edit.added_files) {
      group.files[file.id] = file;
    }
    for (const FileId file : group_edit.removed_files) {
      group.files.erase(file);
    }
  }
  for (const DurablePinEdit& pin_edit : edit.durable_pins) {
    for (const FileInfo& file : pin_edit.added_files) {
      durable_pins[{pin_edit.owner, file.id}] = {pin_edit.table, file};
    }
    for (const FileId file : pin_edit.removed_files) {
      durable_pins.erase({pin_edit.owner, file});
    }
  }
}

Result<> ManifestState::validate() const {
  for (const RangeKey& key : std::views::keys(replicas)) {
    if (!groups.contains(key) || groups.contains(key.get_child(0)) != groups.contains(key.get_child(1))) {
      return make_error(ErrorCode::corruption, "the manifest lacks a group of range {} of incarnation {}",
                        key.range, key.incarnation);
    }
  }
  for (const GroupRecord& group : std::views::values(groups)) {
    for (const FileInfo& file : std::views::values(group.files)) {
      RETURN_IF_ERROR(validate_file(file));
    }
  }
  for (const auto& pin : std::views::values(durable_pins)) {
    RETURN_IF_ERROR(validate_file(pin.file));
  }
  return {};
}

std::size_t ManifestState::count_entries() const {
  std::size_t entry_count = groups.size() + durable_pins.size();
  for (const auto& [key, group] : groups) {
    entry_count += group.files.size();
  }
  return entry_count;
}

LogPosition ManifestState::get_max_log_position() const {
  LogPosition position;
  for (const auto& [key, group] : groups) {
    position = std::max(position, group.flushed_position);
  }
  for (const auto& [key, descriptor] : replicas) {
    position = std::max(position, descriptor.replay.get_max_position());
  }
  return position;
}

Task<> ManifestState::visit_checkpoint(const std::vector<ManifestEdit>& new_edits,
                                       std::function<void(const ManifestEdit&)> visit) const {
  ChangedState changed;
  for (const ManifestEdit& new_edit : new_edits) {
    changed.add_edit(*this, new_edit);
    co_await maybe_yield();
  }
  ManifestEdit edit;
  std::size_t entry_count = 0;
  const auto add_entries = [&](std::size_t added_count) {
    if (entry_count >= checkpoint_edit_entry_count) {
      visit(std::exchange(edit, {}));
      entry_count = 0;
    }
    entry_count += added_count;
  };
  for (const ManifestState* source : {this, &std::as_const(changed.state)}) {
    const auto is_current = [&](const auto& changed_keys, const auto& key) {
      return source != this || !changed_keys.contains(key);
    };
    for (const auto& [key, descriptor] : source->replicas) {
      if (is_current(changed.keys, key)) {
        add_entries(1);
        edit.stored_replicas.push_back(descriptor);
      }
    }
    for (const auto& [key, group] : source->groups) {
      if (is_current(changed.keys, key)) {
        add_entries(1 + group.files.size());
        edit.groups.push_back({key,
                               group.flushed_position,
                               std::ranges::to<std::vector>(std::views::values(group.files)),
                               {},
                               group.purge_history});
        co_await maybe_yield();
      }
    }
    for (const auto& [key, pin] : source->durable_pins) {
      if (is_current(changed.pin_keys, key)) {
        add_entries(1);
        edit.durable_pins.push_back({key.first, pin.table, {pin.file}});
        co_await maybe_yield();
      }
    }
  }
  visit(edit);
}

}  // namespace tabletdb::storage
