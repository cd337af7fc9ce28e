// What the lifecycle rules and storage classes of an S3 bucket mean for a backup. Pure functions.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace tabletdb::backup {

// True if objects of the class cannot be read without a RestoreObject request.
[[nodiscard]] bool is_archive_class(std::string_view storage_class);

// True if an enabled rule of the LifecycleConfiguration document may delete or archive the current version
// of an untagged object whose key starts with `key_prefix`.
[[nodiscard]] bool has_expiry_rule(std::string_view configuration, std::string_view key_prefix);

// `last_modified` is in the format of a listing or of an HTTP header. False if it is in neither.
[[nodiscard]] bool is_modified_since(const std::string& last_modified, WallTime time);
// A server that does not know the request can answer it with a listing of the bucket.
[[nodiscard]] bool is_lifecycle_configuration(std::string_view body);
[[nodiscard]] std::optional<WallTime> parse_modification_time(const std::string& last_modified);

}  // namespace tabletdb::backup
