#include "replica/rebuild/voter_snapshots.h"

#include <algorithm>
#include <ranges>

#include "replica/tablet_records.h"
#include "replica/transfer/read_ahead_source.h"
#include "runtime/run_on.h"

namespace tabletdb::replica {

namespace {

using storage::PartitionChunk;
using topology::ReplicaLocation;

std::vector<ReplicaLocation> list_other_voters(const topology::Topology& topology,
                                               const OpenSnapshotRequest& request) {
  std::vector<ReplicaLocation> voters = request.tablet.replicas;
  std::erase_if(voters, [&](const ReplicaLocation& location) {
    return !location.is_voter() || location.incarnation == request.destination ||
           is_node_removed(topology, location.node);
  });
  return voters;
}

// A file of a snapshot. The reader verifies the checksum of every block.
class RemoteFile final : public storage::ByteSource {
 public:
  RemoteFile(FileFetcher& fetcher, const RemoteSnapshot& snapshot, FileId file, std::stop_token stop)
      : fetcher_(fetcher), snapshot_(snapshot), file_(file), stop_(std::move(stop)) {}

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    Result<Bytes> bytes = co_await fetcher_.read(snapshot_.get_address(), file_, offset, size, stop_);
    if (!bytes && bytes.error().code == ErrorCode::corruption) {
      snapshot_.report_corruption();
    }
    co_return bytes;
  }

  void report_corruption(const Error& /*error*/) override { snapshot_.report_corruption(); }

 private:
  FileFetcher& fetcher_;
  const RemoteSnapshot& snapshot_;
  FileId file_;
  std::stop_token stop_;
};

class RemoteMemtables final : public storage::PartitionStream {
 public:
  RemoteMemtables(FileFetcher& fetcher, const RemoteSnapshot& snapshot, std::stop_token stop)
      : fetcher_(fetcher), snapshot_(snapshot), stop_(std::move(stop)) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    while (next_index_ == batch_.chunks.size()) {
      if (batch_.is_last) {
        co_return std::nullopt;
      }
      CO_ASSIGN_OR_RETURN(batch_, co_await snapshot_.read_memtables(fetcher_, stop_));
      next_index_ = 0;
    }
    co_return std::move(batch_.chunks[next_index_++]);
  }

 private:
  FileFetcher& fetcher_;
  const RemoteSnapshot& snapshot_;
  std::stop_token stop_;
  MutationBatch batch_;
  std::size_t next_index_ = 0;
};

}  // namespace

Task<Result<std::vector<RemoteSnapshot>>> open_voter_snapshots(Receiver& receiver,
                                                               OpenSnapshotRequest request,
                                                               std::stop_token stop) {
  const ReplicaContext& shard = receiver.shard;
  std::vector<ReplicaLocation> voters = list_other_voters(shard.get_topology(), request);
  const std::size_t voter_count = voters.size();
  const std::size_t required_count = request.tablet.get_required_source_count();
  std::ranges::shuffle(voters, shard.runtime.random);
  // A call to a paused node would keep the other rebuilds of this shard waiting.
  std::erase_if(voters, [&](const auto& voter) { return !shard.rpc.is_responsive(voter.node); });
  std::string reason = fmt::format("only {} respond", voters.size());
  std::vector<RemoteSnapshot> snapshots;
  // Stops as soon as the untried voters cannot make up the count. Unconfirmed voters count only if all voters
  // are sources.
  for (std::size_t index = 0, intact_count = 0, confirmed_count = 0; confirmed_count < required_count;
       ++index) {
    const std::size_t untried_count = voters.size() - index;
    const bool are_all_voters_enough =
        snapshots.size() + untried_count == voter_count &&
        (request.tablet.is_data_loss_accepted || intact_count + untried_count >= required_count);
    if (confirmed_count + untried_count < required_count && !are_all_voters_enough) {
      shard.runtime.sync_points.mark("replica.rebuild.too_few_sources");
      co_return make_error(ErrorCode::unavailable, "the rebuild needs the data of {} voters: {}",
                           required_count, reason);
    }
    if (untried_count == 0) {
      break;
    }
    if (auto snapshot = co_await RemoteSnapshot::open(receiver, voters[index], request, stop)) {
      const bool is_intact = snapshot->get_info().damage.files.empty();
      intact_count += is_intact ? 1 : 0;
      confirmed_count += is_intact && snapshot->get_info().is_confirmed ? 1 : 0;
      snapshots.push_back(*std::move(snapshot));
    } else {
      reason = snapshot.error().message;
    }
  }
  co_return snapshots;
}

Task<Result<>> merge_snapshots(Receiver& receiver, const std::vector<RemoteSnapshot>& snapshots,
                               SnapshotScope scope, SnapshotMerge merge, std::stop_token stop) {
  FileFetcher fetcher(receiver, TransferKind::rebuild);
  ReadAheadPool read_ahead{.tasks = TaskGroup(receiver.shard.runtime.executor, SchedulingClass::streaming)};
  const std::stop_callback on_stop(stop, [&] { read_ahead.tasks.begin_close(); });
  std::vector<storage::SourceReplica> replicas(snapshots.size());
  for (auto [snapshot, replica] : std::views::zip(snapshots, replicas)) {
    // The merge opens its files one after another, so with small files only one source at a time would send.
    std::size_t prefetch_count = ReadAheadPool::max_block_count / 2 / snapshots.size();
    for (const storage::FileInfo& file : snapshot.get_info().files) {
      storage::SourceFile remote{
          file, std::make_shared<RemoteFile>(fetcher, snapshot, file.id, read_ahead.tasks.get_stop_token())};
      auto contents = std::make_shared<ReadAheadSource>(std::move(remote), read_ahead);
      if (prefetch_count > 0 && contents->try_prefetch_file()) {
        --prefetch_count;
      }
      replica.files.push_back({file, std::move(contents)});
    }
    if (scope == SnapshotScope::files_and_memtables) {
      replica.unflushed = std::make_unique<RemoteMemtables>(fetcher, snapshot, stop);
    }
    replica.damage = snapshot.get_info().damage;
    replica.purge_history = snapshot.get_info().purge_history;
  }
  Result<> result =
      co_await run_in_class(SchedulingClass::streaming, [&] { return merge(std::move(replicas)); });
  co_await read_ahead.tasks.close();
  co_return result;
}

}  // namespace tabletdb::replica
