#include "repair/range_repair.h"
#include "tests/server/recovery_fixture.h"
#include "topology/placement.h"

namespace tabletdb::test {
namespace {

class AcceptedRollbackTest : public RecoveryFixture {
 protected:
  using DiskImage = simulation::SimulatedDisk::Image;

  DiskImage create_image(std::size_t node_index) {
    run_for(1s);
    return cluster_->get_disk(node_index).create_image();
  }

  void accept_rollback(std::size_t node_index, const DiskImage& image) {
    cluster_->replace_disk(node_index, image);
    cluster_->configure_node(node_index, [](auto& options) { options.accept_rollback = true; });
    cluster_->restart_node(node_index);
    cluster_->configure_node(node_index, [](auto& options) { options.accept_rollback = false; });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, AcceptedRollbackTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(AcceptedRollbackTest, TheNextRollbackIsDetected) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const DiskImage first_image = create_image(2);
  for (int round = 0; round < 10; ++round) {
    cluster_->restart_node(2);
    write_new_rows();
    flush_shard(2, 0);
    flush_shard(2, 1);
  }
  run_for(2s);
  accept_rollback(2, first_image);
  write_new_rows();
  cluster_->restart_node(2);
  ASSERT_EQ(cluster_->get_node_id(2), old_id);

  const DiskImage second_image = create_image(2);
  write_new_rows();
  run_for(2s);
  cluster_->replace_disk(2, second_image);
  cluster_->restart_node(2);
  EXPECT_NE(cluster_->get_node_id(2), old_id);
}

}  // namespace
}  // namespace tabletdb::test
