# Repair skipped a rolled-back replica (N10)

**Found by** an independent test of membership changes and recovery.

**Symptom.** After `--accept-rollback`, `repair` succeeded and copied none of 500 missing rows. Rows that were deleted after the rollback returned (200 of 200).

**Cause.** The tablet's `repaired_version` still claimed that every replica had the repaired data. The rolled-back fence was below it, so new files counted as
repaired too.

**Fix.** Before it serves, the node sets `repaired_version` of its tablets to 0 and makes a repair due. The file `rolled-back` makes a restart repeat that.
A repair that began earlier does not raise `repaired_version` again.

**Test.** `AcceptedRollbackTest.RepairReturnsDataThatWasAlreadyRepaired` and `ARepairFromBeforeTheRollbackDoesNotCount`.

**A regression** was found by an independent test of this fix. A required repair raises the number of sources at an even RF, so at RF 2 the other node
could not replace a damaged file, on which the repair failed. There the repair is now only made overdue (`TheOnlyOtherReplicaReplacesItsDamagedFile`).
That let an overlapping repair count again, as a further test showed. A repair now publishes nothing if the overdue mark appeared after its start.

**Rejected.** Raising the local fences covers only the new files.

**Cost.** Each start with the flag causes one comparison of all data of the node.
