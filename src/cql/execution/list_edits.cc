#include "cql/execution/list_edits.h"

#include "cql/execution/error_mapping.h"
#include "cql/values/multi_cell.h"
#include "model/reconcile.h"
#include "runtime/task_group.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_read_concurrency = 16;

// Returns the live cells of the row.
Task<CqlResult<std::vector<Cell>>> read_cells(coordinator::Coordinator& coordinator, const RowListEdits& row,
                                              Consistency consistency, TimePoint deadline) {
  // For the static row this is the empty key, which no row of a table with clustering columns has.
  const Bytes key = row.clustering_key.value_or(Bytes());
  ReadCommand command{.table = row.table->id,
                      .first_token = row.partition_key.token,
                      .last_token = row.partition_key.token,
                      .partition_key = row.partition_key.bytes,
                      .clustering_ranges = {{key, key + '\0'}}};
  do {
    auto result = co_await coordinator.read(*row.table, command, consistency, deadline);
    if (!result) {
      co_return std::unexpected(map_read_error(result.error()));
    }
    for (Partition& partition : result->partitions) {
      if (!row.clustering_key) {
        co_return std::move(partition.static_cells);
      }
      if (!partition.rows.empty()) {
        co_return std::move(partition.rows.front().cells);
      }
    }
    command.resume_after = std::move(result->stopped_at);
  } while (command.resume_after && command.resume_after->clustering_bound);
  co_return std::vector<Cell>();
}

void merge_cells(Row& target, std::vector<Cell> cells) {
  Row source{.cells = std::move(cells)};
  normalize_row(source);
  merge_row(target, std::move(source));
  std::erase_if(target.cells, [](const Cell& cell) { return cell.kind != CellKind::value; });
}

void add_edited_row(const RowListEdits& row, std::vector<Cell> stored_cells, WriteSet& writes) {
  Row current{.cells = std::move(stored_cells)};
  Partition partition{.key = row.partition_key};
  std::vector<Cell>& cells =
      row.clustering_key ? partition.rows.emplace_back(*row.clustering_key).cells : partition.static_cells;
  cells = row.key_cells;
  for (const ListEdit& edit : row.edits) {
    merge_cells(current, edit.preceding_cells);
    writes.reserve_bytes(current.cells.size());  // Bounds the work of many edits on a long list.
    std::vector<Cell> edited = edit.build_cells(find_column_cells(current.cells, edit.column->id));
    writes.reserve_cells(edited);
    cells.append_range(edited);
    merge_cells(current, std::move(edited));
  }
  normalize_partition(partition);
  writes.add_mutation(*row.table, std::move(partition));
}

}  // namespace

void apply_list_edits(const Partition& stored, WriteSet& writes) {
  for (const RowListEdits& row : writes.take_list_edits()) {
    std::vector<Cell> cells;
    if (!row.clustering_key) {
      cells = stored.static_cells;
    } else if (const auto rows =
                   std::ranges::equal_range(stored.rows, *row.clustering_key, {}, &Row::clustering_key);
               !rows.empty()) {
      cells = rows.front().cells;
    }
    add_edited_row(row, std::move(cells), writes);
  }
}

Task<CqlResult<>> resolve_list_edits(const ShardServices& services, WriteSet& writes,
                                     Consistency consistency) {
  if (consistency == Consistency::any) {
    co_return make_cql_error(
        CqlErrorCode::invalid,
        "The statement reads a list before it writes, which consistency level ANY does not allow");
  }
  const TimePoint deadline = services.runtime.executor.get_deadline(writes.get_timeout());
  const std::vector<RowListEdits> rows = writes.take_list_edits();
  CqlResult<> first_failure;
  const auto resolve_row = [&](const RowListEdits& row) -> Task<Result<>> {
    const CqlResult<> result =
        (co_await read_cells(services.coordinator, row, consistency, deadline))
            .and_then([&](std::vector<Cell> cells) {
              return catch_cql_error([&] { add_edited_row(row, std::move(cells), writes); });
            });
    if (first_failure) {
      first_failure = result;
    }
    co_return result ? Result<>() : make_error(ErrorCode::invalid_argument, "{}", result.error().message);
  };
  if (const Result<> outcome =
          co_await for_each_concurrently(std::span(rows), max_read_concurrency, resolve_row);
      !outcome) {
    co_return first_failure;
  }
  writes.group_by_partition();
  co_return {};
}

}  // namespace tabletdb::cql
