#include "tests/cluster_simulator/transaction_history.h"

#include <ranges>

#include <fmt/format.h>

namespace tabletdb::simulator {

namespace {

RowVersion get_newest_version(const PartitionState& state) {
  return state.empty() ? RowVersion() : std::ranges::max(state | std::views::values);
}

}  // namespace

TransactionHistory::OperationId TransactionHistory::begin_operation() {
  operations_.push_back({effective_ids_.size(), failures_.size()});
  return operations_.size() - 1;
}

RowVersion TransactionHistory::add_write(OperationId operation, const PartitionState& state,
                                         std::int64_t position, bool deletes_other_rows) {
  const RowVersion version{get_newest_version(state).sequence_number + 1, writes_.size()};
  writes_.emplace_back(operation, state, deletes_other_rows ? PartitionState() : state).state[position] =
      version;
  return version;
}

TransactionHistory::Finding TransactionHistory::confirm_write(RowVersion version) {
  if (version.sequence_number == 0) {
    return std::nullopt;
  }
  if (version.sequence_number <= effective_ids_.size()) {
    const std::uint64_t id = effective_ids_[version.sequence_number - 1];
    return id == version.write_id ? Finding()
                                  : fmt::format("the writes {} and {} both have the sequence number {}", id,
                                                version.write_id, version.sequence_number);
  }
  const Write& write = writes_.at(version.write_id);
  const RowVersion previous = get_newest_version(write.previous_state);
  if (Finding finding = confirm_write(previous)) {
    return finding;
  }
  if (!write.previous_state.empty() && write.previous_state != writes_[previous.write_id].state) {
    return fmt::format("write {} has read rows of different states", version.write_id);
  }
  Operation& operation = operations_[write.operation];
  if (operation.effective_write_id) {
    return fmt::format("the writes {} and {} of one transaction have both taken effect",
                       *operation.effective_write_id, version.write_id);
  }
  if (version.sequence_number > operation.max_sequence_number) {
    return fmt::format("write {} has taken effect after a client had learned that it would not",
                       version.write_id);
  }
  if (version.sequence_number <= operation.min_sequence_number) {
    return fmt::format("write {} precedes one that had ended before it began", version.write_id);
  }
  operation.effective_write_id = version.write_id;
  effective_ids_.push_back(version.write_id);
  return std::nullopt;
}

TransactionHistory::Finding TransactionHistory::complete_plain_read(OperationId operation,
                                                                    const PartitionState& state) {
  const RowVersion newest = get_newest_version(state);
  if (newest.sequence_number < operations_[operation].min_sequence_number) {
    return fmt::format("a request has seen the sequence number {}, but {} was visible before it began",
                       newest.sequence_number, operations_[operation].min_sequence_number);
  }
  for (const RowVersion& version : state | std::views::values) {
    if (Finding finding = confirm_write(version)) {
      return finding;
    }
  }
  return std::nullopt;
}

TransactionHistory::Finding TransactionHistory::check_state(OperationId operation,
                                                            const PartitionState& state) {
  return complete_plain_read(operation, state).or_else([&]() -> Finding {
    const RowVersion newest = get_newest_version(state);
    if (!state.empty() && state != writes_[newest.write_id].state) {
      return fmt::format("a request has seen write {} with rows of another state", newest.write_id);
    }
    return std::nullopt;
  });
}

TransactionHistory::Finding TransactionHistory::complete_transaction(OperationId operation,
                                                                     const PartitionState& state,
                                                                     std::optional<RowVersion> version) {
  if (!version) {
    return check_state(operation, state).or_else([&] { return fail_transaction(operation, false); });
  }
  return check_state(operation, state).or_else([&] { return confirm_write(*version); });
}

TransactionHistory::Finding TransactionHistory::fail_transaction(OperationId operation, bool may_be_applied) {
  if (may_be_applied) {
    failures_.push_back(operation);
    return std::nullopt;
  }
  operations_[operation].max_sequence_number = 0;
  return operations_[operation].effective_write_id.transform([](std::uint64_t id) {
    return fmt::format("write {} has taken effect, but its client was told that it had not", id);
  });
}

TransactionHistory::Finding TransactionHistory::complete_serial_read(OperationId operation,
                                                                     const PartitionState& state) {
  const std::uint64_t sequence_number = get_newest_version(state).sequence_number;
  Finding finding = check_state(operation, state);
  for (; decided_failure_count_ < operations_[operation].earlier_failure_count; ++decided_failure_count_) {
    Operation& failed = operations_[failures_[decided_failure_count_]];
    failed.max_sequence_number = sequence_number;
    if (const auto id = failed.effective_write_id;
        id && get_newest_version(writes_[*id].state).sequence_number > sequence_number) {
      finding = fmt::format("write {} had failed before a serial read, and has taken effect after it", *id);
    }
  }
  return finding;
}

}  // namespace tabletdb::simulator
