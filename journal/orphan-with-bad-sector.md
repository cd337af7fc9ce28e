# A bad sector kept all rows of an orphan from returning

**Found by** an independent test of recovery.

**Symptom.** After a rollback to before a move and `tablet accept-data-loss`, the table was empty, and `wait` never returned.

**Cause.** The copy of the orphan skipped blocks with a wrong checksum, but repeated a read that gave an I/O error without end.

**Fix.** It also skips them once storage has found that the error persists.

**Test.** `AcceptedRollbackTest.TheIntactFilesOfAnOrphanWithABadSectorAreKept`.
