// Transfers and jobs on an S3 bucket that throttles, fails, resets connections and leaves requests
// unanswered.
#include "backup/store/object_download.h"
#include "backup/store/s3_store.h"
#include "tests/backup/backup_cluster.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

using testing::HasSubstr;

const SimulatedS3::Fault slow_down_fault{make_error_response(503, "SlowDown")};

class S3Transfer : public testing::Test {
 protected:
  template <typename T>
  T run(Task<T> task) {
    return simulation.run(simulation.get_executor(), [&] { return std::move(task); });
  }
  [[nodiscard]] TimePoint get_time() { return simulation.get_executor().get_time(); }
  // Every request fails for `duration`, from the one with the index `request_index` on.
  void plan_outage(std::size_t request_index, Duration duration,
                   const SimulatedS3::Fault& fault = slow_down_fault) {
    bucket.select_fault = [=, this, index = 0UZ, end_time = TimePoint()](const HttpRequest&) mutable {
      end_time = index++ == request_index ? get_time() + duration : end_time;
      return get_time() < end_time ? std::optional(fault) : std::nullopt;
    };
  }
  ObjectListing add_files(std::size_t file_count) {
    ObjectListing listing;
    for (Random random(1); listing.size() < file_count;) {
      const std::string key = get_file_key(FileId::generate(random), 0);
      bucket.put_object(key, "x");
      listing[key] = 1;
    }
    return listing;
  }

  simulation::Simulation simulation{1};
  SimulatedS3 bucket;
  S3Store store{bucket,
                {.bucket = "bucket",
                 .endpoint = std::string(SimulatedS3::endpoint),
                 .part_bytes = 1000,
                 .listing_page_size = 10}};
  Bytes contents = generate_rows(0, 1, 10'000).begin()->second;
};

TEST_F(S3Transfer, ARequestOutlastsABurstButNotAnOutage) {
  plan_outage(0, 8s);
  EXPECT_TRUE(run(store.put_whole_object("files/a", "x", {})));
  plan_outage(0, 1min);
  const TimePoint start_time = get_time();
  EXPECT_THAT(get_error_message(run(store.put_whole_object("files/a", "x", {}))), HasSubstr("503 SlowDown"));
  EXPECT_LT(get_time() - start_time, 15s);
}

TEST_F(S3Transfer, AnEndpointThatRefusesConnectionsFailsAtOnce) {
  plan_outage(0, 1min, {make_refusal(ErrorCode::unavailable, "connection refused")});
  const TimePoint start_time = get_time();
  EXPECT_THAT(get_error_message(run(store.get_object_size("files/a", {}))), HasSubstr("connection refused"));
  EXPECT_LT(get_time() - start_time, 2s);
}

TEST_F(S3Transfer, WaitsAsLongAsRetryAfterSays) {
  HttpResponse response = make_error_response(503, "SlowDown");
  response.headers["retry-after"] = "7";
  plan_outage(0, 1ms, {response});
  const TimePoint start_time = get_time();
  EXPECT_TRUE(run(store.put_whole_object("files/a", "x", {})));
  EXPECT_THAT(get_time() - start_time, testing::AllOf(testing::Gt(7s), testing::Lt(8s)));
}

TEST_F(S3Transfer, RepeatsAnUnansweredReadWithinSeconds) {
  bucket.put_object("files/a", contents);
  plan_outage(0, 1ms, {});
  const TimePoint start_time = get_time();
  EXPECT_EQ(require(run(store.read_whole_object("files/a", {}))), contents);
  EXPECT_LT(get_time() - start_time, 5s);
}

TEST_F(S3Transfer, AnUploadSendsNoPartTwiceAfterAnOutage) {
  plan_outage(6, 5min, {make_refusal(ErrorCode::unavailable, "connection refused")});
  require(run(store.put_whole_object("files/a", contents, {})));
  EXPECT_EQ(bucket.objects.at("files/a").contents, contents);
  EXPECT_LT(bucket.uploaded_bytes, contents.size() + 1000);
}

TEST_F(S3Transfer, AListingContinuesAtTheFailedPage) {
  const ObjectListing expected_listing = add_files(1000);
  for (const std::size_t request_index : {2, 50}) {
    plan_outage(request_index, 5min);
    std::size_t visit_count = 0;
    ObjectListing listing;
    const auto add_object = [&](std::string_view key, std::uint64_t size_bytes) {
      ++visit_count;
      listing.emplace(key, size_bytes);
    };
    require(run(store.visit_objects("files", add_object, {})));
    EXPECT_EQ(listing, expected_listing);
    EXPECT_EQ(visit_count, expected_listing.size());
  }
}

TEST_F(S3Transfer, ALongListingRequestsSeveralPagesAtOnce) {
  const ObjectListing expected_listing = add_files(2000);
  bucket.latency = 100ms;
  const TimePoint start_time = get_time();
  EXPECT_EQ(require(run(store.list_objects("files", {}))), expected_listing);
  EXPECT_LT(get_time() - start_time, 25 * bucket.latency);
}

TEST_F(S3Transfer, ADownloadIsConcurrentOrderedAndResumed) {
  bucket.put_object("files/a", contents);
  bucket.latency = 100ms;
  Semaphore buffer_bytes(2000);
  const auto download = [&](std::uint64_t size) {
    Bytes bytes;
    const auto append_range = [&](Bytes range) -> Task<Result<>> {
      bytes += range;
      co_return {};
    };
    require(run(download_ranges(store, "files/a", 0, size, {100, 10min, &buffer_bytes}, append_range, {})));
    return bytes;
  };
  const TimePoint start_time = get_time();
  EXPECT_EQ(download(contents.size()), contents);
  EXPECT_EQ(get_time() - start_time, 5 * bucket.latency);
  plan_outage(50, 5min);
  EXPECT_EQ(download(contents.size()), contents);
  EXPECT_EQ(bucket.downloaded_bytes, 2 * contents.size());
  EXPECT_EQ(download(2 * contents.size()), contents);
}

class S3Jobs : public testing::Test {
 protected:
  S3Jobs() {
    bucket.latency = 100ms;
    cluster.write_rows(cluster.create_table("events", 3, 4, make_unsplit_options()), rows);
  }

  BackupId start_restore(const std::string& keyspace) {
    return require(cluster.call_operator(StartRestoreRequest{location, {}, keyspace})).id;
  }

  const std::string location{SimulatedS3::location};
  SimulatedS3 bucket;
  BackupCluster cluster{{.s3_client = &bucket}};
  RowMap rows = generate_rows(0, 200, 1000);
};

TEST_F(S3Jobs, SurviveBurstsOfEachFaultAtEveryStep) {
  const std::vector<SimulatedS3::Fault> faults{
      slow_down_fault,
      {make_error_response(500, "InternalError"), /*is_applied=*/true},
      {make_error(ErrorCode::connection_lost, "reset"), /*is_applied=*/true}};
  for (const auto& [index, fault] : std::views::enumerate(faults)) {
    // Each kind of request, to each kind of object, meets a burst of 1.5 s in each job.
    std::map<std::string, TimePoint> burst_end_times;
    bucket.select_fault = [&](const HttpRequest& request) {
      const std::string kind = request.method + request.url.substr(0, request.url.rfind('/'));
      const TimePoint now = cluster.get_time();
      return now < burst_end_times.try_emplace(kind, now + 1500ms).first->second ? std::optional(fault)
                                                                                 : std::nullopt;
    };
    const auto expect_complete = [&](BackupId job) {
      cluster.expect_complete(job);
      burst_end_times.clear();
      return job;
    };
    const BackupId backup = expect_complete(cluster.start_backup(location));
    const std::string keyspace = fmt::format("restored{}", index);
    expect_complete(start_restore(keyspace));
    EXPECT_EQ(cluster.read_table(keyspace, "events"), rows);
    require(cluster.run([&](server::Shard& shard) { return shard.catalog->drop_keyspace(keyspace, {}); }));
    expect_complete(require(cluster.call_operator(StartVerificationRequest{location, backup})).id);
    expect_complete(require(cluster.call_operator(StartDeletionRequest{location, backup})).id);
    EXPECT_THAT(require(cluster.call_operator(ListBackupsRequest{location})).backups, testing::IsEmpty());
    bucket.select_fault = nullptr;
  }
}

TEST_F(S3Jobs, NameTheErrorOfARequestThatIsBeingRepeated) {
  std::string failing_method = "PUT";
  bucket.select_fault = [&](const HttpRequest& request) {
    return request.method == failing_method && request.url.ends_with(".sst") ? std::optional(slow_down_fault)
                                                                             : std::nullopt;
  };
  const auto expect_wait = [&](BackupId job) {
    cluster.run_until_job(
        job, [](const JobStatus& status) { return status.message.contains("503 SlowDown"); }, 8s);
    failing_method.clear();
    EXPECT_EQ(cluster.expect_complete(job).message, "");
  };
  expect_wait(cluster.start_backup(location));
  failing_method = "GET";
  expect_wait(start_restore("restored"));
}

}  // namespace
}  // namespace tabletdb::backup
