#include "backup/upload/upload_queue.h"

#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

// An empty S3 bucket. A HEAD request takes 10 ms and a PUT request 1 s.
class SlowBucket final : public HttpClient {
 public:
  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
    const bool is_put = request.method == "PUT";
    if (is_put) {
      sent_urls.push_back(request.url);
    }
    const Duration latency = is_put ? 1s : 10ms;
    co_await sleep_for(latency, stop);
    CO_RETURN_IF_ERROR(check_stop(stop));
    if (is_put) {
      stored_urls.push_back(request.url);
    }
    if (request.url.contains("list-type=")) {
      co_return HttpResponse{.status = 200, .body = "<ListBucketResult/>"};
    }
    co_return HttpResponse{.status = is_put ? 200 : 404};
  }

  std::vector<std::string> sent_urls;
  std::vector<std::string> stored_urls;
};

// A stalled backup pins 16 files of about 10 KB, and `queue` uploads them to a SlowBucket.
class ThrottledUploadQueue : public testing::Test {
 protected:
  ThrottledUploadQueue() {
    cluster.write_rows(cluster.create_table("events", 1, 16, make_unsplit_options()),
                       generate_rows(0, 320, 500));
    cluster.flush_all_replicas();
    cluster.set_upload_rate(stalled_rate);
    cluster.run_until_transferring(cluster.start_backup());
    for (const storage::DurablePin& pin : cluster.list_pins()) {
      files[pin.file.id] = {.info = pin.file, .backups = {pin.owner}};
    }
  }
  ~ThrottledUploadQueue() override {
    cluster.run_on_shard(shard, [&](server::Shard&) { return queue.close(); });
  }

  void run_queue(std::uint64_t bytes_per_second, Duration duration) {
    resources.bytes_per_second = bytes_per_second;
    resources.limiter.set_rate(bytes_per_second);
    queue.set_files(files);
    cluster.get_simulation().run_for(duration);
  }

  BackupCluster cluster{{.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 4 * gibibyte}};
  server::Shard& shard = cluster.get_shard(0);
  SlowBucket bucket;
  BackupContext context{
      .runtime = shard.runtime,
      .storage = *shard.storage,
      .replicas = *shard.replicas,
      .coordinator = *shard.coordinator,
      .catalog = *shard.catalog,
      .rpc = *shard.rpc,
      .stores = {{.http_client = &bucket,
                  .s3_credentials = AwsCredentials{.access_key_id = "id", .secret_access_key = "secret"}},
                 {}},
      .jobs = {shard.runtime, *shard.metadata_store}};
  UploadResources resources{.limiter = RateLimiter(shard.runtime.executor)};
  UploadQueue queue{context, resources, "s3://bucket"};
  std::map<FileId, PendingFile> files;
};

TEST_F(ThrottledUploadQueue, SmallFilesUploadConcurrentlyAndAreReleasedAsTheyEnd) {
  run_queue(mebibyte, 1500ms);
  EXPECT_EQ(bucket.stored_urls.size(), 3);
  EXPECT_EQ(cluster.list_pins().size(), files.size() - 3);
  cluster.get_simulation().run_for(5s);
  EXPECT_EQ(bucket.stored_urls.size(), files.size());
}

TEST_F(ThrottledUploadQueue, FileLargerThanTheWindowUploadsAlone) {
  run_queue(10 * kibibyte, 1200ms);
  EXPECT_EQ(
      std::ranges::count_if(std::views::keys(files), [&](FileId id) { return queue.get_sent_bytes(id) > 0; }),
      1);
}

// P6. The queue is not told of the cleanup, as in the pause between two rankings.
TEST_F(ThrottledUploadQueue, NoUploadSendsDataBetweenACleanupAndTheNextRanking) {
  run_queue(0, 100ms);
  cluster.add_node();
  cluster.hold_everywhere("backup.handover.before_offer");
  const TableId table = cluster.list_pins().front().table;
  cluster.begin_move(table, cluster.list_tablets(table).front().range, 0, 1);
  cluster.run_until_held("backup.handover.before_offer");
  const std::size_t stored_count = bucket.stored_urls.size();
  ASSERT_LE(stored_count, 9);
  cluster.get_simulation().run_for(10s);
  EXPECT_LE(bucket.stored_urls.size(), stored_count + 3);
  run_queue(0, 10s);
  EXPECT_GE(bucket.stored_urls.size(), files.size());
  cluster.release_everywhere("backup.handover.before_offer");
}

// The parameter is the upload limit.
class SlowStoreUploadQueue : public ThrottledUploadQueue,
                             public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Limits, SlowStoreUploadQueue, testing::Values(mebibyte, 0));

// P6.
TEST_P(SlowStoreUploadQueue, AtMostThreeUploadsEndAheadOfACleanedUpFile) {
  run_queue(GetParam(), 100ms);
  auto file = files.begin();
  for (const UploadRank rank : {UploadRank::moving, UploadRank::compacted}) {
    for (int index = 0; index < 4; ++index, ++file) {
      file->second.rank = rank;
    }
    run_queue(GetParam(), 100ms);
  }
  file->second.rank = UploadRank::cleaned_up;
  run_queue(GetParam(), 1200ms);
  ASSERT_EQ(bucket.stored_urls.size(), 4);
  EXPECT_THAT(bucket.stored_urls.back(), testing::EndsWith(get_file_key(file->first)));
}

// P6.
TEST_P(SlowStoreUploadQueue, NoOtherUploadIsSentWhileACleanedUpFileWaits) {
  run_queue(GetParam(), 500ms);
  const std::size_t sent_count = std::exchange(bucket.sent_urls, {}).size();
  ASSERT_GT(sent_count, 0);
  std::vector<testing::Matcher<std::string>> expected_urls;
  for (auto& [id, file] : files) {
    if (queue.get_sent_bytes(id) == 0 && expected_urls.size() < 6U) {
      file.rank = UploadRank::cleaned_up;
      expected_urls.push_back(testing::EndsWith(get_file_key(id)));
    }
  }
  queue.set_files(files);
  // The cleaned-up files need two rounds of 1 s, and the second leaves slots free.
  cluster.get_simulation().run_for(2s);
  ASSERT_LT(bucket.stored_urls.size(), sent_count + expected_urls.size());
  EXPECT_THAT(bucket.sent_urls, testing::UnorderedElementsAreArray(expected_urls));
}

}  // namespace
}  // namespace tabletdb::backup
