// One shard's copy of one tablet: one compaction group, or a parent and two children while it splits.
// It serves reads and writes, and has a member for each other job. It knows nothing of moves or votes.
// Single shard. Once it has been removed, split or merged, operations fail with `closed` and the caller looks
// the replica up again.
#pragma once

#include <memory>
#include <vector>

#include "storage/core/logged_write.h"
#include "storage/log/replica_descriptor.h"
#include "storage/read/read_snapshot.h"
#include "storage/read/scan_sources.h"
#include "storage/tablet/compaction_control.h"
#include "storage/tablet/replica_exporter.h"
#include "storage/tablet/replica_purges.h"

namespace tabletdb::storage {

class CompactionGroup;
class ReplicaRemoval;

struct RemovalReport {
  Duration drain_duration{};    // From the start of the close until all cancelled work had left the groups.
  std::vector<FileInfo> files;  // The live set that was dropped.
};

// A job counts as running from when it has chosen its inputs, not while it is queued.
struct ReplicaActivity {
  bool is_flushing = false;
  bool is_split_compacting = false;
  bool is_major_compacting = false;
  bool has_durable_pins = false;
  std::uint64_t started_flush_count = 0;
};

class TabletReplica : public std::enable_shared_from_this<TabletReplica> {
 public:
  [[nodiscard]] const ReplicaDescriptor& get_descriptor() const;
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] Result<> check_open() const;

  [[nodiscard]] auto& get_exporter(this auto& self) { return self.exporter_; }
  [[nodiscard]] auto& get_purges(this auto& self) { return self.purges_; }
  [[nodiscard]] auto& get_compactions(this auto& self) { return self.compactions_; }

  [[nodiscard]] std::uint64_t get_live_bytes() const;  // Live files and memtables.
  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] std::uint64_t get_file_set_hash() const;  // Of the ids of the live files.
  [[nodiscard]] std::vector<FileInfo> list_files() const;
  [[nodiscard]] ReplicaActivity get_activity() const;
  // A live file is missing, truncated, fails a checksum or stays unreadable. The replica stops compacting,
  // and keeps the file until a FileReplacer has replaced it. Writes go on, and so do reads that do not need
  // the damaged bytes. Not durable: a restart finds missing and truncated files at once, and other damage
  // when it is read.
  [[nodiscard]] bool is_corrupt() const;

  // Makes the write visible in this step, in the group that covers its token now.
  [[nodiscard]] Result<> apply(LoggedWrite write);
  // Sees every write applied before the task starts. Returns tombstones too. Stops at the last token of this
  // replica if the command goes on. Fails with `timeout` after `deadline`.
  // With a `snapshot`, it sees only the writes applied before that was taken.
  // REQUIRES: the replica covers command.get_start_token(); `snapshot` is null or of command.partition_key.
  Task<Result<PackedResult>> read_packed(const ReadCommand& command, TimestampLimit limit = {},
                                         TimePoint deadline = no_deadline,
                                         const ReadSnapshot* snapshot = nullptr);
  [[nodiscard]] Result<ReadSnapshot> take_read_snapshot(const PartitionKey& key) const;
  // The unmerged sources of a forward read, which see every write applied before this call.
  // REQUIRES: the replica covers the tokens of `command`.
  [[nodiscard]] Result<ScanSources> open_scan_sources(const ReadCommand& command) const;
  Task<Result<ReadResult>> read(const ReadCommand& command);
  // A lower bound of the timestamps of the data within `tokens` that the repairs up to `repaired_version`
  // have not covered; max_timestamp if there is none.
  [[nodiscard]] Timestamp get_min_unrepaired_timestamp(TokenInterval tokens,
                                                       std::uint64_t repaired_version) const;
  // The same for each token. It has outliers only if they spare a comparison some repaired data.
  [[nodiscard]] MinTimestamps get_unrepaired_timestamps(TokenInterval tokens,
                                                        std::uint64_t repaired_version) const;
  // A lower bound of the timestamps of the data that this replica, or one that it was copied from, has
  // applied after the cluster time `time`; max_timestamp if there is none.
  [[nodiscard]] Timestamp get_min_timestamp_since(WallTime time) const;

  // Returns when every write applied before the task started is in a live file.
  Task<Result<>> flush(std::stop_token stop);

  // A note for the load report: the disk space that a rebuild or restore of this replica waits for, or 0.
  void set_refused_bytes(std::uint64_t byte_count) { refused_bytes_ = byte_count; }
  [[nodiscard]] std::uint64_t get_refused_bytes() const { return refused_bytes_; }

  // The descriptor shows the new fence from the first step of the task. On success the fence is durable,
  // and no write that was logged before and has not been applied by then can surface on replay. That
  // includes log_write() calls that have started. It waits briefly for them; then their apply() fails.
  // It needs a flush only if hundreds of logged writes have not been applied.
  Task<Result<>> raise_fence(std::uint64_t fence);
  // The descriptor shows `time` from the first step of the task. On success it is durable.
  Task<Result<>> set_history_start_time(WallTime time);

  // Durably adds the child groups; the split compaction then runs unless compaction is paused. Idempotent.
  // The children take over the memtables, so the split does not wait for a flush.
  Task<Result<>> begin_split();
  [[nodiscard]] bool is_splitting() const;
  // The parent group is durably empty, and nothing can enter it again.
  [[nodiscard]] bool is_split_ready() const;

  // The rest is internal to storage.

  // Without a `group`, the replica is not open until store_new_replica() or recover_replica().
  TabletReplica(ShardEngine& shard, const ReplicaDescriptor& descriptor,
                const std::shared_ptr<CompactionGroup>& group = nullptr);
  ~TabletReplica();

  [[nodiscard]] ShardEngine& get_shard() const { return shard_; }
  [[nodiscard]] ReplicaState& get_state() const { return *state_; }
  [[nodiscard]] ReplicaRemoval& get_removal() { return *removal_; }

 private:
  [[nodiscard]] std::vector<SourceFile> pin_read_files(TokenInterval tokens, Timestamp min_timestamp,
                                                       const TimestampLimit& limit,
                                                       const Bytes* partition_key = nullptr) const;
  template <typename Predicate>
  Task<Result<>> flush_groups(Predicate needs_flush, bool is_running_flush_enough, std::stop_token stop);

  ShardEngine& shard_;
  const std::unique_ptr<ReplicaState> state_;
  const std::unique_ptr<ReplicaRemoval> removal_;
  ReplicaExporter exporter_{shard_, *this, *state_};
  ReplicaPurges purges_{shard_, *this, *state_};
  CompactionControl compactions_{shard_, *this, *state_};
  std::uint64_t refused_bytes_ = 0;
};

}  // namespace tabletdb::storage
