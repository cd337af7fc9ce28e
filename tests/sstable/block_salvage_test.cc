// The blocks of a file are found without its index.
#include "storage/table/block_salvage.h"

#include "storage/table/section_loader.h"
#include "tests/sstable/stream_fixture.h"

namespace tabletdb::storage {
namespace {

class BlockSalvageTest : public StreamFixture {
 protected:
  static constexpr std::size_t partition_count = 10'000;  // Three leaves.

  BlockSalvageTest() {
    RandomSource random(1);
    std::vector<PartitionChunk> chunks(partition_count);
    for (std::size_t index = 0; index < partition_count; ++index) {
      chunks[index].partition = {
          .key = {static_cast<Token>(index), "key"},
          .rows = {{.cells = {{{}, CellKind::value, {1}, "", random.draw_bytes(20)}}}}};
    }
    partitions = get_partitions(chunks);
    file = write_memory_file(chunks);
    SectionLoader loader(file, file->info, nullptr);
    root = simulation.run(simulation.get_executor(), [&] { return loader.load_root(); }).value();
  }

  void damage_root() { file->contents[file->contents.size() - footer_bytes - 10] ^= 1; }

  std::vector<Partition> salvage_partitions() {
    SalvagedFile salvaged =
        simulation.run(simulation.get_executor(), [&] { return salvage_blocks(file, file->info, {}); })
            .value();
    lost_parts = salvaged.lost_parts;
    return get_partitions(read_all_chunks(*salvaged.intact_data));
  }

  // Damages the start of one block of the second leaf, and the end of another. Returns what the index saves.
  std::vector<Partition> damage_blocks_and_salvage() {
    SectionLoader loader(file, file->info, nullptr);
    const auto leaf =
        simulation.run(simulation.get_executor(), [&] { return loader.load_leaf(root->get_child(1)); })
            .value();
    EXPECT_GE(leaf->get_entry_count(), 5);
    file->contents[leaf->get_child(0).offset] ^= 1;
    file->contents[leaf->get_child(3).get_end() - 10] ^= 1;
    std::vector<Partition> salvaged = salvage_partitions();
    EXPECT_EQ(lost_parts.size(), 2);
    EXPECT_GT(salvaged.size(), partition_count * 3 / 4);
    return salvaged;
  }

  std::vector<Partition> partitions;
  std::shared_ptr<MemoryFile> file;
  std::shared_ptr<const IndexNode> root;
  std::vector<FileInfo> lost_parts;
};

TEST_F(BlockSalvageTest, ADamagedRootLosesNoBlock) {
  damage_root();
  EXPECT_TRUE(salvage_partitions() == partitions);
}

TEST_F(BlockSalvageTest, DamagedLeavesLoseNoBlock) {
  ASSERT_EQ(root->get_entry_count(), 3);
  for (const std::size_t index : {0, 2}) {
    file->contents[root->get_child(index).offset] ^= 1;
  }
  EXPECT_TRUE(salvage_partitions() == partitions);
  EXPECT_TRUE(lost_parts.empty());
}

TEST_F(BlockSalvageTest, WithoutARootOnlyTheDamagedBlocksAreLost) {
  const std::vector<Partition> expected = damage_blocks_and_salvage();
  const std::vector<FileInfo> expected_parts = lost_parts;
  damage_root();
  EXPECT_TRUE(salvage_partitions() == expected);
  ASSERT_EQ(lost_parts.size(), 3);  // The root could have been a block.
  EXPECT_EQ(lost_parts.back().first_token, file->info.last_token);
  lost_parts.pop_back();
  EXPECT_TRUE(lost_parts == expected_parts);
}

TEST_F(BlockSalvageTest, WithoutTheirLeafOnlyTheDamagedBlocksAreLost) {
  const std::vector<Partition> expected = damage_blocks_and_salvage();
  const std::vector<FileInfo> expected_parts = lost_parts;
  file->contents[root->get_child(1).offset] ^= 1;
  EXPECT_TRUE(salvage_partitions() == expected);
  EXPECT_TRUE(lost_parts == expected_parts);
}

}  // namespace
}  // namespace tabletdb::storage
