# A removal during a raise of the consistency floor lost rows

**Found by** an independent test of the operator commands.

**Symptom.** A node had the only copy of rows that were written with `consistency_floor = 'ONE'`. The floor was raised, and the node crashed before the
repair ended. `node remove` succeeded without `--accept-data-loss`, and about 4,000 of 5,000 rows were lost. `--replaces` ignored the floor altogether.

**Cause.** The removal check and the planner read the table's option, not the level at which its writes are stored.

**Fix.** They and `tablet accept-data-loss` use `get_stored_floor()`. [unmounted-disk.md](unmounted-disk.md) covers `--replaces`.

**Test.** `ReplicationPlannerTest.ARaisedConsistencyFloorCountsOnlyAfterItsRepair`.

**Cost.** Until that repair ends, a lost replica needs the operator's acceptance.
