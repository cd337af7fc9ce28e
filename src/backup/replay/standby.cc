#include "backup/replay/standby.h"

#include "backup/replay/standby_follower.h"
#include "backup/replay/write_replayer.h"
#include "runtime/task_group.h"
#include "topology/batch_log_table.h"

namespace tabletdb::backup {

namespace {

using topology::StandbyRecord;
using topology::StandbyState;

// The refusal of a promotion is the response to the next call within this time.
constexpr Duration max_promotion_poll_interval = 30s;
// A shard that does not answer by then has stopped its replay.
constexpr Duration promotion_broadcast_timeout = standby_role_lease;
constexpr std::size_t promotion_broadcast_concurrency = 256;

bool starts_standby(const JobRecord& job) { return job.recovery_point && job.recovery_point->is_standby; }

// An unfinished job can be missing, or have failed without its last steps, after a restore of etcd.
Task<Result<>> check_restore_has_ended(BackupContext& context, BackupId id, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto job, co_await context.jobs.find_job(id, stop));
  if (job && !job->is_finished()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the standby has no data until restore {} has ended; wait for it, or cancel it", id);
  }
  co_return {};
}

}  // namespace

Result<> check_role_allows_restore(const topology::Topology& topology, const JobRecord& job) {
  if (topology.get_cluster().is_fenced) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is fenced, because its standby was promoted, so it restores nothing until "
                      "`tabletdb backup continuous disable`");
  }
  if (starts_standby(job)) {
    if (is_following(topology.get_cluster().standby)) {
      return make_error(ErrorCode::already_exists, "the cluster is already a standby of {}",
                        topology.get_cluster().standby->location);
    }
    for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
      if (table->state != topology::TableState::dropped && !topology::is_batch_log(table->schema)) {
        return make_error(ErrorCode::already_exists,
                          "only a cluster without tables can become a standby, but this one has {}",
                          get_qualified_name(table->schema));
      }
    }
  } else if (topology.get_cluster().is_standby() && !job.status.tables.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "the cluster is a standby, so it restores no tables until `tabletdb promote`");
  }
  return {};
}

Result<> check_role_allows_backup(const topology::Topology& topology) {
  if (topology.get_cluster().is_standby()) {
    return make_error(
        ErrorCode::invalid_argument,
        "the cluster is a standby, whose replay could divide a logged batch in a backup; back up "
        "the primary, or run `tabletdb promote` first");
  }
  return {};
}

Task<Result<>> begin_standby(BackupContext& context, JobRecord job, std::stop_token stop) {
  if (!starts_standby(job)) {
    co_return {};
  }
  const auto set_role = [&](topology::ClusterRecord& cluster) -> Result<> {
    if (cluster.standby && cluster.standby->restore_job == job.status.id) {
      return {};
    }
    if (is_following(cluster.standby)) {
      return make_error(ErrorCode::already_exists, "the cluster has become a standby of {}",
                        cluster.standby->location);
    }
    cluster.standby = {.restore_job = job.status.id,
                       .location = job.status.location,
                       .stream = fmt::to_string(job.recovery_point->stream)};
    return {};
  };
  co_return co_await context.catalog.update_cluster(set_role, stop);
}

Task<Result<>> end_standby_restore(BackupContext& context, JobRecord job, std::stop_token stop) {
  if (!starts_standby(job)) {
    co_return {};
  }
  const auto advance_role = [&](topology::ClusterRecord& cluster) -> Result<> {
    std::optional<StandbyRecord>& standby = cluster.standby;
    if (!standby || standby->restore_job != job.status.id || standby->state != StandbyState::restoring) {
      return {};
    }
    if (job.outcome == JobOutcome::commit && !job.notes.contains(NoteKind::failure)) {
      standby->state = StandbyState::following;
      standby->replayed_time = job.recovery_point->time;
    } else {
      standby.reset();
    }
    return {};
  };
  co_return co_await context.catalog.update_cluster(advance_role, stop);
}

Task<Result<StandbyRecord>> promote_standby(BackupContext& context, PromotionPoll& poll,
                                            PromoteRequest request, rpc::CallContext call) {
  CO_RETURN_IF_ERROR(co_await context.catalog.refresh_schema(call.stop));
  const std::optional<StandbyRecord> known = context.get_topology()->get_cluster().standby;
  if (!known) {
    co_return make_error(ErrorCode::invalid_argument, "the cluster is not a standby");
  }
  if (known->state == StandbyState::restoring) {
    CO_RETURN_IF_ERROR(co_await check_restore_has_ended(context, known->restore_job, call.stop));
  }
  if (const PromotionPoll last = std::exchange(poll, {});
      known->state == StandbyState::following && last.restore_job == known->restore_job &&
      !request.is_forced && last.accepts_data_loss == request.accepts_data_loss &&
      context.get_time() < last.time + max_promotion_poll_interval) {
    co_return *known;
  }
  const auto advance_state = [&](topology::ClusterRecord& cluster) -> Result<> {
    if (!cluster.standby || cluster.standby->restore_job != known->restore_job) {
      return make_error(ErrorCode::invalid_argument, "the cluster is no longer a standby of {}",
                        known->location);
    }
    StandbyRecord& standby = *cluster.standby;
    if (standby.state == StandbyState::promoted) {
      return {};
    }
    const bool replays_rest = !request.is_forced && standby.replayed_time;
    standby.state = replays_rest ? StandbyState::promoting : StandbyState::promoted;
    standby.message = replays_rest ? ""
                                   : "the promotion has not replayed the rest of the continuous backup; the "
                                     "old primary is not fenced, so stop it";
    standby.accepts_data_loss |= request.accepts_data_loss;
    return {};
  };
  if (known->state < (request.is_forced ? StandbyState::promoted : StandbyState::promoting) ||
      (known->state == StandbyState::promoting && request.accepts_data_loss && !known->accepts_data_loss)) {
    CO_RETURN_IF_ERROR(co_await context.catalog.update_cluster(advance_state, call.stop));
  }
  const ApplyPromotionRequest promotion{context.get_topology()->get_cluster()};
  const auto notify_shard = [&](ShardKey shard) -> Task<Result<>> {
    const rpc::CallOptions options{.timeout = promotion_broadcast_timeout, .stop = call.stop};
    std::ignore = co_await context.call_shard(shard.first, shard.second, promotion, options);
    co_return {};
  };
  const StandbyRecord standby = promotion.cluster.standby.value_or(*known);
  if (standby.state == StandbyState::promoting) {
    poll = {standby.restore_job, request.accepts_data_loss, context.get_time()};
  } else if (standby.state == StandbyState::promoted) {
    const std::vector<ShardKey> shards = context.list_shards();
    std::ignore = co_await for_each_concurrently(shards, promotion_broadcast_concurrency, notify_shard);
  }
  co_return standby;
}

Task<Result<Acknowledgement>> apply_promotion(BackupContext& context, WriteReplayer& replayer,
                                              ApplyPromotionRequest request, rpc::CallContext call) {
  // The shard must not take writes for a table whose drop it has missed.
  CO_RETURN_IF_ERROR(co_await context.catalog.refresh_schema(call.stop));
  context.catalog.get_view().apply(topology::TopologyUpdate{.cluster = std::move(request.cluster)});
  CO_RETURN_IF_ERROR(co_await replayer.wait_for_running_requests(call.stop));
  co_return Acknowledgement{};
}

}  // namespace tabletdb::backup
