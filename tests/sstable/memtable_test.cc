#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class MemtableTest : public StreamFixture {
 protected:
  static Partition make_write(std::size_t row_index, Timestamp timestamp = 1, Bytes path = {}) {
    const Cell cell{{}, CellKind::value, {timestamp}, std::move(path), "value"};
    return {.key = {7, "key"}, .rows = {{.clustering_key = make_big_endian(row_index, 4), .cells = {cell}}}};
  }

  std::shared_ptr<Memtable> memtable = std::make_shared<Memtable>();
};

TEST_F(MemtableTest, TracksBoundsAndSizes) {
  memtable->apply({.key = {100, "empty"}});
  EXPECT_TRUE(memtable->is_empty());
  EXPECT_EQ(memtable->get_memory_bytes(), 0);
  EXPECT_EQ(memtable->get_min_timestamp(), std::numeric_limits<Timestamp>::max());

  memtable->apply(make_write(1, 50));
  EXPECT_LT(memtable->get_memory_bytes(), kibibyte);
  memtable->apply({.key = {-3, "a"}, .deletion = {90}});
  memtable->apply({.key = {2, "b"}, .range_tombstones = {{{}, {20}}}});
  EXPECT_FALSE(memtable->is_empty());
  EXPECT_EQ(memtable->get_first_token(), -3);
  EXPECT_EQ(memtable->get_last_token(), 7);
  EXPECT_EQ(memtable->get_min_timestamp(), 20);
  EXPECT_EQ(memtable->get_max_timestamp(), 90);
}

TEST_F(MemtableTest, OverwritesGrowMemoryButNotDiskEstimate) {
  for (Timestamp timestamp = 0; timestamp < 10'000; ++timestamp) {
    memtable->apply(make_write(1, timestamp));
  }
  EXPECT_GT(memtable->get_memory_bytes(), 100 * kibibyte);
  EXPECT_LT(memtable->estimate_disk_bytes(), 512);
  EXPECT_EQ(get_partitions(read_all_chunks(*memtable->create_stream({}))), std::vector{make_write(1, 9999)});
}

TEST_F(MemtableTest, GrowingCollectionTakesLinearMemory) {
  constexpr std::size_t element_count = 20'000;
  for (std::size_t index = 0; index < element_count; ++index) {
    memtable->apply(make_write(1, 1, make_big_endian(index)));
  }
  EXPECT_LT(memtable->get_memory_bytes(), 150 * element_count);
  EXPECT_EQ(read_chunk(*memtable->create_stream({})).value()->partition.rows.at(0).cells.size(),
            element_count);
}

TEST_F(MemtableTest, AppendsInBothDirectionsStaySorted) {
  constexpr std::size_t middle = 2000;
  for (std::size_t distance = 0; distance < middle; ++distance) {
    memtable->apply(make_write(middle + distance));
    memtable->apply(make_write(middle - distance - 1));
  }
  Partition expected = make_write(0);
  for (std::size_t index = 1; index < 2 * middle; ++index) {
    expected.rows.push_back(make_write(index).rows[0]);
  }
  for (const bool is_reversed : {false, true}) {
    EXPECT_EQ(get_partitions(read_all_chunks(*memtable->create_stream({.is_reversed = is_reversed}))),
              std::vector{expected});
  }
}

TEST_F(MemtableTest, KeysWithLongCommonPrefixStaySorted) {
  constexpr std::size_t row_count = 1000;
  Partition expected = make_write(0);
  expected.rows.resize(row_count);
  for (std::size_t count = 0; count < row_count; ++count) {
    const std::size_t index = count * 387 % row_count;
    Partition write = make_write(index);
    write.rows[0].clustering_key.insert(0, 20, 'p');
    memtable->apply(write);
    expected.rows[index] = write.rows[0];
  }
  EXPECT_EQ(read_page(*memtable->create_stream({}), {.row_limit = 1})->partitions.at(0).rows,
            std::vector{expected.rows[0]});
  EXPECT_EQ(get_partitions(read_all_chunks(*memtable->create_stream({}))), std::vector{expected});
}

TEST_F(MemtableTest, StreamYieldsEarlierRowsOnceWhileWritesContinue) {
  RandomSource random(1);
  for (const bool is_reversed : {false, true}) {
    memtable = std::make_shared<Memtable>();
    for (std::size_t index = 0; index < 3000; ++index) {
      memtable->apply(make_write(2 * index));
    }
    const auto stream = memtable->create_stream({.is_reversed = is_reversed});
    std::vector<int> read_counts(3000);
    while (const std::optional<PartitionChunk> chunk = read_chunk(*stream).value()) {
      for (const Row& row : chunk->partition.rows) {
        const auto index = ByteReader(row.clustering_key).read_big_endian<std::uint32_t>();
        read_counts[index / 2] += index % 2 == 0 ? 1 : 0;
      }
      for (int count = 0; count < 100; ++count) {
        memtable->apply(make_write(random.draw_below(6000), 2));
        memtable->apply({.key = {-static_cast<Token>(random.draw_below(1000)), "other"}, .deletion = {1}});
      }
    }
    EXPECT_EQ(read_counts, std::vector(3000, 1));
  }
}

TEST_F(MemtableTest, StreamKeepsMemtableAlive) {
  memtable->apply(make_write(1));
  const auto stream = memtable->create_stream({});
  memtable.reset();
  EXPECT_EQ(get_partitions(read_all_chunks(*stream)), std::vector{make_write(1)});
}

}  // namespace
}  // namespace tabletdb::storage
