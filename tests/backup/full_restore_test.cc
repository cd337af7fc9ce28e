// Whatever fitted on some hardware can be restored on the same hardware.
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

struct FullSource {
  std::string name;
  std::size_t node_count = 3;
  std::int64_t key_count = 512;
  // With more than one, every flush mixes that many time windows.
  std::int64_t window_count = 1;
  bool has_tombstones = false;  // They hide nothing, and fill the space that is kept for deletions.
  std::uint64_t seed_offset = 0;
};

class FullRestore : public testing::TestWithParam<FullSource> {
 protected:
  static test::ClusterOptions make_options(std::uint64_t seed) {
    return {.seed = seed + GetParam().seed_offset,
            .node_count = GetParam().node_count,
            .shard_count = 1,
            .disk_capacity_bytes = 16 * mebibyte};
  }

  static TableOptions make_table_options() {
    TableOptions options = make_unsplit_options();
    options.compaction = {CompactionStrategy::time_window, 1s};
    return options;
  }

  // A flush frees a part of the reserved space, so the disks are filled several times. Returns the number of
  // acknowledged writes.
  std::size_t write_until_refused(const std::function<Partition(std::int64_t)>& make_partition) {
    std::int64_t index = 0;
    std::size_t success_count = 0;
    for (int round = 0; round < 3; ++round) {
      for (std::size_t refusal_count = 0; refusal_count < 8;) {
        const auto result = source.run([&](server::Shard& shard) {
          return test::write_partition(shard, schema, make_partition(index++));
        });
        ++(result ? success_count : refusal_count);
      }
      source.flush_all_replicas();
      source.get_simulation().run_for(2s);
    }
    return success_count;
  }

  BackupCluster source{make_options(1)};
  const TableSchema schema = source.create_table("events", 3, 16, make_table_options());
};

TEST_P(FullRestore, FitsOnTheHardwareOfASourceThatRefusesWrites) {
  const FullSource& parameters = GetParam();
  const std::size_t acknowledged_row_count = write_until_refused([&](std::int64_t index) {
    Bytes value = generate_rows(0, 1, 4000, index).begin()->second;
    return test::make_row_write(schema, index % parameters.key_count, index, std::move(value),
                                (1 + (index % parameters.window_count)) * 1'000'000);
  });
  if (parameters.has_tombstones) {
    write_until_refused([&](std::int64_t index) {
      Partition partition = make_partition_deletion(-1 - index, source.get_wall_time());
      partition.rows.push_back({.clustering_key = generate_rows(0, 1, 1000, index).begin()->second,
                                .deletion = std::exchange(partition.deletion, {})});
      return partition;
    });
  }
  source.expect_complete(source.start_backup());
  BackupCluster target(make_options(2));
  target.copy_store_from(source);
  const RowMap rows = target.restore_rows("events");
  EXPECT_GE(rows.size(), acknowledged_row_count);
}

INSTANTIATE_TEST_SUITE_P(
    Sources, FullRestore,
    testing::Values(FullSource{.name = "SmallPartitions", .node_count = 4},
                    FullSource{.name = "LargePartitions", .node_count = 4, .key_count = 5},
                    FullSource{.name = "MixedWindows", .window_count = 89},
                    FullSource{.name = "Tombstones", .has_tombstones = true},
                    FullSource{
                        .name = "TombstonesAndUnequalMetadata", .has_tombstones = true, .seed_offset = 22}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tabletdb::backup
