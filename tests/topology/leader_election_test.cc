#include "topology/leader_election.h"

#include "tests/topology/metadata_fixture.h"

namespace tabletdb::topology {
namespace {

class LeaderElectionTest : public MetadataFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  LeaderElectionTest() : MetadataFixture(GetParam()) {
    for (std::uint64_t index = 0; index < 3; ++index) {
      Client& candidate = add_client();
      elections.emplace_back(candidate.runtime, *candidate.store, NodeId{0, index}).start();
    }
    simulation.run_for(1s);
  }
  ~LeaderElectionTest() override {
    for (std::size_t index = 0; index < elections.size(); ++index) {
      close_election(index);
    }
  }

  Client& get_candidate(std::size_t index) { return clients[clients.size() - elections.size() + index]; }
  void close_election(std::size_t index) {
    simulation.run(get_candidate(index).runtime.executor, [&] { return elections[index].close(); });
  }
  std::size_t count_leaders() { return std::ranges::count_if(elections, &LeaderElection::is_leader); }
  std::size_t get_leader_index() {
    return std::ranges::find_if(elections, &LeaderElection::is_leader) - elections.begin();
  }
  bool wait_until_replaced(std::size_t index, Duration timeout) {
    return simulation.run_until([&] { return count_leaders() == 1 && get_leader_index() != index; }, timeout);
  }

  std::deque<LeaderElection> elections;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LeaderElectionTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(LeaderElectionTest, AHealthyLeaderStays) {
  const std::size_t leader = get_leader_index();
  EXPECT_FALSE(
      simulation.run_until([&] { return count_leaders() != 1 || get_leader_index() != leader; }, 60s));
}

TEST_P(LeaderElectionTest, AnIsolatedOrPausedLeaderIsReplacedWithinThreeSeconds) {
  const std::size_t isolated = get_leader_index();
  get_candidate(isolated).is_reachable = false;
  ASSERT_TRUE(wait_until_replaced(isolated, 3s));
  get_candidate(isolated).is_reachable = true;
  simulation.run_for(2s);

  const std::size_t paused = get_leader_index();
  get_candidate(paused).process.set_paused(true);
  EXPECT_TRUE(wait_until_replaced(paused, 3s));
  get_candidate(paused).process.set_paused(false);
  EXPECT_FALSE(simulation.run_until([&] { return count_leaders() != 1; }, 10s));
}

TEST_P(LeaderElectionTest, AResignationIsQuickerThanATimeout) {
  const std::size_t leader = get_leader_index();
  close_election(leader);
  EXPECT_TRUE(wait_until_replaced(leader, 500ms));
}

TEST_P(LeaderElectionTest, NobodyLeadsWithoutEtcd) {
  server.set_available(false);
  simulation.run_for(2s);
  EXPECT_EQ(count_leaders(), 0);
  server.set_available(true);
  simulation.run_for(3s);
  EXPECT_EQ(count_leaders(), 1);
}

TEST_P(LeaderElectionTest, TheLeaderCompactsHistoryAndCollectsGarbage) {
  create_cluster();
  ASSERT_TRUE(run(client.catalog.drop_table(run(create_table(client, "trips")).value(), {})));
  simulation.run_for(90s);
  EXPECT_EQ(count_keys(tablet_prefix), 0);
  EXPECT_EQ(count_keys(table_prefix), 1);
  EXPECT_EQ(run(client.store->watch_prefix("tabletdb", 1, [](const Listing&) {}, {})).code,
            ErrorCode::not_found);
}

}  // namespace
}  // namespace tabletdb::topology
