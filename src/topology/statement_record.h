// When the last CQL statement that changed an object was sent, so that a delayed earlier one cannot undo it.
// See cql/execution/commit_guard.h.
#pragma once

#include <cstdint>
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

struct StatementRecord {
  std::int64_t client_timestamp = 0;
  WallTime start_time;  // A lower bound of the cluster time when its coordinator began it.
  std::vector<std::int64_t>
      committed_timestamps;  // Of the last few statements, in the order of their commits.
};

// The record of the last restore that made `table` serve or, if `table` is empty, any table of `keyspace`.
// A restore has no client, so the record has the highest client timestamp.
[[nodiscard]] inline std::string format_restore_name(std::string_view keyspace, std::string_view table) {
  return fmt::format("the restored data of {}{}{}", keyspace, table.empty() ? "" : ".", table);
}

}  // namespace tabletdb::topology
