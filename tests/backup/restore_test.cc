#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// A complete backup of two tables with RF 3.
class Restore : public testing::Test {
 protected:
  Restore() {
    cluster.write_rows(events, rows);
    cluster.write_rows(cluster.create_table("accounts", 3, 2, make_unsplit_options()), account_rows);
    backup = cluster.start_backup();
    cluster.expect_complete(backup);
  }

  static std::string get_start_error(BackupCluster& target, std::string target_keyspace) {
    return get_error_message(
        target.call_operator(StartRestoreRequest{test_location, {}, std::move(target_keyspace)}));
  }

  [[nodiscard]] std::vector<topology::TablePointer> list_restored_tables() {
    require(cluster.run([](server::Shard& shard) { return shard.catalog->refresh({}); }));
    std::vector<topology::TablePointer> tables(
        std::from_range,
        cluster.list_serving_shards().front()->view.get_snapshot()->get_tables() | std::views::values);
    std::erase_if(tables,
                  [](const topology::TablePointer& table) { return table->schema.keyspace != "restored"; });
    return tables;
  }

  void expect_restored(BackupId restore) {
    cluster.expect_complete(restore);
    EXPECT_EQ(cluster.read_table("restored", "events"), rows);
    EXPECT_EQ(cluster.read_table("restored", "accounts"), account_rows);
    EXPECT_EQ(list_restored_tables().size(), 2);
  }

  void expect_failure(const std::string& cause) {
    const std::size_t file_count = count_data_files();
    const JobStatus job = cluster.run_until_finished(cluster.start_restore());
    EXPECT_EQ(job.state, JobState::failed);
    EXPECT_THAT(job.message, HasSubstr(cause));
    for (const topology::TablePointer& table : list_restored_tables()) {
      EXPECT_EQ(table->state, topology::TableState::dropped);
    }
    cluster.get_simulation().run_for(2s);
    EXPECT_EQ(count_data_files(), file_count);
  }

  [[nodiscard]] std::size_t count_data_files() {
    std::size_t file_count = 0;
    for (std::size_t node_index = 0; node_index < cluster.get_node_count(); ++node_index) {
      file_count += std::ranges::count_if(cluster.get_disk(node_index).list_files("/data"),
                                          [](const std::string& path) { return path.ends_with(".sst"); });
    }
    return file_count;
  }

  [[nodiscard]] std::string get_last_object_path() {
    return BackupCluster::get_object_path(
        cluster.read_newest_manifest().tables.back().captures.back().files.decode_files().at(0).id);
  }

  // Without `contents`, removes the object.
  void replace_object(const std::string& path, std::optional<Bytes> contents) {
    FileSystem& file_system = cluster.get_process(0).mount_disk(cluster.get_store_disk());
    require(cluster.run([&](server::Shard&) {
      return contents ? write_file_atomically(file_system, path, *contents) : file_system.remove_file(path);
    }));
  }

  BackupCluster cluster;
  TableSchema events = cluster.create_table("events", 3, 32, make_unsplit_options());
  RowMap rows = generate_rows(0, 1000, 4096);
  RowMap account_rows = generate_rows(0, 20, 100);
  BackupId backup;
};

TEST_F(Restore, OntoALargerClusterKeepsNamesSchemaAndRanges) {
  BackupCluster target({.seed = 2, .node_count = 5, .shard_count = 3});
  target.copy_store_from(cluster);
  const JobStatus job = target.expect_complete(target.start_restore(""));
  // The two captures have the same rows, so each replica downloads one.
  EXPECT_THAT(job.total_bytes, AllOf(testing::Gt(3 * 1000 * 4096), testing::Lt(3 * 1100 * 4096)));
  EXPECT_EQ(target.read_table("test_rf3", "events"), rows);

  TableSchema schema = target.get_shard(0).view.get_snapshot()->find_table("test_rf3", "events")->schema;
  EXPECT_EQ(target.list_replicas(schema.id).size(), 3 * 32);
  EXPECT_NE(std::exchange(schema.id, events.id), events.id);
  EXPECT_EQ(schema, events);
}

TEST_F(Restore, OntoASingleNodeNeedsAKeyspaceWithALowerReplicationFactor) {
  BackupCluster target({.seed = 2, .node_count = 1, .shard_count = 1});
  target.copy_store_from(cluster);
  EXPECT_THAT(get_start_error(target, ""), HasSubstr("replication factor 3, but the cluster has 1 nodes"));
  target.create_table("other", 1, 1);
  target.expect_complete(target.start_restore("test_rf1"));
  EXPECT_EQ(target.read_table("test_rf1", "events"), rows);
}

TEST_F(Restore, SelectsTheNamedOrTheNewestBackup) {
  cluster.write_rows(events, generate_rows(5000, 1, 8));
  cluster.expect_complete(cluster.start_backup());
  expect_restored(require(cluster.call_operator(StartRestoreRequest{test_location, backup, "restored"})).id);
  cluster.expect_complete(cluster.start_restore("newest"));
  EXPECT_EQ(cluster.read_table("newest", "events").size(), rows.size() + 1);
}

TEST_F(Restore, FencesAnEarlierTableWhoseDropTimedOut) {
  const std::size_t stale_node = cluster.add_node();
  cluster.set_metadata_reachable(stale_node, false);
  require(
      cluster.run([&](server::Shard& shard) { return shard.catalog->drop_keyspace(events.keyspace, {}); }));
  const auto get_state = [&] {
    return cluster.get_shard(stale_node).view.get_snapshot()->find_table(events.id)->state;
  };
  ASSERT_EQ(get_state(), topology::TableState::serving);
  const BackupId restore = cluster.run_until_transferring(cluster.start_restore("")).id;
  ASSERT_TRUE(cluster.get_simulation().run_until([&] {
    return !cluster.get_shard(0).view.get_snapshot()->has_unfenced_drop(events.keyspace, events.name);
  }));
  EXPECT_EQ(get_state(), topology::TableState::dropped);
  cluster.set_metadata_reachable(stale_node, true);
  cluster.expect_complete(restore);
  EXPECT_EQ(cluster.read_table(events.keyspace, events.name), rows);
}

TEST_F(Restore, RefusesBadRequests) {
  EXPECT_THAT(get_start_error(cluster, ""), HasSubstr("the table test_rf3.accounts already exists"));
  EXPECT_THAT(get_start_error(cluster, "a/b"), HasSubstr("the target keyspace 'a/b'"));
  EXPECT_THAT(get_start_error(cluster, "system"), HasSubstr("the target keyspace 'system'"));
  EXPECT_THAT(get_error_message(cluster.call_operator(StartRestoreRequest{test_location, BackupId{1, 2}})),
              HasSubstr("there is no complete backup 00000000000000010000000000000002 in /backups"));
  const BackupId restore = cluster.start_restore();
  EXPECT_THAT(get_start_error(cluster, "restored"),
              HasSubstr("is already creating the table restored.accounts"));
  expect_restored(restore);

  cluster.expect_complete(cluster.start_backup());
  EXPECT_THAT(get_start_error(cluster, "merged"), HasSubstr("has 2: restored, test_rf3"));
  const std::string manifest_path = cluster.get_store_disk().list_files(test_location + "/manifests").back();
  cluster.get_store_disk().flip_bit(manifest_path, 100);
  EXPECT_THAT(get_start_error(cluster, ""), AllOf(HasSubstr(manifest_path), HasSubstr("checksum")));
}

TEST_F(Restore, RefusesWithTheNumbersIfTheDataCannotFit) {
  BackupCluster target({.seed = 2, .shard_count = 1, .disk_capacity_bytes = 32 * mebibyte});
  target.copy_store_from(cluster);
  target.write_rows(target.create_table("filler", 3, 64, make_unsplit_options()),
                    generate_rows(0, 6300, 4096));
  EXPECT_THAT(
      get_start_error(target, "restored"),
      testing::ContainsRegex(
          "needs (13[5-9]|14[0-4])[0-9]{5} bytes for all replicas .* 3 nodes have [0-9]+ bytes available"));
}

TEST_F(Restore, ServesOnlyWhenEveryReplicaIsComplete) {
  server::Shard& slow_shard = cluster.get_shard(2, 1);
  slow_shard.runtime.sync_points.hold("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.get_simulation().run_for(30s);
  const JobStatus job = cluster.get_job(restore);
  EXPECT_EQ(job.state, JobState::transferring);
  EXPECT_GT(job.transferred_bytes, job.total_bytes / 2);
  EXPECT_LT(job.transferred_bytes, job.total_bytes);
  for (const topology::TablePointer& table : list_restored_tables()) {
    EXPECT_EQ(table->state, topology::TableState::restoring);
  }
  cluster.release_everywhere("backup.import_started");
  expect_restored(restore);
}

TEST_F(Restore, ReportsTheSpaceThatAnImportLacks) {
  server::Shard& shard = cluster.get_shard(2, 1);
  const auto count_blocked_replicas = [&] {
    return std::ranges::count_if(shard.storage->list_replicas(),
                                 [](const auto& replica) { return replica->get_refused_bytes() > 0; });
  };
  shard.runtime.sync_points.hold("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.get_simulation().run_for(5s);
  {
    storage::DiskBudget& budget = shard.storage->get_budget();
    storage::SpaceReservation filler(budget, storage::SpacePriority::recovery);
    require(filler.grow(budget.get_limit_bytes(storage::SpacePriority::recovery) - budget.get_used_bytes()));
    cluster.release_everywhere("backup.import_started");
    cluster.get_simulation().run_for(100ms);
    EXPECT_GT(count_blocked_replicas(), 0);
  }
  expect_restored(restore);
  EXPECT_EQ(count_blocked_replicas(), 0);
}

TEST_F(Restore, ResumesAfterAPowerLossWithoutImportingAReplicaTwice) {
  cluster.get_shard(2, 1).runtime.sync_points.hold("backup.import_started");
  const std::size_t file_count = count_data_files();
  const BackupId restore = cluster.start_restore();
  cluster.get_simulation().run_for(5s);
  EXPECT_GT(count_data_files(), file_count);
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.restart_node(node_index);
  }
  expect_restored(restore);
  EXPECT_EQ(cluster.get_shard(0).runtime.sync_points.get_hit_count("backup.import_started"), 0);
}

TEST_F(Restore, AnotherLeaderAdoptsATableThatIsNotInTheRecordYet) {
  cluster.hold_everywhere("backup.table_created");
  const BackupId restore = cluster.start_restore();
  cluster.restart_node(cluster.run_until_held("backup.table_created"));
  cluster.release_everywhere("backup.table_created");
  expect_restored(restore);
}

TEST_F(Restore, AnotherLeaderCarriesOutTheDecision) {
  cluster.hold_everywhere("backup.restore_decided");
  const BackupId restore = cluster.start_restore();
  const std::size_t leader = cluster.run_until_held("backup.restore_decided");
  cluster.set_store_down(true);
  cluster.restart_node(leader);
  cluster.release_everywhere("backup.restore_decided");
  expect_restored(restore);
}

TEST_F(Restore, WaitsOutAStoreOutage) {
  cluster.hold_everywhere("backup.import_started");
  const BackupId restore = cluster.start_restore();
  cluster.run_until_held("backup.import_started");
  cluster.set_store_down(true);
  cluster.release_everywhere("backup.import_started");
  cluster.get_simulation().run_for(60s);
  EXPECT_THAT(cluster.get_job(restore).message, HasSubstr("injected outage"));
  cluster.set_store_down(false);
  expect_restored(restore);
}

TEST_F(Restore, NamesAMissingObjectDropsItsTablesAndCanBeRepeated) {
  const std::string path = get_last_object_path();
  const Bytes contents = require(cluster.get_store_disk().get_file_contents(path));
  replace_object(path, std::nullopt);
  expect_failure(path + " is missing");
  replace_object(path, contents);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(Restore, NamesACorruptObject) {
  const std::string path = get_last_object_path();
  cluster.get_store_disk().flip_bit(path, 1000);
  expect_failure(path + " is corrupt");
  replace_object(path, "truncated");
  expect_failure(path + " is corrupt: it ends at byte 9");
}

TEST(RestoredTable, HasTheLifetimeBoundOfItsSource) {
  BackupCluster cluster;
  const TableSchema schema = cluster.create_table("events", 3, 2, {.default_ttl = 1h});
  cluster.expect_complete(cluster.start_backup());
  EXPECT_THAT(cluster.restore_rows("events"), testing::IsEmpty());
  const auto topology = cluster.get_shard(0).view.get_snapshot();
  EXPECT_NE(topology->find_table(schema.id)->lifetime_bound, unbounded_lifetime);
  EXPECT_EQ(topology->find_table("restored", "events")->lifetime_bound,
            topology->find_table(schema.id)->lifetime_bound);
}

}  // namespace
}  // namespace tabletdb::backup
