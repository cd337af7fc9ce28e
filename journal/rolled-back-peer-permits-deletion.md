# An unrepaired rolled-back replica counted as intact

**Found by** an independent test of recovery.

**Symptom.** After one node's `--accept-rollback`, another with a damaged log deleted its disk, which had the last copy of 300 rows. `node remove` had the same gap.

**Cause.** Both checks counted every voter that answered.

**Fix.** They leave out a node that the tablet record names as rolled back, until the next repair.

**Test.** `AcceptedRollbackTest.AnUnrepairedReplicaPermitsNeitherDeletionNorRemoval`.

**Cost.** That repair needs every replica, so a node that is lost before it can be removed only with `--accept-data-loss`.
