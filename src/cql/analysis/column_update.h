// One assignment of an INSERT or UPDATE, or one column of a DELETE, after analysis: turns its operands into
// cells. Immutable; throws CqlException.
#pragma once

#include "cql/analysis/expression.h"

namespace tabletdb::cql {

// A change to a list that depends on the elements that the list has.
struct ListEdit {
  const Column* column = nullptr;
  Liveness liveness;
  WallSeconds now;
  // With an index, the element there is replaced by `value` or, without a value, is deleted. Without an
  // index, `value` is a list, and the elements that equal one of its elements are deleted.
  std::optional<std::int64_t> index;
  std::optional<Bytes> value;
  bool is_value_unset = false;  // Only the index is checked.
  // What the statement wrote to the row since its previous edit. An edit sees the operations before it.
  std::vector<Cell> preceding_cells;

  // `elements` are the live cells of the list.
  [[nodiscard]] std::vector<Cell> build_cells(std::span<const Cell> elements) const;
};

// Where the updates of one row, or of the static row, put their output.
struct CellSink {
  Liveness liveness;
  std::vector<Cell> cells;
  std::vector<ListEdit> list_edits;
  std::size_t preceding_cell_count = 0;  // The cells that the edits already hold.

  void add_list_edit(ListEdit edit);
};

class ColumnUpdate {
 public:
  // `column` is a static or regular column of `table`, and must outlive the update.
  ColumnUpdate(Analyzer& analyzer, const TableSchema& table, const Column& column,
               const ast::Assignment& syntax);

  [[nodiscard]] const Column& get_column() const { return *column_; }
  // The cells of a multi-cell column are not sorted.
  void add_cells(const EvaluationContext& context, CellSink& sink) const;

 private:
  void add_cell(Bytes path, ValueView value, const EvaluationContext& context, CellSink& sink) const;
  // The value of the cell is the increment, to which a transaction adds the stored value.
  void add_increment(ValueView value, CellSink& sink) const;
  void add_elements(BytesView value, const EvaluationContext& context, CellSink& sink) const;
  void remove_elements(BytesView value, const EvaluationContext& context, CellSink& sink) const;
  void set_element(ValueView value, const EvaluationContext& context, CellSink& sink) const;

  const Column* column_;
  ast::AssignmentKind kind_;
  bool is_multi_cell_;
  bool is_deletion_;
  bool has_list_position_;  // l[list_position(key)], which reads nothing and is idempotent.
  Expression value_;
  Expression key_;               // The key or index of `set_element`.
  std::size_t field_index_ = 0;  // Of `set_field`.
};

}  // namespace tabletdb::cql
