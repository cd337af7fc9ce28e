# A null value needed etcd, and kept all expired keys (null-value-needs-etcd, null-value-keeps-expired-rows)

**Found by** an independent check of the first [fix for K25](expiry-drops-deletion.md). In a table whose TTL is below `gc_grace_seconds`, the first null value got `Unavailable`
without etcd. With etcd, the keys of 100,000 other expired rows then stayed on disk.

**Cause.** That fix raised the whole table's lifetime bound to protect one tombstone.

**Fix.** The bound is left alone. The coordinator adds a *retained deletion*: a copy of the cell's tombstone in a reserved column, where no later value replaces it. Merging drops the
versions that a copy hides. It is an ordinary cell to the log, the files, repair and backups, and is purged like any tombstone.

| Rejected | Reason |
|---|---|
| Start every bound at `gc_grace_seconds` | Expired keys would stay for 10 days in tables without any null |
| A flag on the value that replaced a tombstone | Changes the encoding of cells |
| Keep the markers of rows that have a tombstone | Time windows put the static cells of one partition in different files |
| Refuse writes that are older than the bound | Refuses late data, which works in 0.1.0 |

**Cost.** In such tables each null value or element deletion stores two cells. A row with a tombstone keeps its key for the grace period, as before.

**Tests.** `LifetimeBound.ACellDeletionNeedsNoEtcd`, `ANullValueDoesNotDelayThePurgeOfOtherRows` and `RetainedDeletions`.
