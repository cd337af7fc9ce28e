#pragma once

#include "cql/execution/statement.h"

namespace tabletdb::cql {

// For the transaction that creates or drops a keyspace or table. Permissions do not pass to a later object of
// the same name, and the creator gets all of them. Does nothing for other changes, or without authentication.
// Returns true if the transaction changes the roles.
Task<Result<bool>> write_permission_reset(topology::TransactionBuilder& transaction,
                                          const Principal* principal, const SchemaChange& change);

// Throws if this node has no authentication.
const Principal& get_principal(const ExecutionContext& context);
// Returns all keyspaces if `syntax` is absent. Throws unless the resource exists.
[[nodiscard]] DataResource resolve_resource(Analyzer& analyzer, const std::optional<ast::Resource>& syntax);

}  // namespace tabletdb::cql
