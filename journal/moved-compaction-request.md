# The destination of a move forgot a major compaction at its restart

**Found by** an independent test of recovery.

**Symptom.** A tablet moved during `compact --detach`, and its destination restarted. The compaction never ran.

**Cause.** The destination took over the request only in memory.

**Fix.** It also stores the request in its manifest.

**Test.** `replica_test MajorCompaction.StaysPendingAfterARestartOfTheDestination`.

**Cost.** One more sync in such a move. A request that is made during the handoff is still lost if the destination is down at the commit.
