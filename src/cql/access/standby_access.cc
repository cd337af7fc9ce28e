#include "cql/access/standby_access.h"

#include <fmt/chrono.h>

namespace tabletdb::cql {

CqlResult<> check_allowed_on_standby(const RequiredPermissions& required) {
  for (const auto& [resource, permissions] : required) {
    if (permissions != std::to_underlying(Permission::select)) {
      return make_cql_error(CqlErrorCode::invalid,
                            "This cluster is a standby, so it refuses writes and schema changes until "
                            "`tabletdb promote`");
    }
  }
  return {};
}

std::string describe_stale_read(const topology::StandbyRecord& standby) {
  if (!standby.replayed_time) {
    return "Stale read: this cluster is a standby that is still being restored";
  }
  return fmt::format("Stale read: this cluster is a standby that has its primary's writes up to {:%FT%TZ}",
                     std::chrono::floor<std::chrono::seconds>(*standby.replayed_time));
}

}  // namespace tabletdb::cql
