#include "tests/cluster_simulator/transaction_workload.h"

#include "coordinator/paxos/paxos_coordinator.h"
#include "model/reconcile.h"
#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/workload.h"

namespace tabletdb::simulator {

namespace {

constexpr std::size_t transaction_key_count = 24;
constexpr std::int64_t transaction_row_count = 4;
constexpr Duration transaction_timeout = 2s;

PartitionState decode_state(const TableSchema& schema, const ReadResult& result) {
  test::RowMap rows;
  test::add_rows(schema, result, rows);
  PartitionState state;
  for (const auto& [key, value] : rows) {
    state[key.second] = test::require(decode<RowVersion>(value));
  }
  return state;
}

void report_finding(RunState& state, std::int64_t key, const TransactionHistory::Finding& finding) {
  if (finding) {
    state.report_violation({"linearizability", fmt::format("key {}: {}", key, *finding)});
  }
}

template <typename T>
void count_outcome(RunState& state, std::string_view kind, const coordinator::RequestResult<T>& result) {
  state.count(fmt::format("requests.{}.{}", kind, result ? "succeeded" : "failed"));
  state.add_to_digest(result.has_value());
  if (!result && !state.may_requests_fail && state.configuration.fill_percent == 0) {
    state.report_violation(
        {"P3", fmt::format("a {} failed without a fault: {}", kind, result.error().error)});
  }
}

// Returns false if the read has failed.
Task<bool> read_transaction_key(RunState& state, server::Shard& shard, std::int64_t key,
                                Consistency consistency) {
  const TableSchema& schema = *state.transaction_table;
  TransactionHistory& history = state.transaction_histories[key];
  const PartitionKey partition_key = test::make_partition_key(key);
  const ReadCommand command{.table = schema.id,
                            .first_token = partition_key.token,
                            .last_token = partition_key.token,
                            .partition_key = partition_key.bytes};
  const auto operation = history.begin_operation();
  const auto result =
      co_await shard.coordinator->read(schema, command, consistency, state.get_time() + transaction_timeout);
  if (state.has_crashed(shard)) {
    co_return false;
  }
  const bool is_serial = consistency == Consistency::serial;
  count_outcome(state, is_serial ? "serial_read" : "plain_read", result);
  if (result) {
    const PartitionState rows = decode_state(schema, *result);
    report_finding(state, key,
                   is_serial ? history.complete_serial_read(operation, rows)
                             : history.complete_plain_read(operation, rows));
  }
  co_return result.has_value();
}

Task<> run_random_transaction(RunState& state, server::Shard& shard, std::int64_t key) {
  const TableSchema& schema = *state.transaction_table;
  TransactionHistory& history = state.transaction_histories[key];
  const auto operation = history.begin_operation();
  std::vector<std::pair<PartitionState, std::optional<RowVersion>>> evaluations;
  const auto evaluate = [&](const coordinator::TransactionView& view) -> Task<Partition> {
    auto& [rows, version] = evaluations.emplace_back(decode_state(schema, {{view.data}}), std::nullopt);
    if (state.draw_one_in(4)) {
      co_return Partition();
    }
    const auto position = static_cast<std::int64_t>(state.draw(transaction_row_count));
    const bool deletes_other_rows = state.draw_one_in(16);
    version = history.add_write(operation, rows, position, deletes_other_rows);
    Partition write = test::make_row_write(schema, key, position, encode(*version), view.timestamp);
    write.deletion = deletes_other_rows ? Tombstone{view.timestamp - 1, view.now} : Tombstone();
    co_return write;
  };
  coordinator::Transaction transaction{.table = schema,
                                       .key = test::make_partition_key(key),
                                       .evaluate = evaluate,
                                       .deadline = state.get_time() + transaction_timeout};
  for (std::int64_t position = 0; position < transaction_row_count; ++position) {
    transaction.clustering_keys.push_back(
        test::make_row_write(schema, key, position, "", 1).rows[0].clustering_key);
  }
  const auto index = co_await shard.coordinator->get_paxos_coordinator().run_transaction(transaction);
  if (state.has_crashed(shard)) {
    co_return;
  }
  count_outcome(state, "transaction", index);
  report_finding(
      state, key,
      index ? history.complete_transaction(operation, evaluations[*index].first, evaluations[*index].second)
            : history.fail_transaction(operation, index.error().error.may_be_applied()));
}

}  // namespace

void create_transaction_table(RunState& state) {
  if (!state.configuration.has_transactions) {
    return;
  }
  TableSchema schema = draw_schema(state, main_keyspace, "transactions");
  schema.id = test::require(state.cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
  }));
  state.transaction_table = std::move(schema);
  state.transaction_histories.resize(transaction_key_count);
  state.run_for(100ms);
}

// The low keys are busy. The state of the high ones is idle for long enough to be purged.
void send_transaction_request(RunState& state) {
  server::Shard* shard = state.transaction_table ? state.draw_client_shard() : nullptr;
  if (shard == nullptr || !shard->view.get_snapshot()->find_table(state.transaction_table->id)) {
    return;
  }
  const auto key = static_cast<std::int64_t>(state.draw(state.draw_one_in(40) ? transaction_key_count : 3));
  const std::size_t kind = state.draw(8);
  state.spawn(*shard, [&state, shard, key, kind]() -> Task<> {
    if (kind < 2) {
      co_await read_transaction_key(state, *shard, key,
                                    kind == 0 ? Consistency::quorum : Consistency::serial);
    } else {
      co_await run_random_transaction(state, *shard, key);
    }
  });
}

void check_transactions(RunState& state) {
  for (std::int64_t key = 0; key < std::ssize(state.transaction_histories); ++key) {
    wait_until_satisfied(state, 180s, [&]() -> std::optional<Violation> {
      const bool is_read = state.cluster.run_on_shard(*state.draw_shard(), [&](server::Shard& shard) {
        return read_transaction_key(state, shard, key, Consistency::serial);
      });
      return is_read ? std::nullopt
                     : std::optional(
                           Violation{"progress", fmt::format("no serial read of key {} succeeds", key)});
    });
  }
}

}  // namespace tabletdb::simulator
