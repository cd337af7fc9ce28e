#include "tests/cluster_simulator/batch_workload.h"

#include "repair/batch_log_barrier.h"
#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/workload.h"

namespace tabletdb::simulator {

namespace {

constexpr std::int64_t marker_count = 2;
constexpr Duration batch_timeout = 2s;

void record_result(RunState& state, BatchRecord& batch, const coordinator::BatchResult& result) {
  batch.is_committed = result || result.error().is_logged;
  batch.is_rejected = !result && !result.error().error.may_be_applied();
  state.count(result ? "requests.batch.succeeded" : "requests.batch.failed");
  for (WriteRecord* write : batch.writes) {
    if (result) {
      write->outcome = WriteOutcome::acknowledged;
      write->durable_sequence = std::min(write->durable_sequence, state.advance_sequence());
    } else if (batch.is_rejected) {
      write->outcome = WriteOutcome::rejected;
    }
  }
  if (!result && !state.may_requests_fail && state.configuration.fill_percent == 0 &&
      result.error().error.code != ErrorCode::not_found) {
    state.report_violation({"P3", fmt::format("a batch failed without a fault: {}", result.error().error)});
  }
}

std::int64_t count_markers(std::int64_t batch_index, const test::RowMap& markers) {
  std::int64_t found_count = 0;
  for (std::int64_t index = 0; index < marker_count; ++index) {
    found_count += markers.contains({(batch_index * marker_count) + index, 0}) ? 1 : 0;
  }
  return found_count;
}

void check_batch(RunState& state, const BatchRecord& batch, std::int64_t batch_index,
                 const test::RowMap& markers) {
  const std::int64_t found_count = count_markers(batch_index, markers);
  const bool was_read = std::ranges::any_of(
      batch.writes, [](const WriteRecord* write) { return write->durable_sequence != UINT64_MAX; });
  const bool is_applied = !batch.is_rejected && (batch.is_committed || was_read || found_count > 0);
  if (found_count != (is_applied ? marker_count : 0)) {
    state.report_violation(
        {"atomic batch",
         fmt::format("batch {} has {} of its {} markers; committed: {}, rejected: {}, read: {}", batch_index,
                     found_count, marker_count, batch.is_committed, batch.is_rejected, was_read)});
  }
  for (WriteRecord* write : batch.writes) {
    if (is_applied) {
      write->durable_sequence = std::min(write->durable_sequence, state.advance_sequence());
    } else {
      write->outcome = WriteOutcome::rejected;
    }
  }
}

}  // namespace

void create_marker_table(RunState& state) {
  if (!state.configuration.has_logged_batches) {
    return;
  }
  TableSchema& schema =
      state.marker_table.emplace(test::make_test_schema(std::string(main_keyspace), "markers"));
  schema.options = {.gc_grace = 6s, .initial_tablet_count = 4};
  schema.id = test::require(state.cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
  }));
  state.run_for(100ms);
}

void send_logged_batch(RunState& state, server::Shard& shard) {
  const auto batch_index = static_cast<std::int64_t>(state.batches.size());
  BatchRecord& batch = state.batches.emplace_back();
  std::vector<coordinator::Mutation> mutations;
  for (std::int64_t index = 0; index < marker_count; ++index) {
    mutations.push_back(
        {&*state.marker_table,
         test::make_row_write(*state.marker_table, (batch_index * marker_count) + index, 0, "", 1)});
  }
  for (std::size_t count = 1 + state.draw(4); count > 0; --count) {
    Table& table = state.draw_one_in(2) ? state.tables.front() : state.draw_element(state.tables);
    if (!table.is_dropped && shard.view.get_snapshot()->find_table(table.schema.id)) {
      auto [write, partition] = draw_write(state, table, shard);
      write.start_time = state.get_wall_time();
      batch.writes.push_back(&table.history.add_write(write));
      mutations.push_back({&table.schema, std::move(partition)});
    }
  }
  std::ranges::shuffle(mutations, state.random);
  state.spawn(shard, [&, mutations = std::move(mutations)]() -> Task<> {
    const auto result = co_await shard.coordinator->get_batch_coordinator().write_logged(
        *shard.catalog, mutations, Consistency::local_one, state.get_time() + batch_timeout);
    // A replay is later than this, so the histories allow it to bring back nothing.
    for (WriteRecord* write : batch.writes) {
      write->end_time = state.get_wall_time();
    }
    if (!state.has_crashed(shard)) {
      record_result(state, batch, result);
    }
  });
}

void check_restored_batches_atomic(RunState& state, const TableSchema& restored_markers) {
  const auto markers =
      state.cluster.run([&](server::Shard& shard) -> Task<coordinator::RequestResult<test::RowMap>> {
        std::ignore = co_await shard.catalog->refresh_schema({});
        co_return co_await test::read_rows(shard, restored_markers);
      });
  if (!markers) {
    return state.report_violation({"backup", "cannot read the markers: " + markers.error().error.message});
  }
  for (std::int64_t index = 0; index < std::ssize(state.batches); ++index) {
    if (count_markers(index, *markers) % marker_count != 0) {
      state.report_violation({"backup", fmt::format("the restore has a part of batch {}", index)});
    }
  }
}

void check_batches_atomic(RunState& state) {
  if (!state.marker_table) {
    return;
  }
  test::RowMap markers;
  const auto read_markers = [&](server::Shard& shard) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await repair::wait_for_logged_batches(*shard.coordinator, *shard.catalog,
                                                                state.marker_table->id, {}));
    auto rows = co_await test::read_rows(shard, *state.marker_table);
    if (!rows) {
      co_return std::unexpected(rows.error().error);
    }
    markers = *std::move(rows);
    co_return {};
  };
  wait_until_satisfied(state, 180s, [&]() -> std::optional<Violation> {
    const Result<> result = state.cluster.run_on_shard(*state.draw_shard(), read_markers);
    return result ? std::nullopt : std::optional(Violation{"progress", result.error().message});
  });
  for (const auto& [index, batch] : std::views::enumerate(state.batches)) {
    check_batch(state, batch, index, markers);
  }
}

}  // namespace tabletdb::simulator
