#include "cql/execution/transaction_execution.h"

#include "coordinator/lifetime_admission.h"
#include "coordinator/paxos/paxos_coordinator.h"
#include "cql/admission/request_queue.h"
#include "cql/execution/condition_set.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/list_edits.h"
#include "cql/execution/write_execution.h"
#include "cql/functions/value_generator.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::cql {

namespace {

// A round reads once and writes twice.
constexpr std::size_t transaction_cost_factor = 4;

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

void check_transaction_members(std::span<const BoundModification> modifications) {
  for (const auto& [plan, variables] : modifications) {
    if (plan->get_table().id != modifications.front().plan->get_table().id) {
      throw_invalid("A batch with conditions cannot span several tables");
    }
    if (plan->get_table_record() != modifications.front().plan->get_table_record()) {
      throw CqlException({.has_newer_schema = true});
    }
    plan->check_conditional_use();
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

// The statements are evaluated again in each round, for its timestamp. All evaluations get the same values
// from now() and uuid(), so they write the same rows.
class ConditionalWrite {
 public:
  // Finds the errors that do not depend on the stored data.
  ConditionalWrite(const ShardServices& services, const TransactionRequest& request)
      : services_(services),
        request_(request),
        table_(*request.modifications.front().plan->get_table_record()),
        time_(services.coordinator.generate_timestamp()),
        seed_(services.runtime.random()),
        conditions_(table_.schema, request.is_batch) {
    check_transaction_members(request.modifications);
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
    clustering_keys_ = conditions_.list_clustering_keys();
    for (RowListEdits& row : writes.take_list_edits()) {
      if (row.clustering_key) {
        clustering_keys_.push_back(*std::move(row.clustering_key));
      }
    }
    size_bytes_ = writes.get_size_bytes();
    timeout_ = writes.get_timeout();
  }

  Task<CqlResult<Response>> execute(RequestPermit& permit) {
    permit.set_cost(transaction_cost_factor * (request_overhead_bytes + size_bytes_));
    deadline_ = services_.runtime.executor.get_deadline(timeout_);
    const coordinator::Transaction transaction{.table = table_.schema,
                                               .key = *key_,
                                               .clustering_keys = std::move(clustering_keys_),
                                               .evaluate = std::bind_front(&ConditionalWrite::evaluate, this),
                                               .consistency = request_.options.consistency,
                                               .deadline = deadline_};
    const auto index = co_await services_.coordinator.get_paxos_coordinator().run_transaction(transaction);
    if (!index) {
      co_return std::unexpected(map_transaction_error(index.error(), request_.options));
    }
    co_return std::move(responses_[*index]);
  }

 private:
  [[nodiscard]] Mutation build_mutation(const coordinator::TransactionView& view) const {
    Random random(seed_);
    ValueGenerator generator(time_, random);
    generator.set_list_time(view.timestamp);
    WriteSet writes;
    for (const auto& [plan, variables] : request_.modifications) {
      plan->add_mutations({.variables = variables, .now = view.now, .generator = &generator}, view.timestamp,
                          writes);
    }
    apply_list_edits(view.data, writes);
    writes.group_by_partition();
    return writes.get_mutations().empty() ? Mutation{&table_.schema}
                                          : std::move(writes.get_mutations().front());
  }

  Task<Partition> evaluate(const coordinator::TransactionView& view) {
    Mutation mutation{&table_.schema};
    CqlResult<Response> response = catch_cql_error([&] {
      if (is_schema_outdated(services_, table_)) {
        throw CqlException({.has_newer_schema = true});
      }
      if (!conditions_.is_satisfied(view.data)) {
        return conditions_.encode_failure(view.data);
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
    responses_.push_back(std::move(response));
    co_return std::move(mutation.partition);
  }

  const ShardServices& services_;
  const TransactionRequest& request_;
  const topology::TableRecord& table_;
  Timestamp time_;
  std::uint64_t seed_;
  ConditionSet conditions_;
  std::optional<PartitionKey> key_;
  std::vector<Bytes> clustering_keys_;
  std::size_t size_bytes_ = 0;
  Duration timeout_{};
  TimePoint deadline_;
  std::vector<CqlResult<Response>> responses_;  // Of each evaluation.
};

// One statement, or BEGIN BATCH ... APPLY BATCH.
class TransactionStatement final : public Statement {
 public:
  TransactionStatement(Analyzer& analyzer, const ast::Modification& syntax) {
    metadata.partition_key_indexes = plans_.emplace_back(analyzer, syntax).get_routing_indexes();
  }

  TransactionStatement(Analyzer& analyzer, const ast::Batch& syntax) : is_batch_(true) {
    check_batch_size(syntax.modifications.size());
    if (syntax.using_clause.timestamp) {
      throw_invalid("A batch with conditions cannot have a TIMESTAMP");
    }
    for (const ast::Modification& modification : syntax.modifications) {
      plans_.emplace_back(analyzer, modification);
    }
    check_transaction_members(bind_plans({}));
    attributes_ = RequestAttributes(analyzer, plans_.front().get_table(), syntax.using_clause);
    metadata.partition_key_indexes = plans_.front().get_routing_indexes();
  }

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    TransactionRequest request{bind_plans(context.evaluation.variables), context.options, is_batch_};
    CO_ASSIGN_OR_RETURN(request.timeout,
                        catch_cql_error([&] { return attributes_.evaluate_timeout(context.evaluation); }));
    co_return co_await execute_transaction(context.services, context.permit, request);
  }

  [[nodiscard]] const ModificationPlan* find_modification() const override {
    return is_batch_ ? nullptr : &plans_.front();
  }

 private:
  [[nodiscard]] std::vector<BoundModification> bind_plans(std::span<const ValueView> variables) const {
    std::vector<BoundModification> modifications;
    modifications.reserve(plans_.size());
    for (const ModificationPlan& plan : plans_) {
      modifications.push_back({&plan, variables});
    }
    return modifications;
  }

  bool is_batch_ = false;
  RequestAttributes attributes_;
  std::vector<ModificationPlan> plans_;
};

}  // namespace

bool is_transactional(Analyzer& /*analyzer*/, const ast::Modification& syntax) {
  return syntax.is_conditional();
}

std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Modification& syntax) {
  return std::make_unique<TransactionStatement>(analyzer, syntax);
}

std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Batch& syntax) {
  return std::make_unique<TransactionStatement>(analyzer, syntax);
}

Task<CqlResult<Response>> execute_transaction(const ShardServices& services, RequestPermit& permit,
                                              const TransactionRequest& request) {
  if (!services.runtime.cluster_clock.get_bounds().is_synchronized) {
    if (const Result<> synchronized = co_await wait_for_synchronization(services.runtime); !synchronized) {
      co_return make_cql_error(CqlErrorCode::is_bootstrapping, "The request depends on the time, but {}",
                               synchronized.error());
    }
  }
  std::optional<ConditionalWrite> write;
  CO_RETURN_IF_ERROR(catch_cql_error([&] { write.emplace(services, request); }));
  co_return co_await write->execute(permit);
}

}  // namespace tabletdb::cql
