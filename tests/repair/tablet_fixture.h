// The three replicas of one tablet, which the tests write past the coordinator.
#pragma once

#include <gtest/gtest.h>

#include "coordinator/replica_writes.h"
#include "tests/model/random_partition.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {

class TabletFixture : public testing::TestWithParam<int> {
 protected:
  explicit TabletFixture(CompactionOptions compaction = {}, FormatVersion version = newest_format_version)
      : cluster({.disk_capacity_bytes = 512 * mebibyte, .binary_version = version}),
        schema(cluster.create_table("table", 3, 1,
                                    {.compaction = compaction, .target_tablet_bytes = gibibyte})) {}

  void write_partitions(std::size_t slot, const std::vector<Partition>& partitions) {
    const auto mutations = std::ranges::to<std::vector>(std::views::transform(partitions, encode<Partition>));
    const topology::TabletRecord tablet = get_tablet();
    require(cluster.run([&](server::Shard& shard) {
      return coordinator::write_to_replica(shard.coordinator->get_context(), tablet, slot, mutations,
                                           messages::WriteOrigin::repair,
                                           shard.runtime.executor.get_deadline(60s), {});
    }));
  }

  void flush_replica(std::size_t slot) {
    require(cluster.run_on_shard(
        get_shard(slot), [replica = get_replica(slot)](server::Shard&) { return replica->flush({}); }));
  }

  // As a compaction would leave them.
  std::vector<Partition> read_partitions(std::size_t slot, Timestamp min_timestamp = no_timestamp) {
    const ReadCommand command{.table = schema.id,
                              .row_limit = UINT32_MAX,
                              .byte_limit = UINT32_MAX,
                              .min_timestamp = min_timestamp};
    const auto replica = get_replica(slot);
    ReadResult result = require(
        cluster.run_on_shard(get_shard(slot), [&](server::Shard&) { return replica->read(command); }));
    for (Partition& partition : result.partitions) {
      normalize_partition(partition);
      compact_partition(partition, limits);
    }
    return result.partitions;
  }

  topology::TabletRecord get_tablet() { return cluster.list_tablets(schema.id).at(0); }
  server::Shard& get_shard(std::size_t slot) { return cluster.get_shard(get_tablet().replicas[slot]); }
  std::shared_ptr<storage::TabletReplica> get_replica(std::size_t slot) {
    return get_shard(slot).storage->find_replica(get_tablet().replicas[slot].incarnation, 0);
  }

  SimulatedCluster cluster;
  TableSchema schema;
  PurgeLimits limits{.now = make_time(PartitionGenerator::max_time)};
};

}  // namespace tabletdb::test
