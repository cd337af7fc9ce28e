// The input is an SSTable. It is scanned, and read by key in both directions; what it yields is rewritten, as
// by a compaction.
#include "simulation/simulation.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/model/random_partition.h"
#include "tests/sstable/memory_file.h"
#include "tests/sstable/position_rows.h"
#include "tests/support/collect_result.h"

namespace tabletdb::fuzz {

using namespace storage;

namespace {

constexpr std::uint32_t row_limit = 300;

Task<bool> read_file(std::shared_ptr<MemoryFile> file) {
  SSTableReader reader(mebibyte);
  const ReadCommand scan{.row_limit = row_limit};
  const auto stream = reader.create_stream(file, file->info, scan, CachePolicy::bypass);
  const Result<ReadResult> result = co_await collect_result(*stream, scan);
  if (!result || result->partitions.empty()) {
    co_return false;
  }
  for (const bool is_reversed : {false, true}) {
    ReadCommand command = make_partition_command(result->partitions.back().key);
    command.is_reversed = is_reversed;
    command.row_limit = 3;
    for (int page_index = 0; page_index < 3; ++page_index) {
      std::vector<std::unique_ptr<PartitionStream>> sources;
      sources.push_back(reader.create_stream(file, file->info, command));
      sources.push_back(reader.create_stream(file, file->info, command));
      const auto merged = merge_streams(std::move(sources), is_reversed);
      const Result<ReadResult> page = co_await collect_result(*merged, command);
      if (!page || !page->stopped_at) {
        break;
      }
      command.resume_after = page->stopped_at;
    }
  }
  SSTableWriter writer({}, {});
  for (const Partition& partition : result->partitions) {
    writer.add_chunk({partition});
  }
  co_return !writer.is_empty() && !writer.finish().tail.empty();
}

}  // namespace

std::vector<Bytes> create_seeds() {
  std::vector<Bytes> seeds;
  for (const std::uint32_t row_count : {1, 40, 3000}) {
    const auto chunks = generate_positions(
        {.vehicle_count = 2, .rows_per_partition = row_count, .ttl_seconds = row_count - 1});
    seeds.push_back(write_memory_file(chunks)->contents);
  }
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    PartitionGenerator generator(seed);
    std::vector<PartitionChunk> chunks;
    for (Token token = 0; token < 4; ++token) {
      chunks.push_back({generator.draw_partition({token, std::to_string(token)})});
    }
    seeds.push_back(write_memory_file(chunks)->contents);
  }
  return seeds;
}

bool run_input(BytesView input) {
  const auto file = std::make_shared<MemoryFile>();
  file->contents = input;
  // The id and the format version of the seeds.
  file->info = {.id = {0, 1},
                .size_bytes = input.size(),
                .first_token = min_token,
                .last_token = max_token,
                .summary = ContentSummary{}};
  simulation::Simulation simulation(1);
  return simulation.run(simulation.get_executor(), [&] { return read_file(file); });
}

}  // namespace tabletdb::fuzz
