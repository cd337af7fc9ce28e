// Backups with one slow node, and with a slow etcd.
#include "tests/backup/backup_cluster.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

// Each upload takes a second, and those of the last node ten minutes.
class SlowUploader : public testing::Test {
 protected:
  static constexpr std::size_t slow_node_index = 3;

  SlowUploader() {
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
    bucket.get_extra_latency = [this](const HttpRequest& request) -> Duration {
      const auto object =
          parse_file_key(request.url.substr(std::min(request.url.find("files/"), request.url.size())));
      if (request.method != "PUT" || !object) {
        return 0s;
      }
      return cluster.find_file_path(slow_node_index, object->file).empty() ? upload_duration : 10min;
    };
  }

  BackupId start_backup() {
    const BackupId backup = cluster.run_until_transferring(cluster.start_backup(location)).id;
    // The overwrite rules out a second capture.
    cluster.write_rows(schema, generate_rows(0, 400, 20));
    return backup;
  }
  void expect_restored_rows() {
    cluster.expect_complete(require(cluster.call_operator(StartRestoreRequest{location, {}, "restored"})).id);
    EXPECT_EQ(cluster.read_table("restored", "events"), rows);
  }
  [[nodiscard]] std::size_t count_slow_pins() {
    return cluster.get_shard(slow_node_index).storage->get_durable_pins().list_pins().size();
  }

  const std::string location{SimulatedS3::location};
  Duration upload_duration = 1s;
  SimulatedS3 bucket;
  BackupCluster cluster{{.node_count = 4, .shard_count = 1, .s3_client = &bucket}};
  TableSchema schema = cluster.create_table("events", 3, 32, make_unsplit_options());
  RowMap rows = generate_rows(0, 400, 1000);
};

TEST_F(SlowUploader, DoesNotDelayTheBackup) {
  const JobStatus job = cluster.expect_complete(start_backup());
  EXPECT_LT(job.end_time - job.start_time, 1min);
  EXPECT_EQ(job.message, "");
  expect_restored_rows();
}

TEST_F(SlowUploader, FreesItsDroppedFilesWithoutUploadingThem) {
  upload_duration = 4s;
  const BackupId backup = start_backup();
  cluster.flush_all_replicas();
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    for (const auto& [slot, replica] : std::views::enumerate(tablet.replicas)) {
      if (cluster.get_node_index(replica.node) == slow_node_index) {
        cluster.compact_replica(tablet, slot);
      }
    }
  }
  ASSERT_GT(count_slow_pins(), 0);
  cluster.run_until([&] { return count_slow_pins() == 0; }, "the slow node has no pins", 2min);
  cluster.expect_complete(backup);
  expect_restored_rows();
}

TEST_F(SlowUploader, IsStillTheSpareForALostCapture) {
  upload_duration = 4s;
  const BackupId backup = start_backup();
  cluster.run_until([&] { return cluster.count_hits("backup.captures_exchanged") > 0; }, "the exchange");
  cluster.get_simulation().run_for(1s);
  cluster.release_pins(cluster.get_shard(1));
  bucket.get_extra_latency = nullptr;
  const JobStatus job = cluster.run_until_job(backup, &JobStatus::is_finished, 1h);
  ASSERT_EQ(job.state, JobState::complete) << job.message;
  expect_restored_rows();
}

TEST_F(SlowUploader, ANewLeaderContinuesAfterTheExchange) {
  cluster.hold_everywhere("backup.files_verified");
  const BackupId backup = start_backup();
  const std::size_t leader_index = cluster.run_until_held("backup.files_verified");
  ASSERT_GT(cluster.count_hits("backup.captures_exchanged"), 0);
  cluster.restart_node(leader_index);
  cluster.release_everywhere("backup.files_verified");
  cluster.expect_complete(backup);
  expect_restored_rows();
}

TEST_F(SlowUploader, IsNamedIfItHasTheOnlyCopy) {
  cluster.write_rows(cluster.create_table("accounts", 1, 8, make_unsplit_options()), rows);
  cluster.run_until_job(
      cluster.start_backup(location),
      [](const JobStatus& job) { return job.message.contains("node node3 uploads 0 bytes/s"); }, 1min);
}

TEST(SlowCaptures, NameTheirNode) {
  BackupCluster cluster;
  cluster.write_rows(cluster.create_table("events", 3, 4, make_unsplit_options()), generate_rows(0, 20, 10));
  cluster.get_shard(1).runtime.sync_points.hold("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(5s);
  EXPECT_THAT(cluster.get_job(backup).message, testing::ContainsRegex("node node1 has [1-4] captures left"));
}

// A node that hangs delays `preparing` only by the wait for spare captures.
TEST(SlowCaptures, AreReplacedByTheSpareOnes) {
  BackupCluster cluster({.node_count = 4, .shard_count = 1});
  const RowMap rows = generate_rows(0, 100, 10);
  cluster.write_rows(cluster.create_table("events", 3, 16, make_unsplit_options()), rows);
  cluster.get_shard(1).runtime.sync_points.hold("backup.capture_flushed");
  const TimePoint start_time = cluster.get_time();
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  EXPECT_LT(cluster.get_time() - start_time, 17s);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

class DelayedMetadataStore final : public topology::MetadataStore {
 public:
  DelayedMetadataStore(std::unique_ptr<MetadataStore> store, const Duration& delay)
      : store_(std::move(store)), delay_(delay) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override {
    co_await sleep_for(delay_, stop);
    co_return co_await store_->get_value(std::move(key), stop);
  }
  Task<Result<topology::Listing>> list_prefix(std::string prefix, std::stop_token stop) override {
    co_await sleep_for(delay_, stop);
    co_return co_await store_->list_prefix(std::move(prefix), stop);
  }
  Task<Result<topology::Revision>> commit(topology::Transaction transaction, std::stop_token stop) override {
    co_await sleep_for(delay_, stop);
    co_return co_await store_->commit(std::move(transaction), stop);
  }
  Task<Error> watch_prefix(std::string prefix, topology::Revision revision,
                           std::function<void(topology::Listing)> on_changes, std::stop_token stop) override {
    co_await sleep_for(delay_, stop);
    co_return co_await store_->watch_prefix(std::move(prefix), revision, std::move(on_changes), stop);
  }
  Task<Result<>> compact_history(topology::Revision revision, std::stop_token stop) override {
    return store_->compact_history(revision, std::move(stop));
  }

 private:
  std::unique_ptr<MetadataStore> store_;
  const Duration& delay_;
};

TEST(SlowEtcd, KeepsItsLeaderSoThatJobsEnd) {
  Duration delay{};
  BackupCluster cluster(
      {.wrap_metadata_store = [&](Runtime&, std::unique_ptr<topology::MetadataStore> store) {
        return std::make_unique<DelayedMetadataStore>(std::move(store), delay);
      }});
  const RowMap rows = generate_rows(0, 300, 10);
  cluster.write_rows(cluster.create_table("events", 3, 4, make_unsplit_options()), rows);
  for (const Duration request_delay : {700ms, 1500ms}) {
    delay = request_delay;
    const JobStatus job = cluster.expect_complete(cluster.start_backup());
    EXPECT_LT(job.end_time - job.start_time, 60 * delay);
  }
  delay = 700ms;
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

}  // namespace
}  // namespace tabletdb::backup
