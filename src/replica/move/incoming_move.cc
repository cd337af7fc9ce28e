#include "replica/move/incoming_move.h"

#include "replica/transfer/snapshot_io.h"
#include "runtime/retry.h"
#include "runtime/run_on.h"

namespace tabletdb::replica {

namespace {

using topology::ReplicaLocation;

constexpr Duration move_progress_interval = 200ms;
constexpr Duration throttled_progress_interval = 2s;
// The source does not compact, so each flush slows its reads. After this many, waiting harms requests.
constexpr std::uint64_t max_throttled_flush_count = 4;
// A move is aborted when its attempts have failed for this long without receiving a new byte.
constexpr Duration move_retry_timeout = 60s;
constexpr std::size_t forward_concurrency = 4;
// Files arrive at least this many times as fast as the tablet is written, so each round halves the next.
constexpr std::uint64_t min_catch_up_factor = 2;

}  // namespace

IncomingMove::IncomingMove(Receiver& receiver, Reconciler& reconciler, topology::TabletPointer tablet)
    : shard_(receiver.shard),
      receiver_(receiver),
      reconciler_(reconciler),
      tablet_(std::move(tablet)),
      key_(get_move_key(*tablet_)),
      source_(*find_move_source(*tablet_)),
      transfer_(receiver, TransferKind::move, key_.table),
      replica_(shard_.storage.find_replica(key_.destination, key_.range.get_first_token())) {}

Task<> IncomingMove::run(std::stop_token stop) {
  stop_ = std::move(stop);
  shard_.runtime.logger.info("move {}: receiving tablet {} of table {} from node {}", key_.id, key_.range,
                             key_.table, source_.node);
  TaskGroup reporter(shard_.runtime.executor);
  reporter.spawn(report_progress());
  if (replica_) {
    base_ = Base::unusable;
    co_await transfer_.reuse_files(*replica_, stop_);
  }
  TimePoint deadline = no_deadline;
  std::uint64_t max_received_bytes = 0;
  for (Retry retry(shard_.runtime.random, {10ms, 500ms}, stop_); !stop_.stop_requested();) {
    const Result<> result = co_await run_attempt();
    if (result || stop_.stop_requested()) {
      break;
    }
    if (deadline == no_deadline || transfer_.get_received_bytes() > max_received_bytes) {
      shard_.runtime.logger.warn("move {}: interrupted: {}", key_.id, result.error());
      max_received_bytes = transfer_.get_received_bytes();
      deadline = shard_.get_time() + move_retry_timeout;
    }
    if (!is_transient_transfer_error(result.error()) || shard_.get_time() >= deadline) {
      co_await request_abort(result.error());
      break;
    }
    co_await retry.wait();
  }
  co_await reporter.join();
  const auto newest = shard_.get_topology().find_tablet(key_.table, key_.range.get_first_token());
  if (!newest || find_location(*newest, source_.incarnation) == nullptr) {
    transfer_.release_files();
  }
}

Task<> IncomingMove::request_abort(Error reason) {
  do {
    if (co_await update_source(MoveAction::abort, stop_, reason)) {
      break;
    }
  } while (co_await sleep_for(move_progress_interval, stop_));
}

Task<Result<>> IncomingMove::run_attempt() {
  if (base_ == Base::unusable) {
    // The source may have requested the commit. Both replace the same record, so only one is applied.
    co_return co_await try_end_move(shard_, key_, MoveOutcome::restarted, stop_);
  }
  if (auto newest = shard_.get_topology().find_tablet(key_.table, key_.range.get_first_token());
      newest && newest->move == tablet_->move) {
    tablet_ = std::move(newest);
  }
  if (base_ != Base::other_voter) {
    CO_RETURN_IF_ERROR(co_await run_in_class(SchedulingClass::streaming, [this] { return fetch_base(); }));
  }
  co_await wait_for_last_round();
  CO_RETURN_IF_ERROR(check_stop(stop_));
  co_return co_await run_last_round();
}

// The last round, the commit and the cleanup are most of the cost of a small move. The balancer replaces only
// moves that have ended, so this paces their starts too.
Task<> IncomingMove::wait_for_last_round() {
  const std::stop_token stop = throttle_wait_.emplace(stop_).get_token();
  std::ignore = co_await shard_.runtime.background_throttle.wait_for_job(BackgroundJob::move, stop);
  throttle_wait_.reset();
}

Task<Result<>> IncomingMove::fetch_base() {
  std::vector<ReplicaLocation> voters = {source_};
  // Under the operator's limit every source is a bottleneck.
  if (base_ == Base::none && can_use_other_voters_ && source_.node != shard_.rpc.get_local_address().node &&
      shard_.get_topology().get_cluster().background_work.stream_bytes_per_second == 0) {
    voters = std::ranges::to<std::vector>(std::views::filter(tablet_->replicas, &ReplicaLocation::is_voter));
  }
  const auto open_files = [this](ReplicaLocation voter) {
    return open_snapshot(voter, SnapshotScope::files);
  };
  CO_ASSIGN_OR_RETURN(
      const ReplicaLocation voter,
      co_await transfer_.fetch_bulk(std::move(voters), source_.incarnation, open_files, stop_));
  if (voter.incarnation == source_.incarnation) {
    co_return {};
  }
  const Result<> result = co_await adopt_other_voter(voter);
  can_use_other_voters_ = result || is_transient_transfer_error(result.error());
  co_return result.transform_error(
      [](const Error& error) { return Error{ErrorCode::unavailable, error.message}; });
}

Task<Result<>> IncomingMove::adopt_other_voter(ReplicaLocation voter) {
  base_tablet_ = tablet_;
  CO_ASSIGN_OR_RETURN(const RemoteSnapshot snapshot,
                      co_await open_snapshot(voter, SnapshotScope::files_and_memtables));
  CO_RETURN_IF_ERROR(co_await transfer_.fetch_files(snapshot, stop_));
  CO_RETURN_IF_ERROR(co_await create_replica(snapshot.get_info().fence));
  base_ = Base::unusable;
  CO_RETURN_IF_ERROR(co_await transfer_.adopt_snapshot(snapshot, *replica_, stop_));
  base_ = Base::other_voter;
  shard_.runtime.sync_points.mark("replica.incoming.adopted_other_voter");
  shard_.runtime.logger.info("move {}: took the files from node {}, because the source is slow", key_.id,
                             voter.node);
  co_return {};
}

// Forwards must keep pace with client writes, so they are foreground work and bypass the scheduler.
Task<Result<>> IncomingMove::run_last_round() {
  std::optional<RemoteSnapshot> snapshot;
  ++round_;
  if (base_ == Base::other_voter) {
    CO_ASSIGN_OR_RETURN(const SnapshotInfo info, co_await begin_round(std::nullopt, round_));
    CO_RETURN_IF_ERROR(co_await adopt_fence(*replica_, info.fence));
  } else {
    CO_ASSIGN_OR_RETURN(snapshot, co_await open_snapshot(source_, SnapshotScope::files_and_memtables));
    CO_RETURN_IF_ERROR(co_await create_replica(snapshot->get_info().fence));
    base_ = Base::leaving_replica;
  }
  StopScope scope(stop_);
  const auto complete = [&] {
    return complete_base(std::exchange(snapshot, std::nullopt), scope.get_token());
  };
  const auto run_worker = [&](std::size_t index) {
    return index == 0 ? run_in_class(SchedulingClass::streaming, complete)
                      : apply_forwards(scope.get_token());
  };
  CO_RETURN_IF_ERROR(
      co_await for_each_until_failure(1 + forward_concurrency, 1 + forward_concurrency, scope, run_worker));
  if (source_window_) {
    CO_RETURN_IF_ERROR(co_await shard_.unconfirmed.inherit_range(*tablet_, *source_window_));
  } else {
    shard_.unconfirmed.confirm_range(key_.table, key_.range);
  }
  CO_RETURN_IF_ERROR(co_await update_source(MoveAction::confirm_handoff, stop_));
  co_return {};
}

Task<Result<>> IncomingMove::complete_base(std::optional<RemoteSnapshot> snapshot, std::stop_token stop) {
  if (snapshot) {
    if (const WallTime time = snapshot->get_info().history_start_time;
        time > replica_->get_descriptor().history_start_time) {
      CO_RETURN_IF_ERROR(co_await replica_->set_history_start_time(time));
    }
    CO_RETURN_IF_ERROR(co_await transfer_.fetch_files(*snapshot, stop));
    CO_RETURN_IF_ERROR(co_await transfer_.adopt_snapshot(*snapshot, *replica_, stop));
    snapshot.reset();
  } else {
    CO_RETURN_IF_ERROR(
        co_await transfer_.pull_missing_rows(*base_tablet_, base_tablet_->move->slot, replica_, stop));
    CO_RETURN_IF_ERROR(co_await restart_history(shard_, *replica_));
  }
  co_await shard_.runtime.sync_points.reach("replica.incoming.before_request_handoff", stop);
  CO_RETURN_IF_ERROR(co_await update_source(MoveAction::request_handoff, stop));
  co_return {};
}

Task<Result<>> IncomingMove::apply_forwards(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ShardAddress address, shard_.get_address(source_));
  const ReadForwardsRequest request{key_.destination, round_};
  const rpc::CallOptions options{
      .timeout = transfer_call_timeout, .channel = rpc::Channel::bulk, .stop = stop};
  for (bool is_last = false; !is_last;) {
    CO_ASSIGN_OR_RETURN(const ForwardBatch batch, co_await shard_.rpc.call(address, request, options));
    co_await shard_.runtime.sync_points.reach("replica.incoming.before_forward", stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_RETURN_IF_ERROR(co_await adopt_fence(*replica_, batch.fence));
    CO_RETURN_IF_ERROR(co_await write_mutations(shard_, *replica_, batch.mutations,
                                                shard_.get_time() + transfer_call_timeout));
    if (batch.is_major_compaction_pending && !replica_->get_compactions().is_major_pending()) {
      replica_->get_compactions().request_major();
      std::ignore =
          co_await replica_->get_compactions().store_request();  // A full disk must not abort the move.
    }
    if (batch.has_backup_pins) {
      // The source offers its pins after the commit, and must keep each file that is no longer here by then.
      constexpr Duration pin_offer_timeout = 2s;
      shard_.storage.delay_rewrites(*replica_, pin_offer_timeout);
    }
    if (batch.loss_window) {
      source_window_ = batch.loss_window;
    }
    is_last = batch.is_last;
  }
  co_return {};
}

Task<Result<>> IncomingMove::create_replica(std::uint64_t fence) {
  CO_RETURN_IF_ERROR(check_stop(stop_));
  if (!replica_) {
    const storage::ReplicaDescriptor descriptor{.table = key_.table,
                                                .incarnation = key_.destination,
                                                .range = key_.range,
                                                .record_version = tablet_->version,
                                                .fence = fence};
    CO_ASSIGN_OR_RETURN(replica_, co_await shard_.storage.create_replica(descriptor));
    reconciler_.add_replica(replica_);
  }
  co_return {};
}

Task<Result<RemoteSnapshot>> IncomingMove::open_snapshot(ReplicaLocation voter, SnapshotScope scope) {
  if (voter.incarnation != source_.incarnation) {
    // The snapshot must be taken after the source has frozen its purges.
    if (!is_source_frozen_) {
      CO_RETURN_IF_ERROR(co_await begin_round(std::nullopt, 0));
    }
    // The voter refuses a record that is older than its fence.
    const auto newest = shard_.get_topology().find_tablet(key_.table, key_.range.get_first_token());
    const OpenSnapshotRequest request{newest ? *newest : *tablet_, {},   key_.destination, {},
                                      TransferKind::move,          scope};
    co_return co_await RemoteSnapshot::open(receiver_, voter, request, stop_);
  }
  CO_ASSIGN_OR_RETURN(const ShardAddress address, shard_.get_address(source_));
  const ForwardRound round = scope == SnapshotScope::files ? 0 : round_;
  CO_ASSIGN_OR_RETURN(SnapshotInfo info, co_await begin_round(scope, round));
  co_return RemoteSnapshot(receiver_, voter, address, std::move(info));
}

Task<Result<SnapshotInfo>> IncomingMove::begin_round(std::optional<SnapshotScope> scope, ForwardRound round) {
  CO_ASSIGN_OR_RETURN(const ShardAddress address, shard_.get_address(source_));
  const BeginRoundRequest request{*tablet_, scope, round};
  const rpc::CallOptions options{.timeout = open_snapshot_timeout, .stop = stop_};
  Result<SnapshotInfo> info = co_await shard_.rpc.call(address, request, options);
  is_source_frozen_ = info.has_value();
  co_return info;
}

Task<Result<SourceProgress>> IncomingMove::update_source(MoveAction action, std::stop_token stop,
                                                         Error abort_reason) {
  CO_ASSIGN_OR_RETURN(const ShardAddress address, shard_.get_address(source_));
  const UpdateMoveRequest request{
      key_.destination,       round_, action, transfer_.get_total_bytes(), transfer_.get_received_bytes(),
      std::move(abort_reason)};
  const rpc::CallOptions options{.stop = stop};
  co_return co_await shard_.rpc.call(address, request, options);
}

Task<> IncomingMove::report_progress() {
  std::uint64_t previous_bytes = 0;
  while (co_await sleep_for(throttle_wait_ ? throttled_progress_interval : move_progress_interval, stop_)) {
    // The source neither compacts nor expires files for as long as this move lasts.
    if (const Result<> progress = shard_.runtime.file_system.check_progress(); !progress) {
      const Error reason{ErrorCode::io, "at the destination, " + progress.error().message};
      std::ignore = co_await update_source(MoveAction::abort, stop_, reason);
    } else if (const auto source = co_await update_source(MoveAction::keep_alive, stop_)) {
      transfer_.require_progress(
          min_catch_up_factor *
          (source->written_bytes - std::exchange(previous_bytes, source->written_bytes)));
      if (throttle_wait_ && source->flush_count >= max_throttled_flush_count) {
        shard_.runtime.sync_points.mark("replica.incoming.left_throttle");
        throttle_wait_->request_stop();
      }
    }
  }
}

}  // namespace tabletdb::replica
