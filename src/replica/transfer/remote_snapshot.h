// A snapshot that a voter holds for this shard. It stays open until this object is destroyed. Single shard.
#pragma once

#include "replica/transfer/file_fetcher.h"

namespace tabletdb::replica {

class RemoteSnapshot {
 public:
  // Ignores request.source.
  static Task<Result<RemoteSnapshot>> open(Receiver& receiver, topology::ReplicaLocation voter,
                                           OpenSnapshotRequest request, std::stop_token stop);
  RemoteSnapshot(Receiver& receiver, topology::ReplicaLocation voter, ShardAddress address,
                 SnapshotInfo info);

  [[nodiscard]] const topology::ReplicaLocation& get_voter() const { return voter_; }
  [[nodiscard]] const ShardAddress& get_address() const { return address_; }
  [[nodiscard]] const SnapshotInfo& get_info() const { return info_; }
  [[nodiscard]] std::uint64_t get_allocated_bytes() const;

  // Calls may be concurrent. After a failure the snapshot is incomplete for good.
  Task<Result<MutationBatch>> read_memtables(FileFetcher& fetcher, std::stop_token stop) const;
  // Writes all memtables through the commit log of `replica`, and returns their bytes.
  Task<Result<std::uint64_t>> copy_memtables(FileFetcher& fetcher, storage::TabletReplica& replica,
                                             std::stop_token stop) const;
  // Makes the voter verify its files when the snapshot is closed.
  void report_corruption() const { lease_->last_action = SnapshotAction::verify_and_close; }

 private:
  struct Lease {
    SnapshotAction last_action = SnapshotAction::close;
    std::stop_source released;
  };

  static Task<> hold_lease(Receiver& receiver, ShardAddress address, SnapshotId snapshot,
                           std::shared_ptr<Lease> lease);

  Receiver* receiver_;
  topology::ReplicaLocation voter_;
  ShardAddress address_;
  SnapshotInfo info_;
  std::shared_ptr<Lease> lease_;  // Its deleter releases the lease.
};

}  // namespace tabletdb::replica
