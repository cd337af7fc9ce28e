// The storage engine of one shard: its directory, commit log, manifest, file registry and tablet replicas.
// Single shard. Losing a race with a close is ErrorCode::closed, never an assertion.
#pragma once

#include <memory>
#include <vector>

#include "model/durable_position.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "storage/compaction/reclaimable_space.h"
#include "storage/files/durable_pins.h"
#include "storage/log/disk_health.h"
#include "storage/space/disk_budget.h"
#include "storage/storage_options.h"
#include "storage/tablet/tablet_replica.h"
#include "storage/write/received_files.h"

namespace tabletdb::storage {

class ShardStorage {
 public:
  // Loads the manifest and replays the log, and changes no file. Fails with `corruption` if either is
  // damaged. A loss at the very end of either shows only in get_durable_position().
  static Task<Result<std::unique_ptr<ShardStorage>>> load(Runtime& runtime, DiskBudget& budget,
                                                          StorageOptions options);
  // Follows load(), and precedes every change. Deletes the files that the manifest does not list.
  // Every replica starts with compaction paused.
  Task<Result<>> make_writable();
  // load() and make_writable().
  static Task<Result<std::unique_ptr<ShardStorage>>> open(Runtime& runtime, DiskBudget& budget,
                                                          StorageOptions options);
  // Cancels background work and waits for it; flushes nothing.
  // REQUIRES: every pin, snapshot, staged file and logged write has been destroyed.
  Task<> close();
  ~ShardStorage();

  // Without the replicas that are being removed. Two incarnations can cover one token.
  // The incarnation of the upper half of a merge finds the merged replica, or its descendant, for the tokens
  // of that half, at least until the next merge. The result's descriptor then has another incarnation.
  [[nodiscard]] std::shared_ptr<TabletReplica> find_replica(IncarnationId incarnation, Token token) const;
  [[nodiscard]] std::vector<std::shared_ptr<TabletReplica>> list_replicas() const;

  // Starts no compaction that would rewrite files of `replica` for `duration`.
  void delay_rewrites(const TabletReplica& replica, Duration duration);

  // Durably adds an empty replica, with compaction paused. Concurrent calls share one manifest sync.
  Task<Result<std::shared_ptr<TabletReplica>>> create_replica(ReplicaDescriptor descriptor);
  // The close order. Idempotent; needs no flush and no free space. On return the files that nothing else
  // holds are unlinked and closed. After an I/O error the removal goes on in the background.
  Task<Result<RemovalReport>> remove_replica(std::shared_ptr<TabletReplica> replica);
  // Durably replaces the replica by two that own its child groups, inherit its state and have
  // `record_version`. find_replica() returns the parent or a child at every step; a read of the parent that
  // is in flight completes correctly. REQUIRES: is_split_ready().
  Task<Result<>> finish_split(std::shared_ptr<TabletReplica> replica, std::uint64_t record_version);
  // Durably replaces two siblings by one replica with the parent range, the incarnation of `lower`, the
  // higher fence, the earlier purge horizon and `record_version`. Needs no flush and no free space. A half
  // that is splitting gives that up. Compaction is paused if it was in either half. find_replica() returns a
  // half or the result at every step, and reads in flight and logged writes complete correctly.
  // Fails with `invalid_argument` unless they are the two halves of one range of one table, with `closed` if
  // one is gone, and with `already_exists` while another replica of their incarnations overlaps them. After
  // an I/O error the halves go on serving, and a restart finds either them or the result.
  Task<Result<std::shared_ptr<TabletReplica>>> merge_replicas(std::shared_ptr<TabletReplica> lower,
                                                              std::shared_ptr<TabletReplica> upper,
                                                              std::uint64_t record_version);

  // The first half of independent writes: validates them, waits for log and memory space, and returns when
  // the records are durable. TabletReplica::apply() makes each visible. A write that is never applied can
  // surface on replay, and so can any of them if the whole call fails. One write fails, and is then not
  // logged, with `disk_full` (without a wait), `overloaded`, `invalid_argument` (malformed or too large) or
  // `closed` (no replica covers it). REQUIRES: the partitions of `inputs` outlive the result.
  Task<Result<std::vector<Result<LoggedWrite>>>> log_writes(std::span<const WriteInput> inputs,
                                                            TimePoint deadline);
  // True while releases of pins, compactions or moves are about to free disk space.
  [[nodiscard]] bool expects_space() const;
  [[nodiscard]] std::uint64_t get_max_write_bytes() const;

  // Reserves the space for an SSTable that is received by a move or a restore.
  Task<Result<std::unique_ptr<StagedFile>>> stage_file(FileInfo info,
                                                       SpacePriority priority = SpacePriority::background);
  // The same by a hard link to `path`, a pinned file of another shard of this node; already finished.
  Task<Result<std::unique_ptr<StagedFile>>> stage_link(FileInfo info, std::string path);
  // Stages files that can be resumed after an interruption.
  [[nodiscard]] ReceivedFiles& get_received_files();

  // Counts only what is synced, and includes every acknowledged write and manifest edit. Each of those raises
  // its field; open() alone raises none.
  [[nodiscard]] DurablePosition get_durable_position() const;
  // Notified when a file is found to be damaged, so that is_corrupt() may have become true for a replica.
  // Damage that open() finds is visible on its return.
  [[nodiscard]] Condition& get_corruption_condition();

  [[nodiscard]] FileRegistry& get_file_registry();
  [[nodiscard]] DurablePins& get_durable_pins();
  [[nodiscard]] DiskBudget& get_budget();
  [[nodiscard]] DiskHealth& get_disk_health();
  // StorageOptions::memory_bytes. docs/reference/memory.md divides it between storage and requests.
  [[nodiscard]] std::uint64_t get_memory_limit_bytes() const;
  [[nodiscard]] StorageStatistics get_statistics() const;
  [[nodiscard]] PartitionReadStatistics get_partition_read_statistics() const;
  Task<ReclaimableSpace> estimate_reclaimable_space() const;
  // For this shard; 0 means unlimited. Flushes are never throttled.
  void set_compaction_rate(std::uint64_t bytes_per_second);
  void set_compaction_paused(bool is_paused);

  // For a task that holds pins. close() stops it and waits for it before it closes the files.
  [[nodiscard]] TaskGroup& get_tasks();

 private:
  explicit ShardStorage(std::unique_ptr<ShardEngine> shard);

  Task<Result<>> recover();

  std::unique_ptr<ShardEngine> shard_;
};

}  // namespace tabletdb::storage
