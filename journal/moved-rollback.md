# A rolled-back replica counted as intact once it had moved

**Found by** an independent test of recovery.

**Symptom.** One node had a damaged log and the only copy of 300 rows. Another accepted a rollback and was decommissioned. The first then started, and deleted its data.
Conversely, a replica whose rollback was repaired long ago counted as unrepaired during the rollback of another node.

**Cause.** The check used the record of the loss, which names the original node for good.

**Fix.** A separate marker names the node of an unrepaired replica. The commit of a move updates it, and the repair removes it. It is an accepted loss with version 0, so the format is unchanged.

**Test.** `AcceptedRollbackTest.AnUnrepairedReplicaThatHasMovedPermitsNoDeletion` and `ARepairedReplicaCountsDuringTheRollbackOfAnother`.
