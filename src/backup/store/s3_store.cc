#include "backup/store/s3_store.h"

#include <array>
#include <charconv>
#include <sstream>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "backup/store/s3_encoding.h"
#include "backup/store/s3_lifecycle.h"
#include "backup/store/s3_retry.h"
#include "runtime/condition.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::uint64_t max_part_count = 10'000;
constexpr Duration base_request_timeout = 30s;
constexpr std::uint64_t min_transfer_bytes_per_second = 64 * kibibyte;
constexpr Duration abort_timeout = 2s;
// S3 refuses a request whose time differs more from its own.
constexpr std::chrono::minutes max_store_clock_offset(15);
// Intelligent-Tiering archives no younger object.
constexpr std::chrono::days min_archive_tier_age(89);
constexpr std::size_t metadata_concurrency = 32;
// A longer listing of files_directory goes on for each first digit of the names at once.
constexpr std::size_t max_sequential_page_count = 4;
constexpr std::string_view hexadecimal_digits = "0123456789abcdef";

// Each partition of AWS has its own domain.
std::string_view get_aws_domain(std::string_view region) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 6> domains_by_region_prefix{{
      {"cn-", "amazonaws.com.cn"},
      {"eusc-", "amazonaws.eu"},
      {"us-iso-", "c2s.ic.gov"},
      {"us-isob-", "sc2s.sgov.gov"},
      {"eu-isoe-", "cloud.adc-e.uk"},
      {"us-isof-", "csp.hci.ic.gov"},
  }};
  for (const auto& [prefix, domain] : domains_by_region_prefix) {
    if (region.starts_with(prefix)) {
      return domain;
    }
  }
  return "amazonaws.com";
}

std::string encode_query_value(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

Task<HttpRequest> make_upload_request(std::string method, std::string url, Bytes body) {
  HttpRequest request{.method = std::move(method), .url = std::move(url), .body = std::move(body)};
  request.headers["Content-MD5"] = encode_md5(co_await compute_md5(request.body));
  request.headers["Content-Type"] = "application/octet-stream";
  request.timeout = S3Store::compute_timeout(request.body.size());
  co_return request;
}

}  // namespace

// Cuts the chunks of an object into parts.
class S3Store::PartReader {
 public:
  PartReader(ChunkSource read_chunk, std::uint64_t size_bytes, std::uint64_t part_bytes)
      : read_chunk_(std::move(read_chunk)), remaining_bytes_(size_bytes), part_bytes_(part_bytes) {}

  [[nodiscard]] bool is_at_end() const { return remaining_bytes_ == 0; }

  Task<Result<Bytes>> read_part() {
    const std::size_t size = std::min(remaining_bytes_, part_bytes_);
    Bytes part;
    part.reserve(size);
    while (part.size() < size) {
      if (excess_.empty()) {
        CO_ASSIGN_OR_RETURN(excess_, co_await read_chunk_());
      }
      const std::size_t taken_bytes = std::min(excess_.size(), size - part.size());
      part.append(excess_, 0, taken_bytes);
      excess_.erase(0, taken_bytes);
    }
    remaining_bytes_ -= size;
    co_return part;
  }

 private:
  ChunkSource read_chunk_;
  std::uint64_t remaining_bytes_;
  std::uint64_t part_bytes_;
  Bytes excess_;
};

S3Store::S3Store(HttpClient& client, S3Options options, Random random)
    : client_(client), options_(std::move(options)), random_(random) {
  const std::string& region = options_.credentials.region;
  if (!options_.endpoint.empty()) {
    bucket_url_ = fmt::format("{}/{}", options_.endpoint, options_.bucket);
  } else if (options_.bucket.contains('.')) {
    // The wildcard certificate of AWS does not cover a host name with more labels.
    bucket_url_ = fmt::format("https://s3.{}.{}/{}", region, get_aws_domain(region), options_.bucket);
  } else {
    bucket_url_ = fmt::format("https://{}.s3.{}.{}", options_.bucket, region, get_aws_domain(region));
  }
}

Duration S3Store::compute_timeout(std::uint64_t transfer_bytes) {
  return base_request_timeout + std::chrono::seconds(transfer_bytes / min_transfer_bytes_per_second);
}

std::uint64_t S3Store::get_part_bytes(std::uint64_t object_bytes) const {
  return std::max(options_.part_bytes, (object_bytes / max_part_count) + 1);
}

std::string S3Store::describe_object(std::string_view key) const {
  return fmt::format("s3://{}/{}{}", options_.bucket, options_.prefix, key);
}

std::string S3Store::get_object_url(std::string_view key) const {
  return bucket_url_ + "/" +
         boost::urls::encode(options_.prefix + std::string(key), boost::urls::unreserved_chars + '/');
}

Task<Result<HttpResponse>> S3Store::send_request(std::string key, HttpRequest request, std::stop_token stop,
                                                 RequestOrder order) {
  request.s3_credentials = options_.credentials;
  if (request.method == "PUT" && !request.headers.contains(copy_source_header)) {
    request.bulk_bytes_per_second = max_send_rate_;
  }
  const bool is_later = order == RequestOrder::later;
  return send_with_retries(client_, std::move(request),
                           {describe_object(key),
                            is_later ? options_.later_retry_timeout : options_.first_retry_timeout, is_later},
                           random_, get_retried_requests(), std::move(stop));
}

void S3Store::add_object_headers(std::string_view key, HttpRequest& request) const {
  request.headers[origin_header] =
      fmt::format("{}:{}", key, request.method == "PUT" ? request.headers.at("Content-MD5") : "parts");
  if (!options_.encryption.empty()) {
    request.headers["x-amz-server-side-encryption"] = options_.encryption;
  }
  if (!options_.kms_key_id.empty()) {
    request.headers["x-amz-server-side-encryption-aws-kms-key-id"] = options_.kms_key_id;
  }
}

Task<Result<>> S3Store::put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                                   std::stop_token stop) {
  const std::uint64_t part_bytes = get_part_bytes(size_bytes);
  PartReader parts(std::move(read_chunk), size_bytes, part_bytes);
  const std::string url = get_object_url(key);
  if (size_bytes <= part_bytes) {
    CO_ASSIGN_OR_RETURN(Bytes body, co_await parts.read_part());
    HttpRequest request = co_await make_upload_request("PUT", url, std::move(body));
    add_object_headers(key, request);
    CO_RETURN_IF_ERROR(co_await send_request(key, std::move(request), stop));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const std::string upload_id, co_await create_upload(key, stop));
  const Result<> result = co_await upload_parts(key, upload_id, parts, stop);
  if (!result) {
    co_await abort_failed_upload(key, upload_id);
  }
  co_return result;
}

Task<Result<std::string>> S3Store::create_upload(std::string key, std::stop_token stop) {
  HttpRequest request = co_await make_upload_request("POST", get_object_url(key) + "?uploads=", "");
  add_object_headers(key, request);
  CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await send_request(key, std::move(request), stop));
  std::string upload_id =
      encode_query_value(parse_xml(response.body).document_element().child_value("UploadId"));
  if (upload_id.empty()) {
    co_return make_error(ErrorCode::io, "POST {} returned no UploadId", describe_object(key));
  }
  co_return upload_id;
}

Task<> S3Store::abort_failed_upload(std::string key, std::string upload_id) {
  std::ignore = co_await client_.send({.method = "DELETE",
                                       .url = fmt::format("{}?uploadId={}", get_object_url(key), upload_id),
                                       .timeout = abort_timeout,
                                       .s3_credentials = options_.credentials},
                                      {});
}

Task<Result<>> S3Store::upload_parts(std::string key, std::string upload_id, PartReader& parts,
                                     std::stop_token stop) {
  const std::string url = get_object_url(key);
  pugi::xml_document completion;
  pugi::xml_node part_list = completion.append_child("CompleteMultipartUpload");
  for (int part_number = 1; !parts.is_at_end(); ++part_number) {
    CO_ASSIGN_OR_RETURN(Bytes body, co_await parts.read_part());
    HttpRequest request = co_await make_upload_request(
        "PUT", fmt::format("{}?partNumber={}&uploadId={}", url, part_number, upload_id), std::move(body));
    CO_ASSIGN_OR_RETURN(HttpResponse response,
                        co_await send_request(key, std::move(request), stop, RequestOrder::later));
    pugi::xml_node part = part_list.append_child("Part");
    part.append_child("PartNumber").text().set(part_number);
    part.append_child("ETag").text().set(response.headers["etag"].c_str());
  }
  std::ostringstream body;
  completion.save(body, "", pugi::format_raw);
  HttpRequest request =
      co_await make_upload_request("POST", fmt::format("{}?uploadId={}", url, upload_id), body.str());
  CO_ASSIGN_OR_RETURN(const HttpResponse response,
                      co_await send_request(key, std::move(request), stop, RequestOrder::later));
  if (!parse_xml(response.body).child("CompleteMultipartUploadResult")) {
    co_return make_error(ErrorCode::io, "POST {} did not confirm the upload", describe_object(key));
  }
  co_return {};
}

Task<Result<Bytes>> S3Store::read_object(std::string key, std::uint64_t offset, std::size_t size,
                                         std::stop_token stop) {
  HttpRequest request{.url = get_object_url(key),
                      .headers = {{"Range", fmt::format("bytes={}-{}", offset, offset + size - 1)}},
                      .timeout = compute_timeout(size)};
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await send_request(key, std::move(request), stop));
  if (response.status == range_not_satisfiable) {
    co_return Bytes();
  }
  // A server may ignore the Range header, and then returns the whole object with status 200.
  if (response.status == 200) {
    co_return response.body.substr(std::min<std::size_t>(offset, response.body.size()), size);
  }
  co_return std::move(response.body);
}

Task<Result<S3Store::ObjectMetadata>> S3Store::read_metadata(std::string key, std::stop_token stop,
                                                             RequestOrder order) {
  HttpRequest request{.method = "HEAD", .url = get_object_url(key), .timeout = base_request_timeout};
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await send_request(key, std::move(request), stop, order));
  const std::string& length = response.headers["content-length"];
  std::uint64_t size_bytes = 0;
  if (std::from_chars(length.data(), length.data() + length.size(), size_bytes).ec != std::errc()) {
    co_return make_error(ErrorCode::io, "HEAD {} returned the invalid Content-Length '{}'",
                         describe_object(key), length);
  }
  co_return ObjectMetadata{
      .key = key,
      .size_bytes = size_bytes,
      .last_modified = response.headers["last-modified"],
      .storage_class = response.headers["x-amz-storage-class"],
      .has_expiry_date = response.headers["x-amz-expiration"].contains("expiry-date"),
      .is_in_archive_tier = response.headers.contains("x-amz-archive-status"),
      .has_kms_key = response.headers["x-amz-server-side-encryption"].starts_with("aws:kms"),
      .entity_tag = response.headers["etag"],
      .origin = response.headers[origin_header]};
}

Task<Result<std::uint64_t>> S3Store::get_object_size(std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ObjectMetadata object, co_await read_metadata(std::move(key), std::move(stop)));
  co_return object.size_bytes;
}

Task<Result<>> S3Store::load_lifecycle_rules(std::string directory, std::stop_token stop) {
  if (has_expiry_rule_) {
    co_return {};
  }
  HttpRequest request{.url = bucket_url_ + "/?lifecycle=", .timeout = base_request_timeout};
  const auto response = co_await send_request("", std::move(request), stop);
  if (response && is_lifecycle_configuration(response->body)) {
    has_expiry_rule_ = has_expiry_rule(response->body, options_.prefix + directory + "/");
    co_return {};
  }
  // Any other error is a refusal: there are no rules, or no permission to read them.
  if (!response && (response.error().code == ErrorCode::unavailable || stop.stop_requested())) {
    co_return std::unexpected(response.error());
  }
  // A rule can depend on the size. The leader and the uploaders must agree, so all sample the same objects.
  CO_ASSIGN_OR_RETURN(const ListingPage page,
                      co_await read_listing_page({.key_prefix = directory + "/"}, stop));
  bool has_expiry_date = false;
  if (!page.objects.empty()) {
    const auto [smallest, largest] =
        std::ranges::minmax_element(page.objects, {}, &ObjectMetadata::size_bytes);
    for (const auto sample : std::array{smallest, largest}) {
      const auto object = co_await read_metadata(sample->key, stop);
      if (!object) {
        co_return make_error(ErrorCode::unavailable, "{}", object.error());
      }
      has_expiry_date |= object->has_expiry_date;
    }
  }
  has_expiry_rule_ = has_expiry_date;
  co_return {};
}

bool S3Store::is_reusable(const ObjectMetadata& object, WallTime start_time) const {
  return !is_archive_class(object.storage_class) && !object.is_in_archive_tier &&
         (!*has_expiry_rule_ || is_modified_since(object.last_modified, start_time - max_store_clock_offset));
}

Task<Result<std::uint64_t>> S3Store::get_reusable_object_size(std::string key, WallTime start_time,
                                                              std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const ObjectMetadata object, co_await read_metadata(key, stop));
  CO_RETURN_IF_ERROR(co_await load_lifecycle_rules(key.substr(0, key.rfind('/')), stop));
  co_return is_reusable(object, start_time) ? object.size_bytes : 0;
}

Task<Result<>> S3Store::visit_reusable_objects(std::string directory, WallTime start_time,
                                               ObjectVisitor visit, std::stop_token stop) {
  const auto visit_object = [&](ObjectMetadata& object) -> Task<Result<>> {
    if (object.storage_class == "INTELLIGENT_TIERING" &&
        !is_modified_since(object.last_modified, start_time - min_archive_tier_age)) {
      auto current = co_await read_metadata(object.key, stop, RequestOrder::later);
      if (!current) {
        co_return current.error().code == ErrorCode::not_found ? Result<>()
                                                               : std::unexpected(current.error());
      }
      object = *std::move(current);
    }
    if (is_reusable(object, start_time)) {
      visit(object.key, object.size_bytes);
    }
    co_return {};
  };
  const auto visit_page = [&](std::vector<ObjectMetadata> objects) -> Task<Result<>> {
    if (!objects.empty()) {
      CO_RETURN_IF_ERROR(co_await load_lifecycle_rules(directory, stop));
    }
    co_return co_await for_each_concurrently(objects, metadata_concurrency, visit_object);
  };
  co_return co_await visit_listing_pages(directory, visit_page, stop);
}

Task<Result<>> S3Store::visit_listing(std::string directory, ListingPageVisitor visit, std::stop_token stop) {
  const auto visit_page = [&](std::vector<ObjectMetadata> objects) -> Task<Result<>> {
    ObjectListing page;
    for (ObjectMetadata& object : objects) {
      page.emplace_hint(page.end(), std::move(object.key), object.size_bytes);
    }
    co_return co_await visit(std::move(page));
  };
  co_return co_await visit_listing_pages(std::move(directory), visit_page, std::move(stop));
}

Task<Result<>> S3Store::visit_listing_pages(std::string directory, MetadataVisitor visit,
                                            std::stop_token stop) {
  const std::string key_prefix = directory + "/";
  CO_ASSIGN_OR_RETURN(
      const std::optional<std::string> last_key,
      co_await visit_pages({key_prefix}, directory == files_directory ? max_sequential_page_count : SIZE_MAX,
                           visit, stop));
  if (!last_key) {
    co_return {};
  }
  std::vector<ListingCursor> cursors;
  for (const char digit : hexadecimal_digits) {
    if (const std::string prefix = key_prefix + digit; last_key->starts_with(prefix)) {
      cursors.push_back({prefix, *last_key, "", RequestOrder::later});
    } else if (prefix > *last_key) {
      cursors.push_back({prefix, "", "", RequestOrder::later});
    }
  }
  Semaphore mutex(1);
  Result<> outcome;
  const MetadataVisitor visit_exclusively = [&](std::vector<ObjectMetadata> objects) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto lock, co_await mutex.acquire(1, stop));
    if (outcome) {
      outcome = co_await visit(std::move(objects));
    }
    co_return outcome;
  };
  co_return co_await for_each_concurrently(
      cursors, cursors.size(), [&](const ListingCursor& cursor) -> Task<Result<>> {
        CO_RETURN_IF_ERROR(co_await visit_pages(cursor, SIZE_MAX, visit_exclusively, stop));
        co_return {};
      });
}

Task<Result<std::optional<std::string>>> S3Store::visit_pages(ListingCursor cursor,
                                                              std::size_t max_page_count,
                                                              const MetadataVisitor& visit,
                                                              std::stop_token stop) {
  for (std::size_t page_count = 1;; ++page_count) {
    CO_ASSIGN_OR_RETURN(ListingPage page, co_await read_listing_page(cursor, stop));
    const std::string last_key = page.objects.empty() ? "" : page.objects.back().key;
    co_await maybe_yield();
    CO_RETURN_IF_ERROR(co_await visit(std::move(page.objects)));
    if (page.next_token.empty()) {
      co_return std::nullopt;
    }
    if (page_count >= max_page_count && !last_key.empty()) {
      co_return last_key;
    }
    cursor.token = std::move(page.next_token);
    cursor.order = RequestOrder::later;
  }
}

Task<Result<S3Store::ListingPage>> S3Store::read_listing_page(ListingCursor cursor, std::stop_token stop) {
  const std::string key_prefix = options_.prefix + cursor.key_prefix;
  const std::string token_parameter =
      cursor.token.empty() ? "" : fmt::format("continuation-token={}&", encode_query_value(cursor.token));
  const std::string start_parameter =
      cursor.previous_key.empty() || !cursor.token.empty()
          ? ""
          : fmt::format("&start-after={}", encode_query_value(options_.prefix + cursor.previous_key));
  HttpRequest request{
      .url = fmt::format("{}/?{}list-type=2&max-keys={}&prefix={}{}", bucket_url_, token_parameter,
                         options_.listing_page_size, encode_query_value(key_prefix), start_parameter),
      .timeout = base_request_timeout};
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await send_request(cursor.key_prefix, std::move(request), stop, cursor.order));
  const pugi::xml_document document = parse_xml(response.body);
  const pugi::xml_node result = document.child("ListBucketResult");
  const bool is_truncated = result.child("IsTruncated").text().as_bool();
  ListingPage page{.next_token = is_truncated ? result.child_value("NextContinuationToken") : ""};
  if (!result || (is_truncated && page.next_token.empty())) {
    co_return make_error(ErrorCode::io, "GET {} did not return an S3 listing",
                         describe_object(cursor.key_prefix));
  }
  for (const pugi::xml_node object : result.children("Contents")) {
    if (const std::string_view key = object.child_value("Key");
        key.starts_with(key_prefix) && key.substr(options_.prefix.size()) > cursor.previous_key) {
      page.objects.push_back({std::string(key.substr(options_.prefix.size())),
                              object.child("Size").text().as_ullong(), object.child_value("LastModified"),
                              object.child_value("StorageClass")});
    }
  }
  co_return page;
}

Task<Result<>> S3Store::abort_uploads(KeyPredicate is_selected, std::stop_token stop) {
  std::string marker_parameters;
  do {
    HttpRequest request{
        .url = fmt::format("{}/?{}max-uploads={}&prefix={}&uploads=", bucket_url_, marker_parameters,
                           options_.listing_page_size, encode_query_value(options_.prefix)),
        .timeout = base_request_timeout};
    const RequestOrder order = marker_parameters.empty() ? RequestOrder::first : RequestOrder::later;
    CO_ASSIGN_OR_RETURN(const auto response, co_await send_request("", std::move(request), stop, order));
    const pugi::xml_document document = parse_xml(response.body);
    const pugi::xml_node page = document.child("ListMultipartUploadsResult");
    const std::string key_marker = encode_query_value(page.child_value("NextKeyMarker"));
    const std::string id_marker = encode_query_value(page.child_value("NextUploadIdMarker"));
    const bool is_truncated = page.child("IsTruncated").text().as_bool();
    if (!page || (is_truncated && key_marker.empty() && id_marker.empty())) {
      co_return make_error(ErrorCode::io, "GET {} did not return a listing of uploads", describe_object(""));
    }
    for (const pugi::xml_node upload : page.children("Upload")) {
      std::string key = upload.child_value("Key");
      if (key.starts_with(options_.prefix) && is_selected(key.erase(0, options_.prefix.size()))) {
        const std::string url = fmt::format("{}?uploadId={}", get_object_url(key),
                                            encode_query_value(upload.child_value("UploadId")));
        CO_RETURN_IF_ERROR(co_await send_delete(key, url, stop));
      }
    }
    marker_parameters =
        is_truncated ? fmt::format("key-marker={}&upload-id-marker={}&", key_marker, id_marker) : "";
  } while (!marker_parameters.empty());
  co_return {};
}

Task<Result<>> S3Store::delete_object(std::string key, std::stop_token stop) {
  return send_delete(key, get_object_url(key), std::move(stop));
}

Task<Result<>> S3Store::send_delete(std::string key, std::string url, std::stop_token stop) {
  HttpRequest request{.method = "DELETE", .url = std::move(url), .timeout = base_request_timeout};
  const auto response = co_await send_request(key, std::move(request), stop);
  if (!response && response.error().code != ErrorCode::not_found) {
    co_return std::unexpected(response.error());
  }
  co_return {};
}

}  // namespace tabletdb::backup
