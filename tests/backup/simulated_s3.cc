#include "tests/backup/simulated_s3.h"

#include <cstring>
#include <ranges>

#include <boost/url/parse.hpp>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include "runtime/condition.h"

namespace tabletdb::backup {

namespace {

constexpr const char* origin_header_name = "x-amz-meta-tabletdb-origin";

HttpResponse read_object_range(const Bytes& contents, const std::string& range) {
  const std::uint64_t first_offset = std::stoull(range.substr(range.find('=') + 1));
  const std::uint64_t last_offset = std::stoull(range.substr(range.find('-') + 1));
  return first_offset >= contents.size()
             ? make_error_response(416, "InvalidRange")
             : HttpResponse{.status = 206,
                            .body = contents.substr(first_offset, last_offset + 1 - first_offset)};
}

using Digest = std::array<unsigned char, 16>;

Digest compute_md5(BytesView contents) {
  Digest digest{};
  EVP_Digest(contents.data(), contents.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  return digest;
}

std::string compute_entity_tag(BytesView contents, std::string_view suffix = "") {
  return fmt::format("\"{:02x}{}\"", fmt::join(compute_md5(contents), ""), suffix);
}

}  // namespace

HttpResponse make_error_response(int status, std::string_view code) {
  return {.status = status,
          .body = fmt::format("<Error><Code>{}</Code><Message>text</Message></Error>", code)};
}

void SimulatedS3::put_object(const std::string& key, Bytes contents, std::string origin) {
  std::string entity_tag = compute_entity_tag(contents);
  objects[key] = {std::move(contents), std::move(entity_tag), std::move(origin)};
}

Task<Result<HttpResponse>> SimulatedS3::send(HttpRequest request, std::stop_token stop) {
  co_await sleep_for(latency + (get_extra_latency ? get_extra_latency(request) : Duration()), stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  const std::optional<Fault> fault = select_fault ? select_fault(request) : std::nullopt;
  if (!fault || fault->is_applied) {
    uploaded_bytes += request.body.size();
    HttpResponse response = execute_request(request);
    downloaded_bytes += response.body.size();
    if (!fault) {
      co_return response;
    }
  }
  if (fault->response) {
    co_return *fault->response;
  }
  co_await sleep_for(request.idle_timeout > Duration() ? request.idle_timeout : request.timeout, stop);
  CO_RETURN_IF_ERROR(check_stop(stop));
  co_return make_error(ErrorCode::timeout, "no response");
}

HttpResponse SimulatedS3::execute_request(HttpRequest& request) {
  const boost::urls::url_view url(request.url);
  const std::string key = url.path().substr(std::string_view("/bucket/").size());
  Parameters parameters;
  for (const auto& parameter : url.params()) {
    parameters[parameter.key] = parameter.value;
  }
  if (parameters.contains("list-type")) {
    return list_objects(parameters);
  }
  if (key.empty()) {
    return {.status = 200,
            .body = parameters.contains("lifecycle") ? "<LifecycleConfiguration/>"
                                                     : "<ListMultipartUploadsResult/>"};
  }
  if (!parameters.empty()) {
    return execute_multipart_request(request, key, parameters);
  }
  if (request.method == "PUT") {
    put_object(key, std::move(request.body), request.headers[origin_header_name]);
    return {.status = 200};
  }
  if (request.method == "DELETE") {
    objects.erase(key);
    return {.status = 204};
  }
  const auto object = objects.find(key);
  if (object == objects.end()) {
    return request.method == "HEAD" ? HttpResponse{.status = 404} : make_error_response(404, "NoSuchKey");
  }
  if (request.method == "HEAD") {
    return {.status = 200,
            .headers = {{"content-length", std::to_string(object->second.contents.size())},
                        {"etag", object->second.entity_tag},
                        {origin_header_name, object->second.origin}}};
  }
  return read_object_range(object->second.contents, request.headers.at("Range"));
}

HttpResponse SimulatedS3::execute_multipart_request(HttpRequest& request, const std::string& key,
                                                    Parameters& parameters) {
  if (parameters.contains("uploads")) {
    parts_.try_emplace(std::to_string(++upload_count_));
    origins_[std::to_string(upload_count_)] = request.headers[origin_header_name];
    return {.status = 200, .body = fmt::format("<Result><UploadId>{}</UploadId></Result>", upload_count_)};
  }
  const auto upload = parts_.find(parameters["uploadId"]);
  if (upload == parts_.end()) {
    return make_error_response(404, "NoSuchUpload");
  }
  if (request.headers.contains("x-amz-copy-source")) {
    const auto source = objects.find(request.headers["x-amz-copy-source"].substr(std::strlen("/bucket/")));
    if (source == objects.end()) {
      return make_error_response(404, "NoSuchKey");
    }
    const auto range = request.headers.find("x-amz-copy-source-range");
    const Bytes& part = upload->second[std::stoi(parameters["partNumber"])] =
        range == request.headers.end() ? source->second.contents
                                       : read_object_range(source->second.contents, range->second).body;
    return {
        .status = 200,
        .body = fmt::format("<CopyPartResult><ETag>{}</ETag></CopyPartResult>", compute_entity_tag(part))};
  }
  if (request.method == "PUT") {
    upload->second[std::stoi(parameters["partNumber"])] = std::move(request.body);
    return {.status = 200};
  }
  if (request.method == "POST") {
    Bytes contents;
    Bytes digests;
    for (const Bytes& part : upload->second | std::views::values) {
      contents += part;
      digests.append_range(compute_md5(part));
    }
    put_object(key, std::move(contents), origins_[upload->first]);
    objects[key].entity_tag = compute_entity_tag(digests, fmt::format("-{}", upload->second.size()));
  }
  parts_.erase(upload);
  return {.status = 200, .body = "<CompleteMultipartUploadResult/>"};
}

HttpResponse SimulatedS3::list_objects(Parameters& parameters) const {
  const std::string& prefix = parameters["prefix"];
  auto object =
      objects.upper_bound(std::max({prefix, parameters["start-after"], parameters["continuation-token"]}));
  const auto has_next = [&] { return object != objects.end() && object->first.starts_with(prefix); };
  std::string entries;
  std::string last_key;
  for (int count = std::stoi(parameters["max-keys"]); count > 0 && has_next(); --count, ++object) {
    last_key = object->first;
    entries += fmt::format("<Contents><Key>{}</Key><ETag>{}</ETag><Size>{}</Size></Contents>", last_key,
                           object->second.entity_tag, object->second.contents.size());
  }
  return {.status = 200,
          .body = fmt::format("<ListBucketResult>{}<IsTruncated>{}</IsTruncated><NextContinuationToken>{}"
                              "</NextContinuationToken></ListBucketResult>",
                              entries, has_next(), last_key)};
}

}  // namespace tabletdb::backup
