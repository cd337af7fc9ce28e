#include "coordinator/partition_repair.h"

#include "coordinator/reconcile_responses.h"
#include "model/reconcile.h"
#include "model/timestamp_range.h"

namespace tabletdb::coordinator {

namespace {

// Most differences are writes in flight, which arrive within a log sync.
constexpr Duration arrival_timeout = 6ms;
constexpr Duration arrival_poll_interval = 1ms;
// The shortest default timeout of a driver is 2 s.
constexpr Duration comparison_timeout = 500ms;
constexpr std::size_t max_difference_bytes = 4 * mebibyte;
constexpr std::size_t max_comparison_result_bytes = 16 * mebibyte;
constexpr std::uint32_t comparison_page_bytes = 128 * kibibyte;
// A batch has one timestamp, apart from collection tombstones and USING TIMESTAMP in its statements.
constexpr Timestamp batch_timestamp_margin = 1 << 20;

// True if `difference` can make a row disappear.
bool deletes_rows(const Partition& difference) {
  return difference.deletion.is_present() || !difference.range_tombstones.empty() ||
         std::ranges::any_of(difference.rows, [](const Row& row) {
           return !row.marker.is_present() && std::ranges::all_of(row.cells, [](const Cell& cell) {
             return cell.is_tombstone() || cell.column == original_key_column;
           });
         });
}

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

}  // namespace

bool PartitionRepair::has_reached_limit() const {
  return difference_bytes > max_difference_bytes ||
         context.runtime.executor.get_time() - start_time >
             std::min(comparison_timeout, (deadline - start_time) / 2);
}

messages::PackedReadRequest PartitionRepair::create_request(const PartitionKey& key,
                                                            Timestamp min_timestamp) const {
  return {.command = {.table = quorum.tablet->table,
                      .first_token = key.token,
                      .last_token = key.token,
                      .partition_key = key.bytes,
                      .row_limit = mebibyte / 8,
                      .byte_limit = comparison_page_bytes,
                      .min_timestamp = min_timestamp,
                      .max_result_bytes = max_comparison_result_bytes},
          .table_version = quorum.table_version};
}

Task<Result<ReadResult>> PartitionRepair::read_replica(std::size_t slot,
                                                       messages::PackedReadRequest request) const {
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await context.call_replica(*quorum.tablet, slot, request, deadline, stop));
  if (response.redirect) {
    co_return make_error(ErrorCode::closed, "the tablet changed during a read repair");
  }
  if (response.result.refused_bytes > 0) {
    co_return make_error(ErrorCode::invalid_argument, "a row of {} bytes is too large for a read repair",
                         response.result.refused_bytes);
  }
  co_return unpack_result(std::move(response.result));
}

Task<Result<bool>> PartitionRepair::has_received(const Partition& difference) const {
  messages::PackedReadRequest request = create_request(difference.key, get_timestamp_range(difference).min);
  request.command.clustering_ranges = {get_clustering_span(difference)};
  request.command.omitted_column_ids = omitted_column_ids;
  CO_ASSIGN_OR_RETURN(const ReadResult held, co_await read_replica(slots.front(), std::move(request)));
  const bool has_no_difference = list_differences({.partitions = {difference}}, held,
                                                  context.runtime.cluster_clock.get_lower_bound_seconds())
                                     .empty();
  co_return has_no_difference;
}

// Reads one page, or with a snapshot as many as the limits allow.
Task<Result<std::optional<Partition>>> PartitionRepair::compare_replicas(
    messages::PackedReadRequest request) {
  std::vector<Bytes> pieces;  // Decoded rows take several times the memory.
  do {
    if (has_reached_limit() || (request.command.resume_after && !request.snapshot)) {
      co_return std::nullopt;
    }
    std::vector<ReadResult> responses;
    for (const std::size_t slot : slots) {
      CO_ASSIGN_OR_RETURN(responses.emplace_back(), co_await read_replica(slot, request));
    }
    const ReconciledResponses reconciled = reconcile_responses(
        std::move(responses), false, context.runtime.cluster_clock.get_lower_bound_seconds());
    for (const Partition& piece : reconciled.differences.front()) {
      difference_bytes += pieces.emplace_back(encode(piece)).size();
    }
    request.command.resume_after = reconciled.merged.stopped_at;
    if (request.snapshot) {
      request.snapshot->is_new = false;
    }
  } while (request.command.resume_after);
  Partition difference{.key = {request.command.first_token, *request.command.partition_key}};
  for (const Bytes& piece : pieces) {
    merge_partition(difference, *decode<Partition>(piece));
  }
  co_return difference;
}

Task<Result<std::optional<Partition>>> PartitionRepair::find_difference(const Partition& difference) {
  const Clock& clock = context.runtime.executor;
  std::optional<Semaphore::Permit> permit;
  for (Duration delay = arrival_poll_interval; !permit; delay += delay / 2) {
    if (has_reached_limit()) {
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(const bool is_received, co_await has_received(difference));
    if (is_received) {
      co_return Partition{.key = difference.key};
    }
    if (clock.get_time() - start_time >= arrival_timeout) {
      permit = permits.try_acquire();
    }
    if (!permit) {
      co_await sleep_for(delay, stop);
    }
    CO_RETURN_IF_ERROR(check_stop(stop));
  }
  messages::PackedReadRequest request = create_request(difference.key, no_timestamp);
  if (deletes_rows(difference)) {
    request.command.byte_limit = mebibyte;  // A batch that replaces rows usually states its timestamps.
  }
  Result<std::optional<Partition>> whole = co_await compare_replicas(request);
  if (whole ? whole->has_value() : is_transient(whole.error().code)) {
    co_return whole;
  }
  const Timestamp timestamp =
      std::max(get_timestamp_range(difference).min, no_timestamp + batch_timestamp_margin);
  request = create_request(difference.key, timestamp - batch_timestamp_margin);
  QuorumSnapshot snapshot(context, senders);
  request.snapshot = snapshot.begin_round(quorum.tablet);
  co_return co_await compare_replicas(std::move(request));
}

Task<Result<std::optional<Partition>>> PartitionRepair::complete_difference(const Partition& difference) {
  Result<std::optional<Partition>> result = co_await find_difference(difference);
  if (!result && result.error().code == ErrorCode::not_found) {
    result.error().code = ErrorCode::closed;  // The next round opens another snapshot.
  }
  if (!result && !is_transient(result.error().code)) {
    co_return std::nullopt;
  }
  co_return result;
}

}  // namespace tabletdb::coordinator
