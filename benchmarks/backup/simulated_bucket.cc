#include "benchmarks/backup/simulated_bucket.h"

#include <boost/url/parse.hpp>

#include "backup/objects/backup_manifest.h"
#include "runtime/path.h"

namespace tabletdb::backup_benchmark {

namespace {

constexpr std::size_t page_object_count = 1000;

std::string format_listing_entry(std::string_view key, std::uint64_t size_bytes) {
  return fmt::format("<Contents><Key>{}</Key><Size>{}</Size></Contents>", key, size_bytes);
}

}  // namespace

SimulatedBucket::SimulatedBucket(FileSystem& file_system, std::string directory, GeneratedFiles files,
                                 std::size_t generation_count, bool is_uploading)
    : file_system_(file_system),
      directory_(std::move(directory)),
      files_(files),
      generation_count_(generation_count),
      is_uploading_(is_uploading),
      is_deleted_(files.get_number_count()) {}

Task<Result<HttpResponse>> SimulatedBucket::send(HttpRequest request, std::stop_token stop) {
  co_await yield();
  CO_RETURN_IF_ERROR(check_stop(stop));
  Result<HttpResponse> response = co_await respond(std::move(request));
  co_await yield();
  if (!response && response.error().code == ErrorCode::not_found) {
    co_return HttpResponse{404, {}, "<Error><Code>NoSuchKey</Code></Error>"};
  }
  co_return response;
}

Task<Result<HttpResponse>> SimulatedBucket::respond(HttpRequest request) {
  const boost::urls::url_view url(request.url);
  const std::string key = url.path().substr(1);
  Parameters parameters;
  for (const auto& parameter : url.params()) {
    parameters[parameter.key] = parameter.value;
  }
  HttpResponse response{200};
  if (parameters.contains("list-type")) {
    CO_ASSIGN_OR_RETURN(response.body, co_await list_objects(parameters));
  } else if (key.empty()) {
    response.body =
        parameters.contains("lifecycle") ? "<LifecycleConfiguration/>" : "<ListMultipartUploadsResult/>";
  } else if (request.method == "HEAD") {
    CO_ASSIGN_OR_RETURN(const auto size_bytes, co_await objects_.get_object_size(key, {}));
    response.headers["content-length"] = std::to_string(size_bytes);
  } else if (request.method == "GET") {
    response.status = 206;
    const std::string& range = request.headers.at("Range");
    const std::uint64_t first_offset = std::stoull(range.substr(range.find('=') + 1));
    const std::uint64_t last_offset = std::stoull(range.substr(range.find('-') + 1));
    CO_ASSIGN_OR_RETURN(response.body,
                        co_await objects_.read_object(key, first_offset, last_offset + 1 - first_offset, {}));
  } else if (const auto object = backup::parse_file_key(key)) {
    is_deleted_[GeneratedFiles::get_number(object->file)] = true;
  } else if (request.method == "DELETE" && !parameters.contains("uploadId")) {
    CO_RETURN_IF_ERROR(co_await objects_.delete_object(key, {}));
  } else if (request.method == "PUT") {
    const bool is_part = parameters.contains("partNumber");
    const std::uint64_t part_number = is_part ? std::stoull(parameters["partNumber"]) : 1;
    CO_RETURN_IF_ERROR(co_await append_part(key, part_number, std::move(request.body)));
    if (!is_part) {
      CO_RETURN_IF_ERROR(co_await complete_upload(key));
    }
  } else if (request.method == "POST") {
    if (parameters.contains("uploadId")) {
      CO_RETURN_IF_ERROR(co_await complete_upload(key));
    }
    response.body = "<CompleteMultipartUploadResult><UploadId>1</UploadId></CompleteMultipartUploadResult>";
  }
  co_return response;
}

Task<Result<Bytes>> SimulatedBucket::list_objects(Parameters parameters) {
  const std::string directory = parameters["prefix"].substr(0, parameters["prefix"].find('/'));
  std::string page = "<ListBucketResult>";
  if (directory != backup::files_directory) {
    CO_ASSIGN_OR_RETURN(const auto listing, co_await objects_.list_objects(directory, {}));
    for (const auto& [key, size_bytes] : listing) {
      page += format_listing_entry(key, size_bytes);
    }
    co_return page + "</ListBucketResult>";
  }
  std::uint64_t number = std::stoull("0" + parameters["continuation-token"]);
  // All file ids start with this digit.
  if (!(directory + "/8").starts_with(parameters["prefix"])) {
    co_return page + "</ListBucketResult>";
  }
  if (const auto previous = backup::parse_file_key(parameters["start-after"])) {
    number = GeneratedFiles::get_number(previous->file) + 1;
  }
  listing_count_ += number == 0 ? 1 : 0;
  const std::size_t generation_count = generation_count_ + (is_uploading_ && listing_count_ > 1 ? 1 : 0);
  const std::uint64_t number_count = generation_count == 0 ? 0 : files_.get_number_count();
  for (const std::uint64_t end_number = std::min(number + page_object_count, number_count);
       number < end_number; ++number) {
    if (!is_deleted_[number] && files_.get_generation(number) < generation_count) {
      page += format_listing_entry(backup::get_file_key(GeneratedFiles::get_file_id(number)), file_bytes);
    }
  }
  co_return fmt::format(
      "{}<IsTruncated>{}</IsTruncated><NextContinuationToken>{}</NextContinuationToken></ListBucketResult>",
      page, number < number_count, number);
}

Task<Result<>> SimulatedBucket::append_part(std::string key, std::uint64_t part_number, Bytes body) {
  const std::string path = fmt::format("{}/{}.upload", directory_, split_path("/" + key).name);
  if (part_number == 1) {
    CO_RETURN_IF_ERROR(co_await file_system_.create_directories(directory_));
    std::ignore = co_await file_system_.remove_file(path);
  }
  const OpenMode mode = part_number == 1 ? OpenMode::create_new : OpenMode::read_write;
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system_.open_file(path, mode));
  CO_ASSIGN_OR_RETURN(const FileStatus status, co_await file_system_.get_file_status(path));
  co_return co_await file->write(status.size_bytes, body);
}

Task<Result<>> SimulatedBucket::complete_upload(std::string key) {
  const std::string path = fmt::format("{}/{}", directory_, key);
  CO_RETURN_IF_ERROR(co_await file_system_.create_directories(split_path(path).directory));
  co_return co_await file_system_.rename_file(fmt::format("{}/{}.upload", directory_, split_path(path).name),
                                              path);
}

}  // namespace tabletdb::backup_benchmark
