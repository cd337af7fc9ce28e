#include "replica/replica_service.h"

#include "messages/creation_messages.h"
#include "replica/lifetime_tracker.h"
#include "replica/move/incoming_moves.h"
#include "replica/purge_service.h"
#include "replica/reconciler.h"
#include "replica/request_handler.h"
#include "replica/restart_detector.h"
#include "replica/sync/file_sync.h"
#include "replica/tablet_records.h"
#include "replica/transfer/bandwidth_probe.h"
#include "runtime/retry.h"

namespace tabletdb::replica {

namespace {

constexpr Duration pulled_file_rank_offset = 45s;

constexpr std::size_t abort_concurrency = 16;

std::vector<MoveKey> list_local_moves(const ReplicaContext& shard, bool includes_incoming) {
  std::vector<MoveKey> moves;
  for (const auto& [id, table] : shard.get_topology().get_tables()) {
    for (const topology::TabletPointer& tablet : shard.get_topology().list_tablets(id)) {
      const topology::ReplicaLocation* source = find_move_source(*tablet);
      if (source != nullptr &&
          (shard.is_local(*source) || (includes_incoming && shard.is_local(tablet->move->destination)))) {
        moves.push_back(get_move_key(*tablet));
      }
    }
  }
  return moves;
}

// The previous run's commit request may still be in flight. It and the restart replace the same record, so
// exactly one of them is applied, and the view then shows which.
Task<Result<>> restart_move(const ReplicaContext& shard, const MoveKey& move, std::stop_token stop) {
  for (Retry retry(shard.runtime.random, {2ms, 1s}, stop); is_move_pending(shard.get_topology(), move);) {
    co_await shard.runtime.sync_points.reach("replica.start.before_restart", stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
    if (const Result<> result = co_await try_end_move(shard, move, MoveOutcome::restarted, stop); result) {
      shard.runtime.logger.info("move {}: resuming after a restart of the source", move.id);
    } else {
      shard.runtime.logger.warn("move {}: cannot resume after a restart: {}", move.id, result.error());
      co_await retry.wait();
    }
  }
  co_return {};
}

Task<Result<Acknowledgement>> await_writable(const ReplicaContext& shard, Admission& admission,
                                             messages::AwaitWritableRequest request,
                                             rpc::CallContext context) {
  const std::vector<topology::TabletPointer> tablets = shard.get_topology().list_tablets(request.table);
  for (const topology::TabletPointer& tablet : tablets) {
    for (const topology::ReplicaLocation& location : tablet->replicas) {
      if (location.is_initial && shard.is_local(location)) {
        const ReplicaQuery query{.table = request.table,
                                 .target = {location.incarnation, tablet->version},
                                 .token = tablet->range.get_first_token(),
                                 .needs_vote = false};
        CO_RETURN_IF_ERROR(co_await admission.admit(query, context));
      }
    }
  }
  co_return Acknowledgement{};
}

}  // namespace

struct ReplicaService::Components {
  ReplicaContext shard;
  InboundLink& inbound_link;
  TaskGroup tasks{shard.runtime.executor};
  Admission admission{shard};
  StreamLimiter stream_limiter{shard.runtime.executor};
  CoreShareMeter core_share{shard.runtime.executor};
  SnapshotServer snapshot_server{shard, admission, stream_limiter, core_share};
  MoveServer move_server{shard, admission, snapshot_server};
  Receiver receiver{shard, {shard.runtime, inbound_link, shard.rpc.get_local_address().node}};
  Reconciler reconciler{shard, admission, stream_limiter, move_server, receiver};
  RequestHandler request_handler{shard, admission, reconciler, core_share};
  IncomingMoves incoming_moves{receiver, reconciler};
  BandwidthProbe bandwidth_probe{receiver};
  FileSync file_sync{receiver, admission};
  PurgeService purge_service{shard, admission};
};

ReplicaService::ReplicaService(Runtime& runtime, storage::ShardStorage& storage, topology::Catalog& catalog,
                               rpc::RpcService& rpc, InboundLink& inbound_link,
                               UnconfirmedReplicas& unconfirmed)
    : components_(std::make_unique<Components>(ReplicaContext{runtime, storage, catalog, rpc, unconfirmed},
                                               inbound_link)) {
  rpc.register_handler<messages::AwaitWritableRequest>(
      std::bind_front(await_writable, std::cref(components_->shard), std::ref(components_->admission)));
  serve_process_id(runtime, rpc);
}

ReplicaService::~ReplicaService() = default;

Task<Result<>> ReplicaService::start(std::stop_token stop) {
  const ReplicaContext& shard = components_->shard;
  // The restarts need etcd. A destination waits too, because only the reconciler saves a commit before its
  // writes.
  components_->admission.open(list_local_moves(shard, /*includes_incoming=*/true));
  const std::vector<MoveKey> moves = list_local_moves(shard, /*includes_incoming=*/false);
  components_->reconciler.start();
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      moves, abort_concurrency, [&](const MoveKey& move) { return restart_move(shard, move, stop); }));
  components_->reconciler.start_moves();
  components_->incoming_moves.start();
  components_->admission.open();
  co_return {};
}

void ReplicaService::start_lifetime_tracking() {
  components_->tasks.spawn(track_lifetime_horizons(components_->shard, components_->tasks.get_stop_token()));
}

void ReplicaService::set_cleanup_hook(CleanupHook hook) {
  components_->reconciler.set_cleanup_hook(std::move(hook));
}

void ReplicaService::set_creation_hook(CreationHook hook) {
  components_->reconciler.set_creation_hook(std::move(hook));
}

void ReplicaService::set_file_copy_filter(FileCopyFilter filter) {
  components_->file_sync.set_filter(std::move(filter));
}

void ReplicaService::stop_serving() { components_->admission.close(); }

Task<> ReplicaService::close() {
  stop_serving();
  co_await components_->incoming_moves.close();
  co_await components_->snapshot_server.close();
  co_await components_->reconciler.close();
  co_await components_->tasks.close();
  co_await components_->receiver.tasks.close();
}

Task<Result<std::unique_ptr<storage::StagedFile>>> ReplicaService::pull_file(ShardAddress source,
                                                                             storage::FileInfo file,
                                                                             std::stop_token stop) {
  storage::ReceivedFiles& received_files = components_->shard.storage.get_received_files();
  CO_ASSIGN_OR_RETURN(auto staged,
                      co_await received_files.take_file(file, storage::SpacePriority::background));
  FileFetcher fetcher(components_->receiver, TransferKind::move);
  // Its arrival frees at least its size on some disk, which a move does only when all its files have arrived.
  fetcher.advance_rank(pulled_file_rank_offset);
  CO_RETURN_IF_ERROR(co_await fetcher.fetch_files(source, std::span(&staged, 1), stop));
  CO_RETURN_IF_ERROR(co_await staged->finish());
  co_return staged;
}

Task<std::vector<FileId>> ReplicaService::copy_missed_files(topology::TabletPointer tablet,
                                                            std::size_t destination_slot,
                                                            std::size_t source_slot, MissedRows missed,
                                                            std::stop_token stop) {
  return components_->file_sync.copy_missed_files(std::move(tablet), destination_slot, source_slot, missed,
                                                  std::move(stop));
}

RecentWrites& ReplicaService::get_recent_writes() { return components_->request_handler.get_recent_writes(); }

ReadSnapshots& ReplicaService::get_read_snapshots() {
  return components_->request_handler.get_read_snapshots();
}

InboundLink& ReplicaService::get_inbound_link() { return components_->inbound_link; }

Admission& ReplicaService::get_admission() const { return components_->admission; }
UnconfirmedReplicas& ReplicaService::get_unconfirmed_replicas() { return components_->shard.unconfirmed; }

ActivityRecorder& ReplicaService::get_activity() { return components_->admission.get_activity(); }

ReplicaStatus ReplicaService::get_status() const {
  return {.moves = components_->reconciler.list_moves(),
          .incoming_move_count = components_->incoming_moves.get_move_count(),
          .pending_cleanup_count = components_->reconciler.get_pending_cleanup_count(),
          .rebuild_count = components_->reconciler.get_rebuild_count(),
          .completed_rebuild_count = components_->reconciler.get_completed_rebuild_count(),
          .lost_replica_count = components_->reconciler.list_lost_replicas().size()};
}

Task<Result<std::shared_ptr<storage::TabletReplica>>> ReplicaService::find_serving_replica(
    TableId table, messages::ReplicaTarget target, Token token, rpc::CallContext context) {
  const ReplicaQuery query{.table = table, .target = target, .token = token, .is_background = true};
  CO_ASSIGN_OR_RETURN(auto serving, co_await components_->admission.admit(query, std::move(context)));
  co_return std::move(serving.replica);
}

}  // namespace tabletdb::replica
