// What the manifest of a shard says, and the edits that change it. Plain values.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/result.h"
#include "model/purge_history.h"
#include "runtime/task.h"
#include "storage/log/log_position.h"
#include "storage/log/replica_descriptor.h"
#include "storage/table/file_info.h"

namespace tabletdb::storage {

// Creates the group if it is missing.
struct GroupEdit {
  static constexpr std::array earlier_field_counts{4, 4};

  RangeKey key;
  LogPosition flushed_position;  // Has no effect unless it is greater than the group's.
  std::vector<FileInfo> added_files;
  std::vector<FileId> removed_files;
  std::optional<PurgeHistory> purge_history;  // Replaces the group's.
};

struct DurablePinEdit {
  PinOwnerId owner;
  TableId table;
  std::vector<FileInfo> added_files;
  std::vector<FileId> removed_files;
};

// Applied atomically, in the order of the fields. Removing something that is missing has no effect.
struct ManifestEdit {
  std::vector<RangeKey> removed_keys;  // Removes the replica and the group with each key.
  std::vector<ReplicaDescriptor> stored_replicas;
  std::vector<GroupEdit> groups;
  std::vector<DurablePinEdit> durable_pins;

  // Of the groups, added files and added durable pins.
  [[nodiscard]] std::size_t count_entries() const;
  [[nodiscard]] bool is_empty() const {
    return removed_keys.empty() && stored_replicas.empty() && groups.empty() && durable_pins.empty();
  }
};

struct GroupRecord {
  LogPosition flushed_position;  // Replay skips the records before it.
  std::map<FileId, FileInfo> files;
  std::optional<PurgeHistory> purge_history;
};

struct DurablePinRecord {
  TableId table;
  FileInfo file;
};

struct ManifestState {
  std::map<RangeKey, ReplicaDescriptor> replicas;
  // Each replica has the group with its own key and, while it splits, those with its children's keys.
  std::map<RangeKey, GroupRecord> groups;
  std::map<std::pair<PinOwnerId, FileId>, DurablePinRecord> durable_pins;

  void apply(const ManifestEdit& edit);
  // Fails with `corruption` unless each replica has its groups.
  [[nodiscard]] Result<> validate() const;
  // Groups, files and durable pins.
  [[nodiscard]] std::size_t count_entries() const;
  // Of all positions that the state refers to.
  [[nodiscard]] LogPosition get_max_log_position() const;
  // Visits edits of a few hundred entries each, and at least one, that build from an empty state what this
  // one would be after `new_edits`. Yields between them. REQUIRES: neither changes meanwhile.
  Task<> visit_checkpoint(const std::vector<ManifestEdit>& new_edits,
                          std::function<void(const ManifestEdit&)> visit) const;
};

}  // namespace tabletdb::storage
