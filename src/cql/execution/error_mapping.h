// Translates the failure of a read, write or schema change into the CQL error from which a driver draws the
// right conclusion. Pure functions.
#pragma once

#include "coordinator/coordinator.h"
#include "cql/cql_error.h"

namespace tabletdb::cql {

enum class WriteType : std::uint8_t { simple, batch, unlogged_batch, batch_log, cas, counter };

[[nodiscard]] CqlError map_read_error(const coordinator::RequestError& error);
[[nodiscard]] CqlError map_write_error(const coordinator::RequestError& error, WriteType type);
// For a change of the schema or the roles. REQUIRES: the outcome of `error` is that of the whole statement.
[[nodiscard]] CqlError map_metadata_error(Error error);

}  // namespace tabletdb::cql
