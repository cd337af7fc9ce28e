// A power loss can destroy the blocks that a device is writing, with the bytes that they had before.
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

class DestroyedSectorTest : public testing::Test {
 protected:
  // Restarts from the state before `operation`, without the blocks that it changes.
  void lose_power_during(const std::function<void()>& operation) {
    auto image = node.get_disk().create_image();
    operation();
    const auto later_image = node.get_disk().create_image();
    std::size_t block_count = 0;
    for (auto& [inode, contents] : image.contents) {
      for (std::size_t offset = 0; offset < contents.size(); offset += block_bytes) {
        if (contents.compare(offset, block_bytes, later_image.contents.at(inode), offset, block_bytes) != 0) {
          contents.replace(offset, block_bytes, block_bytes, 'x');
          ++block_count;
        }
      }
    }
    ASSERT_GT(block_count, 0);
    node.stop();
    node.get_disk().restore_image(image);
    ASSERT_THAT(node.start(), IsOk());
    replica = node.find_successor(replica);
  }

  TestNode node{{.capacity_bytes = 4 * gibibyte, .memory_bytes = 128 * mebibyte}};
  ReplicaPointer replica = node.create_replica();
};

TEST_F(DestroyedSectorTest, LogWriteSparesTheAcknowledgedWrites) {
  for (std::size_t index = 0; index < 1500; ++index) {  // More than one segment, and all sizes of padding.
    node.write_rows(replica, 1, 3000 + index);
  }
  Dataset& model = node.get_model(replica->get_descriptor().incarnation);
  const Dataset acknowledged = model;
  ASSERT_NO_FATAL_FAILURE(lose_power_during([&] { node.write_rows(replica, 1); }));
  model = acknowledged;
  EXPECT_TRUE(node.matches_model(replica));
}

TEST_F(DestroyedSectorTest, ManifestWriteSparesTheEarlierEdits) {
  node.write_and_flush(replica, 1);
  ASSERT_NO_FATAL_FAILURE(lose_power_during([&] { node.create_replica(); }));
  EXPECT_TRUE(node.matches_model(replica));
}

TEST_F(DestroyedSectorTest, StartDoesNotRewriteTheBlocksOfAcknowledgedData) {
  node.write_and_flush(replica, 1);
  node.write_rows(replica, 1);
  node.stop();
  node.fail_operations("write", "segment-00");
  node.fail_operations("write", "manifest-1");  // The first checkpoint is in this slot.
  ASSERT_THAT(node.start(), IsOk());
  node.clear_faults();
  EXPECT_TRUE(node.matches_model(node.find_successor(replica)));
}

}  // namespace
}  // namespace tabletdb::storage
