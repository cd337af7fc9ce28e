// Asks shards for captures, in rounds, until enough distinct slots cover every token of a backup's tables.
// The other replicas take spare captures at the same time, so the loss of a node needs no later capture.
// Each round plans from the newest tablet records, so it follows moves and splits. Runs on the leader's shard
// 0.
#pragma once

#include "backup/capture/batch_recorder.h"
#include "backup/capture/straggler_timer.h"
#include "backup/jobs/running_job.h"
#include "backup/objects/capture_set.h"
#include "backup/objects/file_index.h"

namespace tabletdb::backup {

struct LossCounts {
  std::size_t replaced_count = 0;  // By spare or derived captures.
  std::size_t missing_count = 0;
};

struct CaptureExchange {
  std::size_t table_index = 0;
  Capture capture;
  Capture spare;
};

// A spare capture, and the needed ones that overlap it.
struct SpareGroup {
  std::size_t table_index = 0;
  const Capture& spare;
  std::vector<const Capture*> captures;
};

// The number of slots whose captures cover each range.
using SlotCounts = std::vector<std::pair<TabletRange, std::size_t>>;

class CaptureCollector {
 public:
  using CapturePredicate = std::function<Task<Result<bool>>(std::size_t table_index, const Capture&)>;

  // The file lists of new captures go to `spool`.
  CaptureCollector(BackupContext& context, RunningJob& job, Spool& spool);

  // Replaces the captures. `manifest` is an earlier get_manifest() of the job, or has no tables.
  Task<> load_manifest(BackupManifest manifest);
  // On success every table of get_manifest() is complete. Fails with `not_found` if a missing range can no
  // longer be captured as it was at the snapshot time, and with `corruption` if the only replica of a tablet
  // is corrupt. It waits for one that is only unreadable.
  Task<Result<>> capture_missing_ranges();
  // Replaces them by spare captures where it can, or else by derived ones, for which `files` tells what the
  // store has. The next captures avoid their shards.
  Task<Result<LossCounts>> remove_captures_if(CapturePredicate is_lost, const FileIndex& files);

  // The result is valid until the captures change.
  [[nodiscard]] std::optional<SpareGroup> find_spare_group(TableId table, Token token) const;
  // REQUIRES: the captures do not change until the task ends.
  Task<Result<>> visit_spare_groups(std::function<Task<Result<>>(const SpareGroup&)> visit) const;
  // Each capture becomes the spare one. Adds the files of all other captures of those ranges to `files`.
  Task<Result<>> exchange_captures(std::vector<CaptureExchange> exchanges, FileIndex& files);

  [[nodiscard]] const BackupManifest& get_manifest() const { return manifest_; }
  Task<> discard_spare_captures();

 private:
  struct PlannedCapture {
    std::size_t table_index = 0;
    topology::TabletPointer tablet;
    std::uint8_t slot = 0;
    bool is_spare = false;
    bool is_optional = false;  // The other replicas of the tablet suffice.
  };
  struct NodeShare {
    double replica_count = 0;
    double excess_count = 0;  // Of planned captures, over the node's even share.

    // 1 or -1 if the node has clearly more or less than its share, and otherwise 0.
    [[nodiscard]] int get_imbalance() const {
      const double tolerance = std::max(1.5, replica_count / 100);
      return static_cast<int>(excess_count > tolerance) - static_cast<int>(excess_count < -tolerance);
    }
  };
  struct Round {
    std::map<NodeId, NodeShare> shares;
    std::map<ShardKey, std::vector<PlannedCapture>> captures;
    bool has_incomplete_topology = false;
    bool is_spare_missing = false;
    bool has_unreachable_spare = false;  // Only before `spare_deadline_`.
    std::size_t skipped_replica_count = 0;
    std::string voter_shortage;  // Describes a tablet that must wait for a rebuild.
    Result<> outcome;  // An error if a tablet has too few replicas with the history since the snapshot time.
  };

  Task<Result<>> take_first_captures();
  // These three return false if the captures may hold a part of a batch that `batches` has missed.
  Task<Result<bool>> try_capture_with_batches(BatchRecorder& batches);
  Task<Result<bool>> complete_spare_captures(BatchRecorder& batches);
  Task<Result<bool>> capture_tables_and_batches(BatchRecorder& batches);
  Task<Result<>> add_batch_mutations(std::vector<coordinator::LoggedMutation> mutations);
  [[nodiscard]] Result<> check_not_new_table(TableId id) const;
  // `batches` is null after the first captures.
  Task<Result<>> run_rounds(const BatchRecorder* batches);
  Task<> remove_incompatible_captures();
  [[nodiscard]] Result<> check_table(const topology::Topology& topology, std::size_t table_index) const;
  Task<Result<Round>> plan_round(const topology::Topology& topology) const;
  void plan_tablet(std::size_t table_index, const topology::TabletPointer& tablet,
                   Consistency consistency_floor, Round& round) const;
  void plan_spare_capture(PlannedCapture spare, Round& round) const;
  [[nodiscard]] std::size_t get_failure_count(const topology::ReplicaLocation& replica) const;
  void add_failure(ShardKey shard);
  Task<Result<>> run_round(const Round& round);
  // Ends an optional capture early if the node is, or may become, a straggler.
  Task<Result<>> request_timed_capture(ShardKey shard, const PlannedCapture& planned,
                                       bool may_find_stragglers);
  // Repeats the request with an upload of the memtables if the shard cannot flush them.
  Task<Result<CaptureResponse>> send_capture_request(ShardKey shard, CaptureRequest request,
                                                     std::stop_token stop);
  Task<Result<>> request_capture(ShardKey shard, const PlannedCapture& planned, std::stop_token stop);
  Task<Result<>> wait_for_clock();
  [[nodiscard]] bool is_after_snapshot_time() const;
  [[nodiscard]] bool has_only_expired_data(std::size_t table_index, TabletRange range) const;
  Task<Result<>> add_capture(std::size_t table_index, Capture capture);
  void replace_by_spare(std::size_t table_index, const Capture& lost, const SlotCounts& slot_counts);
  // Adds a capture of `range` that is derived from a lost one, if the store has the distinct files of that.
  Task<Result<>> add_derived_capture(std::size_t table_index, TabletRange range, const FileIndex& files);
  Task<Result<>> complete_manifest(const topology::Topology& topology);
  // Fails if an earlier copy of another table does not fit the current types of the keyspace.
  [[nodiscard]] Result<> copy_schema(const topology::Topology& topology, std::size_t table_index);

  BackupContext& context_;
  RunningJob& job_;
  Spool& spool_;
  BackupManifest manifest_;  // A table without ranges needs captures.
  std::vector<CaptureSet> capture_sets_;
  std::vector<CaptureSet> spare_captures_;
  std::size_t remaining_spare_round_count_ = 0;
  std::shared_ptr<const topology::Topology> initial_topology_;  // Only during the first captures.
  bool is_spare_missing_ = false;
  TimePoint spare_deadline_ = TimePoint::min();
  std::optional<StragglerTimer> stragglers_;  // Only during the first captures.
  std::vector<CaptureSet> earlier_captures_;  // From before the first removal.
  std::vector<CaptureSet> lost_captures_;
  std::vector<std::pair<std::size_t, Capture>> unchecked_late_captures_;  // With the index of the table.
  std::set<storage::RangeKey> replicas_without_history_;  // See CaptureResponse::is_history_missing.
  const std::vector<TableId> table_ids_;
  WallTime snapshot_time_;                    // The end of the first captures, and until then the maximum.
  std::map<ShardKey, std::size_t> failures_;  // Since the shard's last round without one.
};

}  // namespace tabletdb::backup
