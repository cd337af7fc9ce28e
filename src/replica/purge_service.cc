#include "replica/purge_service.h"

#include "base/request_memory_limits.h"
#include "model/overwrites.h"
#include "model/paxos_state.h"
#include "model/reconcile.h"
#include "topology/purge_time.h"

namespace tabletdb::replica {

namespace {

using messages::CheckWriteRequest;
using messages::CheckWriteResponse;

constexpr Duration history_copy_timeout = 5s;
constexpr std::size_t max_sampled_page_count = 16;

// Selects what can hide a part of the write.
ReadCommand create_check_read(const CheckWriteRequest& request) {
  const Partition& write = request.partition;
  ReadCommand command{.table = request.table,
                      .first_token = write.key.token,
                      .last_token = write.key.token,
                      .partition_key = write.key.bytes,
                      .min_timestamp = get_timestamp_range(write).min};
  command.clustering_ranges.clear();
  for (const Row& row : write.rows) {
    command.clustering_ranges.push_back({row.clustering_key, row.clustering_key + '\0'});
  }
  if (write.rows.empty()) {
    command.clustering_ranges.push_back({Bytes(), Bytes(1, '\0')});  // Every result has the static cells.
  }
  return command;
}

Partition compute_live_data(Partition stored, const Partition& write, WallSeconds now) {
  merge_partition(stored, write);
  remove_dead_data(stored, now);
  return stored;
}

// See CheckWriteResponse::conflicting_write_time.
Timestamp get_purged_write_time(const PurgeHistory& history, const Partition& write, WallSeconds now) {
  const Token token = write.key.token;
  const Timestamp nanoseconds = get_max_write_time(history.nanosecond_marks, token, token);
  return nanoseconds != no_timestamp && has_live_value_below_nanoseconds(write, now)
             ? nanoseconds
             : history.get_max_write_time(token, token);
}

// Returns the greatest write time of the purgeable data in `stored` if its purge would reveal a part of
// `write`.
std::optional<Timestamp> find_purge_conflict(const Partition& stored, const Partition& write,
                                             const PurgeLimits& limits) {
  Partition purged = stored;
  PurgeHistory history;
  compact_partition(purged, limits, &history);
  if (history.marks.empty() || compute_live_data(stored, write, limits.now) ==
                                   compute_live_data(std::move(purged), write, limits.now)) {
    return std::nullopt;
  }
  return get_purged_write_time(history, write, limits.now);
}

// Bounds the timestamps of the data in `replica` that `horizon` covers. Live values count too, because one
// can have replaced a marker that another replica has purged.
Timestamp get_max_covered_timestamp(const storage::TabletReplica& replica, const LifetimeHorizon& horizon) {
  const Timestamp timestamp =
      std::min(replica.get_purges().get_stored_timestamps().max, horizon.timestamp - 1);
  return horizon.covers_timestamp(timestamp) ? timestamp : no_timestamp;
}

// The bounds of the files include Paxos state, so a replica that has both kinds is sampled.
Task<Result<messages::TimestampUnitResponse>> find_timestamp_unit(const topology::Topology& topology,
                                                                  ReplicaPointer replica) {
  TimestampRange timestamps = replica->get_purges().get_stored_timestamps();
  // An empty tablet follows the others, because a standby purges nanoseconds only if all of them do.
  if (timestamps.is_empty()) {
    co_return messages::TimestampUnitResponse{
        .has_only_nanoseconds = std::ranges::any_of(topology.list_tablets(replica->get_descriptor().table),
                                                    [](const topology::TabletPointer& tablet) {
                                                      return tablet->nanosecond_check_horizon.has_value();
                                                    })};
  }
  if (timestamps.min < min_nanosecond_timestamp && timestamps.max >= min_nanosecond_timestamp) {
    const storage::ReplicaDescriptor descriptor = replica->get_descriptor();
    ReadCommand command{.table = descriptor.table,
                        .first_token = descriptor.range.get_first_token(),
                        .last_token = descriptor.range.get_last_token()};
    timestamps.min = timestamps.max;
    for (std::size_t page_count = 0; page_count < max_sampled_page_count; ++page_count) {
      CO_ASSIGN_OR_RETURN(ReadResult page, co_await replica->read(command));
      for (Partition& partition : page.partitions) {
        std::erase_if(partition.static_cells, [](const Cell& cell) { return cell.column == paxos_column; });
        timestamps.add(partition);
      }
      command.resume_after = std::move(page.stopped_at);
      if (!command.resume_after || timestamps.min < min_nanosecond_timestamp) {
        break;
      }
    }
  }
  co_return messages::TimestampUnitResponse{
      .has_only_nanoseconds = timestamps.min >= min_nanosecond_timestamp,
      .has_nanoseconds = timestamps.max >= min_nanosecond_timestamp};
}

}  // namespace

PurgeService::PurgeService(ReplicaContext shard, Admission& admission)
    : shard_(shard), admission_(admission) {
  shard.register_handler(this, &PurgeService::handle_check);
  shard.register_handler(this, &PurgeService::handle_read_histories);
  shard.register_handler(this, &PurgeService::handle_read_unit);
  shard.rpc.limit_running_requests(
      CheckWriteRequest::verb,
      RequestMemoryLimits{shard.storage.get_memory_limit_bytes()}.replica_request_bytes / 4);
}

Task<Result<CheckWriteResponse>> PurgeService::handle_check(CheckWriteRequest request,
                                                            rpc::CallContext context) {
  if (!request.range.is_valid()) {
    co_return make_error(ErrorCode::invalid_argument, "tablet range {} is invalid", request.range);
  }
  const ReplicaQuery query{.table = request.table,
                           .target = request.target,
                           .token = request.partition.key.token,
                           .table_version = request.table_version};
  Result<CheckWriteResponse> response;
  if (auto serving = co_await admission_.admit(query, context)) {
    response = co_await check_write(request, serving->replica, context);
  } else {
    response = std::unexpected(std::move(serving).error());
  }
  if (!response && response.error().code == ErrorCode::closed) {
    co_return CheckWriteResponse{.redirect = admission_.make_redirect(query)};
  }
  co_return response;
}

// A mark is added before its data leaves, so the marks are read after the data.
Task<Result<CheckWriteResponse>> PurgeService::check_write(const CheckWriteRequest& request,
                                                           ReplicaPointer replica, rpc::CallContext context) {
  const Partition& write = request.partition;
  const ClusterClock& clock = shard_.runtime.cluster_clock;
  const WallSeconds now = clock.get_lower_bound_seconds();
  const Timestamp write_time = get_min_live_write_time(write, now);
  const WallSeconds upgrade_time =
      get_upgrade_time(shard_.get_topology().get_cluster().format, clock.get_upper_bound_seconds());
  const Timestamp purgeable_write_time =
      replica->get_purges().get_max_purgeable_write_time(request.purge_horizon);
  const bool is_confirmed = shard_.unconfirmed.is_confirmed(request.table, replica->get_descriptor().range);
  CheckWriteResponse response{.is_confirmed = is_confirmed};
  const bool is_below_nanoseconds =
      purgeable_write_time != no_timestamp && has_live_value_below_nanoseconds(write, now) &&
      replica->get_purges().get_stored_timestamps().max >= min_nanosecond_timestamp;
  if (request.lifetime_horizon || write_time <= purgeable_write_time || is_below_nanoseconds) {
    CO_ASSIGN_OR_RETURN(const auto permit, co_await read_permits_.acquire(1, context.stop, context.deadline));
    ReadCommand command = create_check_read(request);
    do {
      CO_ASSIGN_OR_RETURN(const ReadResult page, co_await replica->read(command));
      const PurgeLimits limits{
          .now = clock.get_upper_bound_seconds(),
          .purge_horizon = request.purge_horizon,
          .lifetime_horizon = request.lifetime_horizon.value_or(LifetimeHorizon()),
          .timestamps = replica->get_purges().get_purgeable_timestamps(request.purge_horizon)};
      // Before format version 5, a future time in seconds or milliseconds was purged too.
      const PurgeLimits earlier_limits{.now = limits.now,
                                       .purge_horizon = std::min(request.purge_horizon, upgrade_time),
                                       .timestamps = {limits.timestamps.min}};
      for (const Partition& stored : page.partitions) {
        response.conflicting_write_time = find_purge_conflict(stored, write, limits).or_else([&] {
          return find_purge_conflict(stored, write, earlier_limits);
        });
        response.is_overwritten |=
            request.lifetime_horizon && has_overwritten_values(std::array{stored, write});
      }
      command.resume_after = page.stopped_at;
    } while (command.resume_after && command.resume_after->clustering_bound &&
             !response.conflicting_write_time);
  }
  CO_RETURN_IF_ERROR(replica->check_open());
  PurgeHistory history = replica->get_purges().get_history();
  // A mark from before format version 5 does not tell its unit.
  const topology::TabletPointer tablet = shard_.get_topology().find_tablet(request.table, write.key.token);
  if (const Timestamp mark = history.get_max_write_time(write.key.token, write.key.token);
      tablet && tablet->nanosecond_check_horizon && mark >= min_microsecond_timestamp &&
      mark < convert_to_timestamp(upgrade_time)) {
    add_mark(history.nanosecond_marks, {write.key.token, write.key.token, mark * 1000});
  }
  if (const Timestamp purged_write_time = get_purged_write_time(history, write, now);
      write_time <= purged_write_time) {
    response.conflicting_write_time = purged_write_time;
  }
  if (replica->get_descriptor().range.contains(request.range)) {
    response.max_purgeable_write_time = std::max(purgeable_write_time, history.get_max_write_time());
    if (request.lifetime_horizon) {
      const Timestamp covered_timestamp = get_max_covered_timestamp(*replica, *request.lifetime_horizon);
      response.max_purgeable_write_time = std::max(response.max_purgeable_write_time, covered_timestamp);
    }
  }
  co_return response;
}

Task<Result<messages::ReadPurgeHistoriesRequest::Response>> PurgeService::handle_read_histories(
    messages::ReadPurgeHistoriesRequest request, rpc::CallContext /*context*/) {
  messages::ReadPurgeHistoriesRequest::Response histories;
  for (const messages::PurgeHistoryQuery& query : request.queries) {
    const bool can_answer =
        query.range.is_valid() &&
        (!request.needs_confirmed_voter || shard_.unconfirmed.is_confirmed(request.table, query.range));
    histories.push_back(can_answer ? find_history(request.table, query) : std::nullopt);
  }
  co_return histories;
}

Task<Result<messages::TimestampUnitResponse>> PurgeService::handle_read_unit(
    messages::TimestampUnitRequest request, rpc::CallContext context) {
  const ReplicaQuery query{request.table, request.target, request.token};
  const Result<ServingReplica> serving = co_await admission_.admit(query, context);
  Result<messages::TimestampUnitResponse> response;
  if (serving) {
    response = co_await find_timestamp_unit(shard_.get_topology(), serving->replica);
  } else {
    response = std::unexpected(serving.error());
  }
  if (!response && response.error().code == ErrorCode::closed) {
    co_return messages::TimestampUnitResponse{.redirect = admission_.make_redirect(query)};
  }
  co_return response;
}

// Several replicas cover the range if this shard is ahead in a split or behind in a merge.
std::optional<PurgeHistory> PurgeService::find_history(TableId table,
                                                       const messages::PurgeHistoryQuery& query) const {
  PurgeHistory history;
  for (Token token = query.range.get_first_token();; ++token) {
    const std::optional<ServingReplica> serving = admission_.try_admit({table, query.target, token});
    if (!serving) {
      return std::nullopt;
    }
    history.merge(serving->replica->get_purges().get_history(), query.range);
    token = serving->replica->get_descriptor().range.get_last_token();
    if (token >= query.range.get_last_token()) {
      return history;
    }
  }
}

Task<Result<>> copy_purge_history(rpc::RpcService& rpc, ShardAddress address, messages::ReplicaTarget source,
                                  ReplicaPointer replica, std::stop_token stop) {
  messages::ReadPurgeHistoriesRequest request{replica->get_descriptor().table};
  request.queries.push_back({source, replica->get_descriptor().range});
  const rpc::CallOptions options{.timeout = history_copy_timeout, .stop = std::move(stop)};
  CO_ASSIGN_OR_RETURN(const auto histories, co_await rpc.call(address, request, options));
  if (histories.empty() || !histories.front()) {
    co_return make_error(ErrorCode::unavailable, "replica {} does not serve record version {}",
                         source.incarnation, source.version);
  }
  co_return co_await replica->get_purges().add_history(*histories.front());
}

}  // namespace tabletdb::replica
