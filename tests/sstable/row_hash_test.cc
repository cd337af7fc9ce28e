#include "storage/table/row_hash.h"

#include <map>

#include "tests/model/random_partition.h"

namespace tabletdb::storage {
namespace {

std::uint64_t hash_partition(const Partition& partition) {
  std::uint64_t sum = hash_header(partition);
  for (const Row& row : partition.rows) {
    sum += hash_row(hash_partition_key(partition.key), row);
  }
  return sum;
}

// The generator has so few distinct fields that most partitions differ from another one in a single field.
TEST(RowHash, DifferentPartitionsHaveDifferentDigests) {
  PartitionGenerator generator(1);
  generator.max_row_count = 2;
  std::map<std::uint64_t, Partition> partitions;
  for (std::size_t count = 0; count < 100'000; ++count) {
    const Partition partition = generator.draw_partition({0, make_big_endian(count % 2)});
    if (!partition.is_empty()) {
      ASSERT_EQ(partitions.try_emplace(hash_partition(partition), partition).first->second, partition);
    }
  }
  EXPECT_GT(partitions.size(), 50'000);
}

TEST(RowHash, EachBitOfAValueOfAnySizeChangesAboutHalfOfTheHash) {
  RandomSource random(1);
  for (std::size_t size = 1; size <= 20; ++size) {
    for (std::size_t bit = 0; bit < 8 * size; ++bit) {
      constexpr int sample_count = 50;
      int changed_bit_count = 0;
      for (int sample = 0; sample < sample_count; ++sample) {
        Row row{.clustering_key = random.draw_bytes(4), .cells = {{.value = random.draw_bytes(size)}}};
        const std::uint64_t hash = hash_row(1, row);
        char& byte = row.cells[0].value[bit / 8];
        byte = static_cast<char>(byte ^ (1 << (bit % 8)));
        changed_bit_count += std::popcount(hash ^ hash_row(1, row));
      }
      ASSERT_NEAR(changed_bit_count, 32 * sample_count, 4 * sample_count) << size << " " << bit;
    }
  }
}

TEST(RowHash, TheCutsOfARangeTombstoneDoNotChangeItsDigest) {
  const Tombstone deletion{5, make_time(9)};
  const Partition whole{.range_tombstones = {{{"a", "z"}, deletion}}};
  const Partition first{.range_tombstones = {{{"a", "m"}, deletion}}};
  const Partition second{.range_tombstones = {{{"m", "z"}, deletion}}};
  EXPECT_EQ(hash_header(first) + hash_header(second), hash_header(whole));
  EXPECT_NE(hash_header(first), hash_header(whole));
}

}  // namespace
}  // namespace tabletdb::storage
