// The leader's part of schema changes: it fences the drops that their statements could not, and has a table
// repaired after a raise of its consistency_floor. Safe on several nodes at once.
#pragma once

#include "cql/execution/statement.h"
#include "topology/leader_election.h"

namespace tabletdb::cql {

// Runs until `stop` is requested.
Task<> complete_schema_changes(const ShardServices& services, const topology::LeaderElection& election,
                               std::stop_token stop);

}  // namespace tabletdb::cql
