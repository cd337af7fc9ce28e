// The role of a cluster that follows the continuous backup of another. It is a part of the ClusterRecord.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "model/ids.h"

namespace tabletdb::topology {

// A record passes them in this order, and can skip one. A refused promotion returns to `following`.
enum class StandbyState : std::uint8_t { restoring, following, promoting, promoted };

// What the primary permits all tablets of a table to purge. It no longer takes a write that such data hides.
struct PrimaryHorizon {
  WallSeconds purge_horizon;
  bool includes_nanoseconds = false;

  friend bool operator==(const PrimaryHorizon&, const PrimaryHorizon&) = default;
};

// By the table's id on the primary. An absent table may purge nothing.
using PrimaryHorizons = std::map<TableId, PrimaryHorizon>;

struct StandbyRecord {
  static constexpr std::array earlier_field_counts{6, 6, 6, 6};

  BackupId restore_job;  // Has created the first tables.
  StandbyState state = StandbyState::restoring;
  std::string location;
  std::string stream;  // A formatted backup::StreamId.
  // The cluster has every write that had arrived at the primary by then. Absent while `restoring`.
  std::optional<WallTime> replayed_time;
  std::string message;             // Why the replay waits or has stopped.
  bool accepts_data_loss = false;  // The promotion needs no evidence that the replay is complete.
  PrimaryHorizons purge_horizons;  // From before replayed_time.
  // The roles with these creation versions are copies of the primary's.
  std::set<std::uint64_t> copied_role_versions;

  friend bool operator==(const StandbyRecord&, const StandbyRecord&) = default;
};

// The table of another cluster, or the earlier table, whose rows a restore or a standby has copied.
struct TableSource {
  TableId table;
  WallTime schema_time;  // Of the version of the source's schema that was applied last.

  friend bool operator==(const TableSource&, const TableSource&) = default;
};

}  // namespace tabletdb::topology
