// Restores that download files instead of merging their rows.
#include "repair/range_repair.h"
#include "storage/files/file_stream.h"
#include "tests/backup/backup_cluster.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

class Adoption : public testing::Test {
 protected:
  void repair_table(TableId table) {
    require(cluster.run([&](server::Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, table, {}, {});
    }));
  }
  TableSchema get_restored_schema(const std::string& keyspace = "restored") {
    return cluster.get_shard(0).view.get_snapshot()->find_table(keyspace, "events")->schema;
  }
  // Each row is on another majority.
  void write_differing_rows() {
    for (const std::size_t slot : {0, 1, 2}) {
      for (const auto& [key, value] :
           generate_rows(1000 + (100 * static_cast<std::int64_t>(slot)), 20, 1000)) {
        cluster.write_to_slots(schema.id, test::make_row_write(schema, key.first, key.second, value, 1),
                               {slot, (slot + 1) % 3});
        rows.emplace(key, value);
      }
    }
  }

  BackupCluster cluster;
  TableSchema schema = cluster.create_table("events", 3, 4, make_unsplit_options());
  RowMap rows = generate_rows(0, 400, 1000);
};

TEST_F(Adoption, KeepsTheBytesOfTheFilesUnderNewIds) {
  cluster.write_rows(schema, rows);
  cluster.expect_complete(cluster.start_backup());
  std::map<FileId, std::uint64_t> checksums;
  for (const storage::FileInfo& file : cluster.list_newest_files()) {
    checksums[file.id] = file.checksum;
  }
  // The second copy is of a backup of the first.
  for (const std::string keyspace : {"first", "second"}) {
    cluster.expect_complete(cluster.start_restore(keyspace));
    for (const auto& replica : cluster.list_replicas(get_restored_schema(keyspace).id)) {
      ASSERT_GT(replica->get_file_count(), 0);
      for (const storage::FileInfo& file : replica->list_files()) {
        EXPECT_FALSE(checksums.contains(file.id));
        EXPECT_EQ(checksums.at(file.get_original_id()), file.checksum);
      }
    }
    cluster.restart_node(1);
    EXPECT_EQ(cluster.read_table(keyspace, "events"), rows);
    cluster.expect_complete(require(cluster.call_operator(StartBackupRequest{test_location, keyspace})).id);
  }
}

TEST_F(Adoption, PutsEveryRowOnEveryMajorityAndARepairOnAllReplicas) {
  cluster.write_rows(schema, rows);
  write_differing_rows();
  cluster.expect_complete(cluster.start_backup());
  cluster.expect_complete(cluster.start_restore());
  const TableSchema restored = get_restored_schema();
  const auto count_complete_replicas = [&] {
    std::map<PartitionKey, std::size_t> replica_counts;
    for (server::Shard* shard : cluster.list_serving_shards()) {
      for (const auto& replica : shard->storage->list_replicas()) {
        if (replica->get_descriptor().table != restored.id) {
          continue;
        }
        const ReadCommand command = storage::create_scan_command(replica->get_descriptor().range);
        const auto read_rows = [&](server::Shard&) { return replica->read(command); };
        for (const Partition& partition : require(cluster.run_on_shard(*shard, read_rows)).partitions) {
          ++replica_counts[partition.key];
        }
      }
    }
    EXPECT_EQ(replica_counts.size(), rows.size());
    return std::ranges::min(replica_counts | std::views::values);
  };
  EXPECT_GE(count_complete_replicas(), 2);
  repair_table(restored.id);
  EXPECT_EQ(count_complete_replicas(), 3);
  EXPECT_EQ(cluster.read_table("restored", "events"), rows);
}

TEST_F(Adoption, DownloadsRepairedDataOnceForEachReplica) {
  rows = generate_rows(0, 4000, 1000);
  cluster.write_rows(schema, rows);
  cluster.flush_all_replicas();
  repair_table(schema.id);
  write_differing_rows();
  const std::uint64_t backup_bytes = cluster.expect_complete(cluster.start_backup()).total_bytes;
  EXPECT_LT(cluster.expect_complete(cluster.start_restore()).total_bytes, backup_bytes / 2 * 3 * 102 / 100);
  EXPECT_EQ(cluster.read_table("restored", "events"), rows);
}

TEST_F(Adoption, MergesDifferingCapturesAfterTheRestore) {
  cluster.write_rows(schema, rows);
  write_differing_rows();
  cluster.expect_complete(cluster.start_backup());
  const auto set_compaction_paused = [&](bool is_paused) {
    cluster.update_cluster(
        [&](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = is_paused; });
  };
  set_compaction_paused(true);
  const std::uint64_t downloaded_bytes = cluster.expect_complete(cluster.start_restore()).total_bytes;
  const auto count_restored_bytes = [&] {
    std::uint64_t byte_count = 0;
    for (const auto& replica : cluster.list_replicas(get_restored_schema().id)) {
      byte_count += compute_total_bytes(replica->list_files());
    }
    return byte_count;
  };
  EXPECT_EQ(count_restored_bytes(), downloaded_bytes);
  set_compaction_paused(false);
  cluster.get_simulation().run_for(10s);
  EXPECT_LT(count_restored_bytes(), downloaded_bytes * 4 / 5);
  EXPECT_EQ(cluster.read_table("restored", "events"), rows);
}

// No compaction cuts a partition into several files.
RowMap generate_large_partition() {
  RowMap rows;
  for (std::int64_t position = 0; position < 120; ++position) {
    rows.insert_range(generate_rows(0, 1, 100'000, position));
  }
  return rows;
}

// One file of 12 MB, on one shard.
class InterruptedAdoption : public testing::Test {
 protected:
  InterruptedAdoption() {
    const TableSchema schema = cluster.create_table("events", 1, 1, make_unsplit_options());
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
    cluster.compact_replica(cluster.list_tablets(schema.id).at(0), 0);
    file_bytes = cluster.expect_complete(cluster.start_backup(location)).total_bytes;
    bucket.downloaded_bytes = 0;
    bucket.select_fault = [this](const HttpRequest& request) {
      const bool is_late_range =
          request.url.ends_with(".sst") && std::stoull(request.headers.at("Range").substr(6)) >= 8 * mebibyte;
      return is_late_range ? std::optional(SimulatedS3::Fault{make_error_response(503, "SlowDown")})
                           : std::nullopt;
    };
    restore = require(cluster.call_operator(StartRestoreRequest{location, {}, "restored"})).id;
    cluster.get_simulation().run_for(1min);
    EXPECT_FALSE(cluster.get_job(restore).is_finished());
  }

  void expect_restored() {
    bucket.select_fault = nullptr;
    cluster.expect_complete(restore);
    EXPECT_TRUE(cluster.read_table("restored", "events") == rows);
  }

  const std::string location{SimulatedS3::location};
  SimulatedS3 bucket;
  BackupCluster cluster{{.node_count = 1,
                         .shard_count = 1,
                         .disk_capacity_bytes = 4 * gibibyte,
                         .shard_memory_bytes = 512 * mebibyte,
                         .s3_client = &bucket}};
  RowMap rows = generate_large_partition();
  std::uint64_t file_bytes = 0;
  BackupId restore;
};

TEST_F(InterruptedAdoption, RepeatsNoRangeAfterAnOutage) {
  cluster.get_simulation().run_for(15min);
  expect_restored();
  EXPECT_LT(bucket.downloaded_bytes, file_bytes * 101 / 100);
}

TEST_F(InterruptedAdoption, ResumesAFileAfterAPowerLoss) {
  ASSERT_GE(bucket.downloaded_bytes, 8 * mebibyte);
  cluster.restart_node(0);
  cluster.get_simulation().run_for(
      1min);  // Until it has closed, the crashed process still reaches the bucket.
  expect_restored();
  EXPECT_LT(bucket.downloaded_bytes, file_bytes + (3 * mebibyte));
}

TEST_F(InterruptedAdoption, DoesNotBlameTheStoreForADamagedPartialFile) {
  cluster.crash_node(0);
  for (const std::string& path : cluster.get_disk(0).list_files("/data")) {
    if (path.ends_with(".partial")) {
      cluster.get_disk(0).flip_bit(path, 1000);
    }
  }
  cluster.restart_node(0);
  expect_restored();
  EXPECT_GT(bucket.downloaded_bytes, file_bytes + (8 * mebibyte));
}

}  // namespace
}  // namespace tabletdb::backup
