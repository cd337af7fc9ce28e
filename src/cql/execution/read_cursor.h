// The part of a table that one execution of a SELECT has yet to read: a token range, or a list of
// partitions. Pure; throws CqlException.
#pragma once

#include "cql/analysis/select_plan.h"
#include "model/read_command.h"

namespace tabletdb::cql {

class ReadCursor {
 public:
  ReadCursor(const SelectPlan& plan, const EvaluationContext& context);

  // Moves to the position of a client's paging state. Throws if the statement cannot reach it.
  void resume_after(const ReadPosition& position);

  // The number of commands that remain: of partitions, or at most 1 for a token range.
  [[nodiscard]] std::size_t get_command_count() const { return command_count_ - index_; }
  // REQUIRES: offset < get_command_count().
  [[nodiscard]] ReadCommand build_command(std::size_t offset) const;
  // Records that the current command was read up to `position`, or without one to its end. Returns true if
  // the next command has become the current one.
  bool advance_to(std::optional<ReadPosition> position);
  // Returns to an earlier `resume_after` of the current command.
  void rewind_to(std::optional<ReadPosition> position) { position_ = std::move(position); }
  // REQUIRES: advance_to() was called, and get_command_count() > 0.
  [[nodiscard]] ReadPosition get_position() const;
  [[nodiscard]] Token get_last_token() const { return template_.last_token; }
  [[nodiscard]] bool has_passed(Token token) const {
    return position_ && !position_->partition_key && position_->token >= token;
  }
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  ReadCommand template_;
  KeyList<PartitionKey> keys_;  // Empty for a token range.
  std::size_t command_count_ = 0;
  std::size_t index_ = 0;
  std::size_t memory_bytes_ = sizeof(ReadCursor);
  std::optional<ReadPosition> position_;  // Within the current command.
};

}  // namespace tabletdb::cql
