#include "replica/rebuild/rebuild.h"

#include <algorithm>
#include <ranges>

#include "replica/tablet_records.h"
#include "replica/transfer/snapshot_io.h"
#include "runtime/run_on.h"
#include "runtime/stop_scope.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;
using topology::TabletPointer;
using topology::TabletRecord;

// Bounds the rate of etcd changes while every attempt fails.
constexpr Duration restart_delay = 1s;
// Gives the balancer the time to act on get_refused_bytes().
constexpr Duration full_disk_restart_delay = 5s;

std::size_t count_voters(const TabletRecord& tablet) {
  return std::ranges::count_if(tablet.replicas, &ReplicaLocation::is_voter);
}

}  // namespace

Rebuild::Rebuild(ReplicaContext shard, Receiver& receiver, ReplicaPointer replica, bool is_new)
    : shard_(shard),
      receiver_(receiver),
      replica_(std::move(replica)),
      state_(is_new ? State::unchanged : State::recovered),
      transfer_(receiver, TransferKind::rebuild, replica_->get_descriptor().table,
                [this] { replica_->set_refused_bytes(0); }) {}

TabletPointer Rebuild::find_tablet() const {
  const storage::ReplicaDescriptor& descriptor = replica_->get_descriptor();
  TabletPointer tablet =
      shard_.get_topology().find_tablet(descriptor.table, descriptor.range.get_first_token());
  const ReplicaLocation* location = tablet ? find_location(*tablet, descriptor.incarnation) : nullptr;
  return location != nullptr && !location->is_voter() && tablet->range == descriptor.range ? tablet : nullptr;
}

Task<Result<>> Rebuild::run(std::stop_token stop) {
  if (state_ == State::recovered) {
    co_await transfer_.reuse_files(*replica_, stop);
    state_ = State::partly_filled;
  } else if (state_ == State::unchanged) {
    StopScope fill_stop(stop);
    const auto subscription = shard_.get_view().subscribe([&](const topology::TopologyUpdate&) {
      if (!find_tablet()) {
        fill_stop.request_stop();
      }
    });
    const Result<> result =
        co_await run_in_class(SchedulingClass::streaming, [&] { return fill(fill_stop.get_token()); });
    if (result) {
      state_ = State::filled;
    } else if (state_ == State::unchanged) {
      co_return find_tablet() ? result : Result<>();
    } else {
      shard_.runtime.logger.warn("rebuild {}: failed: {}", replica_->get_descriptor().incarnation,
                                 result.error());
      const Duration delay = replica_->get_refused_bytes() > 0 ? full_disk_restart_delay : restart_delay;
      co_await sleep_for(delay, fill_stop.get_token());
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
  // A repair that began before this slot was replaced has ended. A voter may have counted data as repaired,
  // and left it out of the comparison, that the adopted snapshot did not have yet.
  if (is_filled() && tablet->repaired_version != compared_repaired_version_) {
    state_ = State::partly_filled;
  }
  if (!is_filled()) {
    transfer_.retain_files();
  } else {
    shard_.unconfirmed.confirm_range(tablet->table, tablet->range);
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
  CO_ASSIGN_OR_RETURN(const auto copy_permit, co_await receiver_.rebuild_permits.acquire(1, stop));
  CO_RETURN_IF_ERROR(co_await shard_.runtime.background_throttle.wait_for_job(BackgroundJob::rebuild, stop));
  co_await shard_.runtime.sync_points.reach("replica.rebuild.before_fence", stop);
  const TabletPointer tablet = find_tablet();
  if (!tablet) {
    co_return make_error(ErrorCode::cancelled, "the replica is no longer in the tablet record");
  }
  compared_repaired_version_ = tablet->repaired_version;
  const OpenSnapshotRequest request{.tablet = *tablet,
                                    .destination = replica_->get_descriptor().incarnation,
                                    .scope = SnapshotScope::files};
  RestartDetector restarts(shard_.runtime, shard_.rpc, shard_.get_view());
  if (count_voters(*tablet) > tablet->get_required_source_count()) {
    for (const ReplicaLocation& voter : tablet->replicas) {
      if (voter.is_voter() && shard_.rpc.is_responsive(voter.node)) {
        std::ignore = co_await restarts.observe_node(voter.node, stop);  // It may not become a source.
      }
    }
  }
  auto snapshots = co_await open_voter_snapshots(receiver_, request, stop);
  if (!snapshots) {
    replica_->set_refused_bytes(0);
    co_return std::unexpected(std::move(snapshots).error());
  }
  std::vector<ReplicaLocation> voters;
  std::uint64_t max_source_bytes = storage::block_bytes;
  std::uint64_t total_source_bytes = 0;
  for (const RemoteSnapshot& snapshot : std::exchange(*snapshots, {})) {
    max_source_bytes = std::max(max_source_bytes, snapshot.get_allocated_bytes());
    total_source_bytes += snapshot.get_allocated_bytes();
    if (snapshot.get_info().damage.files.empty()) {
      voters.push_back(snapshot.get_voter());
    }
  }
  Task<Result<>> copy = voters.size() >= tablet->get_required_source_count()
                            ? copy_intact_voters(tablet, std::move(voters), restarts, stop)
                            : merge_damaged_voters(request, stop);
  Result<> result = co_await copy;
  if (result) {
    result = co_await restart_history(shard_, *replica_);
  }
  // Once one source has fitted, the others have different data.
  const std::uint64_t needed_bytes =
      std::max(max_source_bytes, state_ == State::unchanged ? 0 : total_source_bytes);
  const bool is_disk_full = !result && result.error().code == ErrorCode::disk_full;
  replica_->set_refused_bytes(is_disk_full ? needed_bytes : 0);
  if (is_disk_full) {
    shard_.runtime.sync_points.mark("replica.rebuild.waits_for_space");
    transfer_.release_files();
  }
  co_return result;
}

Task<Result<>> Rebuild::copy_intact_voters(TabletPointer tablet, std::vector<ReplicaLocation> voters,
                                           RestartDetector& restarts, std::stop_token stop) {
  // Unless all voters are sources, each counts only because it was confirmed, which a restart ends.
  const auto check_source = [&](ReplicaLocation voter) -> Task<Result<>> {
    if (voters.size() == count_voters(*tablet)) {
      co_return {};
    }
    co_return co_await restarts.check_node(voter.node, stop);
  };
  const storage::ReplicaDescriptor& descriptor = replica_->get_descriptor();
  const auto open_snapshot = [&](SnapshotScope scope, ReplicaLocation voter) {
    const TabletPointer newest = find_tablet();
    return RemoteSnapshot::open(
        receiver_, voter,
        {.tablet = newest ? *newest : *tablet, .destination = descriptor.incarnation, .scope = scope}, stop);
  };
  const IncomingTransfer::SnapshotOpener open_files = std::bind_front(open_snapshot, SnapshotScope::files);
  CO_ASSIGN_OR_RETURN(const ReplicaLocation source,
                      co_await transfer_.fetch_bulk(voters, std::nullopt, open_files, stop));
  {
    CO_ASSIGN_OR_RETURN(const RemoteSnapshot snapshot,
                        co_await open_snapshot(SnapshotScope::files_and_memtables, source));
    CO_RETURN_IF_ERROR(co_await transfer_.fetch_files(snapshot, stop));
    state_ = State::partly_filled;
    CO_RETURN_IF_ERROR(co_await transfer_.adopt_snapshot(snapshot, *replica_, stop));
  }
  CO_RETURN_IF_ERROR(co_await check_source(source));
  shard_.runtime.logger.info(
      "rebuild {}: copied tablet {} of table {} from node {}; comparing it with {} other replicas",
      descriptor.incarnation, descriptor.range, descriptor.table, source.node, voters.size() - 1);
  for (const auto& [slot, voter] : std::views::enumerate(tablet->replicas)) {
    if (voter != source && std::ranges::contains(voters, voter)) {
      CO_RETURN_IF_ERROR(co_await transfer_.pull_missing_rows(*tablet, slot, replica_, stop));
      CO_RETURN_IF_ERROR(co_await check_source(voter));
    }
  }
  co_return {};
}

// The operator has accepted data loss. Each voter's data is filtered by what its damaged files may hide.
Task<Result<>> Rebuild::merge_damaged_voters(OpenSnapshotRequest request, std::stop_token stop) {
  request.scope = SnapshotScope::files_and_memtables;
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await open_voter_snapshots(receiver_, request, stop));
  const std::uint64_t max_source_bytes = std::ranges::fold_left(
      std::views::transform(snapshots, &RemoteSnapshot::get_allocated_bytes), 0UL, std::ranges::max);
  storage::SpaceReservation space(shard_.storage.get_budget(), storage::SpacePriority::recovery);
  CO_RETURN_IF_ERROR(space.grow(max_source_bytes));
  replica_->set_refused_bytes(0);
  // No source has a higher fence. It comes first, so that the data gets an epoch no lower than at a source.
  CO_RETURN_IF_ERROR(co_await replica_->raise_fence(request.tablet.version));
  state_ = State::partly_filled;
  FileFetcher fetcher(receiver_, TransferKind::rebuild);
  for (const RemoteSnapshot& snapshot : snapshots) {
    CO_RETURN_IF_ERROR(co_await replica_->get_purges().add_history(snapshot.get_info().purge_history));
    CO_RETURN_IF_ERROR(co_await snapshot.copy_memtables(fetcher, *replica_, stop));
  }
  if (max_source_bytes == 0) {
    co_return {};
  }
  storage::ReplicaImporter importer(*replica_);
  const auto import_readers = [&](std::vector<storage::SourceReplica> readers) {
    return importer.import_replicas(std::move(readers), std::move(space), stop);
  };
  co_return co_await merge_snapshots(receiver_, snapshots, SnapshotScope::files, import_readers, stop);
}

}  // namespace tabletdb::replica
