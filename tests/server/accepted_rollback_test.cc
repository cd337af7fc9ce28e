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

  Task<Result<std::uint64_t>> repair_table(server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
  }

  std::size_t count_local_rows(std::size_t node_index) {
    std::size_t row_count = 0;
    for (const std::size_t shard_index : {0, 1}) {
      server::Shard& shard = cluster_->get_shard(node_index, shard_index);
      for (const auto& replica : shard.storage->list_replicas()) {
        const ReadCommand command{table_.id, replica->get_descriptor().range.get_first_token()};
        const ReadResult result =
            require(cluster_->run_on_shard(shard, [&](server::Shard&) { return replica->read(command); }));
        for (const Partition& partition : result.partitions) {
          row_count += partition.rows.size();
        }
      }
    }
    return row_count;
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

TEST_P(AcceptedRollbackTest, RepairReturnsDataThatWasAlreadyRepaired) {
  create_cluster(3, 3);
  const auto flush_nodes = [&] {
    run_for(1s);
    for (std::size_t index = 0; index < 6; ++index) {
      flush_shard(index / 2, index % 2);
    }
  };
  flush_nodes();
  const DiskImage image = create_image(2);
  write_new_rows();
  flush_nodes();
  require(cluster_->run([&](server::Shard& shard) { return repair_table(shard); }));
  accept_rollback(2, image);
  run_for(1s);
  require(cluster_->run([&](server::Shard& shard) { return repair_table(shard); }));
  EXPECT_EQ(count_local_rows(2), rows_.size());
}

}  // namespace
}  // namespace tabletdb::test
