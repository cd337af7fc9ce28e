// The transactions on one partition, and the check that they are linearizable. Each write stores the next
// sequence number and a unique id in a row, so a state names the write that produced it, and no search is
// needed. It shares no logic with the database.
#pragma once

#include <deque>

#include "tests/cluster_simulator/history.h"

namespace tabletdb::simulator {

struct RowVersion {
  std::uint64_t sequence_number = 0;
  std::uint64_t write_id = 0;

  friend auto operator<=>(const RowVersion&, const RowVersion&) = default;
};

using PartitionState = std::map<std::int64_t, RowVersion>;  // By position.

class TransactionHistory {
 public:
  using OperationId = std::size_t;
  using Finding = std::optional<std::string>;

  [[nodiscard]] OperationId begin_operation();
  // Records an evaluation that has read `state`, and returns the version that it writes at `position`.
  RowVersion add_write(OperationId operation, const PartitionState& state, std::int64_t position,
                       bool deletes_other_rows);

  // The operation has taken effect on `state`, with the write `version` or without any.
  [[nodiscard]] Finding complete_transaction(OperationId operation, const PartitionState& state,
                                             std::optional<RowVersion> version);
  [[nodiscard]] Finding fail_transaction(OperationId operation, bool may_be_applied);
  // A serial read also decides the transactions that had failed when it began.
  [[nodiscard]] Finding complete_serial_read(OperationId operation, const PartitionState& state);
  // A plain read can combine several states.
  [[nodiscard]] Finding complete_plain_read(OperationId operation, const PartitionState& state);

 private:
  struct Write {
    OperationId operation = 0;
    PartitionState previous_state;
    PartitionState state;
  };
  struct Operation {
    std::uint64_t min_sequence_number = 0;  // Some client had seen it when the operation began.
    std::size_t earlier_failure_count = 0;
    std::optional<std::uint64_t> effective_write_id;
    // No other write of it with a higher sequence number may take effect.
    std::uint64_t max_sequence_number = UINT64_MAX;
  };

  // Records that `version` and all the writes before it have taken effect.
  [[nodiscard]] Finding confirm_write(RowVersion version);
  [[nodiscard]] Finding check_state(OperationId operation, const PartitionState& state);

  std::deque<Operation> operations_;
  std::deque<Write> writes_;                  // The id of a write is its index.
  std::vector<std::uint64_t> effective_ids_;  // Index i has the write with the sequence number i + 1.
  std::vector<OperationId> failures_;
  std::size_t decided_failure_count_ = 0;
};

}  // namespace tabletdb::simulator
