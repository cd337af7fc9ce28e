# A node purged markers by the lifetime bound of a restored etcd

**Found by** a review of the lifetime bound.

**Symptom.** A node that was cut off from etcd missed a raise of the bound for a value with a long TTL, which was then overwritten. The other nodes stopped, etcd was restored to before the raise,
and a compaction deleted the marker of the expired overwrite. A replica that had missed the overwrite could then return the old value.

**Cause.** A linearizable read of the bound proves nothing if etcd has lost changes.

**Fix.** A write names its coordinator's version of the table record. A shard remembers one that is ahead of its own, and advances no horizon by an older record.

**Wrong first fix.** It waited for most nodes after each start. Its test passed without it. A minority that starts alone lacks the cluster time, and so purges nothing.
Removing that wait was [a mistake too](restart-forgets-raised-bound.md).

**Test.** `cql_test ForkedSchema.NodeThatMissedARaiseOfTheLifetimeBoundPurgesNothing`.

**What remains.** A row that arrived only by a move or a repair, or an `ALTER TABLE` before the rebuild that reaches the lost version.
