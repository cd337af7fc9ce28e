#include "runtime/real/http_transfer.h"

#include <algorithm>
#include <cctype>

namespace tabletdb::real {

namespace {

constexpr std::size_t max_body_bytes = gibibyte;
constexpr curl_off_t max_reserved_body_bytes = 16 * mebibyte;
// A streaming transfer pauses while its caller is this far behind.
constexpr std::size_t max_unacknowledged_bytes = mebibyte;
constexpr long socket_buffer_bytes = 256 * kibibyte;
constexpr long keepalive_seconds = 5;
constexpr long connect_timeout_ms = 10'000;

bool is_loopback_url(const std::string& url) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(curl_url(), curl_url_cleanup);
  std::unique_ptr<char, void (*)(void*)> host_text(nullptr, curl_free);
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_GUESS_SCHEME) != CURLUE_OK ||
      curl_url_get(parsed.get(), CURLUPART_HOST, std::out_ptr(host_text), 0) != CURLUE_OK) {
    return false;
  }
  const std::string_view host = host_text.get();
  return host == "localhost" || host == "[::1]" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos);
}

std::map<std::string, std::string> read_response_headers(CURL* handle) {
  std::map<std::string, std::string> headers;
  curl_header* header = nullptr;
  while ((header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr) {
    std::string name = header->name;
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
    headers[std::move(name)] = header->value;
  }
  return headers;
}

}  // namespace

HttpTransfer::HttpTransfer(HttpRequest request, bool is_streaming, Executor& caller, SocketPacer& pacer)
    : request_(std::move(request)), is_streaming_(is_streaming), caller_(caller), pacer_(pacer) {}

bool HttpTransfer::acknowledge_streamed_bytes(std::size_t byte_count) {
  return unacknowledged_bytes_.fetch_sub(byte_count) >= max_unacknowledged_bytes;
}

CURL* HttpTransfer::create_handle() {
  handle_.reset(curl_easy_init());
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_URL, request_.url.c_str());
  if (!request_.source_host.empty()) {
    curl_easy_setopt(handle, CURLOPT_INTERFACE, ("host!" + request_.source_host).c_str());
  }
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text_.data());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS,
                   static_cast<long>(std::chrono::ceil<std::chrono::milliseconds>(request_.timeout).count()));
  Duration idle_timeout = request_.idle_timeout;
  if (request_.bulk_bytes_per_second) {
    // A bulk body shares a rate with any number of others, so its timeout counts only time without progress.
    idle_timeout = request_.timeout;
    curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, 0L);
  }
  if (const long timeout_seconds = std::chrono::ceil<std::chrono::seconds>(idle_timeout).count();
      timeout_seconds > 0) {
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, timeout_seconds);
  }
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, connect_timeout_ms);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, socket_buffer_bytes);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, keepalive_seconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, keepalive_seconds);
  // With HTTP/2, all requests would share one connection, and would keep using it after it has stalled.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  // The proxy variables are meant for S3. Traffic within the cluster never takes a proxy.
  if (!request_.s3_credentials || is_loopback_url(request_.url)) {
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
  }
  if (const auto& credentials = request_.s3_credentials) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", credentials->region).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, credentials->access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials->secret_access_key.c_str());
  }
  if (const auto& tls = request_.tls) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, tls->authority.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(handle, CURLOPT_SSLCERT, tls->certificate.c_str());
    curl_easy_setopt(handle, CURLOPT_SSLKEY, tls->private_key.c_str());
  } else {
    // The default of libcurl is a file of the toolchain, which only the build machine has.
    const char* authorities = std::getenv("AWS_CA_BUNDLE");
    curl_easy_setopt(handle, CURLOPT_CAINFO,
                     authorities != nullptr ? authorities : "/etc/ssl/certs/ca-certificates.crt");
  }
  set_method_and_body();
  set_headers();
  set_callbacks();
  return handle;
}

void HttpTransfer::set_method_and_body() {
  CURL* handle = get_handle();
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  if (request_.method == "HEAD") {
    curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  } else if (request_.method == "POST" || request_.method == "PUT" || !request_.body.empty()) {
    // Unlike with CURLOPT_UPLOAD, libcurl includes the hash of this body in the signature.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request_.body.data());
  }
}

void HttpTransfer::set_headers() {
  const auto add_line = [this](const std::string& line) {
    headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
  };
  bool has_content_type = false;
  for (const auto& [name, value] : request_.headers) {
    add_line(value.empty() ? name + ";" : fmt::format("{}: {}", name, value));
    has_content_type = has_content_type || curl_strequal(name.c_str(), "content-type") != 0;
  }
  if (request_.s3_credentials && !request_.s3_credentials->session_token.empty()) {
    add_line("x-amz-security-token: " + request_.s3_credentials->session_token);
  }
  // A name with a colon and no value removes libcurl's default.
  add_line("Expect:");
  if (!has_content_type) {
    add_line("Content-Type:");
  }
  curl_easy_setopt(get_handle(), CURLOPT_HTTPHEADER, headers_.get());
}

void HttpTransfer::set_callbacks() {
  const curl_prereq_callback on_request_start = [](void* self, char*, char*, int, int) {
    return static_cast<HttpTransfer*>(self)->handle_request_start();
  };
  const curl_write_callback on_body = [](char* data, std::size_t, std::size_t size, void* self) {
    return static_cast<HttpTransfer*>(self)->handle_body({data, size});
  };
  curl_easy_setopt(get_handle(), CURLOPT_PREREQFUNCTION, on_request_start);
  curl_easy_setopt(get_handle(), CURLOPT_PREREQDATA, this);
  curl_easy_setopt(get_handle(), CURLOPT_WRITEFUNCTION, on_body);
  curl_easy_setopt(get_handle(), CURLOPT_WRITEDATA, this);
}

// libcurl repeats a request if a reused connection ends before the response starts. The server may have
// executed the first one, or may do so later, when a DELETE would remove a newer object, and a PUT would
// create a deleted one.
int HttpTransfer::handle_request_start() {
  if (curl_socket_t socket = CURL_SOCKET_BAD;
      request_.bulk_bytes_per_second &&
      curl_easy_getinfo(get_handle(), CURLINFO_ACTIVESOCKET, &socket) == CURLE_OK) {
    pacer_.add_socket(this, socket, *request_.bulk_bytes_per_second);
  }
  is_repeated_ = std::exchange(may_have_been_sent_, true);
  const bool is_sent_once = request_.method == "POST" || request_.method == "DELETE" ||
                            (request_.method == "PUT" && request_.s3_credentials.has_value());
  return is_repeated_ && is_sent_once ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

std::size_t HttpTransfer::handle_body(BytesView bytes) {
  if (!is_streaming_) {
    if (curl_off_t size = 0;
        body_.empty() &&
        curl_easy_getinfo(get_handle(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &size) == CURLE_OK) {
      body_.reserve(std::clamp<curl_off_t>(size, 0, max_reserved_body_bytes));
    }
    body_.append(bytes);
    return body_.size() > max_body_bytes ? CURL_WRITEFUNC_ERROR : bytes.size();
  }
  if (unacknowledged_bytes_ >= max_unacknowledged_bytes) {
    return CURL_WRITEFUNC_PAUSE;
  }
  unacknowledged_bytes_ += bytes.size();
  caller_.post([self = shared_from_this(), piece = Bytes(bytes)] {
    self->output_.streamed_body += piece;
    self->output_.changed.notify_one();
  });
  return bytes.size();
}

void HttpTransfer::resume() { curl_easy_pause(get_handle(), CURLPAUSE_CONT); }

void HttpTransfer::finish(CURLcode code) {
  Result<HttpResponse> result = build_result(code);
  pacer_.remove_socket(this);
  handle_.reset();
  caller_.post([self = shared_from_this(), result = std::move(result)]() mutable {
    self->output_.result = std::move(result);
    self->output_.changed.notify_one();
  });
}

Result<HttpResponse> HttpTransfer::build_result(CURLcode code) {
  if (code == CURLE_OK) {
    long status = 0;
    curl_easy_getinfo(get_handle(), CURLINFO_RESPONSE_CODE, &status);
    return HttpResponse{static_cast<int>(status), read_response_headers(get_handle()), std::move(body_)};
  }
  const ErrorCode error_code =
      code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::timeout : ErrorCode::connection_lost;

  std::string cause = error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code);
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    cause = "the connection was closed before the response";
  } else if (body_.size() > max_body_bytes) {
    cause = fmt::format("the response body exceeds the limit of {} bytes", max_body_bytes);
  }
  if (!may_have_been_sent_) {
    return make_refusal(ErrorCode::unavailable, "{} {} failed: {}", request_.method, request_.url, cause);
  }
  return make_error(error_code, "{} {} failed: {}", request_.method, request_.url, cause);
}

}  // namespace tabletdb::real
