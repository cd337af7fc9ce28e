// Row slices must give the same data and the same files as rows.

#include <random>

#include "base/codec.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class RowSliceTest : public StreamFixture {
 protected:
  using CreateStream = std::function<std::unique_ptr<PartitionStream>()>;

  // One write in `irregular_period` is not an insert of all columns.
  Partition draw_write(std::size_t partition_index, std::size_t row_index, std::size_t irregular_period) {
    const std::uint32_t ttl_seconds = random() % 2;
    const Liveness marker{static_cast<Timestamp>(random() % 1000), ttl_seconds,
                          WallSeconds(ttl_seconds * 5s)};
    Row row{make_big_endian(row_index), marker};
    row.cells.push_back({ColumnId{1}, CellKind::value, marker, {}, make_big_endian(random() % 1000)});
    row.cells.push_back({ColumnId{9}, CellKind::value, marker, {}, Bytes(1 + (random() % 40), 'v')});
    Partition write{{static_cast<Token>(partition_index / 2), make_big_endian(partition_index)}};
    const std::vector<std::function<void()>> changes = {
        [&] { row.cells.pop_back(); },
        [&] { row.cells[1].value.clear(); },
        [&] { row.cells[1].path = "path"; },
        [&] { row.cells[1].column = ColumnId{10}; },
        [&] { row.cells[1].kind = CellKind::deleted; },
        [&] { ++row.cells[1].liveness.timestamp; },
        [&] { row.marker = {}; },
        [&] { row.deletion = {100}; },
        [&] { row.clustering_key = make_big_endian(row_index / 2); },
        [&] { write.deletion = {100}; }};
    if (random() % irregular_period == 0) {
      changes[random() % changes.size()]();
    }
    write.rows.push_back(std::move(row));
    normalize_partition(write);
    return write;
  }

  std::shared_ptr<MemoryFile> write_both_ways(const CreateStream& create_stream) {
    const std::vector<PartitionChunk> expected = read_all_chunks(*create_stream());
    const std::unique_ptr<PartitionStream> stream = create_stream();
    stream->set_chunk_format(ChunkFormat::blocks);
    std::vector<PartitionChunk> chunks = read_all_chunks(*stream);
    std::erase_if(chunks, [](const PartitionChunk& chunk) { return chunk.offered_block != nullptr; });
    auto file = write_memory_file(chunks, ++file_count);
    for (PartitionChunk& chunk : chunks) {
      ++chunk_counts[std::min<std::size_t>(chunk.row_slices.size(), 2)];
      chunk.expand_row_slices();
    }
    EXPECT_TRUE(get_partitions(chunks) == get_partitions(expected));
    const auto expected_file = write_memory_file(chunks, file_count);
    EXPECT_TRUE(file->contents == expected_file->contents);
    EXPECT_EQ(encode(file->info), encode(expected_file->info));
    return file;
  }

  std::unique_ptr<PartitionStream> merge_files(const std::vector<std::shared_ptr<MemoryFile>>& files) {
    std::vector<std::unique_ptr<PartitionStream>> sources;
    sources.reserve(files.size());
    for (const auto& file : files) {
      sources.push_back(reader.create_stream(file, file->info, {}, CachePolicy::bypass));
    }
    return merge_streams(std::move(sources), false);
  }

  // Flushes at random points. One write in `difference_period` is missed, or has another value or timestamp.
  std::vector<std::shared_ptr<MemoryFile>> write_replica(std::vector<Partition> writes,
                                                         std::size_t difference_period) {
    std::vector<std::shared_ptr<MemoryFile>> files;
    auto memtable = std::make_shared<Memtable>();
    for (Partition& write : writes) {
      const std::size_t difference = random() % (3 * difference_period);
      Row& row = write.rows[0];
      if (difference == 0) {
        ++row.cells[1].value[0];
      } else if (difference == 1) {
        row.cells[0].liveness.timestamp = row.cells[1].liveness.timestamp = ++row.marker.timestamp;
      }
      if (difference != 2 || memtable->is_empty()) {
        memtable->apply(write);
      }
      if (random() % 1000 == 0 || &write == &writes.back()) {
        files.push_back(write_both_ways([&] { return memtable->create_stream({}); }));
        memtable = std::make_shared<Memtable>();
      }
    }
    return files;
  }

  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed)
  std::uint64_t file_count = 0;
  std::array<std::size_t, 3> chunk_counts{};  // With no slice, one slice, and more.
};

TEST_F(RowSliceTest, FlushesAndMergesEqualThoseOfRows) {
  for (const std::size_t partition_count : {1, 7, 500}) {
    for (const std::size_t irregular_period : {1, 30, 300, 1000, 1'000'000}) {
      SCOPED_TRACE(fmt::format("partition_count {}, irregular_period {}", partition_count, irregular_period));
      std::vector<std::shared_ptr<MemoryFile>> files;
      for (const std::size_t first_row : {3000, 0, 1500, 4490}) {
        const auto memtable = std::make_shared<Memtable>();
        for (std::size_t index = first_row; index < first_row + 1500; ++index) {
          memtable->apply(draw_write(random() % partition_count, index, irregular_period));
        }
        files.push_back(write_both_ways([&] { return memtable->create_stream({}); }));
      }
      write_both_ways([&] { return merge_files(files); });
    }
  }
  EXPECT_GT(std::ranges::min(chunk_counts), 100);
}

// Replicas compare their packed results byte by byte.
TEST_F(RowSliceTest, PagesEqualThoseOfRows) {
  for (const std::size_t partition_count : {1, 7, 500}) {
    for (const std::size_t irregular_period : {300, 1'000'000}) {
      SCOPED_TRACE(fmt::format("partition_count {}, irregular_period {}", partition_count, irregular_period));
      const std::array memtables = {std::make_shared<Memtable>(), std::make_shared<Memtable>()};
      for (std::size_t index = 0; index < 4000; ++index) {
        memtables.at(index / 3000)->apply(draw_write(random() % partition_count, index, irregular_period));
      }
      const auto file = write_memory_file(read_all_chunks(*memtables[0]->create_stream({})), ++file_count);
      const auto read_packed = [&](const ReadCommand& command,
                                   const std::function<void(Partition&)>& filter) {
        std::vector<std::unique_ptr<PartitionStream>> sources;
        sources.push_back(reader.create_stream(file, file->info, command));
        sources.push_back(memtables[1]->create_stream(command));
        const auto stream = merge_streams(std::move(sources), false);
        return simulation
            .run(simulation.get_executor(), [&] { return collect_packed_result(*stream, command, filter); })
            .value();
      };
      for (ReadCommand command : {ReadCommand{}, make_partition_command({0, make_big_endian(0)})}) {
        do {
          command.row_limit = 1 + (random() % 1000);
          command.byte_limit = 1 + (random() % 60'000);
          const PackedResult expected = read_packed(command, [](Partition&) {});  // A filter needs rows.
          ASSERT_TRUE(encode(read_packed(command, nullptr)) == encode(expected));
          command.resume_after = expected.stopped_at;
        } while (command.resume_after);
      }
    }
  }
}

TEST_F(RowSliceTest, ReplicasMergeAsSlicesWhereTheyAreEqual) {
  constexpr std::size_t never = 1'000'000'000;
  for (const std::size_t partition_count : {1, 7, 300}) {
    for (const std::size_t difference_period : {30UZ, 1000UZ, never}) {
      SCOPED_TRACE(
          fmt::format("partition_count {}, difference_period {}", partition_count, difference_period));
      std::vector<Partition> writes;
      while (writes.size() < 4000) {
        writes.push_back(draw_write(random() % partition_count, writes.size(), never));
      }
      const std::array replicas{write_replica(writes, difference_period),
                                write_replica(writes, difference_period),
                                write_replica(writes, difference_period)};
      chunk_counts = {};
      write_both_ways([&] {
        std::vector<std::unique_ptr<PartitionStream>> sources;
        sources.reserve(replicas.size());
        for (const auto& files : replicas) {
          sources.push_back(merge_files(files));
        }
        return merge_streams(std::move(sources), false);
      });
      if (difference_period == never) {
        EXPECT_GT(chunk_counts[1] + chunk_counts[2], 2 * chunk_counts[0]);
      }
    }
  }
}

}  // namespace
}  // namespace tabletdb::storage
