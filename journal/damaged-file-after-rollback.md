# A damaged SSTable was replaced from a rolled-back replica

**Found by** an independent test of the fixes to recovery.

**Symptom.** At RF 2, one node accepted a rollback, and the other had one flipped bit in the only SSTable with 2,000 rows. None of them was left.

**Cause.** The replacement kept a file's intact blocks only after `tablet accept-data-loss`. It took the rolled-back replica for complete.

**Fix.** It also keeps them from an accepted rollback until the tablet's next repair.

**Test.** `AcceptedRollbackTest.TheIntactBlocksOfTheOnlyCopyAreKept`.
