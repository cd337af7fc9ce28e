#include "backup/store/s3_lifecycle.h"

#include "backup/store/s3_store.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

std::string make_lifecycle_rule(std::string_view filter, std::string_view action,
                                std::string_view status = "Enabled") {
  return fmt::format(R"(<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)"
                     "<Rule>{}<Status>{}</Status>{}</Rule></LifecycleConfiguration>",
                     filter, status, action);
}

constexpr std::string_view expiration_action = "<Expiration><Days>90</Days></Expiration>";

TEST(S3Lifecycle, OnlyEnabledRulesThatDeleteOrArchiveTheFilesCount) {
  const auto applies = [](std::string_view filter, std::string_view action,
                          std::string_view status = "Enabled") {
    return has_expiry_rule(make_lifecycle_rule(filter, action, status), "nightly/files/");
  };
  EXPECT_TRUE(applies("<Filter/>", expiration_action));
  EXPECT_TRUE(applies("<Prefix>night</Prefix>", expiration_action));
  EXPECT_TRUE(applies("<Filter><And><Prefix>nightly/files/a</Prefix></And></Filter>", expiration_action));
  EXPECT_TRUE(applies("", "<Transition><StorageClass>DEEP_ARCHIVE</StorageClass></Transition>"));
  EXPECT_FALSE(applies("", "<Transition><StorageClass>GLACIER_IR</StorageClass></Transition>"));
  EXPECT_FALSE(applies("", expiration_action, "Disabled"));
  EXPECT_FALSE(applies("<Filter><Prefix>logs/</Prefix></Filter>", expiration_action));
  EXPECT_FALSE(applies("<Filter><Tag><Key>a</Key></Tag></Filter>", expiration_action));
  EXPECT_FALSE(
      applies("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"));
  EXPECT_FALSE(applies(
      "", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"));
}

// A bucket with one object of 5 bytes, written on 1 January 2020.
class LifecycleBucket final : public HttpClient {
 public:
  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token /*stop*/) override {
    if (request.url.ends_with("?lifecycle=")) {
      co_return lifecycle;
    }
    HttpResponse response{
        200, headers,
        fmt::format(
            "<ListBucketResult><Contents><Key>files/a</Key><Size>5</Size><StorageClass>{}</StorageClass>"
            "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>",
            storage_class)};
    response.headers.insert({{"content-length", "5"},
                             {"last-modified", "Wed, 01 Jan 2020 00:00:00 GMT"},
                             {"x-amz-storage-class", storage_class}});
    co_return response;
  }

  // Also expects that a listing and a HEAD request agree.
  bool is_reusable_at_age(std::chrono::days age) {
    const WallTime start_time = std::chrono::sys_days(std::chrono::year(2020) / 1 / 1) + age;
    return cluster_.run([&](server::Shard&) -> Task<bool> {
      S3Store store(*this, {.bucket = "bucket"});
      bool is_listed = false;
      require(co_await store.visit_reusable_objects(
          "files", start_time, [&](std::string_view, std::uint64_t) { is_listed = true; }, {}));
      const std::uint64_t size_bytes =
          require(co_await store.get_reusable_object_size("files/a", start_time, {}));
      EXPECT_EQ(size_bytes, is_listed ? 5 : 0);
      co_return is_listed;
    });
  }

  HttpResponse lifecycle{.status = 403};
  std::string storage_class = "STANDARD";
  std::map<std::string, std::string> headers;

 private:
  BackupCluster cluster_{{.node_count = 1, .shard_count = 1}};
};

TEST(S3Lifecycle, UnderAnExpiryRuleABackupUsesOnlyItsOwnObjects) {
  LifecycleBucket bucket;
  EXPECT_TRUE(bucket.is_reusable_at_age(std::chrono::days(1000)));
  bucket.lifecycle = {.status = 200, .body = make_lifecycle_rule("", expiration_action)};
  EXPECT_TRUE(bucket.is_reusable_at_age(std::chrono::days(0)));
  EXPECT_FALSE(bucket.is_reusable_at_age(std::chrono::days(1)));
  bucket.lifecycle = {.status = 403};
  bucket.headers["x-amz-expiration"] = R"(expiry-date="Wed, 01 Apr 2020 00:00:00 GMT", rule-id="age")";
  EXPECT_FALSE(bucket.is_reusable_at_age(std::chrono::days(1)));
}

TEST(S3Lifecycle, AnArchivedObjectIsNotReused) {
  LifecycleBucket bucket;
  bucket.storage_class = "GLACIER";
  EXPECT_FALSE(bucket.is_reusable_at_age(std::chrono::days(0)));
  bucket.storage_class = "INTELLIGENT_TIERING";
  EXPECT_TRUE(bucket.is_reusable_at_age(std::chrono::days(100)));
  bucket.headers["x-amz-archive-status"] = "ARCHIVE_ACCESS";
  EXPECT_FALSE(bucket.is_reusable_at_age(std::chrono::days(100)));
}

TEST(S3Lifecycle, ResponseThatIsNoConfigurationDoesNotProveTheAbsenceOfRules) {
  LifecycleBucket bucket;
  bucket.headers["x-amz-expiration"] = R"(expiry-date="Wed, 01 Apr 2020 00:00:00 GMT")";
  for (const char* body : {"<ListBucketResult/>", "<LifecycleConfiguration><Rule>"}) {
    bucket.lifecycle = {.status = 200, .body = body};
    EXPECT_FALSE(bucket.is_reusable_at_age(std::chrono::days(1))) << body;
  }
}

}  // namespace
}  // namespace tabletdb::backup
