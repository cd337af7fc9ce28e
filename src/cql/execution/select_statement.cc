#include "cql/execution/error_mapping.h"
#include "cql/execution/page_builder.h"
#include "cql/execution/result_memory.h"
#include "cql/limits.h"
#include "cql/system/system_tables.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

// A page with rows ends before the shortest default timeout of a driver, 2 s. An empty page ends later,
// because an application that asks only for the first row takes it for an empty result.
constexpr Duration page_time_limit = 1s;
constexpr Duration empty_page_time_limit = 5s;
// Without accepts_short_pages, a page ends only before the default timeout of the Node.js driver, 12 s.
constexpr Duration full_page_time_limit = 8s;

// Longer than the executor's time slice, because the builder copies the static cells whenever it resumes.
constexpr Duration evaluation_slice = 10ms;

// A round of reads reserves this multiple of its byte limits: for the answers of the replicas, and the page.
constexpr std::size_t reservation_factor = 4;

// A statement fails when it has lost this many snapshots of one partition.
constexpr int max_snapshot_loss_count = 6;

using ReadOutcome = coordinator::RequestResult<coordinator::ReconciledRead>;

Duration get_page_time_limit(const ExecutionContext& context) {
  return context.options.accepts_short_pages ? page_time_limit : full_page_time_limit;
}

std::size_t choose_read_bytes(const ExecutionContext& context, std::size_t min_bytes) {
  const std::size_t share_bytes = context.output.get_budget().get_share_bytes() / reservation_factor;
  return std::max(std::min(share_bytes, target_page_bytes), min_bytes);
}

Task<CqlResult<>> wait_for_memory(const ExecutionContext& context, ResultBudget::Reservation& memory,
                                  std::size_t read_bytes, Duration timeout) {
  context.services.runtime.sync_points.mark("cql.select_waited_for_memory");
  return reserve_result_memory(context, memory, read_bytes * reservation_factor, timeout);
}

CqlResult<> check_scan_stop(const ExecutionContext& context, Duration elapsed) {
  if (elapsed >= page_time_limit && context.stop.stop_requested()) {
    return make_cql_error(CqlErrorCode::overloaded, "The scan ended because the connection is closing");
  }
  return {};
}

// PageBuilder::add_result(), for rows whose selectors can take any time.
Task<CqlResult<bool>> evaluate_result(const ExecutionContext& context, PageBuilder& builder,
                                      const PackedResult& result, WallSeconds now, TimePoint start_time) {
  Executor& executor = context.services.runtime.executor;
  while (true) {
    if (context.options.page_size && builder.has_rows() &&
        executor.get_time() - start_time >= get_page_time_limit(context)) {
      builder.request_pause();
    }
    const TimePoint yield_time = executor.get_deadline(evaluation_slice);
    const auto should_yield = [&] { return executor.should_yield() && executor.get_time() >= yield_time; };
    CO_ASSIGN_OR_RETURN(const bool needs_next,
                        catch_cql_error([&] { return builder.add_result(result, now, should_yield); }));
    if (!builder.is_suspended()) {
      co_return needs_next;
    }
    co_await yield();
    CO_RETURN_IF_ERROR(check_scan_stop(context, executor.get_time() - start_time));
  }
}

class SelectStatement final : public Statement {
 public:
  explicit SelectStatement(SelectPlan plan)
      : plan_(std::move(plan)), is_system_table_(is_system_keyspace(plan_.table->schema.keyspace)) {
    metadata.partition_key_indexes = get_partition_key_indexes(plan_.restrictions);
    metadata.result_columns = plan_.result_columns;
  }

  Task<CqlResult<Response>> execute(const ExecutionContext& context) const override {
    if (context.options.consistency == Consistency::any) {
      co_return make_cql_error(CqlErrorCode::invalid, "The consistency level ANY applies only to writes");
    }
    CO_ASSIGN_OR_RETURN(
        const Duration timeout, catch_cql_error([&] {
          return plan_.attributes.evaluate_timeout(context.evaluation).value_or(default_request_timeout);
        }));
    // The builder is created only once there is memory, because it expands the IN lists.
    ResultBudget::Reservation memory(context.output);
    std::size_t read_bytes = choose_read_bytes(context, PageBuilder::initial_min_read_bytes);
    if (!memory.try_grow(read_bytes * reservation_factor)) {
      CO_RETURN_IF_ERROR(co_await wait_for_memory(context, memory, read_bytes, timeout));
    }
    std::optional<PageBuilder> builder;
    CO_RETURN_IF_ERROR(catch_cql_error([&] { builder.emplace(plan_, context.evaluation, context.options); }));
    const Clock& clock = context.services.runtime.executor;
    const TimePoint start_time = clock.get_time();
    std::unique_ptr<coordinator::QuorumSnapshot> snapshot;
    const bool accepts_empty_pages = context.options.accepts_empty_pages && builder->get_row_limit() > 1;
    Duration elapsed{};
    Duration longest_round{};  // It may hold a pause of a node, which must not cause an empty page.
    for (bool is_first_round = true; !builder->is_complete(); is_first_round = false) {
      CO_RETURN_IF_ERROR(co_await read_round(context, *builder, snapshot, read_bytes, start_time,
                                             clock.get_deadline(timeout), is_first_round));
      const Duration previous_elapsed = std::exchange(elapsed, clock.get_time() - start_time);
      longest_round = std::max(longest_round, elapsed - previous_elapsed);
      const bool is_page_due = builder->has_rows()
                                   ? elapsed >= get_page_time_limit(context)
                                   : accepts_empty_pages && elapsed - longest_round >= empty_page_time_limit;
      if (builder->is_complete() || (builder->can_end_early() && is_page_due)) {
        break;
      }
      CO_RETURN_IF_ERROR(check_scan_stop(context, elapsed));
      memory.set_bytes(builder->get_memory_bytes());
      read_bytes = choose_read_bytes(context, builder->get_min_read_bytes());
      if (!memory.try_grow(read_bytes * reservation_factor)) {
        if (context.options.accepts_short_pages && builder->has_rows() && builder->can_end_early()) {
          break;
        }
        CO_RETURN_IF_ERROR(co_await wait_for_memory(context, memory, read_bytes, timeout));
      }
      co_await maybe_yield();
    }
    co_return catch_cql_error([&] {
      return encode_rows_result(plan_.result_columns, builder->finish_page(), context.options.skips_metadata);
    });
  }

 private:
  // After a read, the view has the newest table record that any of its replicas had. A change after the first
  // round is concurrent with the statement, so it restarts a long scan only if rows now read differently.
  [[nodiscard]] bool is_plan_outdated(const ShardServices& services, bool is_first_round) const {
    const TableSchema& planned = plan_.table->schema;
    const topology::TableRecord& current =
        *services.catalog.get_view().get_snapshot()->get_tables().at(planned.id);
    const auto has_other_type = [&](const Column& column) {
      const Column* successor = current.schema.find_column(column.id);
      return successor == nullptr || successor->type != column.type;
    };
    return current.version > plan_.table->version &&
           (is_first_round || std::ranges::any_of(planned.columns, has_other_type));
  }

  Task<ReadOutcome> read_system_table(const ShardServices& services, const ReadCommand& command) const {
    ReadResult result = services.system_tables.read_table(
        *services.catalog.get_view().get_snapshot(), plan_.table->schema, command,
        [this](ColumnId column) { return may_select_column(plan_, column); });
    co_return coordinator::ReconciledRead{pack_result(std::move(result), command.is_reversed)};
  }

  // The rounds share `snapshot` while builder.needs_snapshot().
  Task<CqlResult<>> read_round(const ExecutionContext& context, PageBuilder& builder,
                               std::unique_ptr<coordinator::QuorumSnapshot>& snapshot, std::size_t read_bytes,
                               TimePoint start_time, TimePoint deadline, bool is_first_round) const {
    const ShardServices& services = context.services;
    if (!builder.needs_snapshot()) {
      snapshot.reset();
    } else if (!snapshot) {
      snapshot = services.coordinator.get_read_coordinator().create_snapshot();
    }
    const int loss_count = snapshot ? snapshot->get_loss_count() : 0;
    const KeyList<ReadCommand> commands = builder.plan_reads(read_bytes);
    std::vector<Task<ReadOutcome>> reads;
    for (const ReadCommand& command : commands) {
      reads.push_back(is_system_table_ ? read_system_table(services, command)
                                       : services.coordinator.read_packed(plan_.table->schema, command,
                                                                          context.options.consistency,
                                                                          deadline, snapshot.get()));
    }
    std::vector<ReadOutcome> outcomes;
    if (reads.size() == 1) {
      outcomes.push_back(co_await reads.front());
    } else {
      outcomes = co_await wait_for_all(std::move(reads));
    }
    for (const ReadOutcome& outcome : outcomes) {
      if (!outcome) {
        if (snapshot && snapshot->get_loss_count() > loss_count &&
            snapshot->get_loss_count() < max_snapshot_loss_count) {
          builder.restart_snapshot();
          break;
        }
        co_return std::unexpected(map_read_error(outcome.error()));
      }
      if (!outcome->time) {
        co_return make_cql_error(CqlErrorCode::is_bootstrapping, "Cannot tell which data has expired: {}",
                                 outcome->time.error());
      }
      if (!is_system_table_ && is_plan_outdated(services, is_first_round)) {
        co_return std::unexpected(CqlError{.has_newer_schema = true});
      }
      CO_ASSIGN_OR_RETURN(const bool needs_next, co_await evaluate_result(context, builder, outcome->result,
                                                                          *outcome->time, start_time));
      if (!needs_next) {
        break;
      }
    }
    co_return {};
  }

  SelectPlan plan_;
  bool is_system_table_;
};

}  // namespace

std::unique_ptr<Statement> create_statement(Analyzer& analyzer, const ast::Select& syntax) {
  return std::make_unique<SelectStatement>(analyze_select(analyzer, syntax));
}

}  // namespace tabletdb::cql
