# A lower replication factor dropped the only copy beside a rolled-back replica

**Found by** a review of accepted rollbacks.

**Symptom.** At RF 2, one replica was rolled back and the other had one damaged file. After a change to RF 1, the rows of its intact files were gone too.

**Cause.** Above the factor, the balancer drops a failed slot at once if the others are intact, and it counted the rolled-back one.

**Fix.** Until the rollback is repaired, a damaged replica keeps its slot and replaces its file. A slot without data is still dropped, since that loses nothing.

**Test.** `AcceptedRollbackTest.ALowerFactorKeepsTheIntactFilesOfTheOnlyCopy`.

**What remains.** The first version of that test showed another stall. If the balancer learns of the damage only after it has begun to lower an even factor, the file's replacement
waits for a second source, because a repair is due. Nothing is deleted.
