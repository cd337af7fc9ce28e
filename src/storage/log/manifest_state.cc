#include "storage/log/manifest_state.h"

#include <algorithm>
#include <ranges>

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

}  // namespace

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

ManifestEdit ManifestState::create_checkpoint() const {
  ManifestEdit edit{.stored_replicas = std::ranges::to<std::vector>(std::views::values(replicas))};
  for (const auto& [key, group] : groups) {
    edit.groups.push_back({key,
                           group.flushed_position,
                           std::ranges::to<std::vector>(std::views::values(group.files)),
                           {},
                           group.purge_history});
  }
  for (const auto& [key, pin] : durable_pins) {
    edit.durable_pins.push_back({key.first, pin.table, {pin.file}});
  }
  return edit;
}

}  // namespace tabletdb::storage
