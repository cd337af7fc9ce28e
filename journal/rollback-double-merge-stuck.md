# A tablet was never repaired after a rollback across two merges

**Found by** an independent test of recovery.

**Symptom.** `wait`, `repair` and later rebuilds never ended.

**Cause.** The image had four quarters of one incarnation. They counted as the replica's data, but only halves are merged, and a fence needs the exact range.

**Fix.** Parts below a half do not count. The replica is reported as lost and rebuilt, and the quarters become orphans.

**Test.** `AcceptedRollbackTest.QuartersThatHaveMergedTwiceSinceAreRebuilt`.

**Cost.** Without enough other replicas, that needs `tablet accept-data-loss`; the quarters' rows are then written back.
