// Makes all replicas of a token range equal, and then advances its purge horizon. It takes no lock: the
// tablets may move and split meanwhile, and repairs may overlap. See docs/internals/replication.md.
#pragma once

#include "coordinator/coordinator.h"
#include "topology/catalog.h"

namespace tabletdb::repair {

// True if every slot of the tablet has a voter that responds.
[[nodiscard]] bool can_repair(const coordinator::RequestContext& context,
                              const topology::TabletRecord& tablet, bool allows_joining_replica = false);

// What the scheduled repairs of one tablet pass on to the next.
struct RepairChain;

// Returns the number of partitions that were sent to a replica. Needs every replica. With `saved_chain`, the
// repair may leave its outcome to be published by later calls, and then changes the record only once.
Task<Result<std::uint64_t>> repair_range(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                                         TableId table, TabletRange range, std::stop_token stop,
                                         std::shared_ptr<RepairChain>* saved_chain = nullptr);

}  // namespace tabletdb::repair
