#include "backup/store/store_factory.h"

#include <algorithm>
#include <cctype>

#include <boost/url/parse.hpp>

#include "backup/store/s3_store.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view location_syntax =
    "expected s3://BUCKET/PREFIX?endpoint=URL&region=NAME&sse=s3|kms&kms_key=ID or an absolute directory "
    "path";
constexpr std::string_view credentials_hint =
    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of every node, or write its "
    "~/.aws/credentials";
constexpr std::string_view default_region = "us-east-1";
constexpr std::string_view kms_encryption = "aws:kms";
constexpr std::size_t max_location_bytes = 900;  // An S3 key has at most 1,024.

std::string trim_trailing_slashes(std::string_view text) {
  return std::string(text.substr(0, text.find_last_not_of('/') + 1));
}

// Buckets and regions become part of a host name.
bool is_valid_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '.' || character == '_';
  });
}

// An id, an alias or the ARN of either. It becomes the value of a header.
bool is_valid_kms_key(std::string_view key) {
  return !key.empty() && std::ranges::all_of(key, [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_:/").contains(static_cast<char>(character));
  });
}

Result<std::string> parse_endpoint(std::string_view text) {
  const auto url = boost::urls::parse_uri(text);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host().empty() ||
      url->has_userinfo() || url->has_query() || url->has_fragment()) {
    return make_error(ErrorCode::invalid_argument,
                      "the endpoint of the location must be http://HOST[:PORT] or https://HOST[:PORT], "
                      "without credentials");
  }
  return trim_trailing_slashes(text);
}

Result<S3Options> parse_s3_location(std::string_view location) {
  const auto url = boost::urls::parse_uri(location);
  if (url && url->has_userinfo()) {
    return make_error(ErrorCode::invalid_argument, "a location must not contain credentials; {}",
                      credentials_hint);
  }
  if (!url || !is_valid_name(url->host()) || url->has_port() || url->has_fragment()) {
    return make_error(ErrorCode::invalid_argument, "the S3 location is malformed; {}", location_syntax);
  }
  S3Options options{.bucket = url->host()};
  for (const std::string segment : url->segments()) {
    if (segment == "." || segment == "..") {
      return make_error(ErrorCode::invalid_argument, "the S3 prefix has the segment '{}'", segment);
    }
    options.prefix += segment.empty() ? "" : segment + "/";
  }
  for (const auto parameter : url->params()) {
    if (parameter.key == "endpoint") {
      ASSIGN_OR_RETURN(options.endpoint, parse_endpoint(parameter.value));
    } else if (parameter.key == "region" && is_valid_name(parameter.value)) {
      options.credentials.region = parameter.value;
    } else if (parameter.key == "sse" && (parameter.value == "s3" || parameter.value == "kms")) {
      options.encryption = parameter.value == "s3" ? "AES256" : kms_encryption;
    } else if (parameter.key == "kms_key" && is_valid_kms_key(parameter.value)) {
      options.kms_key_id = parameter.value;
    } else {
      return make_error(ErrorCode::invalid_argument,
                        "the location parameter '{}' is unknown or has an invalid value; {}", parameter.key,
                        location_syntax);
    }
  }
  if (!options.kms_key_id.empty() && options.encryption != kms_encryption) {
    return make_error(ErrorCode::invalid_argument, "the location parameter 'kms_key' needs sse=kms");
  }
  return options;
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> StoreFactory::open_store(std::string_view location,
                                                              LocationPresence presence) {
  ASSIGN_OR_RETURN(std::unique_ptr<ObjectStore> store, create_store(location, presence));
  std::erase_if(retried_requests_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<RetriedRequests>& entry = retried_requests_[std::string(location)];
  const auto requests = entry.expired() ? std::make_shared<RetriedRequests>() : entry.lock();
  entry = requests;
  store->share_retried_requests(requests);
  store->set_download_scheduler(access_.download_scheduler);
  return store;
}

std::optional<Error> StoreFactory::find_lasting_error(const std::string& location, TimePoint now) const {
  const auto entry = retried_requests_.find(location);
  const auto requests = entry == retried_requests_.end() ? nullptr : entry->second.lock();
  return requests ? requests->find_lasting_error(now) : std::nullopt;
}

Result<std::unique_ptr<ObjectStore>> StoreFactory::create_store(std::string_view location,
                                                                LocationPresence presence) {
  if (location.size() > max_location_bytes) {
    return make_error(ErrorCode::invalid_argument, "the location has {} bytes, but the limit is {}",
                      location.size(), max_location_bytes);
  }
  if (location.starts_with('/')) {
    if (location.contains('\0') || trim_trailing_slashes(location).empty()) {
      return make_error(ErrorCode::invalid_argument, "the location {:?} is not a usable directory", location);
    }
    return std::make_unique<DirectoryStore>(access_.open_file_system, trim_trailing_slashes(location),
                                            writer_, presence);
  }
  if (!location.starts_with("s3://")) {
    const std::size_t scheme_size = location.find("://");
    return scheme_size == std::string_view::npos
               ? make_error(ErrorCode::invalid_argument, "the location '{}' is a relative path; {}", location,
                            location_syntax)
               : make_error(ErrorCode::invalid_argument, "the location scheme '{}' is not supported; {}",
                            location.substr(0, scheme_size), location_syntax);
  }
  ASSIGN_OR_RETURN(S3Options options, parse_s3_location(location));
  if (access_.http_client == nullptr || !access_.s3_credentials) {
    return make_error(ErrorCode::unavailable, "there are no S3 credentials; {}", credentials_hint);
  }
  const std::string region = options.credentials.region;
  options.credentials = *access_.s3_credentials;
  if (!region.empty() || options.credentials.region.empty()) {
    options.credentials.region = region.empty() ? default_region : region;
  }
  return std::make_unique<S3Store>(*access_.http_client, std::move(options), Random(random_()));
}

}  // namespace tabletdb::backup
