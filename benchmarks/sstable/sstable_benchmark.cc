// The CPU cost of memtables, SSTables and merging on one core, with files in memory.

#include <benchmark/benchmark.h>
#include <mimalloc-new-delete.h>

#include "simulation/simulation.h"
#include "storage/table/memtable.h"
#include "tests/sstable/memory_file.h"
#include "tests/sstable/position_rows.h"
#include "tests/support/collect_result.h"

namespace tabletdb::storage {
namespace {

constexpr std::uint32_t total_row_count = 200'000;

std::vector<PartitionChunk> generate_rows(std::uint32_t rows_per_partition,
                                          bool has_random_arrivals = false) {
  return generate_positions(
      {total_row_count / rows_per_partition, rows_per_partition, 0, has_random_arrivals});
}

// Calls `operation`, which returns a task that returns a row count, once for each iteration.
template <typename Operation>
void measure_rows(benchmark::State& state, Operation operation) {
  simulation::Simulation simulation(1);
  simulation.run(
      simulation.get_executor(),
      [&]() -> Task<> {
        std::int64_t row_count = 0;
        while (state.KeepRunning()) {
          row_count += co_await operation();
        }
        state.SetItemsProcessed(row_count);
      },
      1000h);
}

Task<std::size_t> count_rows(std::unique_ptr<PartitionStream> stream) {
  std::size_t row_count = 0;
  while (true) {
    const std::optional<PartitionChunk> chunk = (co_await stream->read_chunk()).value();
    if (!chunk) {
      co_return row_count;
    }
    row_count += chunk->partition.rows.size();
  }
}

// The chunks are written repeatedly under new tokens, so that they are in the CPU cache, as in a compaction.
void write_sstable(benchmark::State& state) {
  const auto rows_per_partition = static_cast<std::uint32_t>(state.range(0));
  const std::vector<PartitionChunk> all_chunks = generate_rows(rows_per_partition, state.range(1) != 0);
  state.counters["bytes_per_row"] =
      static_cast<double>(write_memory_file(all_chunks, 1, /*has_digests=*/true)->info.size_bytes) /
      total_row_count;
  std::vector<PartitionChunk> chunks(all_chunks.begin(), all_chunks.begin() + (2000 / rows_per_partition));
  SSTableWriter writer({}, {}, /*has_digests=*/true);
  std::size_t index = 0;
  while (state.KeepRunning()) {
    PartitionChunk& chunk = chunks[index % chunks.size()];
    chunk.partition.key.token = static_cast<Token>(++index);
    writer.add_chunk(chunk);
    benchmark::DoNotOptimize(writer.take_output());
  }
  state.SetItemsProcessed(state.iterations() * rows_per_partition);
}
BENCHMARK(write_sstable)
    ->ArgNames({"rows_per_partition", "random_arrivals"})
    ->ArgsProduct({{1, 10, 400}, {0}})
    ->Args({400, 1});

// Each file has every partition, with consecutive rows of it or, if interleaved, with every nth row.
std::vector<std::shared_ptr<MemoryFile>> write_input_files(std::size_t file_count, bool is_interleaved) {
  const std::vector<PartitionChunk> chunks = generate_rows(400);
  std::vector<std::shared_ptr<MemoryFile>> files;
  for (std::size_t file = 0; file < file_count; ++file) {
    std::vector<PartitionChunk> parts = chunks;
    for (PartitionChunk& part : parts) {
      std::size_t index = 0;
      std::erase_if(part.partition.rows, [&](const Row&) {
        const std::size_t owner = is_interleaved ? index % file_count : index * file_count / 400;
        ++index;
        return owner != file;
      });
    }
    files.push_back(write_memory_file(parts, file));
  }
  return files;
}

std::unique_ptr<PartitionStream> merge_files(const std::vector<std::shared_ptr<MemoryFile>>& files) {
  SSTableReader reader(0);
  std::vector<std::unique_ptr<PartitionStream>> sources;
  sources.reserve(files.size());
  for (const auto& file : files) {
    sources.push_back(reader.create_stream(file, file->info, {}, CachePolicy::bypass));
  }
  return merge_streams(std::move(sources), false);
}

void merge_sstables(benchmark::State& state) {
  const auto files = write_input_files(state.range(0), state.range(1) != 0);
  measure_rows(state, [&] { return count_rows(merge_files(files)); });
}
BENCHMARK(merge_sstables)->ArgNames({"files", "interleaved"})->Args({1, 0})->ArgsProduct({{4, 16}, {0, 1}});

Task<std::size_t> write_stream(std::unique_ptr<PartitionStream> stream, bool has_row_slices) {
  if (has_row_slices) {
    stream->enable_row_slices();
  }
  SSTableWriter writer({}, {}, /*has_digests=*/true);
  while (true) {
    const std::optional<PartitionChunk> chunk = (co_await stream->read_chunk()).value();
    if (!chunk) {
      co_return writer.finish().info.row_count;
    }
    writer.add_chunk(*chunk);
  }
}

void compact_sstables(benchmark::State& state) {
  const auto files = write_input_files(6, false);
  measure_rows(state, [&] { return write_stream(merge_files(files), state.range(0) != 0); });
}
BENCHMARK(compact_sstables)->ArgName("row_slices")->Arg(0)->Arg(1);

void flush_memtable(benchmark::State& state) {
  constexpr std::uint32_t rows_per_partition = 40;
  const std::vector<PartitionChunk> chunks = generate_rows(rows_per_partition);
  const auto memtable = std::make_shared<Memtable>();
  for (std::size_t index = 0; index < rows_per_partition; ++index) {
    for (const PartitionChunk& chunk : chunks) {
      memtable->apply(Partition{.key = chunk.partition.key, .rows = {chunk.partition.rows[index]}});
    }
  }
  measure_rows(state, [&] { return write_stream(memtable->create_stream({}), state.range(0) != 0); });
}
BENCHMARK(flush_memtable)->ArgName("row_slices")->Arg(0)->Arg(1);

void read_latest_row(benchmark::State& state) {
  const std::vector<PartitionChunk> chunks = generate_rows(400);
  const auto file = write_memory_file(chunks);
  SSTableReader reader(state.range(0) * kibibyte);
  std::size_t index = 0;
  measure_rows(state, [&]() -> Task<std::size_t> {
    index = (index + 211) % chunks.size();
    ReadCommand command = make_partition_command(chunks[index].partition.key);
    command.is_reversed = true;
    command.row_limit = 1;
    const auto stream = reader.create_stream(file, file->info, command);
    co_return (co_await collect_result(*stream, command))->partitions.at(0).rows.size();
  });
  state.counters["cached_bytes_per_row"] = static_cast<double>(reader.get_cached_bytes()) / total_row_count;
}
// The small cache holds the index but few blocks.
BENCHMARK(read_latest_row)->ArgName("cache_kib")->Arg(1024)->Arg(65'536);

// A million writes, spread over 100 memtables unless there is one partition.
void apply_to_memtable(benchmark::State& state) {
  constexpr std::size_t write_count = 1'000'000;
  const std::size_t partition_count = state.range(0);
  Partition write = generate_positions({.vehicle_count = 1, .rows_per_partition = 1})[0].partition;
  std::mt19937_64 random(partition_count);
  while (state.KeepRunning()) {
    std::vector<std::shared_ptr<Memtable>> memtables(100);
    std::ranges::generate(memtables, [] { return std::make_shared<Memtable>(); });
    for (std::uint64_t index = 0; index < write_count; ++index) {
      const std::uint64_t partition = random() % partition_count;
      write.key.token = static_cast<Token>(partition * 0x9E3779B97F4A7C15);
      write.rows[0].clustering_key.resize(1);
      ByteWriter(write.rows[0].clustering_key).write_big_endian(state.range(1) != 0 ? ~index : index);
      memtables[partition % memtables.size()]->apply(write);
    }
    std::size_t memory_bytes = 0;
    std::ranges::for_each(memtables,
                          [&](const auto& memtable) { memory_bytes += memtable->get_memory_bytes(); });
    state.counters["bytes_per_row"] = static_cast<double>(memory_bytes) / write_count;
  }
  state.SetItemsProcessed(state.iterations() * static_cast<std::int64_t>(write_count));
}
BENCHMARK(apply_to_memtable)
    ->ArgNames({"partitions", "descending"})
    ->ArgsProduct({{1, 50'000}, {0, 1}})
    ->Args({100'000'000, 0});

}  // namespace
}  // namespace tabletdb::storage
