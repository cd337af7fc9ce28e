#include "tests/cluster_simulator/schema_workload.h"

#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/support/cql_frames.h"

namespace tabletdb::simulator {

namespace {

using cql::CqlErrorCode;

constexpr std::string_view create_statement =
    "CREATE TABLE IF NOT EXISTS scratch.changing (k bigint PRIMARY KEY, v text) WITH tablets = "
    "{'initial_count': 4}";
constexpr std::string_view drop_statement = "DROP TABLE IF EXISTS scratch.changing";
constexpr std::string_view truncate_statement = "TRUNCATE scratch.changing";
constexpr std::string_view lower_statement = "ALTER TABLE scratch.changing WITH consistency_floor = 'ONE'";
constexpr std::string_view raise_statement = "ALTER TABLE scratch.changing WITH consistency_floor = 'QUORUM'";

// The client runs on the node of `shard`, so that it shares the node's side of a partition.
Task<cql::CqlResult<Bytes>> run_cql(RunState& state, server::Shard& shard, std::string text) {
  const Endpoint endpoint{test::SimulatedCluster::get_host(state.get_node_index(shard)),
                          server::NodeOptions().cql_port};
  auto socket = co_await shard.runtime.transport.connect(endpoint, state.get_time() + 1s, {});
  if (!socket) {
    co_return cql::make_cql_error(CqlErrorCode::unavailable, "{}", socket.error());
  }
  Bytes input;
  std::ignore = co_await (*socket)->write(
      cql::encode_request_frame(0, cql::Opcode::startup, cql::encode_startup_body()));
  CO_RETURN_IF_ERROR(co_await cql::read_response(**socket, input));
  const Bytes body = cql::encode_long_string(text) + cql::encode_parameters();
  std::ignore = co_await (*socket)->write(cql::encode_request_frame(0, cql::Opcode::query, body));
  co_return co_await cql::read_response(**socket, input);
}

Task<> insert_changing_row(RunState& state, server::Shard& shard) {
  SchemaWorkload& workload = *state.schema_workload;
  const std::size_t start = workload.history.advance_tick();
  const auto result = co_await run_cql(
      state, shard, fmt::format("INSERT INTO scratch.changing (k, v) VALUES ({}, 'row')", start));
  if (result) {
    workload.acknowledged_writes.push_back({start, workload.history.advance_tick()});
  }
}

Task<> read_changing_row(RunState& state, server::Shard& shard, TickInterval write) {
  SchemaWorkload& workload = *state.schema_workload;
  const std::size_t start = workload.history.advance_tick();
  const auto result =
      co_await run_cql(state, shard, fmt::format("SELECT v FROM scratch.changing WHERE k = {}", write.start));
  const bool is_found = result && result->ends_with("row");
  if (is_found ||
      ((result || result.error().code == CqlErrorCode::invalid) && start > workload.quorum_floor_tick)) {
    state.count(is_found ? "schema.rows_found" : "schema.rows_erased");
    workload.history.add_read(write, {start, workload.history.advance_tick()}, is_found);
    state.log_event(fmt::format("tick {}: row {} is found: {}", start, write.start, is_found));
  }
}

Task<> run_schema_statement(RunState& state, server::Shard& shard, std::string_view text) {
  SchemaWorkload& workload = *state.schema_workload;
  const std::size_t start = workload.history.advance_tick();
  if (text == lower_statement) {
    workload.quorum_floor_tick = SIZE_MAX;
  }
  const auto result = co_await run_cql(state, shard, std::string(text));
  const std::size_t end = result ? workload.history.advance_tick() : SIZE_MAX;
  const bool is_refused = !result && (result.error().code == CqlErrorCode::unavailable ||
                                      result.error().code == CqlErrorCode::invalid);
  state.count(result ? "schema.changed" : is_refused ? "schema.refused" : "schema.unknown");
  state.log_event(
      fmt::format("ticks {} to {}: {}: {}", start, end, text, result ? "done" : result.error().message));
  if ((text == truncate_statement || text == drop_statement) && !is_refused) {
    workload.history.add_truncation({start, end});
  }
  workload.may_lower_floor_later |=
      text == lower_statement && !result && result.error().code == CqlErrorCode::server;
  if (text == raise_statement && !workload.may_lower_floor_later) {
    workload.quorum_floor_tick = std::min(workload.quorum_floor_tick, end);
  }
  workload.may_be_dropped = text == drop_statement || !result;
  workload.is_statement_running = false;
}

std::string_view draw_schema_statement(RunState& state) {
  if (state.schema_workload->may_be_dropped) {
    return create_statement;
  }
  if (state.configuration.actions.contains("change_floor") && !state.draw_one_in(3)) {
    return state.schema_workload->quorum_floor_tick == SIZE_MAX ? raise_statement : lower_statement;
  }
  return state.draw_value({truncate_statement, truncate_statement, drop_statement});
}

void repeat_until_success(RunState& state, std::string_view text) {
  wait_until_satisfied(state, 60s, [&]() -> std::optional<Violation> {
    const auto result =
        state.cluster.run([&](server::Shard& shard) { return run_cql(state, shard, std::string(text)); });
    return result ? std::nullopt : std::optional(Violation{"progress", result.error().message});
  });
}

}  // namespace

void create_changing_table(RunState& state) {
  if (!state.configuration.actions.contains("change_schema")) {
    return;
  }
  if (state.configuration.actions.contains("change_floor")) {
    state.permanent_loss_count = SIZE_MAX;  // One replica can have the only copy of a row.
  }
  repeat_until_success(state, create_statement);
  state.schema_workload.emplace();
}

void send_schema_request(RunState& state) {
  server::Shard* shard = state.schema_workload && state.draw_one_in(3) ? state.draw_client_shard() : nullptr;
  if (shard == nullptr) {
    return;
  }
  SchemaWorkload& workload = *state.schema_workload;
  const std::vector<TickInterval>& writes = workload.acknowledged_writes;
  if (state.draw_one_in(workload.may_be_dropped ? 3 : 20) &&
      !std::exchange(workload.is_statement_running, true)) {
    state.spawn(*shard, [&state, shard, text = draw_schema_statement(state)] {
      return run_schema_statement(state, *shard, text);
    });
  } else if (writes.empty() || state.draw_one_in(3)) {
    state.spawn(*shard, [&state, shard] { return insert_changing_row(state, *shard); });
  } else {
    const TickInterval write = writes.rbegin()[state.draw(std::min(writes.size(), 8UZ))];
    state.spawn(*shard, [&state, shard, write] { return read_changing_row(state, *shard, write); });
  }
}

void check_schema_changes(RunState& state) {
  if (!state.schema_workload) {
    return;
  }
  if (const auto violation = state.schema_workload->history.find_violation()) {
    state.report_violation({"atomic schema change", *violation});
  }
  state.schema_workload.reset();
  wait_until_satisfied(state, 60s, [&]() -> std::optional<Violation> {
    const topology::Topology& topology = *state.draw_shard()->view.get_snapshot();
    const topology::TablePointer table = topology.find_table(scratch_keyspace, "changing");
    if (!topology.get_unfenced_tables().empty() || (table && table->is_floor_repair_due)) {
      return Violation{"progress", "a drop is not fenced, or a raised floor is not repaired"};
    }
    return std::nullopt;
  });
  repeat_until_success(state, drop_statement);
}

}  // namespace tabletdb::simulator
