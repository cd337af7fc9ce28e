// A later backup to S3 transfers what has changed, and still finds damaged objects.
#include "backup/store/s3_store.h"
#include "tests/backup/backup_cluster.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

class IncrementalBackup : public testing::Test {
 protected:
  void take_first_backup(std::uint32_t tablet_count, std::int64_t row_count, std::size_t value_bytes) {
    schema = cluster.create_table("events", 3, tablet_count, make_unsplit_options());
    rows = generate_rows(0, row_count, value_bytes);
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
    cluster.get_simulation().run_for(5s);
    first_bytes = cluster.expect_complete(cluster.start_backup(location)).total_bytes;
    bucket.uploaded_bytes = bucket.downloaded_bytes = 0;
  }
  void take_backup_of_one_large_file() {
    schema = cluster.create_table("events", 1, 1, make_unsplit_options());
    for (std::int64_t position = 0; position < 100; ++position) {
      rows.insert_range(generate_rows(0, 1, 100'000, position));
    }
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
    cluster.compact_replica(cluster.list_tablets(schema.id).at(0), 0);
    cluster.expect_complete(cluster.start_backup(location));
  }
  auto list_file_objects() {
    return bucket.objects |
           std::views::filter([](const auto& entry) { return entry.first.starts_with("files/"); });
  }
  void expect_restorable_backup() {
    cluster.expect_complete(cluster.start_backup(location));
    cluster.expect_complete(require(cluster.call_operator(StartVerificationRequest{location})).id);
    cluster.expect_complete(require(cluster.call_operator(StartRestoreRequest{location, {}, "restored"})).id);
    EXPECT_TRUE(cluster.read_table("restored", "events") == rows);
  }

  const std::string location{SimulatedS3::location};
  SimulatedS3 bucket;
  BackupCluster cluster{{.node_count = 4,
                         .shard_count = 1,
                         .disk_capacity_bytes = 4 * gibibyte,
                         .shard_memory_bytes = 512 * mebibyte,
                         .s3_client = &bucket}};
  TableSchema schema;
  RowMap rows;
  std::uint64_t first_bytes = 0;
};

TEST_F(IncrementalBackup, TransfersUnderTwoPercentAfterOnePercentOfChangeAndMoves) {
  take_first_backup(8, 1000, 10'000);
  const std::size_t new_node_index = cluster.add_node();
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id) | std::views::take(3)) {
    cluster.begin_move(schema.id, tablet.range, 0, new_node_index);
  }
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.write_rows(schema, generate_rows(1000, 10, 10'000));
  cluster.expect_complete(cluster.start_backup(location));
  EXPECT_GT(bucket.uploaded_bytes, first_bytes / 100);
  EXPECT_LT(bucket.uploaded_bytes + bucket.downloaded_bytes, first_bytes / 50);
}

TEST_F(IncrementalBackup, FindsObjectsThatWereReplaced) {
  take_first_backup(4, 100, 1000);
  bool keeps_metadata = false;
  for (auto& [key, object] : list_file_objects()) {
    object.contents.at(100) ^= 1;
    keeps_metadata = !keeps_metadata;
    bucket.put_object(key, object.contents, keeps_metadata ? object.origin : "");
  }
  expect_restorable_backup();
}

TEST_F(IncrementalBackup, ReadsEverythingOnceItsScrubFindsSilentDamage) {
  take_first_backup(1024, 4000, 100);
  for (auto& [key, object] : list_file_objects()) {
    object.contents.at(100) ^= 1;
  }
  expect_restorable_backup();
}

TEST_F(IncrementalBackup, FindsSilentDamageInOneSmallObject) {
  take_first_backup(4, 100, 1000);
  list_file_objects().front().second.contents.at(100) ^= 1;
  expect_restorable_backup();
}

TEST_F(IncrementalBackup, FindsSilentDamageInTheLastPartOfALargeObject) {
  take_backup_of_one_large_file();
  cluster.expect_complete(cluster.start_backup(location));
  EXPECT_LT(bucket.downloaded_bytes, 100'000);
  EXPECT_EQ(bucket.get_open_upload_count(), 0);
  list_file_objects().front().second.contents.at(9 * mebibyte) ^= 1;
  expect_restorable_backup();
}

// As by the migration of a bucket, with the default part size of the AWS tools.
TEST_F(IncrementalBackup, FindsALargeObjectThatWasUploadedAgainWithItsMetadata) {
  take_backup_of_one_large_file();
  auto& [key, object] = list_file_objects().front();
  object.contents.at(100) ^= 1;
  S3Store store(
      bucket,
      {.bucket = "bucket", .endpoint = std::string(SimulatedS3::endpoint), .part_bytes = 8 * mebibyte});
  require(cluster.run([&](server::Shard&) { return store.put_whole_object(key, object.contents, {}); }));
  expect_restorable_backup();
}

TEST_F(IncrementalBackup, ReadsTheObjectsIfTheStoreRefusesCopies) {
  take_first_backup(64, 1000, 100);
  std::size_t copy_count = 0;
  bucket.select_fault = [&](const HttpRequest& request) -> std::optional<SimulatedS3::Fault> {
    if (!request.headers.contains("x-amz-copy-source")) {
      return std::nullopt;
    }
    ++copy_count;
    return SimulatedS3::Fault{make_error_response(501, "NotImplemented")};
  };
  list_file_objects().front().second.contents.at(100) ^= 1;
  expect_restorable_backup();
  bucket.select_fault = nullptr;
  EXPECT_LT(copy_count, 64);
}

// The second answer is that of MinIO for a damaged object, to copies and to reads.
TEST_F(IncrementalBackup, EndsIfTheStoreKeepsFailingRequestsForOneObject) {
  take_first_backup(4, 100, 1000);
  const std::string key = list_file_objects().front().first;
  for (const std::string code : {"SlowDown", "SlowDownRead"}) {
    bucket.objects.at(key).contents.at(100) ^= 1;
    bool is_replaced = false;
    bucket.select_fault = [&](const HttpRequest& request) -> std::optional<SimulatedS3::Fault> {
      const auto source = request.headers.find("x-amz-copy-source");
      const bool is_copy = source != request.headers.end() && source->second.ends_with(key);
      const bool is_read = request.method == "GET" && request.url.ends_with(key);
      is_replaced |= request.method == "PUT" && request.url.ends_with(key);
      if (is_replaced || !(is_copy || (is_read && code == "SlowDownRead"))) {
        return std::nullopt;
      }
      HttpResponse response = make_error_response(503, code);
      response.headers["retry-after"] = "60";
      return SimulatedS3::Fault{response};
    };
    cluster.expect_complete(cluster.start_backup(location));
    bucket.select_fault = nullptr;
    EXPECT_TRUE(is_replaced) << code;
  }
  expect_restorable_backup();
}

TEST_F(IncrementalBackup, UploadsADamagedObjectAgainFromALiveReplica) {
  take_first_backup(4, 100, 1000);
  const BackupId first_backup = require(cluster.call_operator(ListBackupsRequest{location})).backups.at(0).id;
  auto& [key, object] = list_file_objects().front();
  object.contents.at(100) ^= 1;
  bucket.put_object(key, object.contents);
  cluster.hold_everywhere("backup.before_pending_manifest");
  const BackupId backup = cluster.start_backup(location);
  cluster.run_until_held("backup.before_pending_manifest");
  cluster.write_rows(schema, generate_rows(0, 100, 20));  // This rules out a second capture.
  cluster.release_everywhere("backup.before_pending_manifest");
  cluster.expect_complete(backup);
  cluster.expect_complete(
      require(cluster.call_operator(StartVerificationRequest{location, first_backup})).id);
  cluster.expect_complete(require(cluster.call_operator(StartRestoreRequest{location, {}, "restored"})).id);
  EXPECT_TRUE(cluster.read_table("restored", "events") == rows);
}

TEST_F(IncrementalBackup, ListsEveryBackupWithADamagedObjectUntilItIsRepaired) {
  take_first_backup(4, 100, 1000);
  cluster.expect_complete(cluster.start_backup(location));
  const auto count_complete_backups = [&] {
    cluster.get_simulation().run_for(1s);
    return std::ranges::count(require(cluster.call_operator(ListBackupsRequest{location})).backups,
                              StoredBackupState::complete, &StoredBackup::state);
  };
  for (const bool is_missing : {false, true}) {
    if (is_missing) {
      bucket.objects.erase(list_file_objects().begin().base());
    } else {
      list_file_objects().front().second.contents.at(100) ^= 1;
    }
    const BackupId verification = require(cluster.call_operator(StartVerificationRequest{location})).id;
    EXPECT_EQ(cluster.run_until_finished(verification).state, JobState::failed);
    EXPECT_EQ(count_complete_backups(), 0);
    cluster.expect_complete(cluster.start_backup(location));
    EXPECT_EQ(count_complete_backups(), is_missing ? 4 : 3);
  }
}

TEST_F(IncrementalBackup, IsListedWithoutReadingAManifestOrAFile) {
  take_first_backup(4, 100, 1000);
  cluster.expect_complete(cluster.start_backup(location));
  cluster.get_simulation().run_for(1s);
  bucket.select_fault = [](const HttpRequest& request) {
    EXPECT_THAT(request.url, testing::Not(testing::ContainsRegex("files|\\.manifest")));
    return std::nullopt;
  };
  EXPECT_EQ(require(cluster.call_operator(ListBackupsRequest{location})).backups.size(), 2);
}

}  // namespace
}  // namespace tabletdb::backup
