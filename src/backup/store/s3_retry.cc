#include "backup/store/s3_retry.h"

#include <array>
#include <charconv>

#include "backup/store/object_store.h"
#include "backup/store/s3_encoding.h"
#include "runtime/retry.h"

namespace tabletdb::backup {

namespace {

constexpr RetryPolicy s3_retry_policy{.min_delay = 100ms, .max_delay = 2s};
constexpr std::size_t min_attempt_count = 4;
constexpr std::chrono::seconds max_retry_after = 1min;
// A read that gets no byte for this long is repeated on another connection, with twice the timeout.
constexpr Duration first_idle_timeout = 4s;
constexpr std::size_t copy_slice_bytes = 64 * kibibyte;
constexpr int request_timeout_status = 408;
constexpr int too_many_requests = 429;
constexpr int internal_server_error = 500;
constexpr int not_implemented = 501;
// These come with a 4xx status.
constexpr std::array<std::string_view, 4> transient_server_codes = {
    "RequestTimeout", "BadDigest", "OperationAborted", "KMS.ThrottlingException"};

// Copying a whole part into new pages takes many milliseconds.
Task<Bytes> copy_in_slices(BytesView bytes) {
  Bytes copy;
  copy.reserve(bytes.size());
  while (bytes.size() - copy.size() > copy_slice_bytes) {
    copy += bytes.substr(copy.size(), copy_slice_bytes);
    co_await maybe_yield();
  }
  copy += bytes.substr(copy.size());
  co_return copy;
}

// Transient failures are `unavailable`.
Result<> check_response(const HttpRequest& request, const HttpResponse& response) {
  const std::string& method = request.method;
  const bool has_success_status = response.status / 100 == 2 || response.status == range_not_satisfiable;
  // CompleteMultipartUpload, a POST, and a copy can report an error after they have sent status 200.
  if (has_success_status && method != "POST" && !request.headers.contains(copy_source_header)) {
    return {};
  }
  const pugi::xml_document document = parse_xml(response.body);
  const pugi::xml_node error = document.child("Error");
  if (has_success_status && !error) {
    return {};
  }
  const std::string_view server_code = error.child_value("Code");
  ErrorCode code = ErrorCode::io;
  if (server_code == "NoSuchKey" || (method == "HEAD" && response.status == 404) ||
      (method == "DELETE" && server_code == "NoSuchUpload")) {
    code = ErrorCode::not_found;
  } else if (server_code == "InvalidObjectState") {
    code = ErrorCode::unsupported;
  } else if (has_success_status || (response.status >= 500 && response.status != not_implemented) ||
             response.status == too_many_requests || response.status == request_timeout_status ||
             std::ranges::contains(transient_server_codes, server_code)) {
    code = ErrorCode::unavailable;
  }
  std::string details = error ? fmt::format(" {}: {}", server_code, error.child_value("Message")) : "";
  if (const auto region = response.headers.find("x-amz-bucket-region");
      region != response.headers.end() && (response.status / 100 == 3 || response.status == 400)) {
    details += fmt::format(" (the location of this bucket needs region={})", region->second);
  }
  return make_error(code, "HTTP {}{}", response.status, details);
}

// A gateway can report an error although it has forwarded the request, and the server after the change.
bool may_have_effect(const Result<HttpResponse>& response) {
  if (!response) {
    return response.error().may_be_applied();
  }
  return response->status / 100 == 2 || response->status >= internal_server_error ||
         response->status == request_timeout_status;
}

// Zero unless the header has a number of seconds.
Duration read_retry_after(const Result<HttpResponse>& response) {
  std::uint32_t seconds = 0;
  if (response && response->headers.contains("retry-after")) {
    const std::string_view text = response->headers.at("retry-after");
    const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds);
    seconds = end == text.end() ? seconds : 0;
  }
  return std::min(std::chrono::seconds(seconds), max_retry_after);
}

}  // namespace

Task<Result<HttpResponse>> send_with_retries(HttpClient& client, HttpRequest request, S3RetryOptions options,
                                             Random& random, RetriedRequests& retried_requests,
                                             std::stop_token stop) {
  const Executor& executor = *(co_await get_task_context()).executor;
  const TimePoint deadline = executor.get_time() + options.timeout;
  const Bytes body = std::exchange(request.body, {});
  // A server can take long to begin a page of a large listing.
  if (request.method == "HEAD" || request.headers.contains("Range")) {
    request.idle_timeout = first_idle_timeout;
  }
  RetriedRequests::Entry entry(retried_requests);
  std::size_t attempt_count = 0;
  const auto attempt = [&]() -> Task<Result<HttpResponse>> {
    HttpRequest copy = request;
    copy.body = co_await copy_in_slices(body);
    Result<HttpResponse> response = co_await client.send(std::move(copy), stop);
    Result<> checked = response ? check_response(request, *response)
                                : make_error(ErrorCode::unavailable, "{}", response.error());
    if (checked) {
      co_return response;
    }
    CO_RETURN_IF_ERROR(check_stop(stop));
    ++attempt_count;
    options.has_reached_endpoint |= response || response.error().may_be_applied();
    if (!response && response.error().code == ErrorCode::timeout) {
      request.idle_timeout = std::min(request.idle_timeout * 2, request.timeout);
    }
    checked.error().set_may_be_applied(may_have_effect(response));
    const std::unexpected<Error> failure =
        add_context(std::move(checked).error(), "{} {} failed", request.method, options.description);
    if (failure.error().code == ErrorCode::unavailable) {
      entry.record_failure(failure.error(), executor.get_time());
      // Also after the last attempt, because the caller may repeat its operation at once.
      if (const Duration delay = read_retry_after(response);
          delay > Duration() && !is_reported_unreadable(failure.error())) {
        co_await sleep_for(delay, stop);
      }
    }
    co_return failure;
  };
  const auto is_retryable = [&](const Error& error) {
    return error.code == ErrorCode::unavailable &&
           (attempt_count < min_attempt_count ||
            (options.has_reached_endpoint && executor.get_time() < deadline));
  };
  Retry retry(random, s3_retry_policy, stop);
  co_return co_await retry.run(attempt, is_retryable);
}

}  // namespace tabletdb::backup
