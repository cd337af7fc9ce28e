#include "coordinator/scan_coordinator.h"

#include "coordinator/read_time.h"
#include "coordinator/response_age.h"
#include "runtime/task_group.h"
#include "topology/read_quorum.h"

namespace tabletdb::coordinator {

namespace {

constexpr Duration scan_call_timeout = 10s;
constexpr Duration scan_retry_timeout = 5s;
// A replica ends a request after half a second, so a later response shows that it is slow or has a long
// queue.
constexpr Duration min_scan_hedge_delay = 600ms;
constexpr Duration scan_poll_interval = 100ms;
// Large segments keep the responses small. Small ones leave few rows to reconcile around a difference.
constexpr std::uint64_t first_segment_row_count = 65'536;
constexpr std::uint64_t second_segment_row_count = 2048;
constexpr std::uint64_t second_target_result_bytes = 64 * kibibyte;
constexpr std::size_t max_stored_digest_penalty = 32;
constexpr std::size_t max_differing_table_count = 1024;
// More ranges are compared again with one request, because each request opens all files of the tablet.
constexpr std::size_t max_repeated_range_count = 4;
// Writes in flight explain fewer differences.
constexpr std::size_t min_lagging_segment_count = 4;
constexpr Duration scan_lag_duration = 10s;
// After a failure, this part of the tablet's tokens is read by rows.
constexpr std::uint64_t failed_range_divisor = 64;

bool is_unresolved(const ScanPiece& piece) { return !piece.groups; }

void join_unresolved_pieces(std::vector<ScanPiece>& pieces) {
  if (std::cmp_greater(std::ranges::count_if(pieces, is_unresolved), max_repeated_range_count)) {
    const auto first = std::ranges::find_if(pieces, is_unresolved);
    const auto last = std::ranges::find_last_if(pieces, is_unresolved).begin();
    first->last_token = last->last_token;
    pieces.erase(first + 1, last + 1);
  }
}

bool have_equal_stored_data(std::span<const messages::ScanResponse> responses) {
  const messages::ScanResponse& first = responses.front();
  return first.stored_digest && std::ranges::all_of(responses, [&](const messages::ScanResponse& response) {
           return response.stored_digest == first.stored_digest &&
                  response.segments.back().last_token == first.segments.back().last_token;
         });
}

ScanPiece make_failed_piece(const messages::ScanRequest& request, const topology::TabletPointer& tablet) {
  const TabletRange range = tablet ? tablet->range : TabletRange();
  const auto measure_distance = [](Token first, Token last) {
    return static_cast<std::uint64_t>(last) - static_cast<std::uint64_t>(first);
  };
  const std::uint64_t distance =
      std::min(measure_distance(range.get_first_token(), range.get_last_token()) / failed_range_divisor,
               measure_distance(request.first_token, request.last_token));
  return {request.first_token,
          static_cast<Token>(static_cast<std::uint64_t>(request.first_token) + distance)};
}

}  // namespace

struct ScanCoordinator::Round {
  Quorum quorum;
  messages::ScanRequest request;
  bool asks_all_replicas = false;
  TaskGroup calls;
  ReplicaRanking::SlotList unasked_slots;  // The best is last.
  ReplicaRanking::SlotList pending_slots;
  ReplicaRanking::SlotList responding_slots;
  std::array<TimePoint, topology::max_replication_factor> send_times;  // By slot.
  std::vector<messages::ScanResponse> responses;
  bool is_redirected = false;
  std::optional<Error> error;
  Condition changed;

  [[nodiscard]] std::size_t get_required_count() const {
    if (request.mode == messages::ScanMode::evaluate_and_sum) {
      return 1;
    }
    return topology::get_required_response_count(
        *quorum.tablet, quorum.required_count,
        std::ranges::count(responses, false, &messages::ScanResponse::is_confirmed));
  }
};

Task<std::vector<ScanPiece>> ScanCoordinator::scan_range(const messages::ScanQuery& query,
                                                         Consistency consistency, Token first_token,
                                                         Token last_token, std::stop_token stop) {
  messages::ScanRequest request{.query = query,
                                .first_token = first_token,
                                .last_token = last_token,
                                .segment_row_count = first_segment_row_count};
  std::vector<ScanPiece> first_pieces = co_await scan_first_pass(request, consistency, stop);
  join_unresolved_pieces(first_pieces);
  request.segment_row_count = second_segment_row_count;
  request.query.target_result_bytes = std::max(query.target_result_bytes, second_target_result_bytes);
  std::vector<ScanPiece> pieces;
  for (ScanPiece& piece : first_pieces) {
    if (piece.groups || stop.stop_requested()) {
      pieces.push_back(std::move(piece));
      continue;
    }
    // A write that was in flight has probably arrived by now, and a replica that is behind gets outvoted.
    context_.runtime.sync_points.mark("coordinator.scan.repeated");
    request.last_token = piece.last_token;
    for (request.first_token = piece.first_token;; request.first_token = pieces.back().last_token + 1) {
      std::vector<ScanPiece> second_pieces = co_await scan_prefix(request, consistency, true, stop);
      const bool has_failed = std::ranges::all_of(second_pieces, is_unresolved);
      pieces.append_range(std::views::as_rvalue(second_pieces));
      if (pieces.back().last_token == piece.last_token) {
        break;
      }
      if (has_failed) {
        co_return pieces;
      }
    }
  }
  co_return pieces;
}

Task<std::vector<ScanPiece>> ScanCoordinator::scan_first_pass(messages::ScanRequest request,
                                                              Consistency consistency, std::stop_token stop) {
  const TableId table = request.query.schema.id;
  if (const auto entry = differing_tables_.find(table);
      entry != differing_tables_.end() && entry->second.skipped_request_count > 0) {
    --entry->second.skipped_request_count;
  } else {
    request.mode = messages::ScanMode::evaluate_and_sum;
    std::vector<ScanPiece> pieces = co_await scan_prefix(request, consistency, false, stop);
    if (differing_tables_.size() >= max_differing_table_count) {
      differing_tables_.clear();
    }
    TableState& state = differing_tables_[table];
    if (!pieces.empty()) {
      state.penalty /= 2;
      co_return pieces;
    }
    context_.runtime.sync_points.mark("coordinator.scan.stored_digests_differed");
    state.skipped_request_count = state.penalty;
    state.penalty = std::min((2 * state.penalty) + 1, max_stored_digest_penalty);
  }
  request.mode = messages::ScanMode::compare;
  co_return co_await scan_prefix(std::move(request), consistency, false, std::move(stop));
}

Task<std::vector<ScanPiece>> ScanCoordinator::scan_prefix(messages::ScanRequest request,
                                                          Consistency consistency, bool asks_all_replicas,
                                                          std::stop_token stop) {
  Runtime& runtime = context_.runtime;
  const TableSchema& schema = request.query.schema;
  TimePoint retry_deadline = no_deadline;
  while (const topology::TablePointer table = context_.view.get_snapshot()->find_table(schema.id)) {
    RequestResult<Quorum> quorum =
        co_await plan_read_quorum(context_, schema, request.first_token, consistency,
                                  runtime.executor.get_deadline(scan_retry_timeout));
    if (!quorum) {
      break;
    }
    Round round{*std::move(quorum), request, asks_all_replicas, TaskGroup(runtime.executor)};
    const topology::TabletRecord& tablet = *round.quorum.tablet;
    round.unasked_slots = rank_slots(tablet);
    if (topology::get_required_response_count(tablet, round.quorum.required_count, 1) == 1) {
      round.request.mode = messages::ScanMode::evaluate;
    }
    round.request.table_version = round.quorum.table_version;
    round.request.last_token = std::min(request.last_token, tablet.range.get_last_token());
    round.request.now = runtime.cluster_clock.get_lower_bound_seconds();
    round.request.horizons.purge_horizon = tablet.purge_horizon;
    if (table->lifetime_bound != unbounded_lifetime) {
      round.request.horizons.lifetime_horizon =
          make_lifetime_horizon(table->lifetime_bound, round.request.now, table->schema.options.gc_grace);
    }
    Result<std::vector<ScanPiece>> pieces = co_await run_round(round, stop);
    if (pieces) {
      co_return *std::move(pieces);
    }
    retry_deadline = std::min(retry_deadline, runtime.executor.get_deadline(scan_retry_timeout));
    if (!is_transient(pieces.error().code)) {
      break;
    }
    if (!co_await wait_for_retry(context_, tablet, request.first_token, retry_deadline, stop)) {
      break;
    }
    runtime.sync_points.mark("coordinator.scan.retried");
  }
  runtime.sync_points.mark("coordinator.scan.failed");
  co_return std::vector{
      make_failed_piece(request, context_.view.get_snapshot()->find_tablet(schema.id, request.first_token))};
}

Task<Result<std::vector<ScanPiece>>> ScanCoordinator::run_round(Round& round, std::stop_token stop) {
  const bool sums_stored_data = round.request.mode == messages::ScanMode::evaluate_and_sum;
  const TimePoint send_time = context_.runtime.executor.get_time();
  Task<Result<>> collection =
      sums_stored_data ? collect_stored_digests(round, stop) : collect_responses(round, stop);
  const Result<> collected = co_await collection;
  co_await round.calls.close();
  CO_RETURN_IF_ERROR(collected);
  if (!are_responses_recent(context_, round.quorum, round.responding_slots, send_time)) {
    CO_RETURN_IF_ERROR(co_await check_uptimes(context_, round.quorum, round.responding_slots, send_time,
                                              context_.runtime.executor.get_deadline(scan_call_timeout)));
  }
  if (sums_stored_data) {
    if (!have_equal_stored_data(round.responses)) {
      co_return std::vector<ScanPiece>();
    }
    round.quorum.required_count = 1;
    round.responses.resize(1);
    round.responses.front().is_confirmed = true;
  }
  ScanAgreement agreement = find_agreement(round.request, round.responses, round.quorum,
                                           get_last_possible_second(context_.runtime));
  for (const auto& [slot, outvoted_count] :
       std::views::zip(round.responding_slots, agreement.outvoted_counts)) {
    if (outvoted_count >= min_lagging_segment_count) {
      get_state(round.quorum.tablet->replicas[slot]).lag_end_time =
          context_.runtime.executor.get_deadline(scan_lag_duration);
    }
  }
  co_return std::move(agreement.pieces);
}

ReplicaRanking::SlotList ScanCoordinator::rank_slots(const topology::TabletRecord& tablet) {
  const TimePoint now = context_.runtime.executor.get_time();
  std::array<std::tuple<bool, bool, std::size_t, std::uint64_t>, topology::max_replication_factor> ranks;
  ReplicaRanking::SlotList slots;
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    if (const topology::ReplicaLocation& replica = tablet.replicas[slot]; replica.is_voter()) {
      const ShardState state = get_state(replica);
      ranks[slot] = {!context_.is_responsive(replica), now < state.lag_end_time, state.pending_count,
                     context_.runtime.random()};
      slots.push_back(slot);
    }
  }
  std::ranges::sort(slots, std::greater(), [&](std::size_t slot) { return ranks[slot]; });
  return slots;
}

bool ScanCoordinator::is_late(const Round& round, std::size_t slot) const {
  return context_.runtime.executor.get_time() - round.send_times[slot] >=
         std::max(min_scan_hedge_delay, 3 * average_latency_);
}

// Asks a further replica for each one that fails, stops responding or is late.
Task<Result<>> ScanCoordinator::collect_responses(Round& round, std::stop_token stop) {
  const topology::TabletRecord& tablet = *round.quorum.tablet;
  ReplicaRanking::SlotList& slots = round.unasked_slots;
  const auto is_responsive = [&](std::size_t slot) { return context_.is_responsive(tablet.replicas[slot]); };
  const auto is_expected = [&](std::size_t slot) { return is_responsive(slot) && !is_late(round, slot); };
  const auto count_expected_responses = [&] {
    return round.responses.size() + std::ranges::count_if(round.pending_slots, is_expected);
  };
  while (!round.is_redirected) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    for (; !slots.empty() && (count_expected_responses() < round.get_required_count() ||
                              (round.asks_all_replicas && is_responsive(slots.back())));
         slots.pop_back()) {
      round.pending_slots.push_back(slots.back());
      round.send_times[slots.back()] = context_.runtime.executor.get_time();
      ++get_state(tablet.replicas[slots.back()]).pending_count;
      round.calls.spawn(call_replica(round, slots.back()));
    }
    if (round.responses.size() >= round.get_required_count() &&
        (!round.asks_all_replicas || count_expected_responses() == round.responses.size())) {
      co_return {};
    }
    if (round.pending_slots.empty() || (round.error && round.error->code == ErrorCode::not_found)) {
      co_return std::unexpected(round.error.value_or(Error{ErrorCode::unavailable, "too few replicas vote"}));
    }
    co_await round.changed.wait(stop, context_.runtime.executor.get_deadline(scan_poll_interval));
  }
  co_return make_error(ErrorCode::closed, "the replicas redirected the scan");
}

// One replica evaluates the statement. The others then report what they store for the tokens that it has
// reached.
Task<Result<>> ScanCoordinator::collect_stored_digests(Round& round, std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await collect_responses(round, stop));
  if (!round.responses.front().stored_digest) {
    co_return {};
  }
  round.request.mode = messages::ScanMode::sum;
  round.request.last_token = round.responses.front().segments.back().last_token;
  co_return co_await collect_responses(round, std::move(stop));
}

Task<> ScanCoordinator::call_replica(Round& round, std::size_t slot) {
  const topology::TabletRecord& tablet = *round.quorum.tablet;
  const bool evaluates_statement = round.request.mode != messages::ScanMode::sum;
  Result<messages::ScanResponse> response;
  do {
    response = co_await context_.call_replica(tablet, slot, round.request,
                                              context_.runtime.executor.get_deadline(scan_call_timeout),
                                              round.calls.get_stop_token());
  } while (response && response->is_busy);
  ShardState& state = get_state(tablet.replicas[slot]);
  --state.pending_count;
  if (is_late(round, slot)) {
    state.lag_end_time = context_.runtime.executor.get_deadline(scan_lag_duration);
  }
  if (response && evaluates_statement) {
    average_latency_ +=
        (context_.runtime.executor.get_time() - round.send_times[slot] - average_latency_) / 8;
  }
  round.pending_slots.erase(std::ranges::find(round.pending_slots, slot));
  if (!response) {
    if (!round.error || !is_transient(round.error->code)) {
      round.error = std::move(response).error();
    }
  } else if (response->redirect) {
    round.is_redirected = true;
  } else if (!response->segments.empty()) {
    round.responding_slots.push_back(slot);
    round.responses.push_back(*std::move(response));
  }
  round.changed.notify_all();
}

}  // namespace tabletdb::coordinator
