// An INSERT, UPDATE or DELETE after analysis: turns bound values into mutations. Immutable; throws
// CqlException.
#pragma once

#include "cql/analysis/request_attributes.h"
#include "cql/analysis/restrictions.h"
#include "cql/limits.h"

namespace tabletdb::cql {

struct Mutation {
  const TableSchema* table = nullptr;  // Owned by the plan that made the mutation.
  Partition partition;                 // Normalized.
};

// The mutations of one request.
class WriteSet {
 public:
  void add_mutation(const TableSchema& table, Partition partition);
  // Counts towards max_expanded_request_bytes.
  void reserve_bytes(std::size_t byte_count);
  // Leaves one mutation for each partition.
  void group_by_partition();
  [[nodiscard]] std::span<const Mutation> get_mutations() const {
    return {mutations_.data(), mutations_.size()};
  }

  // The request has the longest timeout that one of its statements states.
  void add_timeout(std::optional<Duration> timeout) { timeout_ = std::max(timeout_, timeout); }
  [[nodiscard]] Duration get_timeout() const { return timeout_.value_or(default_request_timeout); }

 private:
  KeyList<Mutation> mutations_;
  std::size_t size_bytes_ = 0;
  std::optional<Duration> timeout_;
};

class ModificationPlan {
 public:
  ModificationPlan(Analyzer& analyzer, const ast::Modification& statement);

  [[nodiscard]] const TableSchema& get_table() const { return table_->schema; }
  [[nodiscard]] const Restrictions& get_restrictions() const { return restrictions_; }

  void add_mutations(const EvaluationContext& context, Timestamp default_timestamp, WriteSet& writes) const;

 private:
  struct Assignment {
    ColumnId column{};
    Expression value;
  };

  void analyze_assignments(Analyzer& analyzer, const ast::Modification& statement,
                           std::vector<ast::Relation>& relations);
  void check_restrictions() const;
  [[nodiscard]] bool deletes_rows() const;
  [[nodiscard]] bool writes_only_static_cells() const;
  [[nodiscard]] bool has_full_clustering_key() const;

  static std::vector<Cell> build_cells(std::span<const Assignment> assignments,
                                       const EvaluationContext& context, const Liveness& liveness,
                                       WriteSet& writes);
  void add_rows(Row row, const EvaluationContext& context, Partition& partition, WriteSet& writes) const;
  [[nodiscard]] Partition build_deletion(const EvaluationContext& context, Tombstone tombstone,
                                         WriteSet& writes) const;
  [[nodiscard]] Partition build_update(const EvaluationContext& context, Timestamp timestamp,
                                       WriteSet& writes) const;

  topology::TablePointer table_;
  ast::ModificationKind kind_;
  RequestAttributes attributes_;
  Restrictions restrictions_;
  std::vector<Assignment> static_assignments_;  // Both ascending by column.
  std::vector<Assignment> regular_assignments_;
};

}  // namespace tabletdb::cql
