#include "cql/execution/redundant_truncation.h"

#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

constexpr Duration scan_timeout = 1s;
constexpr std::size_t scan_concurrency = 16;

}  // namespace

bool has_shared_truncation(const topology::Topology& topology, const topology::TableRecord& table) {
  // A new table takes no write until its predecessor is fenced. A restored one has a higher version.
  return (table.version == 1 && topology.has_unfenced_drop(table.schema.keyspace, table.schema.name)) ||
         topology.find_table(table.schema.id)->state == topology::TableState::dropped;
}

// Each tablet is read at another time, but one that is empty then was empty before.
Task<bool> is_table_empty(const ShardServices& services, topology::TablePointer table) {
  const TableSchema& schema = table->schema;
  const Consistency consistency =
      table->get_stored_floor() == Consistency::one ? Consistency::all : Consistency::quorum;
  const TimePoint deadline = services.runtime.executor.get_deadline(scan_timeout);
  const auto check_tablet = [&](const topology::TabletPointer& tablet) -> Task<Result<>> {
    ReadCommand command{.table = schema.id,
                        .first_token = tablet->range.get_first_token(),
                        .last_token = tablet->range.get_last_token(),
                        .row_limit = 1};
    do {
      const auto read = co_await services.coordinator.read_packed(schema, command, consistency, deadline);
      if (!read || !read->result.partitions.empty() || read->result.refused_bytes > 0) {
        co_return make_error(ErrorCode::already_exists, "the tablet can have data");
      }
      command.resume_after = read->result.stopped_at;
    } while (command.resume_after);
    co_return {};
  };
  const std::vector<topology::TabletPointer> tablets =
      services.catalog.get_view().get_snapshot()->list_tablets(schema.id);
  const Result<> checked = co_await for_each_concurrently(tablets, scan_concurrency, check_tablet);
  co_return checked && !tablets.empty();
}

}  // namespace tabletdb::cql
