// An ObjectStore in an S3 bucket. The server verifies every request body against its Content-MD5. An upload
// holds one part in memory. Single shard.
#pragma once

#include "backup/store/object_store.h"
#include "runtime/http_client.h"
#include "runtime/random.h"

namespace tabletdb::backup {

struct S3Options {
  std::string bucket;
  std::string prefix;    // Empty, or ends with '/'.
  std::string endpoint;  // Addressed in path style. Empty: AWS.
  AwsCredentials credentials;
  // S3 requires at least 5 MiB. The entity tag of a multipart object depends on this size, which no other
  // program uses. So check_unchanged() notices an object that was uploaded again together with its metadata.
  std::uint64_t part_bytes = (8 * mebibyte) + (12 * kibibyte);
  std::size_t listing_page_size = 1000;
  // The values of x-amz-server-side-encryption and of its key id. Empty: the bucket's default.
  std::string encryption;
  std::string kms_key_id;
  // For how long a request is repeated. The first of an operation outlasts a burst of errors. A later one
  // outlasts an outage, because its failure discards the earlier parts or pages.
  Duration first_retry_timeout = 10s;
  Duration later_retry_timeout = 10min;
};

class S3Store final : public ObjectStore {
 public:
  // `random` supplies the jitter of retries.
  S3Store(HttpClient& client, S3Options options, Random random = Random());

  Task<Result<>> put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                            std::stop_token stop) override;
  void set_max_send_rate(std::uint64_t bytes_per_second) override { max_send_rate_ = bytes_per_second; }
  [[nodiscard]] std::uint64_t get_buffer_bytes() const override { return options_.part_bytes; }
  Task<Result<Bytes>> read_object(std::string key, std::uint64_t offset, std::size_t size,
                                  std::stop_token stop) override;
  Task<Result<std::uint64_t>> get_object_size(std::string key, std::stop_token stop) override;
  Task<Result<bool>> check_unchanged(std::string key, std::stop_token stop) override;
  Task<Result<>> trust_newer_objects(std::string key, std::stop_token stop) override;
  Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit,
                               std::stop_token stop) override;
  Task<Result<std::uint64_t>> get_reusable_object_size(std::string key, WallTime start_time,
                                                       std::stop_token stop) override;
  Task<Result<>> visit_reusable_objects(std::string directory, WallTime start_time, ObjectVisitor visit,
                                        std::stop_token stop) override;
  Task<Result<>> sync_objects(std::string /*directory*/, std::stop_token /*stop*/) override { co_return {}; }
  Task<Result<>> delete_object(std::string key, std::stop_token stop) override;
  Task<Result<>> abort_uploads(KeyPredicate is_selected, std::stop_token stop) override;
  Task<Result<>> check_credentials(std::stop_token stop) override {
    return client_.check_credentials(std::move(stop));
  }
  [[nodiscard]] std::string describe_object(std::string_view key) const override;
  // Of a request whose body or response has `transfer_bytes`.
  [[nodiscard]] static Duration compute_timeout(std::uint64_t transfer_bytes);

 private:
  class PartReader;
  enum class RequestOrder : std::uint8_t { first, later };
  struct ObjectMetadata {
    std::string key;
    std::uint64_t size_bytes = 0;
    std::string last_modified;
    std::string storage_class;
    // A listing lacks the rest.
    bool has_expiry_date = false;
    bool is_in_archive_tier = false;
    bool has_kms_key = false;
    std::string entity_tag;
    std::string origin;
  };
  struct ListingPage {
    std::vector<ObjectMetadata> objects;
    std::string next_token;  // Empty on the last page.
  };
  struct ListingCursor {
    std::string key_prefix;
    std::string previous_key;  // The listing has only greater keys.
    std::string token;
    RequestOrder order = RequestOrder::first;
  };
  using MetadataVisitor = std::function<Task<Result<>>(std::vector<ObjectMetadata>)>;

  Task<Result<ObjectMetadata>> read_metadata(std::string key, std::stop_token stop,
                                             RequestOrder order = RequestOrder::first);
  Task<Result<ListingPage>> read_listing_page(ListingCursor cursor, std::stop_token stop);
  // Returns the last visited key if it stops before the end, after about `max_page_count` pages.
  Task<Result<std::optional<std::string>>> visit_pages(ListingCursor cursor, std::size_t max_page_count,
                                                       const MetadataVisitor& visit, std::stop_token stop);
  Task<Result<>> visit_listing_pages(std::string directory, MetadataVisitor visit, std::stop_token stop);
  // Sets has_expiry_rule_ for the directory of the existing object `key`.
  Task<Result<>> load_lifecycle_rules(std::string directory, std::stop_token stop);
  // REQUIRES: load_lifecycle_rules() has succeeded.
  [[nodiscard]] bool is_reusable(const ObjectMetadata& object, WallTime start_time) const;

  [[nodiscard]] std::string get_object_url(std::string_view key) const;
  // Retries transient failures. Returns a response with a 2xx status or with 416 (past the end).
  Task<Result<HttpResponse>> send_request(std::string key, HttpRequest request, std::stop_token stop,
                                          RequestOrder order = RequestOrder::first);
  // For a request that creates an object or begins an upload. S3 refuses the encryption headers in any other.
  void add_object_headers(std::string_view key, HttpRequest& request) const;
  // Succeeds if the object or upload at `url` is missing.
  Task<Result<>> send_delete(std::string key, std::string url, std::stop_token stop);
  [[nodiscard]] std::uint64_t get_part_bytes(std::uint64_t object_bytes) const;
  // Returns the id of a new multipart upload, encoded for a query.
  Task<Result<std::string>> create_upload(std::string key, std::stop_token stop);
  // Sends one request, also after a stop: the parts of an upload that is never aborted use storage.
  Task<> abort_failed_upload(std::string key, std::string upload_id);
  // Copies `object` in the parts of put_object(). Returns the concatenated digests of their entity tags.
  Task<Result<Bytes>> copy_parts(const ObjectMetadata& object, std::string copy_key, std::string upload_id,
                                 std::stop_token stop);
  Task<Result<>> upload_parts(std::string key, std::string upload_id, PartReader& parts,
                              std::stop_token stop);

  HttpClient& client_;
  S3Options options_;
  Random random_;
  std::string bucket_url_;
  std::uint64_t max_send_rate_ = 0;
  std::optional<bool> has_expiry_rule_;
  std::optional<WallTime> trust_time_;  // From trust_newer_objects(), by the server's clock.
};

}  // namespace tabletdb::backup
