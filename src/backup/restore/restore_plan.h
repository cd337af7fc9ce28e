// What a restore creates and downloads. Pure functions of a manifest.
#pragma once

#include "backup/objects/capture_set.h"
#include "backup/restore/import_plan.h"
#include "backup/selection.h"
#include "topology/topology.h"

namespace tabletdb::backup {

// An existing keyspace keeps its own.
[[nodiscard]] std::uint32_t get_replication_factor(const topology::Topology& topology,
                                                   const BackupManifest& manifest, const TableBackup& table);

// With only the files that can hold a selected row.
Task<Result<CapturedTablet>> read_captured_tablet(const CaptureSet& captures, TabletRange range,
                                                  const RowSelection& rows);

[[nodiscard]] std::vector<Partition> list_batch_partitions(const TableBackup& table, TabletRange range);

// Ignores the batch log.
[[nodiscard]] bool has_serving_tables(const topology::Topology& topology);

// The disk space of one replica of a tablet. Single partitions count as empty.
struct SizeEstimate {
  std::int64_t min_bytes = 0;  // The blocks of the smallest captured slot.
  std::int64_t max_bytes = 0;  // Those of the largest, and one more for each file, which the import may cut.
};

Task<std::vector<SizeEstimate>> estimate_tablet_sizes(const TableBackup& table, const RowSelection& rows);

}  // namespace tabletdb::backup
