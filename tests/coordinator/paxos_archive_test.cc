// The writes that the continuous backup gets from transactions.
#include "replica/admission.h"
#include "tests/coordinator/paxos_fixture.h"

namespace tabletdb::test {
namespace {

// Counts the writes of rows that a replica would archive.
struct ClientWriteCounter final : replica::WriteObserver {
  [[nodiscard]] Result<> check_write(messages::WriteOrigin /*origin*/) const override { return {}; }
  void begin_writes(TimePoint /*receive_time*/) override {}
  TimePoint add_write(TableId /*table*/, messages::WriteOrigin origin, BytesView partition) override {
    count += origin == messages::WriteOrigin::client && !decode<Partition>(partition)->rows.empty() ? 1 : 0;
    return TimePoint::min();
  }

  std::size_t count = 0;
};

// Slot 1 alone commits the write, and its response is lost.
TEST_F(Paxos, WriteThatIsFoundInTheHistoryReachesTheArchivesOfAQuorum) {
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).front();
  begin_held_increment(0);
  std::array<ClientWriteCounter, 3> counters;
  const auto get_admission = [&](std::size_t slot) -> replica::Admission& {
    return cluster.get_shard(tablet.replicas[slot]).replicas->get_admission();
  };
  for (std::size_t slot = 0; slot < counters.size(); ++slot) {
    get_admission(slot).set_write_observer(&counters[slot]);
  }
  set_isolated(2, true);
  simulation.run_for(700ms);
  set_link_blocked(1, 0, true);
  get_shard(0).runtime.sync_points.release(before_proposal);
  ASSERT_TRUE(simulation.run_until([&] { return counters[1].count == 1; }));
  simulation.reset_connections(cluster.get_host(nodes[1]));
  set_link_blocked(1, 0, false);

  EXPECT_EQ(require(finish_held_increment(0)), 0);
  EXPECT_GT(get_shard(0).runtime.sync_points.get_hit_count("coordinator.paxos.found_in_history"), 0);
  EXPECT_GE(std::ranges::count_if(counters, &ClientWriteCounter::count), 2);
  for (std::size_t slot = 0; slot < counters.size(); ++slot) {
    get_admission(slot).set_write_observer(nullptr);
  }
}

}  // namespace
}  // namespace tabletdb::test
