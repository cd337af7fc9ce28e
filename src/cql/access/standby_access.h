// What the clients of a standby cluster, and of a fenced primary, may do and are told. Pure functions.
#pragma once

#include "cql/access/permissions.h"
#include "topology/standby_record.h"

namespace tabletdb::cql {

// Refuses every statement that changes rows or the schema. Roles are the standby's own.
[[nodiscard]] CqlResult<> check_allowed_on_standby(const RequiredPermissions& required);
// The same for a primary whose standby was promoted.
[[nodiscard]] CqlResult<> check_allowed_when_fenced(const RequiredPermissions& required);

// The warning of each read of a user table.
[[nodiscard]] std::string describe_stale_read(const topology::StandbyRecord& standby);

}  // namespace tabletdb::cql
