// Copies to a local replica what it lacks of another replica's data. Both scan their data once, a page at a
// time. The source sends one hash for each bucket of rows; the puller answers with its row hashes of the
// buckets that differ, and gets the rows whose hashes it did not list. The bytes on the wire are therefore
// the missing rows, 8 bytes for each row of a differing bucket, and about 0.2% of the scanned data, whatever
// the size of a partition.
//
// The destination gets each partition from one state of the source, so that it never holds half of a batch. A
// partition that differs and is not within one page is compared again, from a snapshot. Otherwise neither
// side holds a file between pages. Single shard.
#pragma once

#include "messages/replica_messages.h"
#include "model/dirty_ranges.h"
#include "replica/sync/sync_messages.h"
#include "rpc/rpc_service.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::replica {

class PartitionPull;
class ReceiveScheduler;

struct PullOptions {
  // A voter, which admits each page as it does a read. It must not be in the handoff of a move.
  ShardAddress source;
  TableId table;
  messages::ReplicaTarget target;
  DirtyRange range;
  // Of the tablet. Data that this repair has covered on both replicas may be left out; 0 leaves out nothing.
  topology::RecordVersion repaired_version = 0;
  WallSeconds purge_horizon;  // Tombstones and expired data from before it are not compared.
  std::stop_token stop;
  SchedulingClass scheduling_class = SchedulingClass::streaming;  // Of the scans at the source.
  WallSeconds next_purge_horizon = WallSeconds::max();            // See storage::TimestampLimit.
  std::vector<FileId> copied_files;  // Of the source. The destination has their data.
  // If false, PullProgress::differing_ranges covers only what the destination lacked.
  bool finds_source_differences = true;
  ReceiveScheduler* scheduler = nullptr;         // If set, the rows arrive within its windows.
  Timestamp required_timestamp = max_timestamp;  // From here on, repaired data is compared too.
};

struct PullDestination {
  // Returns the local replica that covers a token. It need not serve or vote.
  std::function<Task<Result<std::shared_ptr<storage::TabletReplica>>>(Token)> find_replica;
  // Durably applies mutations, each an encode(Partition) of at most about 16 KiB or one cell. With
  // `write_partition`, they are all pieces of their partitions.
  std::function<Task<Result<>>(const std::vector<Bytes>&)> write_mutations;
  // Durably applies all pages of a partition that is not within one page, or differs by more than
  // `max_write_bytes`. If null, `write_mutations` gets each of them.
  std::function<Task<Result<>>(PartitionPull&)> write_partition;
  std::uint64_t max_write_bytes = UINT64_MAX;
};

struct PullProgress {
  std::optional<ReadPosition> position;  // The data up to here has been pulled.
  std::uint64_t partition_count = 0;     // Received.
  std::uint64_t received_bytes = 0;      // Of the mutations.
  DirtyRanges differing_ranges{256};     // Cover everything that either replica lacked.

  [[nodiscard]] bool has_finished(const DirtyRange& range) const {
    return position == ReadPosition{range.last_token};
  }
};

// What the destination lacks of one state of one partition. The arguments must outlive it.
class PartitionPull {
 public:
  struct Page {
    std::vector<Bytes> pieces;  // Only those of the first page have the partition tombstone and static cells.
    std::optional<Bytes> bound;  // As ReadPosition::clustering_bound; absent in the last page.
  };

  PartitionPull(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                const PullDestination& destination, PullProgress& progress, PartitionKey key);

  [[nodiscard]] const PartitionKey& get_key() const { return key_; }
  [[nodiscard]] bool has_finished() const { return has_finished_; }
  // REQUIRES: not has_finished(), and no earlier call has failed.
  Task<Result<Page>> fetch_next_page();
  // Frees the files and memtables that the source otherwise holds until the last page, or for a minute.
  Task<> release_snapshot();

 private:
  Runtime& runtime_;
  rpc::RpcService& rpc_;
  const PullOptions& options_;
  const PullDestination& destination_;
  PullProgress& progress_;
  PartitionKey key_;
  SummarizePageRequest request_;
  bool has_finished_ = false;
};

// Lowers the last token of `request`, so that a partition whose unrepaired data is far older than that of its
// neighbors gets a page of its own. Both replicas do this.
void end_page_at_outlier(const storage::TabletReplica& replica, SummarizePageRequest& request);

// On success the destination has all data of options.range that the source had applied before the first call
// with this `progress`, or tombstones that hide it. After a failure, another call resumes at
// progress.position. Fails with `closed` where a read would be redirected.
Task<Result<>> pull_differences(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                                const PullDestination& destination, PullProgress& progress);
// One step of pull_differences(). REQUIRES: not progress.has_finished().
Task<Result<>> pull_page(Runtime& runtime, rpc::RpcService& rpc, const PullOptions& options,
                         const PullDestination& destination, PullProgress& progress);

}  // namespace tabletdb::replica
