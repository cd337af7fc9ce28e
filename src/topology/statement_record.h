// The recent CQL statements that changed one object, so that a delayed earlier one cannot undo them.
// See cql/execution/statement_order.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <fmt/format.h>

#include "base/time.h"

namespace tabletdb::topology {

// Below catalog_prefix.
inline constexpr std::string_view statement_prefix = "tabletdb/catalog/statements/";
// Far longer than a driver keeps a connection that does not respond.
inline constexpr Duration statement_record_lifetime = 1h;

struct RequestId {
  std::uint64_t connection_id = 0;  // 0 if the request had no single connection.
  std::int64_t sequence = 0;        // Grows with each request of the connection.

  friend bool operator==(const RequestId&, const RequestId&) = default;
};

// A removal is a TRUNCATE, or the drop of a keyspace, table, type or column.
enum class ChangeKind : std::uint8_t { definition, removal_without_effect, removal };

struct StatementChange {
  RequestId request;
  WallTime max_send_time;   // An upper bound of the cluster time at its arrival, or WallTime::max().
  std::string client_host;  // Empty for a restore, whose timestamp is the cluster time.
  std::optional<std::int64_t> client_timestamp;
  ChangeKind kind = ChangeKind::definition;
  std::vector<std::uint32_t> property_digests;  // Sorted. Empty if it changed the whole object.
};

// Is equal for all executions of a request, if its driver gives them one timestamp.
struct CopyId {
  std::int64_t client_timestamp = 0;
  std::uint32_t scope_digest = 0;

  friend auto operator<=>(const CopyId&, const CopyId&) = default;
};

struct StatementRecord {
  std::vector<StatementChange> changes;  // The oldest is first.
  std::vector<CopyId> copy_ids;          // Sorted. Those with the highest timestamps.
};

// Records of format version 2 have other keys, and expire unread.
[[nodiscard]] inline std::string format_statement_key(std::string_view object) {
  return fmt::format("{}changes of {}", statement_prefix, object);
}

// The object that a restore changes when it makes `table` serve or, if `table` is empty, any table of
// `keyspace`.
[[nodiscard]] inline std::string format_restore_name(std::string_view keyspace, std::string_view table) {
  return fmt::format("the restored data of {}{}{}", keyspace, table.empty() ? "" : ".", table);
}

}  // namespace tabletdb::topology
