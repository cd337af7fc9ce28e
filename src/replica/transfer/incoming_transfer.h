// The steps by which the destination of a move or a rebuild gets a tablet's data
// (docs/internals/migration.md; checked by models/transfer.pml). Single shard.
//
// Fetching changes no replica, so it can fail, resume and change its source at any time. A replica then
// adopts exactly the files and memtables of one snapshot: part of one can have a value without its tombstone,
// and a file of an earlier one can have a value whose tombstone has been purged since.
#pragma once

#include "replica/transfer/remote_snapshot.h"

namespace tabletdb::replica {

class IncomingTransfer {
 public:
  // Opens a snapshot of the scope `files`.
  using SnapshotOpener = std::function<Task<Result<RemoteSnapshot>>(topology::ReplicaLocation)>;

  // `on_reserved` is called whenever the files of a snapshot have got their space.
  IncomingTransfer(
      Receiver& receiver, TransferKind kind, TableId table, std::function<void()> on_reserved = [] {});
  // Calls retain_files().
  ~IncomingTransfer();

  // Fetches the files of whichever of `voters` is expected to deliver the missing bytes soonest, and returns
  // that voter. Others are chosen over `preferred` only if it is a bottleneck. REQUIRES: `voters` is not
  // empty.
  Task<Result<topology::ReplicaLocation>> fetch_bulk(std::vector<topology::ReplicaLocation> voters,
                                                     std::optional<IncarnationId> preferred,
                                                     SnapshotOpener open_snapshot, std::stop_token stop);
  // Reserves space for the files of `snapshot`, and fetches the bytes that this shard lacks.
  Task<Result<>> fetch_files(const RemoteSnapshot& snapshot, std::stop_token stop);
  // Gives `replica` the fence, files and memtables of `snapshot`. REQUIRES: it was the last one fetched.
  Task<Result<>> adopt_snapshot(const RemoteSnapshot& snapshot, storage::TabletReplica& replica,
                                std::stop_token stop);
  // Copies to `replica` what it lacks of the voter in `slot`.
  // REQUIRES: it has adopted a snapshot that was opened after `tablet` was the record.
  Task<Result<>> pull_missing_rows(const topology::TabletRecord& tablet, std::size_t slot,
                                   ReplicaPointer replica, std::stop_token stop);
  // Takes over the files of an incarnation that cannot be completed, for its successor.
  Task<> reuse_files(storage::TabletReplica& replica, std::stop_token stop);
  // Leaves the files to storage::ReceivedFiles, where the next attempt finds them, unless the table is
  // dropped.
  void retain_files();
  // Call once no later attempt can need the files.
  void release_files() { files_.clear(); }

  void require_progress(std::uint64_t byte_count) { fetcher_.require_progress(byte_count); }
  // Of the files of the last snapshot, and of its memtables as far as they are read.
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_ + memtable_bytes_; }
  [[nodiscard]] std::uint64_t get_received_bytes() const;

 private:
  struct VoterState {
    std::optional<std::vector<storage::FileInfo>> files;  // Of its last snapshot.
    std::optional<TimePoint> excluded_from;               // Set while its calls fail.
    bool is_short_of_cpu = false;                         // By its last snapshot.
  };

  void record_snapshot(const RemoteSnapshot& snapshot, bool is_preferred);
  [[nodiscard]] topology::ReplicaLocation choose_voter(const std::vector<topology::ReplicaLocation>& voters,
                                                       std::optional<IncarnationId> preferred);
  [[nodiscard]] std::uint64_t count_missing_bytes(const std::vector<storage::FileInfo>& files) const;
  // Returns false if it stopped because `is_best_source()` became false.
  Task<Result<bool>> fetch_while(const RemoteSnapshot& snapshot, std::function<bool()> is_best_source,
                                 std::stop_token stop);
  Task<Result<>> stage_files(const SnapshotInfo& snapshot, std::stop_token stop);

  ReplicaContext shard_;
  FileFetcher fetcher_;
  TableId table_;
  std::function<void()> on_reserved_;
  std::vector<std::unique_ptr<storage::StagedFile>> files_;  // Null where staging or writing has failed.
  std::optional<IncarnationId> current_voter_;               // Whose files these are.
  bool is_linked_ = false;  // They are hard links, which cost nothing to make again.
  std::uint64_t total_bytes_ = 0;
  std::uint64_t memtable_bytes_ = 0;
  std::map<IncarnationId, VoterState> voters_;
};

// True for an error after which the same step can succeed without a change of the data or of the disk space.
[[nodiscard]] bool is_transient_transfer_error(const Error& error);

}  // namespace tabletdb::replica
