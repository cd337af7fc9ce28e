#include "backup/capture/batch_recorder.h"

#include "coordinator/coordinator.h"
#include "model/reconcile.h"
#include "repair/batch_log_pass.h"

namespace tabletdb::backup {

namespace {

// Outlasts a short pause or partition, after which all captures would have to be repeated.
constexpr Duration retention_lease_duration = 15s;
constexpr Duration retention_renewal_interval = 1s;
constexpr Duration retention_call_timeout = 1s;
constexpr Duration log_read_timeout = 5s;
constexpr std::size_t retention_call_concurrency = 256;
constexpr std::size_t log_read_concurrency = 16;

// Returns the sum of `retained_bytes` and the shortest `idle_duration`, which is zero if a shard does not
// answer.
Task<BatchActivity> request_retention(BackupContext& context, RetainBatchesRequest request,
                                      std::stop_token stop) {
  BatchActivity total{Duration::max()};
  const rpc::CallOptions options{.timeout = retention_call_timeout, .stop = stop};
  const std::vector<ShardKey> shards = context.list_shards();
  std::ignore = co_await for_each_concurrently(
      shards, retention_call_concurrency, [&](ShardKey shard) -> Task<Result<>> {
        BatchActivity activity;
        if (context.rpc.is_responsive(shard.first)) {
          const auto response = co_await context.call_shard(shard.first, shard.second, request, options);
          activity = response.value_or(activity);
        }
        total.idle_duration = std::min(total.idle_duration, activity.idle_duration);
        total.retained_bytes += activity.retained_bytes;
        co_return {};
      });
  co_return total;
}

bool has_new_deletion(const Partition& initial, const Partition& current) {
  return current.deletion.timestamp > initial.deletion.timestamp ||
         std::ranges::any_of(current.rows, [&](const Row& row) {
           const auto earlier =
               std::ranges::lower_bound(initial.rows, row.clustering_key, {}, &Row::clustering_key);
           return row.deletion.timestamp > initial.deletion.timestamp &&
                  (earlier == initial.rows.end() || earlier->clustering_key != row.clustering_key ||
                   !earlier->deletion.is_present());
         });
}

}  // namespace

BatchRecorder::BatchRecorder(BackupContext& context, BackupId backup, Duration max_duration,
                             std::stop_token stop)
    : context_(context),
      backup_(backup),
      max_duration_(max_duration),
      stop_(std::move(stop)),
      tasks_(context.runtime.executor) {}

Task<Result<>> BatchRecorder::start() {
  start_time_ = context_.runtime.cluster_clock.get_lower_bound_seconds();
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  if (!context_.get_topology()->find_batch_log()) {
    co_return {};
  }
  if (!std::exchange(is_retaining_, true)) {
    const RetainBatchesRequest request{backup_, retention_lease_duration};
    co_await request_retention(context_, request, stop_);
    tasks_.spawn(renew_retention());
  }
  CO_ASSIGN_OR_RETURN(initial_contents_, co_await read_log());
  co_return {};
}

Task<> BatchRecorder::renew_retention() {
  const std::stop_token stop = tasks_.get_stop_token();
  for (const TimePoint end_time = context_.get_time() + max_duration_; context_.get_time() < end_time;) {
    if (!co_await sleep_for(retention_renewal_interval, stop)) {
      co_return;
    }
    const RetainBatchesRequest request{backup_,
                                       std::min(retention_lease_duration, end_time - context_.get_time())};
    const BatchActivity activity = co_await request_retention(context_, request, stop);
    retained_bytes_ = std::max(retained_bytes_, activity.retained_bytes);
  }
}

Task<> BatchRecorder::close() {
  co_await tasks_.close();
  if (is_retaining_) {
    const RetainBatchesRequest request{backup_};
    co_await request_retention(context_, request, stop_);
  }
}

Task<Result<std::vector<coordinator::LoggedMutation>>> BatchRecorder::read_mutations() {
  // The first logged batch creates the log.
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop_));
  CO_ASSIGN_OR_RETURN(LogContents contents, co_await read_log());
  if (!contents.empty()) {
    CO_RETURN_IF_ERROR(co_await check_purge_horizons());
  }
  std::vector<coordinator::LoggedMutation> mutations;
  const bool is_new_log = initial_contents_.empty();
  for (auto& [range, partition] : contents) {
    if ((!is_new_log && !initial_contents_.contains(range)) ||
        has_new_deletion(is_new_log ? Partition() : initial_contents_.at(range), partition)) {
      co_return make_error(ErrorCode::conflict,
                           "tablet {} of the batch log was resized or lost an entry during the captures",
                           range);
    }
    for (const coordinator::BatchLogEntry& entry :
         coordinator::extract_live_entries({std::move(partition)})) {
      CO_ASSIGN_OR_RETURN(auto decoded, coordinator::decode_logged_mutations(entry.mutations));
      mutations.append_range(decoded | std::views::as_rvalue);
      co_await maybe_yield();
    }
  }
  co_return mutations;
}

// A purge leaves no sign of a deleted entry.
Task<Result<>> BatchRecorder::check_purge_horizons() {
  const TableId log = context_.get_topology()->find_batch_log()->schema.id;
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_tablets(log, TabletRange(), stop_));
  for (const topology::TabletPointer& tablet : context_.get_topology()->list_tablets(log)) {
    if (tablet->purge_horizon > start_time_) {
      co_return make_error(ErrorCode::conflict, "tablet {} of the batch log was purged during the captures",
                           tablet->range);
    }
  }
  co_return {};
}

Task<Result<BatchRecorder::LogContents>> BatchRecorder::read_log() {
  LogContents contents;
  const topology::TablePointer log = context_.get_topology()->find_batch_log();
  if (!log) {
    co_return contents;
  }
  CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_tablets(log->schema.id, TabletRange(), stop_));
  const auto tablets = context_.get_topology()->list_tablets(log->schema.id);
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      tablets, log_read_concurrency, [&](const topology::TabletPointer& tablet) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(contents[tablet->range], co_await read_tablet(*tablet));
        co_return {};
      }));
  co_return contents;
}

// A quorum read would hide the tombstones, and would copy the entries that only a minority has.
Task<Result<Partition>> BatchRecorder::read_tablet(const topology::TabletRecord& tablet) {
  Partition merged{coordinator::compute_batch_log_partition_key(tablet.range)};
  std::size_t response_count = 0;
  for (const std::size_t slot :
       coordinator::list_responsive_voters(context_.coordinator.get_context(), tablet)) {
    if (Result<Partition> partition = co_await read_replica(tablet, slot); partition) {
      merge_partition(merged, *std::move(partition));
      if (++response_count == tablet.get_majority_count()) {
        co_return merged;
      }
    }
  }
  co_return make_error(ErrorCode::unavailable, "only {} replicas of tablet {} of the batch log can be read",
                       response_count, tablet.range);
}

Task<Result<Partition>> BatchRecorder::read_replica(const topology::TabletRecord& tablet, std::size_t slot) {
  Partition merged{coordinator::compute_batch_log_partition_key(tablet.range)};
  messages::ReadRequest request{.command = repair::create_entry_read(tablet, 0)};
  do {
    CO_ASSIGN_OR_RETURN(auto response,
                        co_await context_.coordinator.get_context().call_replica(
                            tablet, slot, request, context_.get_time() + log_read_timeout, stop_));
    if (response.redirect) {
      co_return make_error(ErrorCode::closed, "the record of tablet {} has changed", tablet.range);
    }
    if (!response.is_confirmed) {
      co_return make_error(ErrorCode::unavailable, "a replica of tablet {} has yet to catch up",
                           tablet.range);
    }
    for (Partition& page : response.result.partitions) {
      merge_partition(merged, std::move(page));
    }
    request.command.resume_after = std::move(response.result.stopped_at);
  } while (request.command.resume_after && request.command.resume_after->clustering_bound);
  co_return merged;
}

Task<bool> is_batch_log_idle(BackupContext& context, const JobRecord& job, Duration duration,
                             std::stop_token stop) {
  if (!context.get_topology()->find_batch_log()) {
    co_return true;
  }
  const RetainBatchesRequest request{job.status.id};
  const BatchActivity activity = co_await request_retention(context, request, std::move(stop));
  const bool has_lost_coordinator = context.count_removed_nodes() != job.removed_node_count;
  co_return !has_lost_coordinator && activity.idle_duration > duration;
}

Task<Result<BatchActivity>> retain_batches(BackupContext& context, RetainBatchesRequest request,
                                           rpc::CallContext call) {
  coordinator::BatchCoordinator& batches = context.coordinator.get_batch_coordinator();
  co_await batches.get_log_retention().retain_entries(
      request.backup, std::clamp(request.duration, Duration(), retention_lease_duration), call.stop,
      call.deadline);
  co_return BatchActivity{std::max(Duration(), context.get_time() - batches.get_last_logged_batch_deadline()),
                          batches.get_log_retention().get_retained_bytes()};
}

}  // namespace tabletdb::backup
