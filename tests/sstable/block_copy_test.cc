// A file that has copied blocks and merged slices must read as one that was written row by row.

#include "storage/compaction/shadow_merge.h"
#include "storage/table/row_hash.h"
#include "tests/sstable/random_files.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

using MemoryFilePointer = std::shared_ptr<MemoryFile>;
using Streams = std::vector<std::unique_ptr<PartitionStream>>;

BlockSummary summarize_rows(const DataBlock& block) {
  BlockSummary summary;
  RowTimes& times = summary.times;
  const auto add_data = [&](Tombstone deletion, const std::vector<Cell>& cells) {
    times.bounds.add(compute_time_bounds(deletion, cells));
    times.has_deletions |= deletion.is_present();
    times.max_deletion_time = std::max(times.max_deletion_time, deletion.deletion_time);
    for (const Cell& cell : cells) {
      times.has_deletions |= cell.kind != CellKind::value;
      if (cell.is_tombstone()) {
        times.max_deletion_time = std::max(times.max_deletion_time, cell.get_end_time());
      } else if (cell.kind == CellKind::value) {
        times.min_value_expiry_time = std::min(times.min_value_expiry_time, cell.get_end_time());
      }
    }
  };
  for (std::size_t piece = 0; piece < block.get_piece_count(); ++piece) {
    ClusteringRange range;
    const Partition partition = block.read_piece(piece, range, SIZE_MAX, false).value();
    add_data(partition.deletion, partition.static_cells);
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      add_data(tombstone.deletion, {});
    }
    for (const Row& row : partition.rows) {
      times.bounds.add(compute_time_bounds(row));
      add_data(row.deletion, row.cells);
    }
    summary.row_count += partition.rows.size();
  }
  return summary;
}

class BlockCopyTest : public StreamFixture {
 protected:
  std::vector<MemoryFilePointer> write_random_files(std::uint64_t seed, const RandomFileOptions& options) {
    std::vector<MemoryFilePointer> files;
    for (const FileContents& contents : RandomFiles(seed, options).draw_files()) {
      std::vector<PartitionChunk> chunks;
      for (const Partition& partition : std::views::values(contents)) {
        chunks.push_back({partition});
      }
      files.push_back(write_memory_file(chunks, ++file_count, /*has_digests=*/files.size() != 1));
    }
    return files;
  }

  Streams open_files(std::span<const MemoryFilePointer> files, const ReadCommand& command = {}) {
    Streams streams;
    for (const MemoryFilePointer& file : files) {
      streams.push_back(reader.create_stream(file, file->info, command, CachePolicy::bypass));
    }
    return streams;
  }

  // Declines one offer in 10. Leaves out the chunks and blocks for which `is_omitted` returns true, as a
  // purge or a cut by time window does, and adds the rest to `written`. Returns null if nothing is left.
  MemoryFilePointer rewrite(
      PartitionStream& stream, ChunkFormat format, std::vector<Partition>* written = nullptr,
      const std::function<bool()>& is_omitted = [] { return false; }) {
    stream.set_chunk_format(format);
    SSTableWriter writer({0, ++file_count}, {1, 1}, /*has_digests=*/true);
    while (std::optional<PartitionChunk> chunk = read_chunk(stream).value()) {
      const EncodedBlock* block = chunk->offered_block;
      if (is_omitted()) {
        if (block != nullptr) {
          stream.skip_offered_block();
        }
      } else if (block == nullptr) {
        writer.add_chunk(*chunk);
        merged_slice_count += chunk->row_slices.size() > 1 ? 1 : 0;
        chunk->expand_row_slices();
        if (written != nullptr) {
          append_piece(*written, chunk->partition);
        }
      } else if (!random.draw_chance(10) && writer.try_copy_block(*block)) {
        record_copy(DataBlock::decode(block->contents).value(), written);
        stream.skip_offered_block();
      }
    }
    if (writer.is_empty()) {
      return nullptr;
    }
    auto file = std::make_shared<MemoryFile>();
    const FinishedSSTable finished = writer.finish();
    file->contents = finished.tail;
    file->info = finished.info;
    EXPECT_EQ(file->info.digest, hash_decoded_rows(file));
    return file;
  }

  // Also checks the stored digest of each block.
  std::uint64_t hash_decoded_rows(const MemoryFilePointer& file) {
    const auto stream = std::move(open_files({&file, 1}).front());
    stream->set_chunk_format(ChunkFormat::blocks);
    std::uint64_t file_digest = 0;
    while (const std::optional<PartitionChunk> chunk = read_chunk(*stream).value()) {
      if (chunk->offered_block == nullptr) {
        continue;
      }
      const DataBlock block = DataBlock::decode(chunk->offered_block->contents).value();
      std::uint64_t block_digest = 0;
      for (std::size_t piece = 0; piece < block.get_piece_count(); ++piece) {
        ClusteringRange range;
        const Partition partition = block.read_piece(piece, range, SIZE_MAX, false).value();
        block_digest += hash_header(partition);
        for (const Row& row : partition.rows) {
          block_digest += hash_row(hash_partition_key(partition.key), row);
        }
      }
      EXPECT_EQ(chunk->offered_block->digest, block_digest);
      file_digest += block_digest;
    }
    return file_digest;
  }

  void record_copy(const DataBlock& block, std::vector<Partition>* written) {
    ++copy_count;
    header_copy_count += block.read_headers().value().empty() ? 0 : 1;
    irregular_copy_count += block.get_rows().has_only_inserted_rows() ? 0 : 1;
    for (std::size_t piece = 0; written != nullptr && piece < block.get_piece_count(); ++piece) {
      ClusteringRange range;
      append_piece(*written, block.read_piece(piece, range, SIZE_MAX, false).value());
    }
  }

  void expect_equal_reads(const MemoryFilePointer& file, const MemoryFilePointer& expected_file) {
    ASSERT_EQ(file == nullptr, expected_file == nullptr);
    if (!file) {
      return;
    }
    const std::vector<Partition> partitions = read_file(expected_file, unlimited_scan).value().partitions;
    ASSERT_TRUE(read_file(file, unlimited_scan).value().partitions == partitions);
    for (int count = 0; count < 20; ++count) {
      const Partition& partition = partitions[random.draw_below(partitions.size())];
      ReadCommand command = make_partition_command(partition.key);
      const std::size_t start = random.draw_below(partition.rows.size() + 1);
      command.clustering_ranges = {
          {PartitionGenerator::make_clustering_key(start),
           PartitionGenerator::make_clustering_key(start + 1 + random.draw_below(300))}};
      command.is_reversed = random.draw_chance(2);
      ASSERT_TRUE(read_file(file, command).value().partitions ==
                  read_file(expected_file, command).value().partitions);
    }
    ReadCommand command = unlimited_scan;
    command.min_timestamp = 2 * RandomFiles::timestamp_interval;
    ASSERT_TRUE(read_file(file, command).value().partitions ==
                read_file(expected_file, command).value().partitions);
    EXPECT_EQ(get_exact_fields(file->info), get_exact_fields(expected_file->info));
  }

  // The others come from samples, or count a header once for each block.
  static std::vector<std::int64_t> get_exact_fields(const FileInfo& info) {
    std::vector<std::int64_t> fields{static_cast<std::int64_t>(info.row_count), info.first_token,
                                     info.last_token, info.min_timestamp, info.max_timestamp};
    const ContentSummary& summary = info.summary.value();
    fields.push_back(summary.has_only_overwrites ? 1 : 0);
    for (const WallSeconds time : {info.min_expiry_time, info.max_expiry_time, summary.max_deletion_time,
                                   summary.value_expiry_times.first, summary.value_expiry_times.last}) {
      fields.push_back(time.time_since_epoch().count());
    }
    return fields;
  }

  std::size_t count_blocks(const MemoryFilePointer& file) {
    const auto stream = std::move(open_files({&file, 1}).front());
    stream->set_chunk_format(ChunkFormat::blocks);
    return std::ranges::count_if(read_all_chunks(*stream),
                                 [](const PartitionChunk& chunk) { return chunk.offered_block != nullptr; });
  }

  RandomSource random{1};
  std::uint64_t file_count = 0;
  std::size_t copy_count = 0;
  std::size_t header_copy_count = 0;
  std::size_t irregular_copy_count = 0;
  std::size_t merged_slice_count = 0;
};

TEST_F(BlockCopyTest, NestedMergesEqualThoseOfRows) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto files = write_random_files(seed, choose_random_file_options(seed));
    ReadCommand command;
    if (seed % 3 == 0) {
      command.first_token /= 2;
      command.last_token /= 2;
    }
    const auto merge_files = [&](ChunkFormat format) {
      Streams streams = open_files(std::span(files).first(1), command);
      streams.push_back(merge_streams_detecting_overwrites(open_files(std::span(files).subspan(1), command)));
      const auto stream = merge_streams_detecting_overwrites(std::move(streams));
      const MemoryFilePointer file = rewrite(*stream, format);
      return std::pair(file, stream->has_overwrites());
    };
    const auto [file, has_overwrites] = merge_files(ChunkFormat::blocks);
    const auto [expected_file, expected_overwrites] = merge_files(ChunkFormat::rows);
    expect_equal_reads(file, expected_file);
    EXPECT_EQ(has_overwrites, expected_overwrites);
  }
  EXPECT_GT(header_copy_count, 50);
  EXPECT_GT(irregular_copy_count, 20);
  EXPECT_GT(merged_slice_count, 100);
}

TEST_F(BlockCopyTest, MergesOfOverwritesEqualThoseOfRows) {
  std::size_t reconciled_chunk_count = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomFileOptions options = choose_random_file_options(seed);
    options.overwrite_period = std::array{2UZ, 5UZ, 50UZ, 2000UZ}.at(seed / 15);
    const auto files = write_random_files(seed, options);
    const auto merge_files = [&](ChunkFormat format) {
      Streams streams = open_files(std::span(files).first(1));
      streams.push_back(merge_streams_detecting_overwrites(open_files(std::span(files).subspan(1))));
      const auto stream = merge_streams_detecting_overwrites(std::move(streams));
      const MemoryFilePointer file = rewrite(*stream, format);
      return std::pair(file, stream->has_overwrites());
    };
    const auto [file, has_overwrites] = merge_files(ChunkFormat::blocks);
    const auto [expected_file, expected_overwrites] = merge_files(ChunkFormat::rows);
    expect_equal_reads(file, expected_file);
    EXPECT_EQ(has_overwrites, expected_overwrites);

    const auto stream = merge_streams(open_files(files), false);
    stream->set_chunk_format(ChunkFormat::blocks);
    reconciled_chunk_count += std::ranges::count_if(
        read_all_chunks(*stream),
        [](const PartitionChunk& chunk) { return !chunk.row_slices.empty() && chunk.hidden_bytes > 0; });
  }
  EXPECT_GT(reconciled_chunk_count, 200);
}

TEST_F(BlockCopyTest, ASummaryHasTheTimesOfTheBlocksRowsAndHeaders) {
  std::array<std::size_t, 2> block_counts{};  // Without and with deletions.
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto files = write_random_files(seed, choose_random_file_options(seed));
    const auto stream = std::move(open_files(files).front());
    stream->set_chunk_format(ChunkFormat::blocks);
    while (const std::optional<PartitionChunk> chunk = read_chunk(*stream).value()) {
      const BlockSummary expected = summarize_rows(DataBlock::decode(chunk->offered_block->contents).value());
      const BlockSummary summary = chunk->offered_block->outline->compute_summary().value();
      const auto get_fields = [](const BlockSummary& block) {
        const auto& [bounds, min_value_expiry_time, max_deletion_time, has_deletions] = block.times;
        return std::tuple(block.row_count, bounds.min_timestamp, bounds.max_timestamp, bounds.min_end_time,
                          bounds.max_end_time, min_value_expiry_time, max_deletion_time, has_deletions);
      };
      EXPECT_TRUE(get_fields(summary) == get_fields(expected));
      ++block_counts.at(expected.times.has_deletions ? 1 : 0);
      stream->skip_offered_block();
    }
  }
  EXPECT_GT(std::ranges::min(block_counts), 20);
}

TEST_F(BlockCopyTest, MergesWithShadowsEqualThoseOfRows) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto files = write_random_files(seed, choose_random_file_options(seed));
    const auto merge_files = [&](ChunkFormat format) {
      return rewrite(
          *merge_with_shadows(open_files(std::span(files).first(1)), open_files(std::span(files).subspan(1)),
                              files[0]->info.max_timestamp),
          format);
    };
    expect_equal_reads(merge_files(ChunkFormat::blocks), merge_files(ChunkFormat::rows));
  }
  EXPECT_GT(copy_count, 100);
}

TEST_F(BlockCopyTest, ACopiedBlockNeedsNeitherOfItsNeighbours) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto files = write_random_files(seed, choose_random_file_options(seed));
    std::vector<Partition> written;
    const MemoryFilePointer file = rewrite(*merge_streams(open_files(files), false), ChunkFormat::blocks,
                                           &written, [&] { return random.draw_chance(3); });
    std::vector<PartitionChunk> chunks;
    for (Partition& partition : written) {
      chunks.push_back({std::move(partition)});
    }
    expect_equal_reads(file, write_memory_file(chunks, ++file_count, /*has_digests=*/true));
  }
  EXPECT_GT(copy_count, 100);
}

TEST_F(BlockCopyTest, RepeatedCopiesKeepBlocksLarge) {
  for (const std::size_t partition_count : {1, 40, 20'000}) {
    SCOPED_TRACE(fmt::format("partition_count {}", partition_count));
    auto files = write_random_files(1, {partition_count, 20'000, SIZE_MAX});
    files = {rewrite(*merge_streams(open_files(files), false), ChunkFormat::rows)};
    for (std::uint64_t round = 0; round < 50; ++round) {
      // Adds a few rows at scattered positions.
      std::vector<PartitionChunk> chunks;
      for (std::size_t count = 0; count < 4; ++count) {
        const std::size_t index = random.draw_below(partition_count);
        const Bytes key =
            PartitionGenerator::make_clustering_key(random.draw_below(20'000 / partition_count));
        chunks = {{{.key = {compute_token(make_big_endian(index / 2)), make_big_endian(index)},
                    .rows = {{key + "x", {1}}}}}};
        files.push_back(write_memory_file(chunks, ++file_count));
      }
      copy_count = 0;
      files = {rewrite(*merge_streams(open_files(files), false), ChunkFormat::blocks)};
    }
    const MemoryFilePointer expected_file = rewrite(*open_files(files).front(), ChunkFormat::rows);
    EXPECT_LE(count_blocks(files[0]), count_blocks(expected_file) * 5 / 4);
    EXPECT_LE(files[0]->info.size_bytes, expected_file->info.size_bytes * 101 / 100);
    EXPECT_GT(copy_count, count_blocks(files[0]) / 2);
  }
}

TEST_F(BlockCopyTest, ADamagedBlockIsNotOffered) {
  const MemoryFilePointer file = write_random_files(1, {.irregular_period = SIZE_MAX}).front();
  file->contents[file->contents.size() / 2] ^= 1;
  const auto stream = std::move(open_files({&file, 1}).front());
  stream->set_chunk_format(ChunkFormat::blocks);
  Result<std::optional<PartitionChunk>> chunk;
  while ((chunk = read_chunk(*stream)) && *chunk) {
    ASSERT_NE((*chunk)->offered_block, nullptr);
    stream->skip_offered_block();
  }
  ASSERT_FALSE(chunk);
  EXPECT_EQ(chunk.error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace tabletdb::storage
