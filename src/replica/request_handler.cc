#include "replica/request_handler.h"

#include "replica/tablet_records.h"

namespace tabletdb::replica {

using messages::PackedReadResponse;
using messages::WriteResponse;

RequestHandler::RequestHandler(ReplicaContext shard, Admission& admission, Reconciler& reconciler,
                               CoreShareMeter& core_share)
    : shard_(shard),
      admission_(admission),
      reconciler_(reconciler),
      core_share_(core_share),
      memory_limits_{shard.storage.get_memory_limit_bytes()},
      read_limiter_(memory_limits_.replica_read_bytes) {
  shard.register_handler(this, &RequestHandler::handle_read);
  shard.register_handler(this, &RequestHandler::handle_fence);
  shard.register_handler(this, &RequestHandler::handle_fence_table);
  shard.register_handler(this, &RequestHandler::handle_load);
  shard.rpc.limit_running_requests(messages::ReadRequest::verb, memory_limits_.replica_request_bytes);
}

template <typename Response>
Result<Response> RequestHandler::redirect_or_fail(const ReplicaQuery& query, Error error) const {
  if (error.code == ErrorCode::closed) {
    return Response{.redirect = admission_.make_redirect(query)};
  }
  return std::unexpected(std::move(error));
}

Task<Result<PackedReadResponse>> RequestHandler::handle_read(messages::PackedReadRequest request,
                                                             rpc::CallContext context) {
  const ReplicaQuery query{.table = request.command.table,
                           .target = request.target,
                           .token = request.command.get_start_token(),
                           .table_version = request.table_version};
  const TimePoint start_time = shard_.get_time();
  std::optional<ServingReplica> serving = admission_.try_admit(query);
  std::optional<Semaphore::Permit> permit =
      serving ? read_limiter_.try_acquire(request.command) : std::nullopt;
  if (!permit) {
    serving.reset();
    auto admitted = co_await admission_.admit_with_permit<Semaphore::Permit>(
        query, context, [&] { return read_limiter_.acquire(request.command, context); });
    if (!admitted) {
      co_return redirect_or_fail<PackedReadResponse>(query, std::move(admitted).error());
    }
    serving = std::move(admitted->serving);
    permit = std::move(admitted->permit);
  }
  admission_.count_request(*serving->replica);
  // Before the read, which a later confirmation does not cover.
  const TabletRange range = serving->replica->get_descriptor().range;
  PackedReadResponse response{.is_confirmed = shard_.unconfirmed.is_confirmed(query.table, range)};
  if (!response.is_confirmed) {
    response.unneeded_nodes =
        shard_.unconfirmed.list_unneeded_nodes(shard_.get_topology(), query.table, range);
  }
  const auto snapshot = read_snapshots_.find_or_open(request.snapshot, request.command, serving->replica);
  if (!snapshot) {
    co_return redirect_or_fail<PackedReadResponse>(query, snapshot.error());
  }
  auto result =
      co_await serving->replica->read_packed(request.command, {}, context.deadline, snapshot->get());
  if (!result) {
    co_return redirect_or_fail<PackedReadResponse>(query, std::move(result).error());
  }
  read_limiter_.limit_result(request.command, *result);
  admission_.get_activity().record_read(serving->replica->get_descriptor(), request.command,
                                        result->estimated_bytes, start_time, shard_.get_time());
  response.result = *std::move(result);
  co_return response;
}

Task<Result<WriteResponse>> RequestHandler::handle_fence(messages::FenceRequest request,
                                                         rpc::CallContext context) {
  if (auto raised = co_await admission_.raise_fence(request, std::move(context)); !raised) {
    co_return redirect_or_fail<WriteResponse>(
        {request.table, request.target, request.range.get_first_token()}, std::move(raised).error());
  }
  co_return WriteResponse{};
}

Task<Result<Acknowledgement>> RequestHandler::handle_fence_table(messages::FenceTableRequest request,
                                                                 rpc::CallContext context) {
  const TableId table = request.table.schema.id;
  if (request.table.state == topology::TableState::dropped) {
    shard_.get_view().apply({.tables = {std::make_shared<topology::TableRecord>(std::move(request.table))}});
  }
  if (!is_table_dropped(shard_.get_topology(), table)) {
    co_return make_error(ErrorCode::invalid_argument, "the newest record of table {} does not drop it",
                         table);
  }
  CO_RETURN_IF_ERROR(co_await reconciler_.wait_for_removal(table, std::move(context)));
  co_return Acknowledgement{};
}

Task<Result<messages::ShardLoad>> RequestHandler::handle_load(messages::LoadRequest /*request*/,
                                                              rpc::CallContext /*context*/) {
  const storage::DiskBudget& budget = shard_.storage.get_budget();
  messages::ShardLoad load{
      .node_used_bytes = budget.get_retained_bytes(),
      .node_stream_limit_bytes = budget.get_limit_bytes(storage::SpacePriority::background),
      .node_rebuild_limit_bytes = budget.get_limit_bytes(storage::SpacePriority::recovery),
      .lost_replicas = reconciler_.list_lost_replicas()};
  for (const ReplicaPointer& replica : shard_.storage.list_replicas()) {
    const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
    load.replicas.push_back({.table = descriptor.table,
                             .range = descriptor.range,
                             .incarnation = descriptor.incarnation,
                             .live_bytes = replica->get_live_bytes(),
                             .is_split_ready = replica->is_split_ready(),
                             .request_count = admission_.get_request_count(*replica)});
    if (replica->get_refused_bytes() > 0) {
      load.blocked_replicas.push_back(
          {descriptor.table, descriptor.range, descriptor.incarnation, replica->get_refused_bytes()});
    }
  }
  load.node_backup_bytes = budget.get_pinned_bytes();
  if (shard_.runtime.version_gate.is_active(5)) {
    load.is_disk_stalled = !shard_.runtime.file_system.check_progress();
    load.is_short_of_cpu = core_share_.is_short_of_cpu();
  }
  co_return load;
}

}  // namespace tabletdb::replica
