// Writes of a shard that has sent no request to the replicas before.
#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

TEST(FirstWrite, IsUnavailableIfTwoReplicasHaveBeenDownForTwoSeconds) {
  SimulatedCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 1);
  cluster.crash_node(1);
  cluster.crash_node(2);
  cluster.get_simulation().run_for(2s);
  for (const std::size_t shard_index : {0, 1}) {
    const auto result = cluster.run_on_shard(cluster.get_shard(0, shard_index), [&](server::Shard& shard) {
      return write_row(shard, schema, 1, 0, "value");
    });
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().error.code, ErrorCode::unavailable) << result.error().error.message;
  }
}

}  // namespace
}  // namespace tabletdb::test
