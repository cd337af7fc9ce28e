// A node without etcd learns changes of the roles from its peers.
#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::server {
namespace {

TEST(RoleFetch, NodeWithoutEtcdLearnsARevocationFromItsOnlyPeer) {
  test::SimulatedCluster cluster({.node_count = 6});
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto set_login = [&](bool can_login) {
    const auto update = [&](topology::ClusterRecord& record) -> Result<> {
      record.roles["tracker"].can_login = can_login;
      return {};
    };
    Shard& shard = cluster.get_shard(0);
    ASSERT_TRUE(
        simulation.run(shard.runtime.executor, [&] { return shard.catalog->update_cluster(update, {}); }));
    simulation.run_for(4s);
    for (const ShardIndex index : {0, 1}) {
      EXPECT_EQ(cluster.get_shard(5, index).view.get_snapshot()->get_cluster().roles.at("tracker").can_login,
                can_login);
    }
  };
  set_login(true);
  cluster.set_metadata_reachable(5, false);
  for (std::size_t index = 0; index < 4; ++index) {
    simulation.set_link_blocked(cluster.get_host(5), cluster.get_host(index), true);
    simulation.set_link_blocked(cluster.get_host(index), cluster.get_host(5), true);
  }
  set_login(false);
}

}  // namespace
}  // namespace tabletdb::server
