# A restart or an ALTER ends the protection of a lost raise of the lifetime bound

**Found by** an independent test of the [fix for a restored bound](lifetime-bound-after-restore.md). This was the first, partial fix.

**Symptom.** Two nodes without etcd stored values that had raised the bound. The others crashed, etcd was restored to before the raise, and the values were overwritten.
After a restart of the two or an `ALTER TABLE`, they purged the markers of the expired overwrites. The first values returned with the crashed node, and repair spread them.

**Cause.** A shard remembers only the version number of the newer table record, and only in memory. That fix had also removed the wait for most nodes after a start,
on the wrong assumption that the cluster time implies it: a starting node takes the time from any one running node.

**Fix.** The wait is back, in addition to the version. It covers a restart while at most half of the nodes run.

**Test.** `cql_test ForkedSchema.HalfOfTheNodesPurgeNothingAfterARestart`.

**Cost.** Until most nodes have answered, a node drops expired values but keeps their markers, as it does without etcd.

**The rest,** a restart if more than half of the nodes missed the raise and the `ALTER TABLE`, is fixed by [voter-lifetimes](voter-lifetimes.md).
