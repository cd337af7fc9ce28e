// Sends one S3 request until it succeeds. S3 throttles in bursts, resets connections, and leaves a few
// requests unanswered, so a failure is routine. Single shard.
#pragma once

#include "backup/store/retried_requests.h"
#include "runtime/http_client.h"
#include "runtime/random.h"

namespace tabletdb::backup {

inline constexpr int range_not_satisfiable = 416;

struct S3RetryOptions {
  std::string description;  // Of the object, for messages.
  // After the first four attempts, no other one starts later than this.
  Duration timeout{};
  // If not, only those four are made while no connection can be opened, because the endpoint may be wrong.
  bool has_reached_endpoint = false;
};

// Returns a response with a 2xx status or with range_not_satisfiable. Transient failures are `unavailable`.
Task<Result<HttpResponse>> send_with_retries(HttpClient& client, HttpRequest request, S3RetryOptions options,
                                             Random& random, RetriedRequests& retried_requests,
                                             std::stop_token stop);

}  // namespace tabletdb::backup
