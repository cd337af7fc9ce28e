// Estimates from file metadata how much of a file has expired, and chooses the runs whose rewrite frees
// enough of that. Pure functions.
#pragma once

#include "model/lifetime.h"
#include "storage/compaction/compaction_picker.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

struct ExpiryCriteria {
  WallSeconds now;
  LifetimeHorizon horizon;
  CompactionOptions options;
  SpacePressure pressure = SpacePressure::none;
};

// The bytes of expired values, which every rewrite drops.
[[nodiscard]] std::uint64_t estimate_expired_value_bytes(const FileInfo& file, WallSeconds now);
// The same with the markers that they leave, and with tombstones.
[[nodiscard]] std::uint64_t estimate_dead_bytes(const FileInfo& file, WallSeconds now);
// What a rewrite of the file alone frees.
[[nodiscard]] std::uint64_t estimate_freed_bytes(const FileInfo& file, const ExpiryCriteria& criteria);

// True if the lifetime horizon passes the data of the file soon after it expires.
[[nodiscard]] bool is_near_lifetime_horizon(const FileInfo& file, const ExpiryCriteria& criteria);
[[nodiscard]] bool is_expiry_rewrite_due(const Run& run, const ExpiryCriteria& criteria);
// Returns the due run that frees the most, or nothing.
[[nodiscard]] std::vector<Run> pick_expired_run(const std::vector<Run>& runs, const ExpiryCriteria& criteria);

}  // namespace tabletdb::storage
