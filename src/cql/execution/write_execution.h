// Sends the mutations of one request to the coordinator. Single shard.
#pragma once

#include "cql/analysis/modification_plan.h"
#include "cql/execution/error_mapping.h"
#include "cql/execution/statement.h"

namespace tabletdb::cql {

// Throws CqlException.
void check_batch_size(std::size_t statement_count);

// Call it before building a WriteSet; see coordinator/write_admission.h. Fails with Overloaded.
[[nodiscard]] Task<CqlResult<Semaphore::Permit>> acquire_evaluation_permit(const ShardServices& services);

// Writes the partitions concurrently. A logged batch (`batch`) of more than one row goes through the batch
// log. The caller must not use `writes` afterwards. REQUIRES: the arguments outlive the task.
[[nodiscard]] Task<CqlResult<Response>> execute_writes(const ShardServices& services, RequestPermit& permit,
                                                       Semaphore::Permit evaluation_permit, WriteSet& writes,
                                                       Consistency consistency, WriteType type);

// A write of one mutation that has been sent to its replicas.
struct SingleWrite {
  const TableSchema* table = nullptr;
  Consistency consistency{};
  Semaphore::Permit running_bytes;
  coordinator::StartedWrite started;
  bool is_idempotent = false;
};

// The fast path of Statement::execute(). Returns nothing, and has sent nothing, unless `plan` gives one
// mutation that is admitted at once.
[[nodiscard]] std::optional<SingleWrite> try_start_single_write(const ShardServices& services,
                                                                RequestPermit& permit,
                                                                const ModificationPlan& plan,
                                                                const EvaluationContext& evaluation,
                                                                const QueryOptions& options);
// REQUIRES: the arguments and the plan outlive the task.
[[nodiscard]] Task<CqlResult<Response>> finish_single_write(const ShardServices& services,
                                                            SingleWrite& write);

}  // namespace tabletdb::cql
