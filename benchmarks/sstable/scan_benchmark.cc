// The CPU cost of a scan on one replica, with files in memory.

#include <benchmark/benchmark.h>
#include <mimalloc-new-delete.h>

#include "cql/analysis/schema_definition.h"
#include "cql/parser/parser.h"
#include "scan/replica_scan.h"
#include "simulation/simulation.h"
#include "tests/sstable/memory_file.h"
#include "tests/sstable/position_rows.h"
#include "topology/topology_view.h"

namespace tabletdb::scan {
namespace {

using storage::PartitionChunk;

constexpr std::uint32_t partition_count = 4500;
constexpr std::uint32_t rows_per_partition = 400;
constexpr std::size_t window_count = 90;
constexpr std::uint64_t late_row_period = 20;

// A file for each time window, and one with the late rows of all of them.
std::vector<std::shared_ptr<storage::MemoryFile>> write_window_files(bool has_late_rows) {
  std::vector<std::vector<PartitionChunk>> windows(window_count + 1);
  Random random(1);
  for (PartitionChunk& chunk : storage::generate_positions({partition_count, rows_per_partition})) {
    Partition late{chunk.partition.key};
    for (Row& row : std::exchange(chunk.partition.rows, {})) {
      (has_late_rows && random() % late_row_period == 0 ? late : chunk.partition)
          .rows.push_back(std::move(row));
    }
    if (!late.is_empty()) {
      windows.back().emplace_back(std::move(late));
    }
    windows[random() % window_count].push_back(std::move(chunk));
  }
  std::vector<std::shared_ptr<storage::MemoryFile>> files;
  for (const std::vector<PartitionChunk>& chunks : windows) {
    if (!chunks.empty()) {
      files.push_back(storage::write_memory_file(chunks, files.size() + 1, true));
      files.back()->info.run = files.back()->info.id;
    }
  }
  return files;
}

TableSchema create_positions_schema() {
  const std::string text = fmt::format(
      "CREATE TABLE positions (vehicle_id bigint, day int, ts timestamp, {}, PRIMARY KEY ((vehicle_id, day), "
      "ts))",
      bench::get_table_definition(bench::Table::positions).value_column_definitions);
  return cql::build_table_schema("fleet",
                                 std::get<cql::ast::CreateTable>(cql::parse_statement(text).value()));
}

void scan_positions(benchmark::State& state, const char* text) {
  static const std::array file_sets{write_window_files(false), write_window_files(true)};
  messages::ScanRequest request{
      .query = {.text = text, .schema = create_positions_schema(), .target_result_bytes = gibibyte},
      .segment_row_count = 65'536,
      .mode = state.range(1) != 0 ? messages::ScanMode::compare : messages::ScanMode::evaluate_and_sum};
  // As in make_position_row().
  for (std::uint32_t id = 3; const char* name : {"lat", "lon", "speed", "heading", "fuel", "odometer"}) {
    std::ranges::find(request.query.schema.columns, name, &Column::name)->id = ColumnId{id++};
  }
  const topology::TopologyView view;
  const ScanPlan plan(*view.get_snapshot(), request);
  const storage::SSTableReader reader(16 * mebibyte);
  simulation::Simulation simulation(1);
  Runtime& runtime = simulation.start_process("10.0.0.1").get_runtime();
  while (state.KeepRunning()) {
    const auto response = simulation.run(runtime.executor, [&] {
      return scan_replica(
          runtime, plan,
          {.files = storage::list_source_files(file_sets.at(state.range(0))), .cache = reader.get_cache()},
          {}, {});
    });
    if (!response || response->segments.back().last_token != max_token ||
        response->segments.back().is_refused) {
      state.SkipWithError("the scan is incomplete");
    }
  }
  state.SetItemsProcessed(state.iterations() * partition_count * rows_per_partition);
}

void add_arguments(benchmark::Benchmark* benchmark) {
  benchmark->ArgNames({"late_rows", "segment_digests"})
      ->ArgsProduct({{0, 1}, {0, 1}})
      ->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(scan_positions, count, "SELECT count(*) FROM positions")->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, average, "SELECT avg(speed) FROM positions")->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, latest, "SELECT max(ts) FROM positions")->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, filter, "SELECT * FROM positions WHERE speed > 119.95 ALLOW FILTERING")
    ->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, filtered_average,
                  "SELECT avg(fuel) FROM positions WHERE speed > 60 ALLOW FILTERING")
    ->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, groups, "SELECT day, avg(speed) FROM positions GROUP BY vehicle_id, day")
    ->Apply(add_arguments);
BENCHMARK_CAPTURE(scan_positions, expression, "SELECT avg(cast(heading AS double)) FROM positions")
    ->Apply(add_arguments);

}  // namespace
}  // namespace tabletdb::scan
