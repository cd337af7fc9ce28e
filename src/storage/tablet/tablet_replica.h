// One shard's copy of one tablet: one compaction group, or a parent and two children while it splits.
// It knows nothing of moves or votes. Single shard. Once it has been removed, split or merged,
// operations fail with `closed` and the caller looks the replica up again.
#pragma once

#include <list>
#include <memory>
#include <ranges>
#include <vector>

#include "model/purge_history.h"
#include "model/schema.h"
#include "storage/core/compaction_group.h"
#include "storage/core/logged_write.h"
#include "storage/files/file_pin.h"
#include "storage/files/file_stream.h"
#include "storage/log/replica_descriptor.h"
#include "storage/read/damage_filter.h"
#include "storage/read/read_snapshot.h"
#include "storage/table/partition_stream.h"
#include "storage/table/token_interval.h"
#include "storage/write/staged_file.h"

namespace tabletdb::storage {

struct ManifestEdit;

struct RemovalReport {
  Duration drain_duration{};    // From the start of the close until all cancelled work had left the groups.
  std::vector<FileInfo> files;  // The live set that was dropped.
};

// All data of a replica at one instant. It does not delay the replica's removal.
struct ReplicaSnapshot {
  std::vector<FilePin> files;
  std::unique_ptr<PartitionStream> unflushed;  // The memtables; may also yield later writes.
  Damage damage;                               // The files that take_intact_snapshot() has left out.
  PurgeHistory purge_history;                  // Also covers the expired files that were left out.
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
  [[nodiscard]] const ReplicaDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint64_t get_live_bytes() const;  // Live files and memtables.
  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] ReplicaActivity get_activity() const;
  // A live file is missing, truncated, fails a checksum or stays unreadable. The replica stops compacting,
  // and keeps the file until a FileReplacer has replaced it. Writes go on, and so do reads that do not need
  // the damaged bytes. Not durable: a restart finds missing and truncated files at once, and other damage
  // when it is read.
  [[nodiscard]] bool is_corrupt() const;
  // Reads the live files, and fails with `corruption` if any is damaged. For the source of a stream
  // whose receiver has found a wrong checksum.
  Task<Result<>> verify_files(std::stop_token stop);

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
  Task<Result<ReadResult>> read(const ReadCommand& command);
  // A lower bound of the timestamps of the data within `tokens` that the repairs up to `repaired_version`
  // have not covered; max_timestamp if there is none.
  [[nodiscard]] Timestamp get_min_unrepaired_timestamp(TokenInterval tokens,
                                                       std::uint64_t repaired_version) const;
  // Lets compactions record which part of their output is repaired. Not durable; starts at 0.
  void set_repaired_version(std::uint64_t repaired_version);

  // Returns when every write applied before the task started is in a live file.
  Task<Result<>> flush(std::stop_token stop);
  // Never waits, so a move does not depend on a flush or on free space.
  [[nodiscard]] Result<ReplicaSnapshot> take_snapshot(FileHolder holder, TokenInterval tokens = {});
  // The same without the damaged files. The reader passes the other files through merge_intact_streams().
  [[nodiscard]] Result<ReplicaSnapshot> take_intact_snapshot(TokenInterval tokens, WallSeconds purge_horizon);
  // Removes from `snapshot` the files that a compaction would drop unread. REQUIRES: it was taken in this
  // step.
  void remove_expired_files(ReplicaSnapshot& snapshot) const;

  // The live files whose data is all newer than this replica's dead data from before `purge_horizon`. Another
  // replica can add any of them alone, although it may have purged that data. Empty if is_corrupt().
  [[nodiscard]] std::vector<FileInfo> list_copyable_files(WallSeconds purge_horizon) const;

  [[nodiscard]] PurgeHistory get_purge_history() const;
  // For a replica that takes data of another. On success the merged history is durable.
  Task<Result<>> add_purge_history(PurgeHistory history);
  // The write times of the dead data that any replica may purge behind `purge_horizon`.
  [[nodiscard]] TimestampRange get_purgeable_write_times(WallSeconds purge_horizon) const;
  // An upper bound of the write times of such data in this replica; no_timestamp if there is none.
  [[nodiscard]] Timestamp get_max_purgeable_write_time(WallSeconds purge_horizon) const;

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

  // Pausing cancels the running and queued compactions without waiting; they are redone after resuming.
  void set_compaction_paused(bool is_paused);
  void set_compaction_options(const CompactionOptions& options);
  // Reads and compactions leave out the cells of these columns. REQUIRES: `column_ids` is sorted.
  void set_dropped_columns(const std::vector<ColumnId>& column_ids);
  // Tombstones and expired data from before this time may be purged. Not durable; starts at the epoch.
  void set_purge_horizon(WallSeconds purge_horizon);
  // Not durable. Snapshots leave out the files that are wholly behind it, also while compaction is paused.
  void set_lifetime_horizon(const LifetimeHorizon& horizon);
  // Stays pending, across pauses and into the children of a split, until it has been done.
  void request_major_compaction();
  // Records in the manifest whether one is pending, so that a restart resumes it.
  Task<Result<>> store_compaction_request();
  // The same, but on a full disk it waits for the compaction to free space or to end.
  Task<Result<>> wait_for_stored_compaction_request(std::stop_token stop);
  [[nodiscard]] bool is_major_compaction_pending() const;

  // The rest is internal to storage.

  // The replica is not open until create() or recover().
  TabletReplica(ShardEngine& shard, const ReplicaDescriptor& descriptor,
                const std::shared_ptr<CompactionGroup>& group = nullptr);

  Task<Result<>> create();
  // Loads the groups from the manifest. `files` has a pin for each listed file.
  void recover(const std::map<FileId, FilePin>& files);
  Task<Result<>> finish_split(std::uint64_t record_version);
  // REQUIRES: the caller keeps both replicas alive, and the shard from closing.
  Task<Result<std::shared_ptr<TabletReplica>>> merge(TabletReplica& upper, std::uint64_t record_version);
  Task<Result<RemovalReport>> remove();
  // Steps 1 and 2 of the close order. Idempotent.
  void begin_close();
  // Drops the memtables and the pins of the live set. REQUIRES: the groups are closed.
  void release_contents();

  [[nodiscard]] ShardEngine& get_shard() const { return shard_; }
  [[nodiscard]] Result<> check_open() const;
  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  [[nodiscard]] std::optional<GroupHolder> try_enter_write_group(Token token) const;
  // Notes a log record that will not be applied. REQUIRES: is_open().
  void discard_record(const Partition& partition, LogPosition position);
  // Until the result is destroyed, the snapshots of transfers also have `files`.
  [[nodiscard]] std::shared_ptr<void> register_pending_files(const std::vector<FilePin>& files);
  void schedule_compactions();
  // Removes the request for a major compaction that has ended from the manifest, and repeats a
  // store_compaction_request() that has failed.
  void update_stored_compaction_request();
  [[nodiscard]] const std::vector<GroupHolder>& list_groups() const { return groups_; }

 private:
  enum class State : std::uint8_t { creating, open, leaving, removed, replaced };

  [[nodiscard]] RangeKey get_key() const { return {descriptor_.incarnation, descriptor_.range}; }
  // Keeps a removal, and the close of the shard, waiting.
  [[nodiscard]] Result<Gate::Holder> begin_operation();
  [[nodiscard]] GroupContents& get_main_group() const;
  // The parent is first.
  [[nodiscard]] auto get_groups() const {
    return std::views::transform(groups_, [](const auto& group) -> auto& { return *group; });
  }

  [[nodiscard]] std::vector<SourceFile> pin_read_files(TokenInterval tokens, Timestamp min_timestamp,
                                                       const TimestampLimit& limit) const;

  template <typename Predicate>
  Task<Result<>> flush_groups(Predicate needs_flush, bool is_running_flush_enough, std::stop_token stop);

  Task<Result<>> store_descriptor();
  void add_child_groups();
  void replace_by_children(std::uint64_t record_version);

  [[nodiscard]] bool is_merging() const;
  void set_merging(bool is_merging);
  Task<Result<std::shared_ptr<TabletReplica>>> commit_merge(TabletReplica& upper,
                                                            std::uint64_t record_version);
  // Adds this half's groups to the first group of `edit`, and the routes of its log records to `routes`.
  void add_to_merge_edit(ManifestEdit& edit, std::vector<LogRoute>& routes) const;
  std::shared_ptr<TabletReplica> replace_by_merged(TabletReplica& upper, ReplicaDescriptor descriptor,
                                                   LogPosition flushed_position);
  void transfer_groups(GroupContents& merged);

  void close_groups();
  Task<Duration> drain_groups();
  Task<Result<>> commit_removal();
  Task<> retry_removal();

  ShardEngine& shard_;
  ReplicaDescriptor descriptor_;
  const LogPosition creation_position_;  // Of the log, when this object was constructed.
  State state_ = State::creating;
  // The main group, followed by its two children while the replica splits. Empty once it is gone.
  std::vector<GroupHolder> groups_;
  std::list<std::vector<FilePin>> pending_files_;
  Gate operations_;
  Semaphore descriptor_lock_{1};  // Orders the manifest edits that store the descriptor or add groups.
  Semaphore removal_lock_{1};
  std::uint64_t refused_bytes_ = 0;
  bool is_compaction_request_unsaved_ = false;
  bool is_removal_durable_ = false;
  bool is_retrying_removal_ = false;
};

}  // namespace tabletdb::storage
