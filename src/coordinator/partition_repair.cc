#include "coordinator/partition_repair.h"

#include "coordinator/reconcile_responses.h"
#include "runtime/task_group.h"

namespace tabletdb::coordinator {

namespace {

// Most differences are writes in flight, which arrive within a log sync.
constexpr Duration arrival_timeout = 6ms;
constexpr Duration min_arrival_poll_interval = 1ms;
constexpr Duration max_arrival_poll_interval = 100ms;
constexpr std::uint32_t arrival_poll_bytes = 128 * kibibyte;
// The source may not know of a batch. Its collection tombstones precede its other timestamps.
constexpr Timestamp batch_timestamp_margin = 1 << 20;

// The least range with all rows and range tombstones.
ClusteringRange get_clustering_span(const Partition& partition) {
  ClusteringRange span{.start = ClusteringRange{}.end, .end = Bytes()};
  if (!partition.rows.empty()) {
    span = {partition.rows.front().clustering_key, partition.rows.back().clustering_key + '\0'};
  }
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    span = {std::min(span.start, tombstone.range.start), std::max(span.end, tombstone.range.end)};
  }
  return span.is_empty() ? ClusteringRange{.end = Bytes(1, '\0')} : span;
}

DirtyRange get_covering_range(std::span<const Partition> differences) {
  DirtyRange range{max_token, min_token, max_timestamp};
  for (const Partition& difference : differences) {
    range.first_token = std::min(range.first_token, difference.key.token);
    range.last_token = std::max(range.last_token, difference.key.token);
    range.min_timestamp = std::min(range.min_timestamp, get_timestamp_range(difference).min);
  }
  range.min_timestamp =
      std::max(range.min_timestamp, no_timestamp + batch_timestamp_margin) - batch_timestamp_margin;
  return range;
}

}  // namespace

Task<Result<bool>> PartitionRepair::has_received(const Partition& difference) const {
  messages::PackedReadRequest request{.command = {.table = quorum.tablet->table,
                                                  .first_token = difference.key.token,
                                                  .last_token = difference.key.token,
                                                  .partition_key = difference.key.bytes,
                                                  .clustering_ranges = {get_clustering_span(difference)},
                                                  .row_limit = arrival_poll_bytes,
                                                  .byte_limit = arrival_poll_bytes,
                                                  .min_timestamp = get_timestamp_range(difference).min,
                                                  .max_result_bytes = mebibyte,
                                                  .omitted_column_ids = omitted_column_ids},
                                      .table_version = quorum.table_version};
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await context.call_replica(*quorum.tablet, slot, request, deadline, stop));
  if (response.redirect) {
    co_return make_error(ErrorCode::closed, "the tablet changed during a read repair");
  }
  CO_ASSIGN_OR_RETURN(const ReadResult held, unpack_result(std::move(response.result)));
  const bool has_no_difference = list_differences({.partitions = {difference}}, held,
                                                  context.runtime.cluster_clock.get_lower_bound_seconds())
                                     .empty();
  co_return has_no_difference;
}

Task<Result<>> PartitionRepair::remove_received(std::vector<Partition>& differences) const {
  for (; !differences.empty(); differences.pop_back()) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_ASSIGN_OR_RETURN(const bool is_received, co_await has_received(differences.back()));
    if (!is_received) {
      break;
    }
  }
  co_return {};
}

Task<Result<>> PartitionRepair::request_pulls(DirtyRange range, std::stop_token pull_stop) const {
  context.runtime.sync_points.mark("coordinator.read.requested_pull");
  CO_ASSIGN_OR_RETURN(const ShardAddress address, context.find_address(quorum.tablet->replicas[slot]));
  for (const std::size_t source_slot : source_slots) {
    const PullForReadRequest request{*quorum.tablet, slot, source_slot, range};
    const rpc::CallOptions options{.timeout = deadline - context.runtime.executor.get_time(),
                                   .stop = pull_stop};
    CO_RETURN_IF_ERROR(co_await context.rpc.call(address, request, options));
  }
  co_return {};
}

// The polls go on during the pull, because a write in flight can arrive before a large partition is compared.
Task<Result<>> PartitionRepair::run(std::vector<Partition> differences) const {
  const Clock& clock = context.runtime.executor;
  const TimePoint pull_time = clock.get_deadline(arrival_timeout);
  TaskGroup pulls(co_await get_task_context());
  std::optional<Semaphore::Permit> permit;
  std::optional<Result<>> outcome;
  Condition pull_ended;
  const auto run_pulls = [&](DirtyRange range) -> Task<> {
    Result<> pulled = co_await request_pulls(range, pulls.get_stop_token());
    outcome = outcome.value_or(std::move(pulled));
    pull_ended.notify_all();
  };
  for (Duration delay = min_arrival_poll_interval; !outcome;
       delay = std::min(delay + (delay / 2), max_arrival_poll_interval)) {
    if (Result<> polled = co_await remove_received(differences); !polled || differences.empty()) {
      outcome = std::move(polled);
    }
    if (!outcome && !permit && clock.get_time() >= pull_time) {
      permit = permits.try_acquire();
      if (permit) {
        pulls.spawn(run_pulls(get_covering_range(differences)));
      }
    }
    if (!outcome) {
      co_await pull_ended.wait(stop, clock.get_deadline(delay));
    }
  }
  co_await pulls.close();
  co_return *std::move(outcome);
}

}  // namespace tabletdb::coordinator
