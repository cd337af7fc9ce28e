// A request for a major compaction on a disk whose manifest takes no edit.
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

class CompactionRequest : public testing::Test {
 protected:
  CompactionRequest() {
    node.write_and_flush(replica, 2);
    node.get_disk().set_fault_hook([](std::string_view, const std::string& path) -> Result<> {
      return path.contains("manifest") ? make_error(ErrorCode::disk_full, "no space") : Result<>();
    });
    replica->get_compactions().request_major();
  }
  ~CompactionRequest() override { node.clear_faults(); }

  bool is_pending_after_restart() {
    node.crash_and_restart();
    return node.find_successor(replica)->get_compactions().is_major_pending();
  }

  TestNode node;
  ReplicaPointer replica = node.create_replica();
};

TEST_F(CompactionRequest, IsNotConfirmedUntilItIsStored) {
  EXPECT_THAT(node.run(replica->get_compactions().wait_for_stored_request({})),
              FailsWith(ErrorCode::disk_full));
  const auto outcome = node.run_in_background(replica->get_compactions().wait_for_stored_request({}));
  node.run_for(5s);
  node.clear_faults();
  EXPECT_THAT(node.wait_for(outcome), IsOk());
  EXPECT_TRUE(is_pending_after_restart());
}

TEST_F(CompactionRequest, IsStoredLaterAfterAFailure) {
  EXPECT_THAT(node.run(replica->get_compactions().store_request()), FailsWith(ErrorCode::disk_full));
  node.clear_faults();
  node.run_for(10s);
  EXPECT_TRUE(is_pending_after_restart());
}

}  // namespace
}  // namespace tabletdb::storage
