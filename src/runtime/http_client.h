// HTTP requests to etcd and S3. May be called from any shard; the caller resumes on its own shard.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <stop_token>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"
#include "runtime/tls_files.h"

namespace tabletdb {

struct AwsCredentials {
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty unless the credentials are temporary.
};

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  std::map<std::string, std::string> headers;
  Bytes body;
  Duration timeout = 10s;                        // For the whole exchange; zero means none.
  std::optional<AwsCredentials> s3_credentials;  // Signs the request with Signature Version 4.
  std::string source_host;                       // The local IP address to bind, unless empty.
  std::optional<TlsFiles> tls;                   // Without it, HTTPS trusts the authorities of the system.
  // If set, the body yields to the machine's other traffic, and all such bodies together are sent at no more
  // than this rate. 0 means no limit.
  std::optional<std::uint64_t> bulk_bytes_per_second;
  // If set, receives the response body piece by piece on the caller's shard, in place of HttpResponse::body.
  std::function<void(BytesView)> on_body;
  // Fails the request once it has transferred nothing for this long. Zero means never. Not for a bulk body.
  Duration idle_timeout{};
};

struct HttpResponse {
  int status = 0;
  std::map<std::string, std::string> headers;  // Names in lower case.
  Bytes body;
};

class HttpClient {
 public:
  virtual ~HttpClient() = default;

  // Any HTTP status is a success. Fails with `unavailable` and the outcome `not_applied` if no connection
  // was made, and otherwise with `connection_lost`, `timeout` or, without delay, `cancelled`. A POST is sent
  // at most once.
  virtual Task<Result<HttpResponse>> send(HttpRequest request, std::stop_token stop) = 0;
  // Fails if this client supplies the credentials of its requests, and finds none.
  virtual Task<Result<>> check_credentials(std::stop_token /*stop*/) { co_return {}; }
};

}  // namespace tabletdb
