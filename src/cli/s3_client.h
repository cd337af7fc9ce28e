// Adds credentials to S3 requests. They come from the default provider chain of aws-c-auth: variables,
// profiles, web identity, and the role of the container or the instance.
#pragma once

#include <memory>

#include "runtime/http_client.h"

namespace tabletdb::cli {

// From the variables or the profile. Empty if neither has one.
[[nodiscard]] std::string read_aws_region();

// Contacts no provider before the first request. Keeps the last credentials until they expire if their
// renewal fails. Thread-safe. REQUIRES: `client` outlives it.
[[nodiscard]] std::shared_ptr<HttpClient> create_s3_client(HttpClient& client);

}  // namespace tabletdb::cli
