#pragma once

#include "cql/server/statement_cache.h"
#include "cql/slow_query_log.h"

namespace tabletdb::cql {

// Sets the statement and the partition key of `query`. It leaves out passwords, and all other bound values.
// REQUIRES: `request` is a statement or a batch.
void describe_request(const Request& request, StatementCache& statements, SlowQuery& query);

}  // namespace tabletdb::cql
