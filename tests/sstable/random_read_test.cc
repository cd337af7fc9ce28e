// Random mutations go to memtables and SSTables; random commands must read what a naive model selects.

#include <map>

#include "model/range_tombstones.h"
#include "storage/read/file_merge.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

struct DataProfile {
  std::string name;
  int seed_count = 0;
  std::size_t partition_count = 0;
  std::size_t mutation_count = 0;
  std::size_t key_count = 0;
  std::size_t max_row_count = 0;
  std::size_t max_range_count = 0;
  std::size_t max_range_width = 0;
  std::size_t max_value_bytes = 0;
  bool has_narrow_files = false;  // Many files, most of them with clustering bounds that exclude some keys.
};

void PrintTo(const DataProfile& profile, std::ostream* output) { *output << profile.name; }

// The part of `partition` that `command` selects after its resume position and up to `stop`.
Partition select_reference_data(const Partition& partition, const ReadCommand& command,
                                const std::optional<ReadPosition>& stop) {
  const PartitionKey& key = partition.key;
  if (key.token < command.first_token || key.token > command.last_token ||
      command.partition_key.value_or(key.bytes) != key.bytes) {
    return {};
  }
  const auto get_rank = [](const ReadPosition& position) {
    return std::tuple(position.token, !position.partition_key, position.partition_key);
  };
  const auto own_rank = get_rank({key.token, key.bytes});
  ClusteringRange window;
  if (const auto& start = command.resume_after; start && get_rank(*start) >= own_rank) {
    if (get_rank(*start) > own_rank || !start->clustering_bound) {
      return {};
    }
    (command.is_reversed ? window.end : window.start) = *start->clustering_bound;
  }
  if (stop && get_rank(*stop) < own_rank) {
    return {};
  }
  if (stop && get_rank(*stop) == own_rank && stop->clustering_bound) {
    (command.is_reversed ? window.start : window.end) = *stop->clustering_bound;
  }
  Partition selected{key, partition.deletion, partition.static_cells};
  for (const ClusteringRange& requested : command.clustering_ranges) {
    const ClusteringRange range = requested.intersect(window);
    std::ranges::copy_if(partition.rows, std::back_inserter(selected.rows),
                         [&](const Row& row) { return range.contains(row.clustering_key); });
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      selected.range_tombstones.push_back({tombstone.range.intersect(range), tombstone.deletion});
    }
  }
  normalize_range_tombstones(selected.range_tombstones);
  return selected;
}

class RandomReadTest : public StreamFixture, public testing::WithParamInterface<DataProfile> {
 protected:
  // Several keys share a token, one of them extends another by a zero byte, and both extreme tokens occur.
  PartitionKey draw_key() {
    const std::size_t index = generator_.draw_below(GetParam().partition_count);
    const std::size_t group = index / 3;
    const Token token =
        group < 2 ? std::array{max_token, min_token}[group] : compute_token(make_big_endian(group));
    return {token,
            make_big_endian(index % 3 == 2 ? group + 1 : group, 2) + Bytes(index % 3 == 1 ? 1 : 0, '\0')};
  }

  void populate_sources(int seed) {
    const DataProfile& profile = GetParam();
    generator_ = PartitionGenerator(seed);
    generator_.key_count = profile.key_count;
    generator_.max_row_count = profile.max_row_count;
    generator_.max_range_count = profile.max_range_count;
    generator_.max_range_width = profile.max_range_width;
    generator_.max_value_bytes = profile.max_value_bytes;
    generator_.timestamp_count = generator_.draw_chance(2) ? 6 : 1000;
    model_.clear();
    files_.clear();
    memtables_.resize(1 + generator_.draw_below(profile.has_narrow_files ? 40 : 4));
    std::ranges::generate(memtables_, [] { return std::make_shared<Memtable>(); });
    for (std::size_t count = 0; count < profile.mutation_count; ++count) {
      Partition mutation = generator_.draw_partition(draw_key());
      if (profile.mutation_count > 10 * profile.partition_count) {
        mutation.deletion.timestamp =
            std::min<Timestamp>(mutation.deletion.timestamp, -2);  // Else little survives.
      }
      if (profile.has_narrow_files && !generator_.draw_chance(10)) {
        mutation.deletion = {};
        mutation.static_cells.clear();
      }
      generator_.draw_element(memtables_)->apply(mutation);
      merge_partition(model_.try_emplace(mutation.key, mutation.key).first->second, mutation);
    }
    std::erase_if(memtables_, [&](const std::shared_ptr<Memtable>& memtable) {
      const bool is_flushed = !generator_.draw_chance(4);
      if (is_flushed) {
        write_run(read_all_chunks(*memtable->create_stream({.row_limit = draw_limit(200)})));
      }
      return is_flushed;
    });
  }

  // Ends files at random chunks.
  void write_run(std::span<const PartitionChunk> chunks) {
    while (!chunks.empty()) {
      const auto part =
          chunks.first(generator_.draw_chance(2) ? chunks.size() : 1 + generator_.draw_below(chunks.size()));
      if (std::ranges::any_of(part,
                              [](const PartitionChunk& chunk) { return !chunk.partition.is_empty(); })) {
        files_.push_back(write_memory_file(part, ++file_count_));
      }
      chunks = chunks.subspan(part.size());
    }
  }

  std::uint32_t draw_limit(std::size_t scale) {
    return generator_.draw_chance(3) ? UINT32_MAX
                                     : generator_.draw_below(generator_.draw_chance(2) ? 4 : scale);
  }

  Bytes draw_bound() { return generator_.draw_chance(8) ? "\xFF" : generator_.draw_range().start; }

  ReadCommand draw_command() {
    const PartitionKey key = draw_key();
    ReadCommand command;
    if (generator_.draw_chance(2)) {
      command = make_partition_command(key);
    } else if (generator_.draw_chance(2)) {
      std::tie(command.first_token, command.last_token) = std::minmax({key.token, draw_key().token});
    }
    if (generator_.draw_chance(2)) {
      std::vector<Bytes> bounds(2 * generator_.draw_below(4));
      std::ranges::generate(bounds, [&] { return draw_bound(); });
      std::ranges::sort(bounds);
      command.clustering_ranges.clear();
      for (std::size_t index = 0; index < bounds.size(); index += 2) {
        command.clustering_ranges.push_back({bounds[index], bounds[index + 1]});
      }
    }
    if (generator_.draw_chance(2)) {
      const PartitionKey resume_key = generator_.draw_chance(2) ? key : draw_key();
      const ReadPosition within{resume_key.token, resume_key.bytes, draw_bound()};
      command.resume_after = generator_.draw_element<ReadPosition>(
          {{resume_key.token}, {resume_key.token, resume_key.bytes}, within, within});
    }
    command.is_reversed = generator_.draw_chance(2);
    command.row_limit = draw_limit(500);
    command.byte_limit = draw_limit(100'000);
    return command;
  }

  std::unique_ptr<PartitionStream> create_merged_stream(const ReadCommand& command) {
    std::vector<std::unique_ptr<PartitionStream>> sources;
    sources.reserve(memtables_.size() + files_.size());
    for (const auto& memtable : memtables_) {
      sources.push_back(memtable->create_stream(command));
    }
    if (command.partition_key && !generator_.draw_chance(4)) {
      return merge_files(reader, list_source_files(files_), command, std::move(sources));
    }
    for (const auto& file : files_) {
      sources.push_back(reader.create_stream(
          file, file->info, command, generator_.draw_chance(4) ? CachePolicy::bypass : CachePolicy::use));
    }
    return merge_streams(std::move(sources), command.is_reversed);
  }

  std::vector<Partition> select_reference_page(const ReadCommand& command,
                                               const std::optional<ReadPosition>& stop) {
    std::vector<Partition> partitions;
    for (const auto& [key, partition] : model_) {
      append_piece(partitions, select_reference_data(partition, command, stop));
    }
    return partitions;
  }

  static void check_limits(const ReadCommand& command, const ReadResult& result) {
    std::size_t row_count = 0;
    std::size_t byte_count = 0;
    for (const Partition& partition : result.partitions) {
      row_count += std::max<std::size_t>(partition.rows.size(), 1);
      byte_count += estimate_size(partition);
    }
    ASSERT_LE(row_count, std::max(command.row_limit, 1U));
    if (result.stopped_at) {
      ASSERT_TRUE(row_count >= command.row_limit || command.byte_limit != UINT32_MAX);
      ASSERT_TRUE(!command.resume_after ||
                  is_before(*command.resume_after, *result.stopped_at, command.is_reversed));
    }
    const std::size_t max_chunk_bytes = 5 * 128 * kibibyte;
    ASSERT_LE(byte_count, command.byte_limit + max_chunk_bytes);
  }

  void check_pages(ReadCommand command) {
    for (int page = 0; page < 6; ++page) {
      const ReadResult result = read_page(*create_merged_stream(command), command).value();
      ASSERT_EQ(result.partitions, select_reference_page(command, result.stopped_at)) << "page " << page;
      ASSERT_NO_FATAL_FAILURE(check_limits(command, result));
      if (!result.stopped_at) {
        break;
      }
      command.resume_after = result.stopped_at;
    }
    ASSERT_LE(reader.get_cached_bytes(), cache_capacity_bytes);
  }

  // Every chunk holds exactly the data between its bound and the previous one.
  void check_chunks(ReadCommand command) {
    const std::vector<PartitionChunk> chunks = read_all_chunks(*create_merged_stream(command));
    ASSERT_EQ(get_partitions(chunks), select_reference_page(command, std::nullopt));
    ASSERT_TRUE(chunks.empty() || !chunks.back().bound);
    for (const PartitionChunk& chunk : chunks) {
      const ReadPosition end{chunk.partition.key.token, chunk.partition.key.bytes, chunk.bound};
      ASSERT_TRUE(!command.resume_after || is_before(*command.resume_after, end, command.is_reversed));
      const PartitionKey& key = chunk.partition.key;
      ASSERT_TRUE(model_.contains(key) || command.partition_key == key.bytes);
      ASSERT_EQ(chunk.partition,
                model_.contains(key) ? select_reference_data(model_.at(key), command, end) : Partition{key});
      command.resume_after = end;
    }
  }

  void compact_sources() {
    const std::vector<PartitionChunk> chunks = read_all_chunks(*create_merged_stream({}));
    memtables_.clear();
    files_.clear();
    write_run(chunks);
  }

 private:
  PartitionGenerator generator_{0};
  std::map<PartitionKey, Partition> model_;
  std::vector<std::shared_ptr<Memtable>> memtables_;
  std::vector<std::shared_ptr<MemoryFile>> files_;
  std::uint64_t file_count_ = 0;
};

TEST_P(RandomReadTest, ReadsEqualReferenceBeforeAndAfterCompaction) {
  for (int seed = 0; seed < GetParam().seed_count; ++seed) {
    populate_sources(seed);
    for (int round = 0; round < 2; ++round) {
      SCOPED_TRACE(fmt::format("seed {}, round {}", seed, round));
      ASSERT_NO_FATAL_FAILURE(check_chunks({.is_reversed = seed % 2 == 0}));
      for (int count = 0; count < 12; ++count) {
        ASSERT_NO_FATAL_FAILURE(check_pages(draw_command()));
      }
      ASSERT_NO_FATAL_FAILURE(check_chunks(draw_command()));
      compact_sources();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Profiles, RandomReadTest,
                         testing::Values(DataProfile{"Tiny", 400, 9, 12, 8, 4, 3, 4, 2},
                                         DataProfile{"ManyPartitions", 3, 12'000, 12'000, 8, 3, 1, 4, 8},
                                         DataProfile{"WidePartitions", 8, 4, 60, 4000, 200, 4, 200, 30},
                                         DataProfile{"ManyRanges", 5, 2, 60, 20'000, 20, 600, 4, 4},
                                         DataProfile{"OverwrittenRows", 20, 3, 400, 4, 3, 0, 1, 40},
                                         DataProfile{"NarrowFiles", 400, 3, 30, 40, 2, 1, 6, 2, true},
                                         DataProfile{"LargeValues", 6, 9, 100, 100, 8, 2, 30, 20'000}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tabletdb::storage
