// Describes what a node sends and stores while a format version is active. Each line is one fact.
#pragma once

#include <set>
#include <string>

#include "base/format_version.h"

namespace tabletdb::formats {

using Description = std::set<std::string>;

// Every call, stored type, field and enumerator that `version` has, from base/format_registry.h.
[[nodiscard]] Description describe_layouts(FormatVersion version);
// The bytes that the hand-written encoders and hashes produce from fixed inputs.
[[nodiscard]] Description describe_samples(FormatVersion version);

[[nodiscard]] inline Description describe_formats(FormatVersion version) {
  Description description = describe_layouts(version);
  description.merge(describe_samples(version));
  return description;
}

}  // namespace tabletdb::formats
