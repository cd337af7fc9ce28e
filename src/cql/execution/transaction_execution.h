// Runs statements that read and write one partition atomically, through coordinator::PaxosCoordinator.
// Single shard.
#pragma once

#include "cql/analysis/modification_plan.h"
#include "cql/execution/statement.h"

namespace tabletdb::cql {

struct BoundModification {
  const ModificationPlan* plan = nullptr;
  std::span<const ValueView> variables;
};

struct TransactionRequest {
  std::vector<BoundModification> modifications;
  const QueryOptions& options;
  bool is_batch = false;
  std::optional<Duration> timeout;  // Of the batch.
};

// As ModificationPlan::is_transactional(). These three throw CqlException.
[[nodiscard]] bool is_transactional(Analyzer& analyzer, const ast::Modification& syntax);
std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Modification& syntax);
std::unique_ptr<Statement> create_transaction_statement(Analyzer& analyzer, const ast::Batch& syntax);

// REQUIRES: one of the modifications is transactional; the arguments outlive the task.
[[nodiscard]] Task<CqlResult<Response>> execute_transaction(const ShardServices& services,
                                                            RequestPermit& permit,
                                                            const TransactionRequest& request);

}  // namespace tabletdb::cql
