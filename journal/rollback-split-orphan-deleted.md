# An accepted rollback deleted half of a replica that had split since

**Found by** an independent test of recovery.

**Symptom.** A tablet split after the image, and one half moved and was lost. Only 252 of the image's 500 rows remained.

**Cause.** The node first split its old replica, and gave the halves the current record version. The accepted loss then looked older than the orphan.

**Fix.** If the records have dropped a part of the replica, its halves keep its version.

**Test.** `AcceptedRollbackTest.RowsOfAHalfThatHasMovedSinceAreKept`.
