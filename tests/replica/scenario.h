// A simulated cluster with a table of one tablet, whose slot 0 is to be moved or split, and the checks that
// every such test ends with.
#pragma once

#include <gtest/gtest.h>

#include "tests/replica/workload.h"

namespace tabletdb::test {

// The balancer starts no split of its own in such a table.
[[nodiscard]] TableOptions make_table_options();

// Runs the simulation until the check passes or `timeout` has elapsed, and returns its last result.
testing::AssertionResult poll_until(SimulatedCluster& cluster,
                                    const std::function<testing::AssertionResult()>& check,
                                    Duration timeout = 60s);
// Succeeds if the shards come to hold exactly the replicas of the records, and the disks exactly their files.
testing::AssertionResult run_until_clean(SimulatedCluster& cluster);
testing::AssertionResult run_until_held(SimulatedCluster& cluster, server::Shard& shard,
                                        const std::string& sync_point);
[[nodiscard]] std::vector<std::string> list_sstables(SimulatedCluster& cluster, std::size_t node_index);
[[nodiscard]] std::optional<replica::MoveReport> find_move_report(server::Shard& source, MoveId move);
// Returns the report once the move is done or aborted. Aborts the test program after a timeout.
replica::MoveReport run_until_ended(SimulatedCluster& cluster, server::Shard& source, MoveId move,
                                    Duration timeout = 60s);
void flush_table(SimulatedCluster& cluster, TableId table);
// Gives the slot a new replica that is to be rebuilt.
void replace_slot(SimulatedCluster& cluster, topology::TabletRecord& tablet, std::size_t slot,
                  std::size_t node_index, ShardIndex shard_index = 0);

// Returns nothing if the two cannot merge.
[[nodiscard]] std::optional<topology::TabletChange> make_merge(const topology::TabletRecord& lower,
                                                               const topology::TabletRecord& upper);
// Waits until the table is clean, and then clears merged_incarnation unless the balancer has.
testing::AssertionResult run_until_merged(SimulatedCluster& cluster, TableId table);

// A sync point that a move passes.
struct MovePoint {
  std::string name;
  bool is_in_handoff = false;

  [[nodiscard]] bool is_at_destination() const {
    return name.starts_with("replica.incoming.") || name.starts_with("replica.transfer.before");
  }
  friend void PrintTo(const MovePoint& point, std::ostream* output) { *output << point.name; }
};

// Those before the commit, in order.
[[nodiscard]] std::vector<MovePoint> list_move_points();

struct ScenarioOptions {
  std::uint64_t seed = 1;
  std::uint32_t replication_factor = 1;
  std::uint64_t disk_capacity_bytes = 128 * mebibyte;
};

// The source, the destination and the client are on three different nodes.
class Scenario {
 public:
  static constexpr ShardIndex destination_shard = 1;

  // The tablet starts with two files and a memtable.
  explicit Scenario(ScenarioOptions options = {});

  [[nodiscard]] server::Shard& get_source() { return cluster.get_shard(origin); }
  [[nodiscard]] server::Shard& get_destination() {
    return cluster.get_shard(destination_node, destination_shard);
  }
  [[nodiscard]] server::Shard& get_client() { return cluster.get_shard(client_node); }
  [[nodiscard]] server::Shard& get_shard(const MovePoint& point);
  // Read linearizably. REQUIRES: the tablet has not split.
  [[nodiscard]] topology::TabletRecord read_tablet();
  [[nodiscard]] std::shared_ptr<storage::TabletReplica> find_replica(
      const topology::ReplicaLocation& location, Token token = 0);
  void update_tablet(const std::function<void(topology::TabletRecord&)>& update);
  void run_for(Duration duration) { cluster.get_simulation().run_for(duration); }

  MoveId begin_move();
  // Returns when the move is held at `point`.
  MoveId hold_move(const MovePoint& point);
  void release_move(const MovePoint& point) { get_shard(point).runtime.sync_points.release(point.name); }
  replica::MoveReport finish_move(MoveId move) { return run_until_ended(cluster, get_source(), move); }
  // Checks the table, and that nothing else is left; then again after a power loss of all other nodes than
  // the client's.
  void verify();

  // Calls the replica without a coordinator.
  template <typename Request>
  Result<typename Request::Response> call(const topology::ReplicaLocation& location, const Request& request,
                                          Duration timeout = 5s) {
    return cluster.run_on_shard(get_client(), [&](server::Shard& shard) {
      return shard.rpc->call(*shard.view.get_snapshot()->find_address(location), request,
                             {.timeout = timeout});
    });
  }
  Result<messages::ReadResponse> read_replica(const topology::ReplicaLocation& location,
                                              topology::RecordVersion version, Duration timeout = 5s);
  Result<messages::WriteResponse> raise_fence(const topology::TabletRecord& tablet);

  SimulatedCluster cluster;
  TableSchema schema;
  topology::ReplicaLocation origin;  // Slot 0 of the first record.
  std::size_t source_node;
  std::size_t destination_node;
  std::size_t client_node;
  Workload workload;

 private:
  std::size_t find_unused_node(std::size_t first_index);
};

}  // namespace tabletdb::test
