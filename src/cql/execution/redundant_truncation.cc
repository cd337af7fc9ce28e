#include "cql/execution/redundant_truncation.h"

#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

constexpr Duration scan_timeout = 1s;
constexpr std::size_t scan_concurrency = 16;

Task<coordinator::RequestResult<bool>> is_range_empty(const ShardServices& services,
                                                      const TableSchema& schema, TabletRange range,
                                                      Consistency consistency, TimePoint deadline) {
  ReadCommand command{.table = schema.id,
                      .first_token = range.get_first_token(),
                      .last_token = range.get_last_token(),
                      .row_limit = 1};
  do {
    CO_ASSIGN_OR_RETURN(const auto read,
                        co_await services.coordinator.read_packed(schema, command, consistency, deadline));
    if (!read.result.partitions.empty() || read.result.refused_bytes > 0) {
      co_return false;
    }
    command.resume_after = read.result.stopped_at;
  } while (command.resume_after);
  co_return true;
}

}  // namespace

bool has_shared_truncation(const topology::Topology& topology, const topology::TableRecord& table) {
  // A new table takes no write until its predecessor is fenced. A restored one has a higher version.
  return (table.version == 1 && topology.has_unfenced_drop(table.schema.keyspace, table.schema.name)) ||
         topology.find_table(table.schema.id)->state == topology::TableState::dropped;
}

// Each tablet is read at another time, but one that is empty then was empty before.
Task<bool> is_table_empty(const ShardServices& services, topology::TablePointer table) {
  const TableSchema& schema = table->schema;
  const Clock& clock = services.runtime.executor;
  const Consistency min_consistency =
      table->get_stored_floor() == Consistency::one ? Consistency::all : Consistency::quorum;
  const TimePoint deadline = clock.get_deadline(scan_timeout);
  const auto check_tablet = [&](const topology::TabletPointer& tablet) -> Task<Result<>> {
    // A failed write can be on one replica only, and a repair would copy it to the others.
    const bool can_read_all = coordinator::try_plan_quorum(services.coordinator.get_context(), schema.id,
                                                           tablet->range.get_first_token(), Consistency::all)
                                  .has_value();
    coordinator::RequestResult<bool> is_empty = false;
    if (can_read_all) {
      is_empty = co_await is_range_empty(services, schema, tablet->range, Consistency::all,
                                         std::min(deadline, clock.get_deadline(scan_timeout / 2)));
    }
    if (!can_read_all || !is_empty.has_value()) {
      is_empty = co_await is_range_empty(services, schema, tablet->range, min_consistency, deadline);
    }
    if (!is_empty.value_or(false)) {
      co_return make_error(ErrorCode::already_exists, "the tablet can have data");
    }
    co_return {};
  };
  const std::vector<topology::TabletPointer> tablets =
      services.catalog.get_view().get_snapshot()->list_tablets(schema.id);
  const Result<> checked = co_await for_each_concurrently(tablets, scan_concurrency, check_tablet);
  co_return checked && !tablets.empty();
}

}  // namespace tabletdb::cql
