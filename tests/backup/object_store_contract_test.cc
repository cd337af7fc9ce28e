// The contract of ObjectStore, on a real directory and on a real MinIO.
#include <cstdlib>
#include <fstream>
#include <thread>

#include "backup/maintenance/abandoned_uploads.h"
#include "backup/objects/backup_manifest.h"
#include "backup/store/s3_store.h"
#include "runtime/real/remote_file_system.h"
#include "runtime/real_machine.h"
#include "tests/backup/backup_cluster.h"
#include "tests/backup/minio_process.h"

namespace tabletdb::backup {
namespace {

using testing::HasSubstr;

enum class StoreKind : std::uint8_t { directory, s3 };

constexpr std::uint64_t part_bytes = 5 * mebibyte;

Bytes generate_bytes(std::size_t size) { return generate_rows(1, 1, size).begin()->second.substr(0, size); }

class ObjectStoreContract : public testing::TestWithParam<StoreKind> {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    if (GetParam() == StoreKind::directory) {
      store = std::make_unique<DirectoryStore>(
          std::bind_front(&real::RemoteFileSystems::open_file_system, &file_systems), directory + "/a b",
          writer);
      return;
    }
    minio.emplace(directory);
    ASSERT_TRUE(run(minio->wait_until_ready(machine->get_http_client())));
    store = std::make_unique<S3Store>(machine->get_http_client(), make_s3_options());
  }

  void TearDown() override {
    machine.reset();
    minio.reset();
    std::filesystem::remove_all(directory);
  }

  [[nodiscard]] S3Options make_s3_options() const {
    return {.bucket = std::string(MinioProcess::bucket),
            .prefix = "a b/c+d&e=\xC3\xA9/",
            .endpoint = minio->get_endpoint(),
            .credentials = minio->get_credentials(),
            .part_bytes = part_bytes,
            .listing_page_size = 4};
  }

  template <typename T>
  T run(Task<T> task) {
    std::optional<T> value;
    machine->run_blocking(0, [&]() -> Task<> { value.emplace(co_await task); });
    return *std::move(value);
  }

  Bytes read_range(std::uint64_t offset, std::size_t size) {
    return require(run(store->read_object("files/a", offset, size, {})));
  }

  std::string directory = std::filesystem::temp_directory_path() / "tabletdb-store-XXXXXX";
  std::unique_ptr<RealMachine> machine =
      require(RealMachine::create({}, Logger::create_synchronous(LogLevel::warning)));
  std::optional<MinioProcess> minio;
  real::RemoteFileSystems file_systems;
  WriterIdentity writer{.name = "writer"};
  std::unique_ptr<ObjectStore> store;
};

TEST_P(ObjectStoreContract, ReturnsWhatWasPutLast) {
  for (const std::size_t size : {(2 * part_bytes) + 1, 0UL, 1UL, 4 * mebibyte, part_bytes, 2 * part_bytes}) {
    SCOPED_TRACE(size);
    const Bytes contents = generate_bytes(size);
    require(run(store->put_whole_object("files/a", contents, {})));
    EXPECT_EQ(require(run(store->get_object_size("files/a", {}))), size);
    EXPECT_TRUE(require(run(store->read_whole_object("files/a", {}))) == contents);
  }
}

using SlowUpload = ObjectStoreContract;

INSTANTIATE_TEST_SUITE_P(Stores, SlowUpload, testing::Values(StoreKind::s3));

TEST_P(SlowUpload, OutlastsItsTimeoutWhileItMakesProgress) {
  HttpRequest request{.method = "PUT",
                      .url = fmt::format("{}/{}/slow", minio->get_endpoint(), MinioProcess::bucket),
                      .body = Bytes(12 * mebibyte, 'x'),
                      .timeout = 4s,
                      .s3_credentials = minio->get_credentials(),
                      .bulk_bytes_per_second = 2 * mebibyte};
  const auto response = run(machine->get_http_client().send(std::move(request), {}));
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->status, 200);
}

using EncryptedBucket = ObjectStoreContract;

INSTANTIATE_TEST_SUITE_P(Stores, EncryptedBucket, testing::Values(StoreKind::s3));

TEST_P(EncryptedBucket, EncryptsSmallAndMultipartObjects) {
  for (const auto& [encryption, key_id] :
       std::map<std::string, std::string>{{"AES256", ""}, {"aws:kms", "test-key"}}) {
    S3Options options = make_s3_options();
    options.prefix = "";
    options.encryption = encryption;
    options.kms_key_id = key_id;
    S3Store encrypting_store(machine->get_http_client(), options);
    for (const std::size_t size : {100UL, part_bytes + 1}) {
      const Bytes contents = generate_bytes(size);
      require(run(encrypting_store.put_whole_object("files/a", contents, {})));
      EXPECT_TRUE(require(run(encrypting_store.read_whole_object("files/a", {}))) == contents);
      EXPECT_EQ(require(run(encrypting_store.list_objects("files", {}))).at("files/a"), size);
      EXPECT_TRUE(require(run(encrypting_store.check_unchanged("files/a", {}))));
      const std::string url = fmt::format("{}/{}/files/a", options.endpoint, options.bucket);
      HttpResponse response = require(run(machine->get_http_client().send(
          {.method = "HEAD", .url = url, .s3_credentials = options.credentials}, {})));
      EXPECT_EQ(response.headers["x-amz-server-side-encryption"], encryption);
    }
  }
}

TEST_P(ObjectStoreContract, ReportsAnObjectAsUnchangedOnlyIfItCanTell) {
  for (const std::size_t size : {100UL, part_bytes + 1}) {
    require(run(store->put_whole_object("files/a", generate_bytes(size), {})));
    EXPECT_EQ(require(run(store->check_unchanged("files/a", {}))), GetParam() == StoreKind::s3);
  }
  if (minio) {
    S3Options options = make_s3_options();
    options.prefix += "files/";
    require(run(S3Store(machine->get_http_client(), options).put_whole_object("a", "other", {})));
    EXPECT_FALSE(require(run(store->check_unchanged("files/a", {}))));
  }
}

using DamagedBucket = ObjectStoreContract;

INSTANTIATE_TEST_SUITE_P(Stores, DamagedBucket, testing::Values(StoreKind::s3));

TEST_P(DamagedBucket, IsNotReportedAsUnchangedUnlessTheObjectIsTrusted) {
  S3Options options = make_s3_options();
  options.first_retry_timeout = {};
  S3Store checking_store(machine->get_http_client(), options);
  require(run(store->put_whole_object("pending/earlier", "x", {})));
  std::this_thread::sleep_for(1100ms);  // The store's times are in seconds.
  require(run(store->put_whole_object("files/a", generate_bytes(mebibyte), {})));
  require(run(store->put_whole_object("pending/later", "x", {})));
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory + "/data/backups")) {
    if (entry.path().filename() == "part.1") {
      std::fstream(entry.path()).seekp(1000) << "damage";
    }
  }
  for (const auto& [key, is_trusted] :
       {std::pair("pending/later", false), std::pair("pending/earlier", true)}) {
    require(run(checking_store.trust_newer_objects(key, {})));
    EXPECT_EQ(run(checking_store.check_unchanged("files/a", {})).value_or(false), is_trusted);
  }
}

TEST_P(ObjectStoreContract, ListsManyFilesOnce) {
  ObjectListing expected_listing;
  for (Random random(1); expected_listing.size() < 100;) {
    const std::string key = get_file_key(FileId::generate(random), 0);
    require(run(store->put_whole_object(key, "x", {})));
    expected_listing[key] = 1;
  }
  const auto remove_object = [&](std::string_view key, std::uint64_t /*size_bytes*/) {
    EXPECT_EQ(expected_listing.erase(std::string(key)), 1) << key;
  };
  require(run(store->visit_objects("files", remove_object, {})));
  EXPECT_THAT(expected_listing, testing::IsEmpty());
}

TEST_P(ObjectStoreContract, ReadsRanges) {
  require(run(store->put_whole_object("files/a", "0123456789", {})));
  EXPECT_EQ(read_range(0, 1), "0");
  EXPECT_EQ(read_range(3, 4), "3456");
  EXPECT_EQ(read_range(8, 100), "89");
  EXPECT_EQ(read_range(10, 1), "");
  EXPECT_EQ(read_range(500, 1), "");
}

TEST_P(ObjectStoreContract, ListsOneDirectoryAcrossPagesAndDeletes) {
  EXPECT_EQ(require(run(store->list_objects("files", {}))), ObjectListing());
  require(run(store->put_whole_object("files2/other", "x", {})));
  ObjectListing expected_listing;
  for (std::size_t size = 0; size < 11; ++size) {
    const std::string key = fmt::format("files/{}.sst", size);
    require(run(store->put_whole_object(key, Bytes(size, 'x'), {})));
    expected_listing[key] = size;
  }
  require(run(store->delete_object("files/3.sst", {})));
  require(run(store->delete_object("files/3.sst", {})));
  require(run(store->sync_objects("files", {})));
  expected_listing.erase("files/3.sst");
  EXPECT_EQ(require(run(store->list_objects("files", {}))), expected_listing);
}

TEST_P(ObjectStoreContract, AMissingObjectIsNotFound) {
  for (const Error& error : {run(store->read_object("files/a", 0, 1, {})).error_or(Error{}),
                             run(store->get_object_size("files/a", {})).error_or(Error{})}) {
    EXPECT_EQ(error.code, ErrorCode::not_found);
    EXPECT_THAT(error.message, HasSubstr(store->describe_object("files/a")));
  }
}

TEST_P(ObjectStoreContract, AFailedOrCancelledPutChangesNothing) {
  require(run(store->put_whole_object("files/a", "old", {})));
  for (const ErrorCode expected_code : {ErrorCode::corruption, ErrorCode::cancelled}) {
    for (const std::size_t chunk_count : {3, 12}) {
      std::stop_source stop_source;
      std::size_t read_count = 0;
      const auto read_chunk = [&]() -> Task<Result<Bytes>> {
        ++read_count;
        if (expected_code == ErrorCode::cancelled && read_count == chunk_count - 1) {
          stop_source.request_stop();
        } else if (expected_code == ErrorCode::corruption && read_count == chunk_count) {
          co_return make_error(expected_code, "injected");
        }
        co_return Bytes(mebibyte, 'x');
      };
      const Result<> result =
          run(store->put_object("files/a", chunk_count * mebibyte, read_chunk, stop_source.get_token()));
      EXPECT_EQ(result.error_or(Error{}).code, expected_code);
      EXPECT_EQ(read_range(0, 100), "old");
    }
  }
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    // MinIO moves aborted parts to its trash directory.
    const bool is_leftover = entry.is_regular_file() && entry.file_size() >= mebibyte;
    EXPECT_FALSE(is_leftover && !entry.path().string().contains("/.trash/")) << entry.path();
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreContract, testing::Values(StoreKind::directory, StoreKind::s3),
                         [](const auto& test) { return test.param == StoreKind::s3 ? "S3" : "Directory"; });

// Changes one bit of the first request body.
class CorruptingHttpClient final : public HttpClient {
 public:
  explicit CorruptingHttpClient(HttpClient& client) : client_(client) {}

  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) override {
    if (++request_count == 1) {
      request.body.at(0) ^= 1;
    }
    return client_.send(std::move(request), std::move(stop));
  }

  int request_count = 0;

 private:
  HttpClient& client_;
};

using S3Server = ObjectStoreContract;

TEST_P(S3Server, RejectsADamagedBodyWhichIsThenSentAgain) {
  CorruptingHttpClient client(machine->get_http_client());
  S3Store corrupting_store(client, make_s3_options());
  require(run(corrupting_store.put_whole_object("files/a", "contents", {})));
  EXPECT_EQ(client.request_count, 2);
  EXPECT_EQ(read_range(0, 100), "contents");
}

TEST_P(S3Server, LosesOnlyTheAbandonedUploadsOfTheLocation) {
  const auto send_request = [&](std::string method, std::string_view key) {
    const HttpRequest request{
        .method = std::move(method),
        .url = fmt::format("{}/{}/{}?uploads=", minio->get_endpoint(), MinioProcess::bucket, key),
        .timeout = 60s,
        .s3_credentials = minio->get_credentials()};
    return require(run(machine->get_http_client().send(request, {}))).body;
  };
  S3Options options = make_s3_options();
  options.prefix = "";  // MinIO lists the uploads of one key or of the whole bucket.
  S3Store root_store(machine->get_http_client(), options);
  Runtime& runtime = *machine->get_runtimes()[0];
  const auto list_after_abort = [&] {
    machine->run_blocking(0, [&] { return abort_abandoned_uploads(root_store, runtime.logger, {}); });
    return send_request("GET", "");
  };
  const std::string file_key = get_file_key({1, 2});
  send_request("POST", file_key);
  send_request("POST", "other/" + file_key);
  require(run(root_store.put_whole_object(get_pending_manifest_key({3, 4}), "x", {})));
  EXPECT_THAT(list_after_abort(), HasSubstr("<Key>" + file_key));
  require(run(root_store.delete_object(get_pending_manifest_key({3, 4}), {})));
  EXPECT_THAT(list_after_abort(),
              testing::AllOf(testing::Not(HasSubstr("<Key>" + file_key)), HasSubstr("<Key>other/")));
}

TEST_P(S3Server, ErrorsQuoteItsCode) {
  const auto get_put_error = [&](S3Options options) {
    S3Store bad_store(machine->get_http_client(), std::move(options));
    const Error error = run(bad_store.put_whole_object("files/a", "x", {})).error_or(Error{});
    EXPECT_NE(error.code, ErrorCode::not_found);
    return error.message;
  };
  S3Options options = make_s3_options();
  options.bucket = "missing";
  EXPECT_THAT(get_put_error(options), HasSubstr("HTTP 404 NoSuchBucket"));
  options = make_s3_options();
  options.credentials.secret_access_key = "incorrect";
  EXPECT_THAT(get_put_error(options), HasSubstr("HTTP 403 SignatureDoesNotMatch"));
}

INSTANTIATE_TEST_SUITE_P(Stores, S3Server, testing::Values(StoreKind::s3), [](const auto&) { return "S3"; });

}  // namespace
}  // namespace tabletdb::backup
