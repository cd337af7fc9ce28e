#include <gmock/gmock.h>
#include <xxhash.h>

#include "storage/table/index_node.h"
#include "storage/table/section.h"
#include "tests/sstable/position_rows.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class SSTableTest : public StreamFixture {
 protected:
  // One partition of incompressible 1 KiB rows.
  static std::vector<PartitionChunk> generate_blob_rows(std::size_t row_count) {
    RandomSource random(1);
    Partition partition{{5, "key"}};
    for (std::size_t index = 0; index < row_count; ++index) {
      partition.rows.push_back(
          {make_big_endian(index), {}, {}, {{{}, CellKind::value, {1}, "", random.draw_bytes(1024)}}});
    }
    return {{partition}};
  }

  ErrorCode get_scan_error(const std::shared_ptr<MemoryFile>& file) {
    const Result<ReadResult> result = read_file(file, unlimited_scan, CachePolicy::bypass);
    return result ? ErrorCode::internal : result.error().code;
  }
};

TEST_F(SSTableTest, FileInfoDescribesContents) {
  const Cell expiring{{}, CellKind::value, {40, 10, make_time(500)}, {}, "value"};
  const std::vector<PartitionChunk> chunks = {
      {{.key = {-9, "ignored"}}},
      {{.key = {-5, "a"}, .deletion = {10, make_time(100)}}},
      {{.key = {3, "b"},
        .range_tombstones = {{{"a", "b"}, {70, make_time(200)}}},
        .rows = {{"c", {}, {}, {expiring}}}},
       "d"},
      {{.key = {3, "b"}, .rows = {{"d", {30, 10, make_time(300)}, {}, {expiring}}, {"e", {50}}}}},
      {{.key = {9, "ignored"}}},
  };
  const auto file = write_memory_file(chunks);
  FileInfo expected{{0, 1},
                    {1, 1},
                    file->contents.size(),
                    XXH3_64bits(file->contents.data(), file->contents.size()),
                    3,
                    -5,
                    3,
                    10,
                    70,
                    make_time(100),
                    WallSeconds::max(),
                    make_time(500)};
  const std::size_t value_bytes = 2 * expiring.value.size();
  expected.summary = {make_time(200),
                      static_cast<std::uint8_t>(100 * value_bytes / (value_bytes + 5)),
                      {make_time(500), make_time(500), make_time(500)}};
  EXPECT_EQ(file->info, expected);
  EXPECT_EQ(read_file(file, {})->partitions, get_partitions(chunks));
}

TEST_F(SSTableTest, MedianExpiryTimeComesFromTheWholeFile) {
  PartitionChunk chunk;
  for (std::int64_t index = 0; index < 10'000; ++index) {
    chunk.partition.rows.push_back({make_big_endian(index), {1, 1, make_time(index)}});
  }
  EXPECT_NEAR(write_memory_file({&chunk, 1})->info.median_expiry_time.time_since_epoch().count(), 5000, 1500);
}

TEST_F(SSTableTest, WriterReportsSizeAndOutput) {
  SSTableWriter writer({}, {});
  writer.add_chunk({});
  EXPECT_TRUE(writer.is_empty());
  writer.add_chunk(generate_blob_rows(200)[0]);
  EXPECT_FALSE(writer.is_empty());
  const std::uint64_t size_bytes = writer.get_size_bytes();
  EXPECT_GT(size_bytes, 160 * kibibyte);
  EXPECT_EQ(writer.get_output_bytes(), size_bytes);
  EXPECT_EQ(writer.take_output().size(), size_bytes);
  EXPECT_EQ(writer.get_output_bytes(), 0);
  const FinishedSSTable finished = writer.finish();
  EXPECT_EQ(finished.info.size_bytes, size_bytes + finished.tail.size());
  EXPECT_LT(finished.info.size_bytes, 200 * 1024 * 101 / 100);
}

TEST_F(SSTableTest, ReferenceWorkloadTakesAtMostTenBytesPerRow) {
  for (const PositionOptions& options :
       {PositionOptions{.vehicle_count = 30}, PositionOptions{30, 400, 86'400, true},
        PositionOptions{.vehicle_count = 1}}) {
    const std::vector<PartitionChunk> chunks = generate_positions(options);
    const auto file = write_memory_file(chunks);
    EXPECT_LE(file->info.size_bytes, 10 * file->info.row_count);
    EXPECT_EQ(read_file(file, unlimited_scan, CachePolicy::bypass)->partitions, get_partitions(chunks));
  }
}

TEST_F(SSTableTest, SmallFileHasSmallOverheadAndTakesOneRead) {
  const std::vector<PartitionChunk> chunks =
      generate_positions({.vehicle_count = 1, .rows_per_partition = 1});
  const auto file = write_memory_file(chunks);
  EXPECT_LT(file->info.size_bytes, 250);
  EXPECT_EQ(read_file(file, {})->partitions, get_partitions(chunks));
  EXPECT_EQ(file->read_count, 1);
}

TEST_F(SSTableTest, SeekIntoLargePartitionReadsOnlyIndexAndOneBlock) {
  const std::vector<PartitionChunk> chunks = generate_blob_rows(20'000);
  const Partition& partition = chunks[0].partition;
  const auto file = write_memory_file(chunks);
  for (const std::size_t index : {0, 7777, 19'999}) {
    for (const bool is_reversed : {false, true}) {
      reader = SSTableReader(cache_capacity_bytes);
      file->read_bytes = 0;
      ReadCommand command = make_partition_command(partition.key);
      command.clustering_ranges = {
          get_range_before(make_big_endian(index + (is_reversed ? 1 : 0)), !is_reversed)};
      command.is_reversed = is_reversed;
      command.row_limit = 1;
      EXPECT_EQ(read_file(file, command)->partitions.at(0).rows, std::vector{partition.rows[index]});
      EXPECT_LT(file->read_bytes, 48 * kibibyte) << index;

      ASSERT_TRUE(read_file(file, command));  // The second miss caches the block.
      file->read_bytes = 0;
      EXPECT_EQ(read_file(file, command)->partitions.at(0).rows, std::vector{partition.rows[index]});
      EXPECT_EQ(file->read_bytes, 0);
    }
  }
}

TEST_F(SSTableTest, ScanReadsAheadInBothDirectionsAndCacheStaysBounded) {
  const std::vector<PartitionChunk> chunks = generate_blob_rows(10'000);
  const auto file = write_memory_file(chunks);
  for (const CachePolicy cache_policy : {CachePolicy::bypass, CachePolicy::use}) {
    for (const bool is_reversed : {false, true}) {
      file->read_count = file->read_bytes = 0;
      ReadCommand command = unlimited_scan;
      command.is_reversed = is_reversed;
      EXPECT_TRUE(read_file(file, command, cache_policy)->partitions == get_partitions(chunks));
      EXPECT_LT(file->read_count, 70);
      EXPECT_LT(file->read_bytes, file->info.size_bytes * 115 / 100);
      EXPECT_EQ(reader.get_cached_bytes() == 0, cache_policy == CachePolicy::bypass);
      EXPECT_LE(reader.get_cached_bytes(), cache_capacity_bytes);
    }
  }
}

TEST_F(SSTableTest, FilterAvoidsReadsOfAbsentPartitions) {
  const auto file = write_memory_file(generate_positions({.vehicle_count = 20'000, .rows_per_partition = 1}));
  for (std::uint64_t index = 0; index < 2000; ++index) {
    const Bytes key = make_big_endian(index);
    ASSERT_TRUE(read_file(file, make_partition_command({compute_token(key), key}))->partitions.empty());
  }
  EXPECT_LT(file->read_count, 50);
}

TEST_F(SSTableTest, FileInfoTellsDeletionsFromTheTombstonesOfOverwrites) {
  const Tombstone tombstone{10, make_time(100)};
  const Cell null_cell{ColumnId{1}, CellKind::deleted, {10, 0, make_time(100)}};
  const Cell value{ColumnId{2}, CellKind::value, {10}, {}, "value"};
  const std::vector<std::pair<Partition, bool>> cases = {
      {{.rows = {{"a", {10}, {}, {value}}}}, false},
      {{.rows = {{"a", {10}, {}, {null_cell}}}}, false},
      {{.rows = {{"a", {}, {}, {null_cell, value}}}}, false},
      {{.rows = {{"a", {10}, {}, {null_cell}}, {"b", {}, {}, {null_cell}}}}, true},
      {{.rows = {{"a", {11}, tombstone}}}, true},
      {{.deletion = tombstone}, true},
      {{.static_cells = {null_cell}}, true},
      {{.range_tombstones = {{{"a", "b"}, tombstone}}}, true},
  };
  for (std::uint64_t number = 0; const auto& [partition, has_deletions] : cases) {
    SCOPED_TRACE(fmt::format("case {}", ++number));
    const auto file = write_memory_file(std::array{PartitionChunk{partition}}, number, /*has_digests=*/true);
    EXPECT_EQ(file->info.may_have_deletions(), has_deletions);
    const auto stream = reader.create_stream(file, file->info, {}, CachePolicy::bypass);
    stream->set_chunk_format(ChunkFormat::blocks);
    std::vector<PartitionChunk> chunks = read_all_chunks(*stream);
    std::erase_if(chunks, [](const PartitionChunk& chunk) { return chunk.offered_block != nullptr; });
    EXPECT_EQ(write_memory_file(chunks, number, /*has_digests=*/true)->info.may_have_deletions(),
              has_deletions);
  }
}

TEST_F(SSTableTest, CachedFilterExcludesOnlyAbsentPartitions) {
  // One leaf; several; and partitions that span leaves.
  for (const auto& [vehicle_count, row_count] : {std::pair(100U, 1U), {20'000U, 1U}, {5U, 80'000U}}) {
    SCOPED_TRACE(fmt::format("vehicle_count {}", vehicle_count));
    const auto chunks = generate_positions({.vehicle_count = vehicle_count, .rows_per_partition = row_count});
    const auto file = write_memory_file(chunks, vehicle_count);
    const auto may_contain = [&](const PartitionKey& key) {
      // The other two files are not cached.
      const std::vector<bool> results =
          reader.check_filters(std::array{FileId{}, file->info.id, FileId{0, 7}}, key);
      EXPECT_TRUE(results.at(0) && results.at(2));
      return results.at(1);
    };
    EXPECT_TRUE(may_contain({0, "absent"}));
    std::size_t false_match_count = 0;
    for (const PartitionChunk& chunk : chunks) {
      ReadCommand command = make_partition_command(chunk.partition.key);
      command.row_limit = 1;
      ASSERT_TRUE(read_file(file, command));
      ASSERT_TRUE(may_contain(chunk.partition.key));
      false_match_count += may_contain({chunk.partition.key.token - 1, "absent"}) ? 1 : 0;
    }
    EXPECT_LE(false_match_count, 1 + (vehicle_count / 20));
  }
}

TEST_F(SSTableTest, BlockReadTwiceStaysCachedDuringScan) {
  const auto hot_file = write_memory_file(generate_blob_rows(100), 1);
  const auto scanned_file = write_memory_file(generate_blob_rows(4 * cache_capacity_bytes / kibibyte), 2);
  const ReadCommand first_row{.row_limit = 1};
  ASSERT_TRUE(read_file(hot_file, first_row));
  ASSERT_TRUE(read_file(hot_file, first_row));
  ASSERT_TRUE(read_file(scanned_file, unlimited_scan));
  hot_file->read_count = 0;
  ASSERT_TRUE(read_file(hot_file, first_row));
  EXPECT_EQ(hot_file->read_count, 0);
}

TEST_F(SSTableTest, FirstRowInEitherDirectionLoadsBlockOfOneFile) {
  const Partition whole = generate_blob_rows(900).front().partition;
  std::vector<std::shared_ptr<MemoryFile>> files;
  for (std::size_t first = 0; first < whole.rows.size(); first += 90) {
    PartitionChunk chunk{whole};
    clip_partition(chunk.partition, {make_big_endian(first), make_big_endian(first + 90)});
    files.push_back(write_memory_file({&chunk, 1}, files.size() + 1));
  }
  for (const bool is_reversed : {false, true}) {
    ReadCommand command = make_partition_command(whole.key);
    command.is_reversed = is_reversed;
    command.row_limit = 1;
    std::vector<std::unique_ptr<PartitionStream>> sources;
    sources.reserve(files.size());
    for (const auto& file : files) {
      sources.push_back(reader.create_stream(file, file->info, command));
    }
    const ReadResult result = read_page(*merge_streams(std::move(sources), is_reversed), command).value();
    EXPECT_TRUE(result.partitions.at(0).rows ==
                std::vector{is_reversed ? whole.rows.back() : whole.rows.front()});
  }
  for (const auto& file : files) {
    EXPECT_EQ(file->read_count, file == files.front() || file == files.back() ? 2 : 1);
  }
}

TEST_F(SSTableTest, ReadOutsideStoredRowsFindsTombstonesAndStaticCells) {
  const std::vector<Partition> headers = {{.deletion = {5}},
                                          {.static_cells = {{{}, CellKind::value, {1}}}},
                                          {.range_tombstones = {{{"x1", "x2"}, {5}}}}};
  for (std::size_t index = 0; index < headers.size(); ++index) {
    PartitionChunk chunk{headers[index]};
    chunk.partition.rows = {{"a", {9}}};
    ReadCommand command = make_partition_command({});
    command.clustering_ranges = {{"x", "y"}};
    EXPECT_EQ(read_file(write_memory_file({&chunk, 1}, index + 1), command)->partitions,
              std::vector{headers[index]});
  }
}

TEST_F(SSTableTest, ClusteringBoundsCoverLongKeys) {
  const PartitionChunk chunk{{.rows = {{"a" + Bytes(100, '\xFF'), {9}}}}};
  ReadCommand command = make_partition_command({});
  command.is_reversed = true;
  EXPECT_EQ(read_file(write_memory_file({&chunk, 1}), command)->partitions, std::vector{chunk.partition});
}

TEST_F(SSTableTest, LargeStaticCellsAreRepeatedRarely) {
  std::vector<PartitionChunk> chunks = generate_blob_rows(2000);
  chunks[0].partition.static_cells = {
      {{}, CellKind::value, {1}, "", RandomSource(2).draw_bytes(100 * kibibyte)}};
  const auto file = write_memory_file(chunks);
  EXPECT_LT(file->info.size_bytes, 2400 * kibibyte);
  EXPECT_TRUE(read_file(file, unlimited_scan)->partitions == get_partitions(chunks));
}

TEST_F(SSTableTest, HeaderThatChangesBetweenChunksIsKept) {
  const std::vector<PartitionChunk> chunks = {{{.rows = {{"a", {9}}}}, "b"},
                                              {{.deletion = {5}, .rows = {{"c", {9}}}}}};
  const auto file = write_memory_file(chunks);
  const std::vector<PartitionChunk> read = read_all_chunks(*reader.create_stream(file, file->info, {}));
  ASSERT_EQ(read.size(), 2);
  EXPECT_EQ(read[0].partition, chunks[0].partition);
  EXPECT_EQ(read[1].partition, chunks[1].partition);
}

TEST_F(SSTableTest, EveryFlippedBitAndTruncationIsCorruption) {
  const auto file = write_memory_file(generate_positions({.vehicle_count = 3, .rows_per_partition = 20}));
  const Bytes original = file->contents;
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    file->contents = original;
    file->contents[bit / 8] = static_cast<char>(original[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_EQ(get_scan_error(file), ErrorCode::corruption) << "bit " << bit;
  }
  for (std::size_t size = 0; size < original.size(); ++size) {
    file->contents = original.substr(0, size);
    for (const std::size_t recorded_size : {size, original.size()}) {
      file->info.size_bytes = recorded_size;
      ASSERT_EQ(get_scan_error(file), ErrorCode::corruption) << "size " << size;
    }
  }
}

TEST_F(SSTableTest, DamageToFileWithTwoIndexLevelsIsCorruption) {
  const auto file = write_memory_file(generate_positions({.vehicle_count = 6000, .rows_per_partition = 1}));
  const Bytes original = file->contents;
  for (std::size_t offset = 0; offset < original.size();
       offset += original.size() - offset < 500 ? 37 : 499 * (1 + (offset % 8))) {
    file->contents = original;
    file->contents[offset] = static_cast<char>(original[offset] ^ 4);
    ASSERT_EQ(get_scan_error(file), ErrorCode::corruption) << "offset " << offset;
  }
}

TEST_F(SSTableTest, MisplacedSectionFailsVerification) {
  Bytes section = "contents";
  append_section_checksum(section, 100);
  EXPECT_EQ(verify_section(section, 100), "contents");
  EXPECT_FALSE(verify_section(section, 200));
  EXPECT_FALSE(verify_section("short", 100));
}

TEST_F(SSTableTest, OtherFormatVersionIsUnsupported) {
  const auto file = write_memory_file(generate_blob_rows(1));
  const std::size_t footer_offset = file->contents.size() - footer_bytes;
  Bytes footer = file->contents.substr(footer_offset, 16);
  footer[8] = 4;
  append_section_checksum(footer, footer_offset + compute_checksum_salt(file->info.id));
  file->contents.replace(footer_offset, footer_bytes, footer);
  const Error error = read_file(file, {}).error();
  EXPECT_EQ(error.code, ErrorCode::unsupported);
  EXPECT_THAT(error.message, testing::HasSubstr("format version is 4"));
}

TEST_F(SSTableTest, ReadErrorPassesThroughMerge) {
  const auto file = write_memory_file(generate_blob_rows(1));
  file->read_error = Error{ErrorCode::io, "injected"};
  std::vector<std::unique_ptr<PartitionStream>> sources;
  sources.push_back(std::make_shared<Memtable>()->create_stream({}));
  sources.push_back(reader.create_stream(file, file->info, {}));
  EXPECT_EQ(read_page(*merge_streams(std::move(sources), false), {}).error().code, ErrorCode::io);
}

}  // namespace
}  // namespace tabletdb::storage
