// The statements that read and write a partition atomically: conditional writes and counter updates. Single
// shard.
#pragma once

#include "cql/execution/transaction_request.h"

namespace tabletdb::cql {

// Throws CqlException if a read at SERIAL selects several partitions.
void check_serial_read(const Restrictions& restrictions, const EvaluationContext& context);

// As ModificationPlan::is_transactional(). These three throw CqlException.
[[nodiscard]] bool is_transactional(Analyzer& analyzer, const ast::Modification& syntax);
std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Modification& syntax);
std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Batch& syntax);

// REQUIRES: one of the modifications is transactional, or it is a COUNTER batch; the arguments outlive the
// task.
[[nodiscard]] Task<CqlResult<Response>> execute_transaction(const ShardServices& services,
                                                            RequestPermit& permit,
                                                            const TransactionRequest& request);

}  // namespace tabletdb::cql
