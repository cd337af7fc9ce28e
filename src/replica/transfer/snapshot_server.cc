#include "replica/transfer/snapshot_server.h"

#include "replica/tablet_records.h"
#include "replica/transfer/snapshot_io.h"
#include "storage/files/file_registry.h"
#include "topology/purge_horizons.h"

namespace tabletdb::replica {

namespace {

// Further destinations retry, or choose another voter.
constexpr std::size_t max_session_count = 32;
constexpr Duration session_check_interval = 250ms;

}  // namespace

struct SnapshotServer::Session {
  ReplicaPointer replica;
  IncarnationId destination;
  storage::ReplicaSnapshot snapshot;
  TimePoint last_call_time;
  bool was_destination_voter = false;  // True while a voter replaces its damaged files.
  Semaphore memtable_lock{1};
  Result<> memtable_outcome;
  std::stop_source closed;
};

SnapshotServer::SnapshotServer(ReplicaContext shard, Admission& admission, StreamLimiter& stream_limiter,
                               CoreShareMeter& core_share)
    : shard_(shard),
      admission_(admission),
      core_share_(core_share),
      stream_limiter_(stream_limiter),
      tasks_(shard.runtime.executor, SchedulingClass::streaming) {
  shard.register_handler(this, &SnapshotServer::handle_open);
  shard.register_handler(this, &SnapshotServer::handle_read_file, SchedulingClass::streaming);
  shard.register_handler(this, &SnapshotServer::handle_read_memtables, SchedulingClass::streaming);
  shard.register_handler(this, &SnapshotServer::handle_update);
}

Task<Result<ReplicaPointer>> SnapshotServer::admit_source(const OpenSnapshotRequest& request,
                                                          rpc::CallContext context) {
  const topology::TabletRecord& tablet = request.tablet;
  const messages::FenceRequest fence{tablet.table, {request.source, tablet.version}, tablet.range};
  if (request.kind == TransferKind::rebuild) {
    co_return co_await admission_.raise_fence(fence, context);
  }
  const ReplicaQuery query{fence.table, fence.target, fence.range.get_first_token(), true, fence.range};
  CO_ASSIGN_OR_RETURN(ServingReplica serving, co_await admission_.admit(query, context));
  co_return std::move(serving.replica);
}

Task<Result<SnapshotInfo>> SnapshotServer::handle_open(OpenSnapshotRequest request,
                                                       rpc::CallContext context) {
  const topology::TabletRecord& tablet = request.tablet;
  if (!tablet.is_well_formed()) {
    co_return make_error(ErrorCode::invalid_argument, "the record of tablet {} is malformed", tablet.range);
  }
  shard_.get_view().apply(tablet);
  CO_ASSIGN_OR_RETURN(const ReplicaPointer replica, co_await admit_source(request, context));
  co_await shard_.runtime.sync_points.reach("replica.transfer.source.before_snapshot", context.stop);
  const topology::TabletPointer newest =
      shard_.get_topology().find_tablet(tablet.table, tablet.range.get_first_token());
  if (newest && newest->purge_horizon > tablet.purge_horizon) {
    co_return make_error(ErrorCode::conflict, "the purge horizon has advanced since record version {}",
                         tablet.version);
  }
  if (sessions_.size() >= max_session_count) {
    co_return make_error(ErrorCode::overloaded, "the shard already serves {} snapshots", sessions_.size());
  }
  CO_ASSIGN_OR_RETURN(auto snapshot, replica->get_exporter().take_intact_snapshot(
                                         request.tokens, get_purge_bound(shard_.get_topology(), tablet)));
  if (!snapshot.damage.files.empty() &&
      !(tablet.is_data_loss_accepted && request.kind == TransferKind::rebuild)) {
    co_return make_error(ErrorCode::corruption, "replica {} has a corrupt file", request.source);
  }
  co_return add_snapshot(replica, std::move(snapshot), request.scope, request.destination, context.caller);
}

SnapshotInfo SnapshotServer::add_snapshot(ReplicaPointer replica, storage::ReplicaSnapshot snapshot,
                                          SnapshotScope scope, IncarnationId destination, NodeId caller) {
  const storage::ReplicaDescriptor& source = replica->get_descriptor();
  const auto tablet = shard_.get_topology().find_tablet(source.table, source.range.get_first_token());
  const topology::ReplicaLocation* location = tablet ? find_location(*tablet, destination) : nullptr;
  const bool is_destination_voter = location != nullptr && location->is_voter();
  // Expired cells may hide data that a voter has, or that a damaged file leaves exposed.
  if (!is_destination_voter && snapshot.damage.files.empty()) {
    replica->get_exporter().remove_expired_files(snapshot);
  }
  if (scope == SnapshotScope::files) {
    snapshot.unflushed.reset();
  }
  const storage::DiskBudget& budget = shard_.storage.get_budget();
  SnapshotInfo info{.id = shard_.runtime.random(),
                    .damage = snapshot.damage,
                    .fence = source.fence,
                    .disk_used_permille = static_cast<std::uint32_t>(budget.get_used_bytes() /
                                                                     (budget.get_capacity_bytes() / 1000)),
                    .history_start_time = source.history_start_time,
                    .purge_history = snapshot.purge_history,
                    .is_confirmed = shard_.unconfirmed.is_confirmed(source.table, source.range)};
  info.is_short_of_cpu = shard_.runtime.version_gate.is_active(5) && core_share_.is_short_of_cpu();
  for (const storage::FilePin& file : snapshot.files) {
    info.files.push_back(file.get_info());
    if (caller == shard_.rpc.get_local_address().node) {
      info.link_paths.push_back(file.get_path());
    }
  }
  const auto session = std::make_shared<Session>(std::move(replica), destination, std::move(snapshot),
                                                 shard_.get_time(), is_destination_voter);
  if (scope == SnapshotScope::files) {
    session->memtable_outcome = make_error(ErrorCode::invalid_argument, "the snapshot has only files");
  }
  if (tasks_.spawn(run_session(info.id, session))) {
    sessions_.emplace(info.id, session);
  }
  return info;
}

Task<Result<FileExtent>> SnapshotServer::handle_read_file(ReadFileRequest request, rpc::CallContext context) {
  const TimePoint start_time = shard_.get_time();
  co_await shard_.runtime.sync_points.reach("replica.transfer.source.before_read_file", context.stop);
  CO_RETURN_IF_ERROR(co_await shard_.runtime.background_throttle.wait_for_cpu(context.stop));
  CO_ASSIGN_OR_RETURN(
      const std::uint64_t size_bytes,
      co_await stream_limiter_.acquire(request.kind, std::min(request.size_bytes, max_transfer_read_bytes),
                                       context.stop, context.deadline - (transfer_call_timeout / 2)));
  const auto file = shard_.storage.get_file_registry().try_pin(request.file, storage::FileHolder::reader);
  if (!file) {
    co_return make_error(ErrorCode::not_found, "the source has no file {}", request.file);
  }
  if (const std::uint64_t file_bytes = file->get_info().size_bytes;
      request.offset > file_bytes || size_bytes > file_bytes - request.offset) {
    co_return make_error(ErrorCode::invalid_argument, "file {} of {} bytes has no {} bytes at offset {}",
                         request.file, file_bytes, size_bytes, request.offset);
  }
  CO_ASSIGN_OR_RETURN(Bytes bytes, co_await extent_reader_.read_extent(*file, request.offset, size_bytes,
                                                                       context.stop, context.deadline));
  co_return FileExtent{std::move(bytes), shard_.get_time() - start_time};
}

Task<Result<MutationBatch>> SnapshotServer::handle_read_memtables(ReadMemtablesRequest request,
                                                                  rpc::CallContext context) {
  const TimePoint start_time = shard_.get_time();
  CO_ASSIGN_OR_RETURN(const SessionPointer session, find_session(request.snapshot));
  CO_ASSIGN_OR_RETURN(const auto lock, co_await session->memtable_lock.acquire(1, context.stop));
  CO_RETURN_IF_ERROR(session->memtable_outcome);
  co_await shard_.runtime.sync_points.reach("replica.transfer.source.before_read_memtables", context.stop);
  auto batch = co_await read_chunks(session->snapshot.unflushed,
                                    std::min(request.size_bytes, max_transfer_read_bytes));
  if (!batch) {
    session->memtable_outcome = std::unexpected(batch.error());
  }
  CO_RETURN_IF_ERROR(session->memtable_outcome);
  batch->service_time = shard_.get_time() - start_time;
  co_return batch;
}

Task<Result<Acknowledgement>> SnapshotServer::handle_update(UpdateSnapshotRequest request,
                                                            rpc::CallContext /*context*/) {
  CO_ASSIGN_OR_RETURN(const SessionPointer session, find_session(request.snapshot));
  if (request.action == SnapshotAction::verify_and_close) {
    tasks_.spawn(verify_files(session->replica, tasks_.get_stop_token()));
  }
  if (request.action != SnapshotAction::keep_alive) {
    session->closed.request_stop();
  }
  co_return Acknowledgement{};
}

Result<SnapshotServer::SessionPointer> SnapshotServer::find_session(SnapshotId snapshot) {
  const auto found = sessions_.find(snapshot);
  if (found == sessions_.end()) {
    return make_error(ErrorCode::unavailable, "the source has restarted or has closed snapshot {:x}",
                      snapshot);
  }
  found->second->last_call_time = shard_.get_time();
  return found->second;
}

bool SnapshotServer::is_needed(const Session& session) const {
  const storage::ReplicaDescriptor& source = session.replica->get_descriptor();
  const topology::TabletPointer tablet =
      shard_.get_topology().find_tablet(source.table, source.range.get_first_token());
  if (!tablet || shard_.get_time() >= session.last_call_time + snapshot_idle_timeout) {
    return false;
  }
  if (tablet->move && tablet->move->destination.incarnation == session.destination) {
    return true;
  }
  // A destination that has gained its vote has finished, even if its request to close the snapshot was lost.
  const auto* destination = find_location(*tablet, session.destination);
  return destination != nullptr && (session.was_destination_voter || !destination->is_voter());
}

Task<> SnapshotServer::run_session(SnapshotId snapshot, SessionPointer session) {
  const std::stop_callback on_stop(tasks_.get_stop_token(), [&] { session->closed.request_stop(); });
  while (!session->closed.stop_requested() && is_needed(*session)) {
    co_await sleep_for(session_check_interval, session->closed.get_token());
  }
  sessions_.erase(snapshot);
  if (sessions_.empty()) {
    extent_reader_.discard_buffers();
  }
}

}  // namespace tabletdb::replica
