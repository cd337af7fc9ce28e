# One flipped bit made an accepted rollback delete a whole orphan

**Found by** an independent test of recovery.

**Symptom.** None of 300 rows remained, although two of three files were intact.

**Cause.** The copy of an orphan ended at the first damaged block, and counted as complete.

**Fix.** It replaces the damaged file by its intact blocks, as `accept-data-loss` does, and goes on.

**Test.** `AcceptedRollbackTest.TheIntactFilesOfADamagedOrphanAreKept`.
