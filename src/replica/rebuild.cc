#include "replica/rebuild.h"

#include <algorithm>
#include <ranges>

#include "replica/snapshot_io.h"
#include "replica/tablet_records.h"
#include "runtime/task_group.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;
using topology::TabletPointer;
using topology::TabletRecord;

constexpr std::size_t file_concurrency = 8;
constexpr Duration open_timeout = 5s;
constexpr Duration update_timeout = 2s;
// Bounds the rate of etcd changes while every attempt fails.
constexpr Duration restart_delay = 1s;

std::vector<ReplicaLocation> list_voters(const topology::Topology& topology, const TabletRecord& tablet) {
  std::vector<ReplicaLocation> voters = tablet.replicas;
  std::erase_if(voters, [&](const ReplicaLocation& location) {
    return !location.is_voter() || is_node_removed(topology, location.node);
  });
  return voters;
}

}  // namespace

Rebuild::Rebuild(ShardContext shard, RebuildLimits& limits, ReplicaPointer replica, bool is_new)
    : shard_(shard),
      limits_(limits),
      replica_(std::move(replica)),
      state_(is_new ? State::unchanged : State::partly_filled) {}

TabletPointer Rebuild::find_tablet() const {
  const storage::ReplicaDescriptor& descriptor = replica_->get_descriptor();
  TabletPointer tablet =
      shard_.get_topology().find_tablet(descriptor.table, descriptor.range.get_first_token());
  const ReplicaLocation* location = tablet ? find_location(*tablet, descriptor.incarnation) : nullptr;
  return location != nullptr && !location->is_voter() && tablet->range == descriptor.range ? tablet : nullptr;
}

Task<Result<>> Rebuild::run(std::stop_token stop) {
  if (state_ == State::unchanged) {
    std::stop_source fill_stop;
    const std::stop_callback on_stop(stop, [&] { fill_stop.request_stop(); });
    const auto subscription = shard_.get_view().subscribe([&](const topology::TopologyUpdate&) {
      if (!find_tablet()) {
        fill_stop.request_stop();
      }
    });
    const Result<> result = co_await fill(fill_stop.get_token());
    sources_.clear();
    if (result) {
      state_ = State::filled;
    } else if (state_ == State::unchanged) {
      co_return find_tablet() ? result : Result<>();
    } else {
      shard_.runtime.logger.warn("rebuild {}: failed: {}", replica_->get_descriptor().incarnation,
                                 result.error());
      co_await sleep_for(restart_delay, fill_stop.get_token());
    }
  }
  co_return co_await update_slot(stop);
}

// After a restart, an earlier request for the vote may still be in flight. It replaces the same record as the
// request for a new incarnation, so only one of them is applied.
Task<Result<>> Rebuild::update_slot(std::stop_token stop) {
  co_await shard_.runtime.sync_points.reach(
      is_filled() ? "replica.rebuild.before_vote" : "replica.rebuild.before_restart", stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  const TabletPointer tablet = find_tablet();
  if (!tablet) {
    co_return {};
  }
  TabletRecord replacement = *tablet;
  ReplicaLocation& location = *std::ranges::find(replacement.replicas, replica_->get_descriptor().incarnation,
                                                 &ReplicaLocation::incarnation);
  if (!is_filled()) {
    location.incarnation = IncarnationId::generate(shard_.runtime.random);
  } else if (std::exchange(location.role, topology::ReplicaRole::voter) == topology::ReplicaRole::joining) {
    replacement.required_repair_version = tablet->version + 1;
  }
  co_return co_await try_replace_tablet(shard_.catalog, tablet, std::move(replacement), stop);
}

Task<Result<>> Rebuild::fill(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto copy_slot, co_await limits_.copy_slots.acquire(1, stop));
  co_await shard_.runtime.sync_points.reach("replica.rebuild.before_fence", stop);
  const TabletPointer tablet = find_tablet();
  if (!tablet) {
    co_return make_error(ErrorCode::cancelled, "the replica is no longer in the tablet record");
  }
  TaskGroup keep_alive(shard_.runtime.executor);
  keep_alive.spawn(keep_snapshots_alive(keep_alive.get_stop_token()));
  Result<> result = co_await open_sources(*tablet, stop);
  if (result) {
    TaskGroup copier(shard_.runtime.executor, SchedulingClass::streaming);
    copier.spawn([&]() -> Task<> { result = co_await copy_sources(tablet->version, stop); });
    co_await copier.join();
  }
  co_await keep_alive.close();
  co_await update_snapshots(true, stop);
  CO_RETURN_IF_ERROR(result);

  std::vector<std::unique_ptr<storage::StagedFile>> files;
  for (Source& source : sources_) {
    std::ranges::move(source.files, std::back_inserter(files));
  }
  shard_.runtime.logger.info("rebuild {}: merging {} files of tablet {} of table {} from {} replicas",
                             replica_->get_descriptor().incarnation, files.size(), tablet->range,
                             tablet->table, sources_.size());
  co_await shard_.runtime.sync_points.reach("replica.rebuild.before_import", stop);
  if (!files.empty()) {
    TaskGroup importer(shard_.runtime.executor, SchedulingClass::streaming);
    importer.spawn([&]() -> Task<> { result = co_await replica_->import_files(std::move(files), stop); });
    co_await importer.join();
  }
  co_return result;
}

Task<Result<>> Rebuild::open_sources(const TabletRecord& tablet, std::stop_token stop) {
  std::vector<ReplicaLocation> voters = list_voters(shard_.get_topology(), tablet);
  const std::size_t source_count = tablet.is_data_loss_accepted
                                       ? std::min(tablet.get_required_source_count(), voters.size())
                                       : tablet.get_required_source_count();
  std::ranges::shuffle(voters, shard_.runtime.random);
  // A call to a paused node would keep the other rebuilds of this shard waiting.
  std::erase_if(voters, [&](const auto& voter) { return !shard_.rpc.is_responsive(voter.node); });
  std::string reason = fmt::format("only {} respond", voters.size());
  // Stops as soon as the untried voters cannot make up the count.
  for (std::size_t index = 0; sources_.size() < source_count; ++index) {
    if (sources_.size() + (voters.size() - index) < source_count) {
      shard_.runtime.sync_points.mark("replica.rebuild.too_few_sources");
      co_return make_error(ErrorCode::unavailable, "the rebuild needs the data of {} voters: {}",
                           source_count, reason);
    }
    const std::optional<ShardAddress> address = shard_.get_topology().find_address(voters[index]);
    if (!address) {
      reason = fmt::format("node {} is unknown", voters[index].node);
      continue;
    }
    const OpenSnapshotRequest request{tablet, voters[index].incarnation,
                                      replica_->get_descriptor().incarnation};
    const rpc::CallOptions options{.timeout = open_timeout, .stop = stop};
    if (auto snapshot = co_await shard_.rpc.call(*address, request, options)) {
      sources_.push_back({*address, *std::move(snapshot)});
    } else {
      reason = snapshot.error().message;
    }
  }
  co_return {};
}

Task<Result<>> Rebuild::copy_sources(topology::RecordVersion fence, std::stop_token stop) {
  for (Source& source : sources_) {
    CO_RETURN_IF_ERROR(co_await stage_files(source));
  }
  // No source has a higher fence. It comes first, so that the data gets an epoch no lower than at a source.
  CO_RETURN_IF_ERROR(co_await replica_->raise_fence(fence));
  co_await shard_.runtime.sync_points.reach("replica.rebuild.before_mutations", stop);
  state_ = State::partly_filled;
  // Before the files, because the sources keep their memtables in memory until then.
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      sources_, sources_.size(), [&](const Source& source) { return copy_mutations(source, stop); }));
  co_await shard_.runtime.sync_points.reach("replica.rebuild.before_files", stop);
  co_return co_await for_each_concurrently(sources_, sources_.size(), [&](Source& source) -> Task<Result<>> {
    Result<> result = co_await for_each_concurrently(
        std::views::iota(0U, static_cast<std::uint32_t>(source.files.size())), file_concurrency,
        [&](std::uint32_t file_index) { return copy_file(source, file_index, stop); });
    if (!result && result.error().code == ErrorCode::corruption) {
      source.last_action = SnapshotAction::verify_and_close;
    }
    co_return result;
  });
}

Task<Result<>> Rebuild::stage_files(Source& source) {
  for (const storage::FileInfo& file : source.snapshot.files) {
    CO_ASSIGN_OR_RETURN(auto staged, co_await shard_.storage.stage_file(file));
    source.files.push_back(std::move(staged));
  }
  co_return {};
}

Task<Result<>> Rebuild::copy_mutations(const Source& source, std::stop_token stop) {
  const ReadSnapshotMutationsRequest request{source.snapshot.id};
  const rpc::CallOptions options{rebuild_call_timeout, rpc::Channel::bulk, std::move(stop)};
  for (MutationBatch batch; !batch.is_last;) {
    CO_ASSIGN_OR_RETURN(batch, co_await shard_.rpc.call(source.address, request, options));
    CO_RETURN_IF_ERROR(co_await write_mutations(shard_, *replica_, batch.mutations,
                                                shard_.get_time() + rebuild_call_timeout));
  }
  co_return {};
}

Task<Result<>> Rebuild::copy_file(Source& source, std::uint32_t file_index, std::stop_token stop) {
  storage::StagedFile& file = *source.files[file_index];
  const rpc::CallOptions options{rebuild_call_timeout, rpc::Channel::bulk, stop};
  for (std::uint64_t offset = 0; offset < file.get_info().size_bytes; offset += max_snapshot_read_bytes) {
    const std::uint64_t size_bytes = std::min(max_snapshot_read_bytes, file.get_info().size_bytes - offset);
    CO_RETURN_IF_ERROR(co_await limits_.rate_limiter.acquire(size_bytes, stop));
    const ReadSnapshotFileRequest request{source.snapshot.id, file_index, offset};
    CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await shard_.rpc.call(source.address, request, options));
    CO_RETURN_IF_ERROR(co_await file.append(bytes));
  }
  co_return co_await file.finish();
}

Task<> Rebuild::keep_snapshots_alive(std::stop_token stop) {
  while (co_await sleep_for(snapshot_idle_timeout / 4, stop)) {
    co_await update_snapshots(false, stop);
  }
}

// A failure needs no handling: the source closes an idle snapshot, and the next read of a closed one fails.
Task<> Rebuild::update_snapshots(bool is_closing, std::stop_token stop) {
  std::vector<Task<Result<Acknowledgement>>> calls;
  for (const Source& source : sources_) {
    const UpdateSnapshotRequest request{source.snapshot.id,
                                        is_closing ? source.last_action : SnapshotAction::keep_alive};
    calls.push_back(shard_.rpc.call(source.address, request, {.timeout = update_timeout, .stop = stop}));
  }
  std::ignore = co_await wait_for_all(std::move(calls));
}

}  // namespace tabletdb::replica
