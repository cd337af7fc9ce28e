#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

TEST(DurablePosition, GrowsWithEachWriteAndEditAndNotWithARestart) {
  TestNode node({.capacity_bytes = 4 * mebibyte});
  EXPECT_EQ(node.get_storage().get_durable_position(), DurablePosition());
  ReplicaPointer replica = node.create_replica();
  for (std::uint64_t round = 1; round <= 300; ++round) {
    const DurablePosition previous = node.get_storage().get_durable_position();
    node.write_rows(replica, 1, 1000);
    ASSERT_GT(node.get_storage().get_durable_position().log, previous.log);
    get_value(node.run(replica->raise_fence(round)));
    ASSERT_GT(node.get_storage().get_durable_position().manifest, previous.manifest);
    if (round % 100 == 0) {
      node.flush(replica);
      const DurablePosition position = node.get_storage().get_durable_position();
      node.crash_and_restart();
      node.crash_and_restart();
      EXPECT_EQ(node.get_storage().get_durable_position(), position);
      replica = node.find_successor(replica);
    }
  }
}

TEST(DurablePosition, SurvivesTheReuseOfTheLastWrittenSegment) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  const DurablePosition position = node.get_storage().get_durable_position();
  node.crash_and_restart();
  // The header of the segment is written; its first frame is not.
  std::size_t write_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    if (operation == "write" && ++write_count > 1) {
      return make_error(ErrorCode::disk_full, "injected failure");
    }
    return {};
  });
  EXPECT_THAT(node.run(node.write_partition(replica->get_descriptor().incarnation,
                                            node.create_random_insert({}, 10))),
              FailsWith(ErrorCode::io));
  EXPECT_THAT(node.run(node.find_successor(replica)->raise_fence(1)), FailsWith(ErrorCode::disk_full));
  EXPECT_EQ(node.get_storage().get_durable_position(), position);
  node.clear_faults();
  node.crash_and_restart();
  EXPECT_TRUE(node.get_storage().get_durable_position().includes(position));
}

}  // namespace
}  // namespace tabletdb::storage
