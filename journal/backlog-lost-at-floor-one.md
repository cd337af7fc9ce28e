# `wait` missed rows that only a restarted replica had (wait-misses-backlog)

**Found by** an independent test of the core.

**Symptom.** With `consistency_floor = 'ONE'`, a cut-off node acknowledged 300 writes and restarted. `wait` succeeded, but the rows kept one copy until the next scheduled repair.

**Cause.** A replica trusted the backlogs if enough holders had not restarted to overlap every *quorum*. A write at ONE has only one holder.

**Fix.** For such a table, and while a raised floor is being repaired, every other voter's backlog must be complete. Otherwise the replica compares all unrepaired data with each.

**Test.** `CatchUp.FindsWritesAtOneWhoseOnlyReplicaHasRestarted` fails without the fix. The original script misses 0 of 300 rows.

**Cost.** For these tables, each restart, and each catch-up while a voter is down, compares everything since the last repair.
