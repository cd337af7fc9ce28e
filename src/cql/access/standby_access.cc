#include "cql/access/standby_access.h"

#include <fmt/chrono.h>

namespace tabletdb::cql {

namespace {

bool is_read_only(const RequiredPermissions& required) {
  return std::ranges::all_of(required, [](const auto& entry) {
    const auto& [resource, permissions] = entry;
    return permissions == std::to_underlying(Permission::select);
  });
}

}  // namespace

CqlResult<> check_allowed_on_standby(const RequiredPermissions& required) {
  if (is_read_only(required)) {
    return {};
  }
  return make_cql_error(CqlErrorCode::invalid,
                        "This cluster is a standby, so it refuses writes and schema changes until "
                        "`tabletdb promote`");
}

CqlResult<> check_allowed_when_fenced(const RequiredPermissions& required) {
  if (is_read_only(required)) {
    return {};
  }
  return make_cql_error(CqlErrorCode::invalid,
                        "This cluster is fenced, because its standby was promoted. It refuses writes and "
                        "schema changes until `tabletdb backup continuous disable`");
}

std::string describe_stale_read(const topology::StandbyRecord& standby) {
  if (!standby.replayed_time) {
    return "Stale read: this cluster is a standby that is still being restored";
  }
  return fmt::format("Stale read: this cluster is a standby that has its primary's writes up to {:%FT%TZ}",
                     std::chrono::floor<std::chrono::seconds>(*standby.replayed_time));
}

}  // namespace tabletdb::cql
