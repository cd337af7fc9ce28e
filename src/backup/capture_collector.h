// Asks shards for captures, in rounds, until enough distinct slots cover every token of a backup's tables.
// Each round plans from the newest tablet records, so it follows moves and splits. Runs on the leader's shard
// 0.
#pragma once

#include "backup/capture_set.h"
#include "backup/running_job.h"

namespace tabletdb::backup {

using ShardKey = std::pair<NodeId, ShardIndex>;

class CaptureCollector {
 public:
  // `manifest` is the job's pending manifest, or has no tables.
  CaptureCollector(BackupContext& context, RunningJob& job, BackupManifest manifest);

  // On success get_manifest() is complete. Fails if a table that needs a capture has been dropped.
  Task<Result<>> capture_missing_ranges();
  // Returns the number removed. The next captures avoid their shards.
  std::size_t remove_captures_if(const std::function<bool(const Capture&)>& is_lost);

  [[nodiscard]] const BackupManifest& get_manifest() const { return manifest_; }

 private:
  struct PlannedCapture {
    std::size_t table_index = 0;
    topology::TabletPointer tablet;
    std::uint8_t slot = 0;
  };
  struct Round {
    std::map<ShardKey, std::vector<PlannedCapture>> captures;
    std::map<NodeId, std::size_t> capture_counts;  // Taken and planned.
    bool has_incomplete_topology = false;
    std::size_t skipped_replica_count = 0;
  };
  struct ShardFailures {
    std::size_t count = 0;
    TimePoint first_time;
  };

  [[nodiscard]] Result<Round> plan_round(const topology::Topology& topology) const;
  void plan_tablet(std::size_t table_index, const topology::TabletPointer& tablet,
                   Consistency consistency_floor, Round& round) const;
  [[nodiscard]] ShardFailures get_failures(const topology::ReplicaLocation& replica) const;
  void add_failure(ShardKey shard);
  Task<> run_round(const Round& round);
  Task<Result<>> request_capture(ShardKey shard, const PlannedCapture& planned);
  void complete_manifest(const topology::Topology& topology);

  BackupContext& context_;
  RunningJob& job_;
  BackupManifest manifest_;  // A table without ranges needs captures.
  std::vector<CaptureSet> capture_sets_;
  std::map<ShardKey, ShardFailures> failures_;  // Since the shard's last round without one.
};

}  // namespace tabletdb::backup
