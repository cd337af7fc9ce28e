// Serves one shard's replicas to coordinators, and keeps them in line with the tablet records: creation,
// split, merge, rebuild, moves in and out, and cleanup. Single shard.
#pragma once

#include "messages/replica_messages.h"
#include "model/dirty_ranges.h"
#include "replica/move_report.h"
#include "replica/sync/file_copy_filter.h"
#include "replica/sync/recent_writes.h"
#include "replica/transfer/inbound_link.h"
#include "replica/unconfirmed_replicas.h"
#include "rpc/rpc_service.h"
#include "storage/shard_storage.h"
#include "topology/catalog.h"

namespace tabletdb::replica {

class ActivityRecorder;
class Admission;
class ReadSnapshots;

struct ReplicaStatus {
  std::vector<MoveReport> moves;  // Those in flight, and a bounded number of the most recent others.
  std::uint64_t incoming_move_count = 0;
  std::uint64_t pending_cleanup_count = 0;  // Local replicas that the records no longer list.
  std::uint64_t rebuild_count = 0;  // Local replicas without a vote, which are being filled or wait for it.
  std::uint64_t completed_rebuild_count = 0;  // Since the start of the process.
  std::uint64_t lost_replica_count = 0;       // Missing or corrupt.
};

// Runs before a replica that the records no longer list is deleted, and again after each failure.
using CleanupHook = std::function<Task<Result<>>(storage::TabletReplica&, std::stop_token)>;
// Runs before a replica of a new table takes its first write, and again after each failure.
using CreationHook = std::function<Task<Result<>>()>;

class ReplicaService {
 public:
  // Registers the RPC handlers. Also applies the cluster's compaction and stream throughput limits.
  ReplicaService(Runtime& runtime, storage::ShardStorage& storage, topology::Catalog& catalog,
                 rpc::RpcService& rpc, InboundLink& inbound_link, UnconfirmedReplicas& unconfirmed);
  ~ReplicaService();

  // Restarts the outgoing moves of the previous run in etcd, then serves.
  // REQUIRES: the view was refreshed from etcd after this process started, and has this node's record.
  Task<Result<>> start(std::stop_token stop);
  // Lets the replicas purge by the lifetime bounds that etcd holds.
  void start_lifetime_tracking();
  void set_cleanup_hook(CleanupHook hook);
  // REQUIRES: before start().
  void set_creation_hook(CreationHook hook);
  // REQUIRES: before RpcNode::start().
  void set_file_copy_filter(FileCopyFilter filter);
  // Admits no further request.
  void stop_serving();
  // REQUIRES: RpcNode::close() has completed.
  Task<> close();

  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] ActivityRecorder& get_activity();
  [[nodiscard]] RecentWrites& get_recent_writes();
  [[nodiscard]] ReadSnapshots& get_read_snapshots();
  [[nodiscard]] InboundLink& get_inbound_link();
  [[nodiscard]] Admission& get_admission() const;
  [[nodiscard]] UnconfirmedReplicas& get_unconfirmed_replicas();

  // Copies any file that the shard `source` has, within this node's receive window, unless this shard has it
  // too. The result is finished. Fails with `not_found` once the source has deleted the file.
  Task<Result<std::unique_ptr<storage::StagedFile>>> pull_file(ShardAddress source, storage::FileInfo file,
                                                               std::stop_token stop);

  // Adds to the local voter in `destination_slot` the files of the voter in `source_slot` that mostly hold
  // `missed` rows, as far as that is possible. Returns the source's files whose data it then has.
  Task<std::vector<FileId>> copy_missed_files(topology::TabletPointer tablet, std::size_t destination_slot,
                                              std::size_t source_slot, MissedRows missed,
                                              std::stop_token stop);

  // The admission check of reads, for backup captures too: waits out a handoff, then returns the replica if
  // it is serving in the step in which the task completes. Fails with `closed` if the caller must be
  // redirected. The replica can be wider or narrower than the tablet until this shard has split or merged it.
  // It can be unconfirmed.
  Task<Result<std::shared_ptr<storage::TabletReplica>>> find_serving_replica(TableId table,
                                                                             messages::ReplicaTarget target,
                                                                             Token token,
                                                                             rpc::CallContext context);

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace tabletdb::replica
