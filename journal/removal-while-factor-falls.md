# A removal never ended while the replication factor fell (N6)

**Found by** an independent test of membership changes.

**Symptom.** A node died while the factor fell from 2 to 1. Its removal never ended, and 0 of 256 rows were readable. With two dead
nodes at factor 5, the documented way to factor 3 stopped at 4 replicas.

**Cause.** A failed slot was dropped only if it was the only one and no repair was due. A repair needed every slot, and there was no
node on which to rebuild it.

**Fix.** The repair of a tablet above its factor omits removed nodes, if the other slots have every write or the loss is accepted. After
that repair, the slot of a removed node is dropped even if other slots have failed too.

**What failed.** The first version dropped one of 3 or 5 slots without waiting for the repair. The planner's random test refused that: each change
of the slot count follows a repair.

**Cost.** From 2 slots to 1 with a repair due, the removal still needs `--accept-data-loss`: the record does not tell whether the
tablet has just had 3 slots.

**Test.** `balancer_test LoweredFactor.EndsIfANodeDiesBeforeTheRepair` and `SpreadsTheOnlyRemainingCopyBeforeTwoDeadNodesLeave`.
