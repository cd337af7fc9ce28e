# A write older than a purged tombstone (K25)

**Problem.** A write that arrived after the purge of a newer tombstone, or of the marker of an expired overwrite, was visible. It must be hidden or refused, while imports, late rows and clients whose timestamps
are version numbers keep working.

**What cannot be done.** To refuse version 1 of a deleted key and accept version 1 of a new key, a replica must remember the set of deleted keys, which is what a tombstone is. Any smaller summary refuses some
unrelated writes. That is tolerable if timestamps are times, since only old writes meet it. For version numbers it would refuse new keys for good. So a timestamp below 10^9 is never purged, and neither is one in the future,
whose mark would block its whole token interval until then. Nanosecond timestamps are divided by 1,000 first; otherwise such a client's tables would keep every expired key.

**Options.** Decided by argument; only the last was built.

| Option | Verdict |
|---|---|
| Refuse everything older than the grace period or the lifetime bound | Refuses imports into empty tables |
| A repair publishes the greatest purgeable timestamp in the tablet record | One value for each tablet, from file bounds, so nearly the horizon. With `gc_grace_seconds = 0` every repair would refuse writes in flight, and a slow client's. It rests on etcd, and the lifetime purge would need a transaction for each step |
| Each replica refuses a write at or below its own mark | My first plan, and exact for the grace period. It is wrong for the lifetime purge, which waits for no repair: a replica that missed the overwrite accepts the write, and read repair spreads it. It also refuses a part of a logged batch that is already in the log, and gives `WriteTimeout` when replicas disagree |
| A quorum reports its marks before the write is sent | Wrong if A has purged, B still has the marker, and C never had it: B and C pass the write, and a read of A and C returns it |
| The same, and each replica also reads the written rows, and objects if a purge would reveal the write | Chosen. Nothing is written before the verdict, so `Invalid` keeps its meaning |

**Why it is enough.** An acknowledged deletion reached a quorum, so some answering replica has it, its mark, or something newer. The mark is added before the data leaves, and read after the data.
- A write that is not backdated is newer than anything purged under its record, and the fences of a repair stop it before a later horizon applies. A redirect repeats the check.
- The check follows the raise of the lifetime bound. From then on no marker that hides the write is purged before the write expires. It also precedes the raise, so that a refused write does not delay the table's purges.
- "Something newer" can be an unacknowledged value that has replaced the marker on the one answering replica. The lifetime purge has no repair to spread the marker first, so an overwritten write needs all replicas.
- Replays of the batch log are not fenced or checked, because a batch must be applied whole. So a logged batch takes its horizon from the clock, and never uses the cache; a stale view then gets a redirect. Once it is logged, no horizon advances.

**A logged batch could pass its check,** and be logged after a whole repair and a purge. Moving the horizon of the check ahead by the timeout would have refused concurrent batches in tables with `gc_grace_seconds = 0`.
Instead the coordinator chooses the record of the log's tablet first, checks, and writes the entry only under that record. A repair with a later horizon seals that tablet after the check, and so replays the entry or
prevents it; the next attempt then checks again. That costs nothing unless a batch is backdated.

**Two copies lost marks.** A rebuild after an accepted loss took them only with files, so not from a source that had purged everything. And a move's destination has the marks of its last snapshot, so it missed those that the
repair before a lower replication factor added later. That pull now fails in the last round and is repeated, as one with files is.

**What remains.** Purges from before this format left no marks. Rows that a node returns after an accepted loss or a fork of etcd are not checked: they were acknowledged, and a refusal would lose them. If the late write has a default timestamp and the purged deletion
had one in nanoseconds, they are compared as times.

**Costs.** An ordinary write has one more lookup of its table, and two comparisons at each replica for the lifetime; it no longer looks for tombstones to copy ([retained deletions](null-value-raises-lifetime-bound.md), which the marks replace).
A history is up to about 450 bytes of the manifest. An import pays one round trip for each tablet and record version, and one with a read for each write that is older than a lifetime bound or meets purgeable data.

**Found in review.** A timestamp in seconds or milliseconds, or a version number, is older than any lifetime bound. So in a table with a default TTL every such write paid a round trip and a read, for good.
The first such write ends the bound, after which nothing newly written is purged by it. A quorum's greatest timestamp then bounds all that
the bound can have purged, and is cached like the other confirmation. Also, lowering the replication factor could drop every replica that had a mark, because a repair spread only rows. It now spreads the marks of a shrinking tablet.

**Tests.** `BackdatedWrite` in `tests/cql`, `PurgedDeletion` in `tests/backup`, and `PurgeHistoryTest`. The checker of the cluster simulator no longer excuses late writes.
