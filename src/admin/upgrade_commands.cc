// Finalizes a rolling upgrade; see docs/internals/formats.md. Every step can be repeated.
#include <fmt/ranges.h>

#include "admin/command.h"
#include "admin/json_conversion.h"
#include "messages/upgrade_messages.h"

namespace tabletdb::admin {

namespace {

constexpr Duration format_version_timeout = 10s;

using SupportedVersions = std::vector<NodeResponses<FormatVersion>>;

Task<SupportedVersions> await_format_version(const Command& command,
                                             messages::AwaitFormatVersionRequest request) {
  return call_all_nodes(command, request, format_version_timeout, 1);
}

// Of a node that does not answer, the record has the version of its last start.
FormatVersion get_supported_version(const NodeResponses<FormatVersion>& entry) {
  return entry.shards ? entry.shards->front() : entry.node.newest_format_version;
}

// Empty if every node has answered and supports `version`.
std::string describe_unready_nodes(const SupportedVersions& nodes, FormatVersion version) {
  std::vector<std::string> causes;
  for (const auto& entry : nodes) {
    if (!entry.shards) {
      causes.push_back(entry.shards.error().message);
    } else if (get_supported_version(entry) < version) {
      causes.push_back(fmt::format("node {} supports format versions only up to {}", entry.node.name,
                                   get_supported_version(entry)));
    }
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

Task<Result<>> raise_format_version(const Command& command, FormatVersion version) {
  topology::Catalog& catalog = command.context.catalog;
  SyncPoints& sync_points = command.context.runtime.sync_points;
  CO_RETURN_IF_ERROR(co_await catalog.require_format_version(version, command.stop));
  co_await sync_points.reach("admin.finalize.required", command.stop);
  // A node that registers after this listing has read the required version.
  CO_RETURN_IF_ERROR(co_await catalog.refresh_schema(command.stop));
  const SupportedVersions nodes = co_await await_format_version(command, {.required_version = version});
  if (const std::string causes = describe_unready_nodes(nodes, version); !causes.empty()) {
    co_return make_error(ErrorCode::unavailable, "{}", causes);
  }
  co_await sync_points.reach("admin.finalize.saved", command.stop);
  CO_RETURN_IF_ERROR(co_await catalog.activate_format_version(version, command.stop));
  // A node that misses this call goes on in the old formats until its watch delivers the change.
  co_await await_format_version(command, {.required_version = version, .active_version = version});
  co_return {};
}

}  // namespace

CommandResult finalize_upgrade(const Command& command) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh_schema(command.stop));
  co_await wait_for_unresponsive_nodes(command);
  const SupportedVersions nodes = co_await await_format_version(command, {});
  const topology::ClusterFormat previous = command.get_topology()->get_cluster().format;
  const FormatVersion version = std::ranges::fold_left(nodes | std::views::transform(get_supported_version),
                                                       previous.required_version, std::ranges::max);
  if (version > previous.active_version) {
    if (const std::string causes = describe_unready_nodes(nodes, version); !causes.empty()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "cannot activate format version {}: {}. Nothing was changed", version, causes);
    }
    if (const Result<> result = co_await raise_format_version(command, version); !result) {
      co_return make_error(result.error().code,
                           "the activation of format version {} is incomplete: {}. Repeat the command",
                           version, result.error());
    }
  }
  json::object result;
  result["previous_version"] = previous.active_version;
  result["active_version"] = version;
  co_return result;
}

}  // namespace tabletdb::admin
