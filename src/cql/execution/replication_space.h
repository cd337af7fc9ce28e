// Tells beforehand whether the disks can take a higher replication factor.
#pragma once

#include "cql/execution/statement.h"

namespace tabletdb::cql {

// Fails with `invalid_argument` if the added replicas exceed the free space of all active nodes together, or
// that of a rack which must take them. A node that does not answer counts as empty.
Task<Result<>> check_replication_space(const ShardServices& services, std::string keyspace,
                                       std::uint32_t replication_factor);

}  // namespace tabletdb::cql
