// Has every tablet of the batch log sealed by its BatchReplayer, so that a repair can advance a purge horizon
// (docs/reference/batches.md). Single shard.
#pragma once

#include "coordinator/coordinator.h"

namespace tabletdb::repair {

struct SealedTablet {
  // The tables of the batches that could not be fully applied. Those batches remain in the log.
  std::vector<TableId> pending_tables;
};

// Served by a pass that starts after the request has arrived.
struct SealRequest {
  static constexpr std::string_view verb = "repair.seal_batch_log";
  using Response = SealedTablet;

  TableId log;
  TabletRange range;
};

// Succeeds once every batch for `table` that was logged before the call is fully applied, or can never be
// replayed. After that, a replay of such a batch writes only under tablet records from before the return.
Task<Result<>> wait_for_logged_batches(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                                       TableId table, std::stop_token stop);

}  // namespace tabletdb::repair
