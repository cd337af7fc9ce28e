// A replica stops a read that its caller no longer waits for.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

TEST(ReadDeadline, TimedOutReadStopsReadingTheDisk) {
  Scenario scenario;
  scenario.workload.write_rows(200, 10 * kibibyte);
  flush_table(scenario.cluster, scenario.schema.id);
  scenario.run_for(10s);
  const messages::ReadRequest request{{scenario.origin.incarnation, scenario.read_tablet().version},
                                      {.table = scenario.schema.id, .byte_limit = 4 * mebibyte}};
  simulation::SimulatedDisk& disk = scenario.cluster.get_disk(scenario.source_node);
  disk.set_bandwidth(mebibyte);
  const std::uint64_t initial_bytes = disk.get_read_bytes();
  EXPECT_FALSE(scenario.call(scenario.origin, request, 100ms));
  scenario.run_for(5s);
  EXPECT_LT(disk.get_read_bytes() - initial_bytes, mebibyte);
  EXPECT_TRUE(scenario.call(scenario.origin, request));
}

}  // namespace
}  // namespace tabletdb::test
