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

TEST_F(BlockSalvageTest, WithoutARootTheBlocksAfterADamagedOneCountAsLost) {
  damage_root();
  file->contents[root->get_child(0).get_end()] ^= 1;
  const std::vector<Partition> salvaged = salvage_partitions();
  ASSERT_FALSE(salvaged.empty());
  partitions.resize(salvaged.size());
  EXPECT_TRUE(salvaged == partitions);
  ASSERT_EQ(lost_parts.size(), 1);
  EXPECT_EQ(lost_parts[0].first_token, salvaged.back().key.token);
  EXPECT_EQ(lost_parts[0].last_token, file->info.last_token);
}

}  // namespace
}  // namespace tabletdb::storage
