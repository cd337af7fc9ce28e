#include "cql/analysis/modification_plan.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>

#include "model/reconcile.h"

namespace tabletdb::cql {

namespace {

using ast::ModificationKind;

constexpr std::size_t cell_overhead_bytes = 32;

template <typename T>
void append_elements(std::vector<T>& target, std::vector<T>& source) {
  std::ranges::move(source, std::back_inserter(target));
}

// Calls `append(copy, index)` `count` times; the last call gets `value` itself.
template <typename T, typename Function>
void repeat_value(T value, std::size_t count, Function append) {
  for (std::size_t index = 0; index + 1 < count; ++index) {
    append(T(value), index);
  }
  if (count > 0) {
    append(std::move(value), count - 1);
  }
}

}  // namespace

void WriteSet::add_mutation(const TableSchema& table, Partition partition) {
  reserve_bytes(sizeof(Mutation) + partition.key.bytes.size());
  if (!partition.is_empty()) {
    mutations_.push_back({&table, std::move(partition)});
  }
}

void WriteSet::reserve_bytes(std::size_t byte_count) {
  size_bytes_ += byte_count;
  if (size_bytes_ > max_expanded_request_bytes) {
    throw_invalid("The request writes more than the limit of {} bytes", max_expanded_request_bytes);
  }
}

void WriteSet::group_by_partition() {
  const auto get_identity = [](const Mutation& mutation) {
    return std::tie(mutation.table->id, mutation.partition.key);
  };
  std::ranges::sort(mutations_, {}, get_identity);
  KeyList<Mutation> groups;
  for (Mutation& mutation : mutations_) {
    if (groups.empty() || get_identity(groups.back()) != get_identity(mutation)) {
      groups.push_back(std::move(mutation));
      continue;
    }
    Partition& target = groups.back().partition;
    target.deletion = std::max(target.deletion, mutation.partition.deletion);
    append_elements(target.static_cells, mutation.partition.static_cells);
    append_elements(target.range_tombstones, mutation.partition.range_tombstones);
    append_elements(target.rows, mutation.partition.rows);
  }
  for (Mutation& group : groups) {
    normalize_partition(group.partition);
  }
  mutations_ = std::move(groups);
}

ModificationPlan::ModificationPlan(Analyzer& analyzer, const ast::Modification& statement)
    : table_(analyzer.resolve_table(statement.table)),
      kind_(statement.kind),
      attributes_(analyzer, get_table(), statement.using_clause) {
  check_keyspace_writable(get_table().keyspace);
  std::vector<ast::Relation> relations = statement.relations;
  analyze_assignments(analyzer, statement, relations);
  restrictions_ = analyze_restrictions(analyzer, get_table(), relations);
  check_restrictions();
}

// The key columns of an INSERT become `relations`.
void ModificationPlan::analyze_assignments(Analyzer& analyzer, const ast::Modification& statement,
                                           std::vector<ast::Relation>& relations) {
  std::set<ColumnId> assigned_columns;
  for (const auto& [name, value] : statement.assignments) {
    const Column& column = resolve_column(get_table(), name);
    if (!assigned_columns.insert(column.id).second) {
      throw_invalid("Column {} is listed more than once", name);
    }
    if (column.kind == ColumnKind::regular || column.kind == ColumnKind::static_column) {
      (column.kind == ColumnKind::regular ? regular_assignments_ : static_assignments_)
          .push_back({column.id, analyze_value(analyzer, get_table(), value, {name, column.type})});
    } else if (kind_ == ModificationKind::insert) {
      relations.push_back({{ast::TermKind::column, name}, ast::Operator::equal, value});
    } else {
      throw_invalid("The PRIMARY KEY column {} cannot be updated or deleted", name);
    }
  }
  std::ranges::sort(static_assignments_, {}, &Assignment::column);
  std::ranges::sort(regular_assignments_, {}, &Assignment::column);
}

void ModificationPlan::check_restrictions() const {
  if (!restrictions_.token.empty()) {
    throw_invalid("token() cannot be used in UPDATE or DELETE");
  }
  if (restrictions_.partition_key.empty()) {
    throw_invalid("Every partition key column of table {} needs a value, or a restriction by = or IN",
                  get_table().name);
  }
  for (const Restriction& filter : restrictions_.filters) {
    if (filter.column->kind != ColumnKind::clustering) {
      throw_invalid("Column {} cannot be restricted, because it is not in the PRIMARY KEY",
                    filter.column->name);
    }
  }
  const bool restricts_rows = restrictions_.restricts_clustering_key() || !restrictions_.filters.empty();
  if (writes_only_static_cells() && !restricts_rows) {
    return;
  }
  if (writes_only_static_cells() && kind_ != ModificationKind::insert) {
    throw_invalid("Clustering columns cannot be restricted by a statement that modifies only static columns");
  }
  if (!has_full_clustering_key() && (!deletes_rows() || !restrictions_.filters.empty())) {
    throw_invalid(
        "Clustering column {} needs a value, or a restriction by = or IN",
        get_table().get_columns(ColumnKind::clustering)[restrictions_.clustering_prefix.size()].name);
  }
}

bool ModificationPlan::deletes_rows() const {
  return kind_ == ModificationKind::deletion && static_assignments_.empty() && regular_assignments_.empty();
}

bool ModificationPlan::writes_only_static_cells() const {
  return !static_assignments_.empty() && regular_assignments_.empty();
}

bool ModificationPlan::has_full_clustering_key() const {
  return restrictions_.clustering_prefix.size() == get_table().get_columns(ColumnKind::clustering).size();
}

void ModificationPlan::add_mutations(const EvaluationContext& context, Timestamp default_timestamp,
                                     WriteSet& writes) const {
  writes.add_timeout(attributes_.evaluate_timeout(context));
  const Timestamp timestamp = attributes_.evaluate_timestamp(context).value_or(default_timestamp);
  KeyList<PartitionKey> keys = compute_partition_keys(restrictions_, context);
  Partition content = deletes_rows() ? build_deletion(context, {timestamp, context.now}, writes)
                                     : build_update(context, timestamp, writes);
  if (keys.size() > 1) {
    writes.reserve_bytes((keys.size() - 1) * estimate_size(content));
  }
  repeat_value(std::move(content), keys.size(), [&](Partition partition, std::size_t index) {
    partition.key = std::move(keys[index]);
    writes.add_mutation(get_table(), std::move(partition));
  });
}

std::vector<Cell> ModificationPlan::build_cells(std::span<const Assignment> assignments,
                                                const EvaluationContext& context, const Liveness& liveness,
                                                WriteSet& writes) {
  std::vector<Cell> cells;
  cells.reserve(assignments.size());
  Bytes buffer;
  for (const Assignment& assignment : assignments) {
    const ValueView value = evaluate_expression(assignment.value, context, buffer);
    writes.reserve_bytes(cell_overhead_bytes + value.bytes.size());
    if (value.is_present()) {
      cells.push_back({.column = assignment.column, .liveness = liveness, .value = Bytes(value.bytes)});
    } else if (value.is_null()) {
      cells.push_back({assignment.column, CellKind::deleted, {liveness.timestamp, 0, context.now}});
    }
  }
  return cells;
}

// Adds a copy of `row` for each clustering key.
void ModificationPlan::add_rows(Row row, const EvaluationContext& context, Partition& partition,
                                WriteSet& writes) const {
  KeyList<Bytes> keys = compute_clustering_keys(get_table(), restrictions_, context);
  if (row.is_empty()) {
    return;
  }
  repeat_value(std::move(row), keys.size(), [&](Row copy, std::size_t index) {
    writes.reserve_bytes(sizeof(Row) + keys[index].size());
    if (index > 0) {
      for (const Cell& cell : copy.cells) {
        writes.reserve_bytes(cell_overhead_bytes + cell.value.size());
      }
    }
    copy.clustering_key = std::move(keys[index]);
    partition.rows.push_back(std::move(copy));
  });
}

Partition ModificationPlan::build_deletion(const EvaluationContext& context, Tombstone tombstone,
                                           WriteSet& writes) const {
  Partition partition;
  if (!restrictions_.restricts_clustering_key()) {
    partition.deletion = tombstone;
  } else if (has_full_clustering_key()) {
    add_rows({.deletion = tombstone}, context, partition, writes);
  } else {
    for (ClusteringRange& range : compute_clustering_ranges(get_table(), restrictions_, context)) {
      writes.reserve_bytes(sizeof(RangeTombstone) + range.start.size() + range.end.size());
      partition.range_tombstones.push_back({std::move(range), tombstone});
    }
    normalize_partition(partition);
  }
  return partition;
}

Partition ModificationPlan::build_update(const EvaluationContext& context, Timestamp timestamp,
                                         WriteSet& writes) const {
  const std::chrono::seconds ttl =
      attributes_.evaluate_ttl(context).value_or(get_table().options.default_ttl);
  const Liveness liveness{timestamp, static_cast<std::uint32_t>(ttl.count()),
                          ttl > 0s ? context.now + ttl : WallSeconds()};
  Partition partition{.static_cells = build_cells(static_assignments_, context, liveness, writes)};
  if (has_full_clustering_key()) {
    add_rows({.marker = kind_ == ModificationKind::insert ? liveness : Liveness{},
              .cells = build_cells(regular_assignments_, context, liveness, writes)},
             context, partition, writes);
  }
  return partition;
}

}  // namespace tabletdb::cql
