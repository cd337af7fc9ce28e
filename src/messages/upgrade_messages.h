#pragma once

#include "base/format_version.h"

namespace tabletdb::messages {

// Returns once all shards of the node have at least these versions, and its saved records have them too.
// Served by shard 0.
struct AwaitFormatVersionRequest {
  static constexpr std::string_view verb = "server.await_format_version";
  using Response = FormatVersion;  // The newest that the node's binary supports.

  FormatVersion required_version = first_rolling_version;
  FormatVersion active_version = first_rolling_version;
};

}  // namespace tabletdb::messages
