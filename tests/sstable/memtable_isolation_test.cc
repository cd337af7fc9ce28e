// A memtable stream yields one state of each partition, whatever is written between its chunks.

#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class MemtableIsolationTest : public StreamFixture {
 protected:
  [[nodiscard]] Partition make_rows(std::size_t row_count, Timestamp timestamp) const {
    Partition partition{key};
    for (std::size_t index = 0; index < row_count; ++index) {
      partition.rows.push_back({make_big_endian(index, 4), {timestamp}});
    }
    return partition;
  }

  // Calls `write` after each chunk.
  std::vector<PartitionChunk> read_during_writes(PartitionStream& stream,
                                                 const std::function<void()>& write) {
    std::vector<PartitionChunk> chunks;
    while (std::optional<PartitionChunk> chunk = read_chunk(stream).value()) {
      chunks.emplace_back(*std::move(chunk)).expand_row_slices();
      write();
    }
    return chunks;
  }

  const PartitionKey key{7, "key"};
  std::shared_ptr<Memtable> memtable = std::make_shared<Memtable>();
};

TEST_F(MemtableIsolationTest, RandomWritesDoNotChangeTheOpenPartition) {
  for (int seed = 0; seed < 200; ++seed) {
    PartitionGenerator generator(seed);
    generator.key_count = 40;
    generator.timestamp_count = 1000;
    memtable = std::make_shared<Memtable>();
    const auto write = [&] {
      for (int count = 0; count < 20; ++count) {
        Partition mutation = generator.draw_partition(key);
        mutation.deletion = generator.draw_chance(10) ? mutation.deletion : Tombstone{};
        memtable->apply(mutation);
      }
    };
    write();
    const std::vector<Partition> expected = get_partitions(read_all_chunks(*memtable->create_stream({})));
    const auto stream = memtable->create_stream({.is_reversed = seed % 2 == 0, .row_limit = 1});
    ASSERT_EQ(get_partitions(read_during_writes(*stream, write)), expected) << "seed " << seed;
  }
}

TEST_F(MemtableIsolationTest, RowSlicesOmitLaterInsertionsAndOverwrites) {
  const Partition expected = make_rows(500, 1);
  for (const std::size_t first_index : {0, 500}) {
    memtable = std::make_shared<Memtable>();
    memtable->apply(expected);
    Partition mutation = make_rows(1000, 2);
    clip_partition(mutation, {.start = make_big_endian(first_index, 4)});
    const auto stream = memtable->create_stream({});
    stream->enable_row_slices();
    EXPECT_TRUE(get_partitions(read_during_writes(*stream, [&] { memtable->apply(mutation); })) ==
                std::vector{expected});
  }
}

TEST_F(MemtableIsolationTest, DeletionIsNotVisibleWithoutAnEarlierQueuedInsertion) {
  memtable->apply(make_rows(2000, 1));
  const auto stream = memtable->create_stream({});
  const Row row{"new", {3}};
  memtable->apply({.key = key, .rows = {row}});
  memtable->apply({.key = key, .deletion = {2}});
  EXPECT_EQ(get_partitions(read_all_chunks(*stream)).at(0).rows, std::vector{row});
}

// A file with the tombstone only in its later blocks would keep the earlier rows when a compaction purges it.
TEST_F(MemtableIsolationTest, DeletionDuringTransferLeavesNoFileWithPartialTombstone) {
  const Partition expected = make_rows(500, 1);
  memtable->apply(expected);
  const auto file = write_memory_file(read_during_writes(
      *memtable->create_stream({}), [&] { memtable->apply({.key = key, .deletion = {2}}); }));
  const std::vector<PartitionChunk> chunks = read_all_chunks(*reader.create_stream(file, file->info, {}));
  EXPECT_EQ(chunks.front().partition.deletion, chunks.back().partition.deletion);
  EXPECT_TRUE(get_partitions(chunks) == std::vector{expected});
}

}  // namespace
}  // namespace tabletdb::storage
