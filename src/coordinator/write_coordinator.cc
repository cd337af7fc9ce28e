#include "coordinator/write_coordinator.h"

#include "model/dropped_columns.h"
#include "model/reconcile.h"
#include "runtime/retry.h"

namespace tabletdb::coordinator {

namespace {

// A retry with less time would probably turn a refusal into a timeout, whose outcome is unknown.
constexpr Duration min_refusal_retry_timeout = 500ms;
// After a refusal has made a quorum impossible, for the other replicas to refuse the write too.
constexpr Duration remaining_refusal_timeout = 100ms;
// A write that has no quorum after this long is also sent to the replicas that it skipped.
constexpr Duration skipped_replica_timeout = 250ms;
constexpr RetryPolicy write_retry_policy{10ms, 100ms};
// Freed space goes to the next write that arrives, so the write that has waited longest retries most often.
constexpr Duration oldest_space_retry_delay = 5ms;
constexpr std::size_t min_space_waiter_failure_count = 8;
constexpr std::ptrdiff_t max_favored_space_waiter_count = 4;
constexpr std::size_t typical_mutation_bytes = 127;

template <typename PartitionType, typename Function>
void for_each_purge_time(PartitionType& partition, Function function) {
  const auto visit_tombstone = [&](auto& tombstone) {
    if (tombstone.is_present()) {
      function(tombstone.deletion_time);
    }
  };
  const auto visit_cells = [&](auto& cells) {
    for (auto& cell : cells) {
      if (cell.kind != CellKind::value || cell.liveness.ttl_seconds > 0) {
        function(cell.liveness.expiry_time);
      }
    }
  };
  visit_tombstone(partition.deletion);
  visit_cells(partition.static_cells);
  for (auto& range_tombstone : partition.range_tombstones) {
    visit_tombstone(range_tombstone.deletion);
  }
  for (auto& row : partition.rows) {
    visit_tombstone(row.deletion);
    visit_cells(row.cells);
    if (row.marker.ttl_seconds > 0) {
      function(row.marker.expiry_time);
    }
  }
}

WriteRoundPointer create_round(Quorum quorum, const Partition& partition, messages::WriteOrigin origin,
                               TimePoint deadline) {
  auto round = std::make_shared<WriteRound>();
  const topology::TabletRecord* tablet = quorum.tablet.get();
  round->request = {.table = tablet != nullptr ? tablet->table : TableId(),
                    .token = partition.key.token,
                    .origin = origin,
                    .partition = encode_after_horizon(
                        partition, tablet != nullptr ? tablet->next_purge_horizon : WallSeconds()),
                    .table_version = quorum.table_version};
  round->quorum = std::move(quorum);
  round->row_count = partition.rows.size();
  round->deadline = deadline;
  round->timestamps = get_timestamp_range(partition);
  return round;
}

std::uint64_t make_sender_id(const RequestContext& context) {
  const auto start_time =
      static_cast<std::uint64_t>(context.runtime.executor.get_time().time_since_epoch().count());
  return (start_time << 16) | context.rpc.get_local_address().shard;
}

bool is_refused(const WriteRound& round) {
  return !round.is_redirected &&
         (round.error->code == ErrorCode::overloaded || round.error->code == ErrorCode::disk_full);
}

RequestError describe_failure(const WriteRound& round, Error error) {
  const auto received_count =
      static_cast<std::uint32_t>((round.acknowledged_slots & round.voting_slots).count());
  return round.quorum.make_failure(std::move(error), received_count).error();
}

Error make_redirect_error(ErrorCode code) { return {code, "the replicas redirected the write"}; }

bool may_be_written(const WriteRoundPointer& round) {
  return round->may_be_written || round->pending_slots.any();
}

// The other responses tell whether any replica has the write.
Task<> wait_for_remaining_refusals(const WriteRoundPointer& round) {
  const TimePoint deadline = (co_await get_task_context()).executor->get_deadline(remaining_refusal_timeout);
  co_await round->decided.wait_until([&] { return round->may_be_written || round->pending_slots.none(); }, {},
                                     deadline);
}

}  // namespace

Bytes encode_after_horizon(const Partition& partition, WallSeconds horizon) {
  bool is_before_horizon = false;
  for_each_purge_time(partition, [&](WallSeconds time) { is_before_horizon |= time < horizon; });
  if (!is_before_horizon) {
    Bytes encoded;
    encoded.reserve(typical_mutation_bytes);
    ByteWriter writer(encoded);
    encode_value(writer, partition);
    return encoded;
  }
  Partition redated = partition;
  for_each_purge_time(redated, [&](WallSeconds& time) { time = std::max(time, horizon); });
  return encode(redated);
}

RequestResult<> check_columns(const RequestContext& context, const TableSchema& schema,
                              const Partition& partition) {
  const TableSchema& current = context.view.get_snapshot()->get_tables().at(schema.id)->schema;
  if (const Column* column = find_dropped_column(partition, schema, current)) {
    std::string message =
        fmt::format("column {} of table {}.{} has been dropped", column->name, schema.keyspace, schema.name);
    return std::unexpected(RequestError{{ErrorCode::conflict, std::move(message)}});
  }
  return {};
}

RequestResult<> check_write_size(const RequestContext& context, const Quorum& quorum,
                                 std::size_t byte_count) {
  if (byte_count <= small_write_bytes) {
    return {};
  }
  std::size_t accepting_count = quorum.tablet->replicas.size();
  for (const topology::ReplicaLocation& replica : quorum.tablet->replicas) {
    const topology::NodeRecord* node = context.view.get_snapshot()->find_node(replica.node);
    if (node == nullptr || node->max_write_bytes == 0 || byte_count <= node->max_write_bytes) {
      continue;
    }
    if (--accepting_count < quorum.required_count) {
      return quorum.make_failure(
          {ErrorCode::invalid_argument,
           fmt::format("the mutation has {} bytes, but the commit log of node {} takes at most {}",
                       byte_count, node->name, node->max_write_bytes)},
          0);
    }
  }
  return {};
}

RequestResult<> check_write_size(const RequestContext& context, TableId table, const Partition& partition,
                                 Consistency consistency) {
  if (estimate_size(partition) <= small_write_bytes) {
    return {};
  }
  const std::optional<Quorum> quorum = try_plan_quorum(context, table, partition.key.token, consistency);
  return quorum ? check_write_size(context, *quorum, encode(partition).size()) : RequestResult<>();
}

std::vector<std::size_t> list_responsive_voters(const RequestContext& context,
                                                const topology::TabletRecord& tablet) {
  std::vector<std::size_t> slots;
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    if (tablet.replicas[slot].is_voter() && context.is_responsive(tablet.replicas[slot])) {
      slots.push_back(slot);
    }
  }
  return slots;
}

bool has_responsive_majority(const RequestContext& context, const topology::TabletRecord& tablet) {
  return list_responsive_voters(context, tablet).size() > tablet.get_counted_slot_count() / 2;
}

// The earlier rounds of one write, whose replicas may still answer.
class WriteCoordinator::ReplacedRounds {
 public:
  void add_round(WriteRoundPointer round) {
    std::erase_if(rounds_, [&](const auto& earlier) {
      may_be_written_ |= earlier->may_be_written;
      return earlier->pending_slots.none();
    });
    rounds_.push_back(std::move(round));
  }

  void add_error(Error error) { errors_.add_error(std::move(error)); }

  [[nodiscard]] std::unexpected<RequestError> report_failure(const WriteRoundPointer& last_round,
                                                             RequestError failure) {
    errors_.add_error(std::move(failure.error));
    failure.error = errors_.combine_errors();
    failure.error.set_may_be_applied(may_be_written_ || may_be_written(last_round) ||
                                     std::ranges::any_of(rounds_, may_be_written));
    return std::unexpected(std::move(failure));
  }

 private:
  std::vector<WriteRoundPointer> rounds_;
  AttemptErrors errors_;
  bool may_be_written_ = false;  // In a round that is no longer listed.
};

WriteCoordinator::WriteCoordinator(const RequestContext& context)
    : context_(context), missed_writes_(make_sender_id(context)) {}

Task<RequestResult<>> WriteCoordinator::write(const TableSchema& schema, const Partition& partition,
                                              Consistency consistency, TimePoint deadline) {
  co_return co_await finish_write(schema, start_write(schema, partition, consistency, deadline), consistency);
}

StartedWrite WriteCoordinator::start_write(const TableSchema& schema, const Partition& partition,
                                           Consistency consistency, TimePoint deadline) {
  std::optional<Quorum> quorum = try_plan_quorum(context_, schema.id, partition.key.token, consistency);
  const bool can_send =
      quorum && check_columns(context_, schema, partition) && context_.runtime.executor.get_time() < deadline;
  StartedWrite write(create_round(can_send ? *std::move(quorum) : Quorum(), partition,
                                  messages::WriteOrigin::client, deadline));
  if (can_send && check_write_size(context_, write.round_->quorum, write.round_->request.partition.size()) &&
      !backdated_writes_.needs_check(*write.round_->quorum.tablet, write.round_->timestamps)) {
    sender_.start_round(write.round_);
  } else {
    write.round_->quorum = {};
  }
  return write;
}

Task<RequestResult<>> WriteCoordinator::finish_write(const TableSchema& schema, StartedWrite write,
                                                     Consistency consistency) {
  RequestResult<> result;
  if (!write.round_->has_quorum()) {
    result = co_await run_attempts(schema, consistency, write.round_);
  }
  if (write.round_->quorum.tablet) {
    sender_.release_round(write.round_);
  }
  co_return result;
}

Task<RequestResult<>> WriteCoordinator::run_attempts(const TableSchema& schema, Consistency consistency,
                                                     WriteRoundPointer& round) {
  ReplacedRounds replaced_rounds;
  std::shared_ptr<void> space_wait;
  std::multiset<TimePoint>::iterator space_waiter;
  bool was_disk_full = false;  // In the last failed attempt.
  Retry retry(context_.runtime.random, write_retry_policy);
  const auto take_retry_delay = [&] {
    const Duration delay = retry.take_delay();
    was_disk_full = round->error && round->error->code == ErrorCode::disk_full;
    if (retry.get_failure_count() < min_space_waiter_failure_count || !was_disk_full) {
      return delay;
    }
    if (!space_wait) {
      space_waiter = space_waiter_deadlines_.insert(round->deadline);
      space_wait = {this, [this, space_waiter](void*) { space_waiter_deadlines_.erase(space_waiter); }};
    }
    auto waiter = space_waiter_deadlines_.begin();
    const std::ptrdiff_t rank = max_favored_space_waiter_count -
                                std::ranges::advance(waiter, max_favored_space_waiter_count, space_waiter);
    return rank < max_favored_space_waiter_count ? oldest_space_retry_delay * (rank + 1) : delay;
  };
  while (true) {
    if (round->quorum.tablet) {
      co_await wait_for_attempt(round);
      bool can_retry = !round->has_quorum() && is_retryable(*round);
      if (can_retry) {
        can_retry = co_await wait_for_retry(context_, *round->quorum.tablet, round->request.token,
                                            round->deadline, sender_.get_stop_token(), take_retry_delay());
      }
      if (round->has_quorum()) {
        space_wait.reset();
        if (was_disk_full && !space_waiter_deadlines_.empty()) {
          // Otherwise this client's next writes would take the rest of the freed space.
          co_await sleep_for(oldest_space_retry_delay * max_favored_space_waiter_count,
                             sender_.get_stop_token());
        }
        co_return {};
      }
      if (!can_retry) {
        Error error = round->error.value_or(make_redirect_error(ErrorCode::timeout));
        co_return replaced_rounds.report_failure(round, describe_failure(*round, std::move(error)));
      }
      if (round->error) {
        replaced_rounds.add_error(*round->error);
      }
      context_.runtime.sync_points.mark("coordinator.write.retried");
    }
    if (auto sent = co_await send_again(schema, consistency, round, replaced_rounds); !sent) {
      if (sent.error().error.code == ErrorCode::invalid_argument) {
        co_await wait_for_remaining_refusals(round);
      }
      co_return replaced_rounds.report_failure(round, std::move(sent).error());
    }
  }
}

Task<RequestResult<>> WriteCoordinator::send_again(const TableSchema& schema, Consistency consistency,
                                                   WriteRoundPointer& round,
                                                   ReplacedRounds& replaced_rounds) {
  const TimePoint deadline = round->deadline;
  CO_ASSIGN_OR_RETURN(Quorum quorum,
                      co_await plan_quorum(context_, schema, round->request.token, consistency, deadline));
  // After a pause of this process, the record can be from after the purge of a later deletion.
  if (context_.runtime.executor.get_time() >= deadline) {
    co_return quorum.make_failure({ErrorCode::timeout, "the write timed out before it was sent"}, 0);
  }
  if (quorum.tablet == round->quorum.tablet && quorum.table_version == round->quorum.table_version) {
    round->is_redirected = false;
    round->error.reset();
    sender_.send_to_voters(round, ~round->skipped_slots);
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_write_size(context_, quorum, round->request.partition.size()));
  const Partition partition = *decode<Partition>(round->request.partition);
  if (backdated_writes_.needs_check(*quorum.tablet, round->timestamps)) {
    CO_ASSIGN_OR_RETURN(quorum,
                        co_await backdated_writes_.check_write(schema, partition, consistency, deadline));
  }
  if (auto checked = check_columns(context_, schema, partition); !checked) {
    co_return quorum.make_failure(std::move(checked).error().error, 0);
  }
  const WriteRoundPointer replaced = std::exchange(
      round, create_round(std::move(quorum), partition, messages::WriteOrigin::client, deadline));
  if (replaced->quorum.tablet) {
    replaced->has_successor = round->has_predecessor = true;
    round->interval = replaced->interval;
    sender_.release_round(replaced);
    replaced_rounds.add_round(replaced);
  }
  sender_.start_round(round);
  co_return {};
}

Task<> WriteCoordinator::wait_for_attempt(const WriteRoundPointer& round) {
  const Clock& clock = context_.runtime.executor;
  if (round->skipped_slots.any()) {
    if (!round->is_decided()) {
      co_await round->decided.wait({}, clock.get_deadline(skipped_replica_timeout));
    }
    if (!round->has_quorum() && !round->is_redirected) {
      sender_.send_to_voters(round, round->skipped_slots);
    }
  }
  while (!round->is_decided()) {
    co_await round->decided.wait();
  }
  if (!round->has_quorum() && !round->is_redirected && !round->error->may_be_applied()) {
    co_await wait_for_remaining_refusals(round);
  }
}

bool WriteCoordinator::is_retryable(const WriteRound& round) const {
  if (is_refused(round) &&
      round.deadline - context_.runtime.executor.get_time() <= min_refusal_retry_timeout) {
    return false;
  }
  if (round.is_redirected || round.failed_slots.none()) {
    return true;
  }
  WriteRound::SlotSet usable_slots = round.acknowledged_slots;
  for (const std::size_t slot : list_responsive_voters(context_, *round.quorum.tablet)) {
    usable_slots.set(slot);
  }
  return round.is_quorum(usable_slots & ~round.failed_slots);
}

Task<RequestResult<>> WriteCoordinator::write_once(topology::TabletPointer tablet, Partition partition,
                                                   messages::WriteOrigin origin, TimePoint deadline) {
  const auto required_count = static_cast<std::uint32_t>(tablet->get_majority_count());
  const Quorum quorum{std::move(tablet), Consistency::quorum, required_count};
  if (!has_responsive_majority(context_, *quorum.tablet)) {
    Error error{ErrorCode::unavailable, fmt::format("no quorum of tablet {} responds", quorum.tablet->range)};
    co_return quorum.make_failure(mark_not_applied(std::move(error)), 0);
  }
  const WriteRoundPointer round = create_round(quorum, std::exchange(partition, {}), origin, deadline);
  CO_RETURN_IF_ERROR(
      check_write_size(context_, quorum, round->request.partition.size()).transform_error(mark_not_written));
  round->may_follow_redirects = false;
  // Entries of the batch log live for milliseconds.
  if (const topology::TablePointer log = context_.view.get_snapshot()->find_batch_log();
      log && log->schema.id == quorum.tablet->table) {
    round->timestamps = {};
  }
  sender_.start_round(round);
  co_await wait_for_attempt(round);
  sender_.release_round(round);
  if (round->has_quorum()) {
    co_return {};
  }
  RequestError failure =
      describe_failure(*round, round->is_redirected ? make_redirect_error(ErrorCode::closed) : *round->error);
  failure.error.set_may_be_applied(may_be_written(round));
  co_return std::unexpected(std::move(failure));
}

}  // namespace tabletdb::coordinator
