// The behaviour that a healthy MinIO cannot show, against scripted responses. No request leaves the process.
#include "backup/store/s3_store.h"

#include <deque>

#include "backup/store/store_factory.h"
#include "tests/backup/backup_cluster.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class ScriptedHttpClient final : public HttpClient {
 public:
  Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token /*stop*/) override {
    requests.push_back(std::move(request));
    if (responses.empty()) {
      co_return HttpResponse{.status = 200};
    }
    Result<HttpResponse> response = std::move(responses.front());
    responses.pop_front();
    co_return response;
  }

  std::deque<Result<HttpResponse>> responses;
  std::vector<HttpRequest> requests;
};

class S3StoreScripted : public testing::Test {
 protected:
  Result<> put_object(ObjectStore& target, Bytes contents) {
    return simulation.run(simulation.get_executor(),
                          [&] { return target.put_whole_object("files/a", contents, {}); });
  }
  std::string get_put_url(std::string_view location) {
    require(put_object(*require(factory.open_store(location)), "x"));
    return client.requests.back().url;
  }

  simulation::Simulation simulation{1};
  ScriptedHttpClient client;
  // It makes only the attempts that every request gets. s3_fault_test.cc has the default timeouts.
  S3Store store{client,
                {.bucket = "bucket",
                 .endpoint = "http://127.0.0.1:1",
                 .part_bytes = 4,
                 .first_retry_timeout = {},
                 .later_retry_timeout = {}}};
  StoreFactory factory{{&client, AwsCredentials{"", "key", "secret"}}, {}};
};

TEST_F(S3StoreScripted, RetriesTransientFailuresWithBackoff) {
  client.responses = {make_error_response(503, "SlowDown"), make_error(ErrorCode::connection_lost, "reset"),
                      make_error_response(400, "BadDigest")};
  const TimePoint start_time = simulation.get_executor().get_time();
  EXPECT_TRUE(put_object(store, "abc"));
  ASSERT_EQ(client.requests.size(), 4);
  EXPECT_EQ(client.requests.back().body, "abc");
  EXPECT_EQ(client.requests.back().headers["Content-MD5"], "kAFQmDzST7DWlj99KOF/cg==");
  // The three delays have a mean of 700 ms in all.
  EXPECT_THAT(simulation.get_executor().get_time() - start_time,
              testing::AllOf(testing::Ge(350ms), testing::Lt(1050ms), testing::Ne(700ms)));
}

TEST_F(S3StoreScripted, GivesUpAndQuotesTheServer) {
  client.responses.assign(10, make_error_response(503, "SlowDown"));
  EXPECT_EQ(get_error_message(put_object(store, "abc")),
            "PUT s3://bucket/files/a failed: HTTP 503 SlowDown: text");
  EXPECT_EQ(client.requests.size(), 4);
  client.responses = {make_error_response(403, "AccessDenied")};
  EXPECT_THAT(get_error_message(put_object(store, "abc")), HasSubstr("HTTP 403 AccessDenied"));
  EXPECT_EQ(client.requests.size(), 5);
}

TEST_F(S3StoreScripted, AbortsAnUploadWhoseCompletionFailsWithStatus200) {
  client.responses = {HttpResponse{.status = 200, .body = "<Result><UploadId>a+b</UploadId></Result>"},
                      HttpResponse{.status = 200}, HttpResponse{.status = 200}};
  client.responses.insert(client.responses.end(), 4, make_error_response(200, "InternalError"));
  EXPECT_THAT(get_error_message(put_object(store, "abcdef")), HasSubstr("HTTP 200 InternalError"));
  EXPECT_EQ(client.requests.at(1).body, "abcd");
  EXPECT_EQ(client.requests.at(2).body, "ef");
  EXPECT_EQ(client.requests.back().method, "DELETE");
  EXPECT_EQ(client.requests.back().url, "http://127.0.0.1:1/bucket/files/a?uploadId=a%2Bb");
}

TEST_F(S3StoreScripted, NamesTheRegionOfTheBucketAfterARedirect) {
  client.responses = {HttpResponse{.status = 301, .headers = {{"x-amz-bucket-region", "test-2"}}}};
  EXPECT_THAT(get_error_message(put_object(store, "abc")), HasSubstr("region=test-2"));
}

TEST_F(S3StoreScripted, AbortsTheUploadsOfEveryPage) {
  const auto make_page = [](std::string_view key, std::string_view markers) {
    return HttpResponse{
        .status = 200,
        .body = fmt::format("<ListMultipartUploadsResult>{}<Upload><Key>{}</Key><UploadId>1</UploadId>"
                            "</Upload></ListMultipartUploadsResult>",
                            markers, key)};
  };
  client.responses = {make_page("p/a",
                                "<IsTruncated>true</IsTruncated><NextKeyMarker>p/a</NextKeyMarker>"
                                "<NextUploadIdMarker>1</NextUploadIdMarker>"),
                      make_error_response(404, "NoSuchUpload"), make_page("p/b", "")};
  const auto prefixed = require(factory.open_store("s3://bucket/p?endpoint=http://127.0.0.1:1"));
  require(simulation.run(simulation.get_executor(),
                         [&] { return prefixed->abort_uploads([](std::string_view) { return true; }, {}); }));
  EXPECT_THAT(client.requests.at(2).url, HasSubstr("key-marker=p%2Fa&upload-id-marker=1&"));
  EXPECT_EQ(client.requests.back().method, "DELETE");
  EXPECT_EQ(client.requests.back().url, "http://127.0.0.1:1/bucket/p/b?uploadId=1");
}

TEST_F(S3StoreScripted, DoesNotTakeAnotherPageForAnEmptyListing) {
  client.responses = {HttpResponse{.status = 200, .body = "<html>proxy login</html>"}};
  const auto listing =
      simulation.run(simulation.get_executor(), [&] { return store.list_objects("files", {}); });
  EXPECT_THAT(get_error_message(listing), HasSubstr("did not return an S3 listing"));
}

TEST_F(S3StoreScripted, BuildsUrlsFromLocations) {
  EXPECT_EQ(get_put_url("s3://bucket?endpoint=http://127.0.0.1:1/"), "http://127.0.0.1:1/bucket/files/a");
  EXPECT_EQ(client.requests.back().s3_credentials->region, "us-east-1");
  EXPECT_EQ(get_put_url("s3://bucket/a%20b//c/?region=test-1"),
            "https://bucket.s3.test-1.amazonaws.com/a%20b/c/files/a");
  EXPECT_EQ(client.requests.back().s3_credentials->region, "test-1");
  EXPECT_EQ(get_put_url("s3://a.b/c?region=test-1"), "https://s3.test-1.amazonaws.com/a.b/c/files/a");
}

TEST_F(S3StoreScripted, UsesTheDomainOfThePartition) {
  EXPECT_EQ(get_put_url("s3://b?region=cn-north-1"), "https://b.s3.cn-north-1.amazonaws.com.cn/files/a");
  EXPECT_EQ(get_put_url("s3://a.b?region=eusc-de-east-1"),
            "https://s3.eusc-de-east-1.amazonaws.eu/a.b/files/a");
  EXPECT_EQ(get_put_url("s3://b?region=us-isob-east-1"), "https://b.s3.us-isob-east-1.sc2s.sgov.gov/files/a");
  EXPECT_EQ(get_put_url("s3://b?region=us-gov-west-1"), "https://b.s3.us-gov-west-1.amazonaws.com/files/a");
}

TEST_F(S3StoreScripted, RequestsEncryptionOnlyWhereAnObjectIsCreated) {
  const std::string header = "x-amz-server-side-encryption";
  std::ignore = get_put_url("s3://bucket?sse=s3");
  EXPECT_EQ(client.requests.back().headers[header], "AES256");

  client.requests.clear();
  client.responses = {HttpResponse{.status = 200, .body = "<Result><UploadId>1</UploadId></Result>"},
                      HttpResponse{.status = 200}, HttpResponse{.status = 200},
                      HttpResponse{.status = 200, .body = "<CompleteMultipartUploadResult/>"}};
  require(put_object(*require(factory.open_store("s3://bucket?sse=kms&kms_key=arn:aws:kms:r:1:key/a-b")),
                     Bytes(9 * mebibyte, 'x')));
  EXPECT_EQ(client.requests.front().headers[header], "aws:kms");
  EXPECT_EQ(client.requests.front().headers[header + "-aws-kms-key-id"], "arn:aws:kms:r:1:key/a-b");
  for (const HttpRequest& request : client.requests | std::views::drop(1)) {
    EXPECT_FALSE(request.headers.contains(header)) << request.url;
  }
}

TEST_F(S3StoreScripted, RefusesBadLocationsWithoutRepeatingSecrets) {
  const std::map<std::string, std::string> causes = {
      {"", "relative path"},
      {"/", "not a usable directory"},
      {"/" + std::string(1000, 'a'), "1001 bytes"},
      {"gs://key:hunter2@bucket", "scheme 'gs'"},
      {"s3://", "malformed"},
      {"s3://key:hunter2/x@bucket", "malformed"},
      {"s3://bucket/a/../b", "segment '..'"},
      {"s3://key:hunter2@bucket/prefix", "must not contain credentials"},
      {"s3://bucket?secret_key=hunter2", "'secret_key'"},
      {"s3://bucket?sse=hunter2", "'sse'"},
      {"s3://bucket?sse=kms&kms_key=a%0D%0Ab", "'kms_key'"},
      {"s3://bucket?kms_key=a", "needs sse=kms"},
      {"s3://bucket?region=a/b", "'region'"},
      {"s3://bucket?endpoint=127.0.0.1:1", "http://HOST"},
      {"s3://bucket?endpoint=http://key:hunter2@127.0.0.1:1", "without credentials"},
  };
  for (const auto& [location, cause] : causes) {
    EXPECT_THAT(get_error_message(factory.open_store(location)),
                AllOf(HasSubstr(cause), Not(HasSubstr("hunter2"))));
  }
}

}  // namespace
}  // namespace tabletdb::backup
