# A repair that overlapped a catch-up skipped a replica (repair-skips-replica)

**Found by** an independent test of the core, which read the repair code and then timed a repair against a catch-up.

**Symptom.** Two replicas missed a DELETE, at RF 5 or with `consistency_floor = 'ONE'`. After a successful repair and a compaction, 28 to 162 of 200 deleted rows returned.

**Cause.** The first voter compares itself with each other one in turn, and those then pulled only the ranges that had differed. If the first voter got the tombstone
from its own catch-up between two comparisons, neither saw a difference. The earlier replica stayed without it, and the purge horizon advanced. A read repair, or a page
that was written and then failed, has the same effect, so ordering the repair after the catch-up would not have been enough.

**Fix.** After the first voter has pulled from all, each other one compares the whole range with it again. Only the last still uses the differing ranges, since the first
voter had everything else when they were compared.

**Test.** `SyncTest.ARepairSpreadsWhatTheFirstReplicaReceivesBetweenItsComparisons` fails without the fix. Both variants of the original script return 0 of 200 rows.

**Cost.** A repair makes 3 comparisons of the unrepaired data instead of 2 at RF 3, and 7 instead of 4 at RF 5. Its time was not measured.
