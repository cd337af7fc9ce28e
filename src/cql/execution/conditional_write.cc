// Evaluates the conditions and statements of a request on the data that a Paxos round has read.
#include "coordinator/lifetime_admission.h"
#include "coordinator/paxos/paxos_coordinator.h"
#include "cql/admission/request_queue.h"
#include "cql/execution/condition_set.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/list_edits.h"
#include "cql/execution/result_memory.h"
#include "cql/execution/transaction_request.h"
#include "cql/functions/value_generator.h"

namespace tabletdb::cql {

namespace {

void check_transaction_levels(const QueryOptions& options) {
  if (coordinator::is_serial(options.consistency)) {
    throw_invalid(
        "SERIAL and LOCAL_SERIAL are not levels for the commit of a conditional write; set them as its "
        "serial "
        "consistency");
  }
  if (!coordinator::is_serial(options.serial_consistency)) {
    throw_invalid("The serial consistency of a conditional write must be SERIAL or LOCAL_SERIAL");
  }
}

CqlError map_transaction_error(coordinator::RequestError failure, const QueryOptions& options) {
  if (coordinator::is_serial(failure.consistency)) {
    failure.consistency = options.serial_consistency;
  }
  return map_write_error(failure, WriteType::cas);
}

// The replicas have then answered with the newer record, or the view had it before.
bool is_schema_outdated(const ShardServices& services, const topology::TableRecord& planned) {
  const topology::TableRecord& current =
      *services.catalog.get_view().get_snapshot()->get_tables().at(planned.schema.id);
  return current.version > planned.version && current.schema != planned.schema;
}

std::optional<std::int64_t> find_synchronized_epoch(const ClusterClock& clock) {
  const std::int64_t epoch = clock.get_newest_epoch();
  return clock.get_bounds().is_synchronized ? std::optional(epoch) : std::nullopt;
}

// The statements are evaluated again in each round, for its timestamp. All evaluations get the same values
// from now() and uuid(), so they write the same rows.
class ConditionalWrite {
 public:
  // Finds the errors that do not depend on the stored data.
  ConditionalWrite(const ShardServices& services, const TransactionRequest& request)
      : services_(services),
        request_(request),
        table_(*request.modifications.front().plan->get_table_record()),
        clock_epoch_(find_synchronized_epoch(services.runtime.cluster_clock)),
        time_(services.coordinator.generate_timestamp()),
        seed_(services.runtime.random()),
        conditions_(table_.schema, request.batch_kind.has_value()) {
    check_transaction_levels(request.options);
    Random random(seed_);
    ValueGenerator generator(time_, random);
    ValueGenerator operand_generator(time_, services.runtime.random);
    WriteSet writes;
    writes.add_timeout(request.timeout);
    for (const auto& [plan, variables] : request.modifications) {
      EvaluationContext context{
          .variables = variables, .now = generator.get_seconds(), .generator = &generator};
      const auto saved_state = std::pair(random, generator);
      const RowAddress address = plan->evaluate_address(context);
      std::tie(random, generator) = saved_state;
      plan->add_mutations(context, time_, writes);
      if (key_ && *key_ != address.partition_key) {
        throw_invalid("A batch with conditions cannot span several partitions");
      }
      key_ = address.partition_key;
      context.generator = &operand_generator;
      conditions_.add_statement(*plan, address.clustering_key, context);
    }
    has_only_deletions_ =
        !writes.has_list_edits() &&
        std::ranges::all_of(writes.get_mutations(), has_only_deletions, &Mutation::partition);
    clustering_keys_ = conditions_.list_clustering_keys();
    for (RowListEdits& row : writes.take_list_edits()) {
      if (row.clustering_key) {
        clustering_keys_.push_back(*std::move(row.clustering_key));
      }
    }
    size_bytes_ = writes.get_size_bytes();
    timeout_ = writes.get_timeout();
  }

  // Returns nothing if the time for now() has turned out to be wrong. No write has then taken effect.
  Task<std::optional<CqlResult<Response>>> execute(RequestPermit& permit, TimePoint start_time) {
    permit.set_cost(compute_transaction_cost(size_bytes_));
    deadline_ = start_time + timeout_;
    const coordinator::Transaction transaction{.table = table_.schema,
                                               .key = *key_,
                                               .clustering_keys = std::move(clustering_keys_),
                                               .evaluate = std::bind_front(&ConditionalWrite::evaluate, this),
                                               .consistency = request_.options.consistency,
                                               .deadline = deadline_,
                                               .may_use_reserve = has_only_deletions_};
    while (true) {
      const auto index = co_await services_.coordinator.get_paxos_coordinator().run_transaction(transaction);
      if (!index) {
        co_return std::unexpected(map_transaction_error(index.error(), request_.options));
      }
      const std::size_t missing_bytes = outcomes_[*index].missing_bytes;
      if (missing_bytes == 0) {
        co_return std::move(outcomes_[*index].response);
      }
      // The conditions have failed, so nothing took effect. The wait must not hold up the partition's round.
      outcomes_.clear();
      memory_.set_bytes(0);
      if (const bool is_granted = co_await memory_.grow(missing_bytes, request_.stop, deadline_);
          !is_granted) {
        co_return std::unexpected(make_result_memory_error(request_.output.get_budget()));
      }
      has_unused_grant_ = true;
    }
  }

 private:
  struct Outcome {
    std::optional<CqlResult<Response>> response;
    std::size_t missing_bytes = 0;  // Of a response that was not built, because its memory was not free.
  };

  [[nodiscard]] bool try_reserve_result(std::size_t result_bytes) {
    // The request's own reservation covers a small result.
    if (result_bytes <= request_overhead_bytes) {
      return true;
    }
    // A waiter must not lose its turn because the row has grown meanwhile.
    if (std::exchange(has_unused_grant_, false)) {
      memory_.set_bytes(result_bytes);
      return true;
    }
    return memory_.try_grow(result_bytes);
  }

  [[nodiscard]] Mutation build_mutation(const coordinator::TransactionView& view) const {
    Random random(seed_);
    ValueGenerator generator(time_, random);
    generator.set_list_time(view.list_time);
    WriteSet writes;
    for (const auto& [plan, variables] : request_.modifications) {
      plan->add_mutations({.variables = variables, .now = view.now, .generator = &generator}, view.timestamp,
                          writes);
    }
    apply_list_edits(view.data, writes);
    // As in Cassandra, a batch can delete a partition or a range and write rows into it.
    for (Mutation& mutation : writes.get_mutations()) {
      Partition& partition = mutation.partition;
      partition.deletion.timestamp -= partition.deletion.is_present() ? 1 : 0;
      for (RangeTombstone& range : partition.range_tombstones) {
        --range.deletion.timestamp;
      }
    }
    writes.group_by_partition();
    return writes.get_mutations().empty() ? Mutation{&table_.schema}
                                          : std::move(writes.get_mutations().front());
  }

  Task<Partition> evaluate(const coordinator::TransactionView& view) {
    // A round has the newest epoch of a quorum.
    if (clock_epoch_ != services_.runtime.cluster_clock.get_newest_epoch()) {
      outcomes_.emplace_back();
      co_return Partition();
    }
    Mutation mutation{&table_.schema};
    std::size_t missing_bytes = 0;
    CqlResult<Response> response = catch_cql_error([&] {
      if (is_schema_outdated(services_, table_)) {
        throw CqlException({.has_newer_schema = true});
      }
      if (!conditions_.is_satisfied(view.data)) {
        const Partition shown = conditions_.select_shown_data(view.data);
        if (const std::size_t result_bytes = conditions_.measure_failure(shown);
            !try_reserve_result(result_bytes)) {
          missing_bytes = result_bytes;
          return Response();
        }
        return conditions_.encode_failure(shown);
      }
      mutation = build_mutation(view);
      return conditions_.encode_success();
    });
    if (!coordinator::is_within_lifetime_bound(services_.catalog, mutation)) {
      if (Result<> raised =
              co_await coordinator::raise_lifetime_bound(services_.catalog, mutation, deadline_);
          !raised) {
        response = std::unexpected(map_transaction_error(
            {mark_not_applied(std::move(raised).error()), Consistency::serial}, request_.options));
        mutation.partition = {};
      }
    }
    outcomes_.emplace_back(std::move(response), missing_bytes);
    co_return std::move(mutation.partition);
  }

  const ShardServices& services_;
  const TransactionRequest& request_;
  const topology::TableRecord& table_;
  std::optional<std::int64_t> clock_epoch_;  // Of time_. Absent if that is only an estimate.
  Timestamp time_;
  std::uint64_t seed_;
  ConditionSet conditions_;
  std::optional<PartitionKey> key_;
  std::vector<Bytes> clustering_keys_;
  std::size_t size_bytes_ = 0;
  bool has_only_deletions_ = false;
  Duration timeout_{};
  TimePoint deadline_;
  std::vector<Outcome> outcomes_;  // Of each evaluation.
  ResultBudget::Reservation memory_{request_.output};
  bool has_unused_grant_ = false;
};

}  // namespace

Task<CqlResult<Response>> execute_conditional_write(const ShardServices& services, RequestPermit& permit,
                                                    const TransactionRequest& request) {
  const TimePoint start_time = services.runtime.executor.get_time();
  while (true) {
    std::optional<ConditionalWrite> write;
    CO_RETURN_IF_ERROR(catch_cql_error([&] { write.emplace(services, request); }));
    if (std::optional<CqlResult<Response>> response = co_await write->execute(permit, start_time)) {
      co_return *std::move(response);
    }
  }
}

}  // namespace tabletdb::cql
