# A rebuild attempt is all or nothing

**Problem.** A rebuilding replica copies files and memtables from several voters, and either side can restart at any
point. What may the next attempt keep?

**Options.** These were decided by argument; none was measured.

1. Keep what was copied, and copy again on top. Wrong: a partial copy can hold a row (from the source's memtable) without
   its tombstone (in a file), or the reverse order. The source may purge both before the next attempt, because its purge
   horizon dates from a repair of the replaced replica. The row then returns. No order of files and memtables avoids it.
2. Remove the replica and create it again under the same incarnation. Wrong after a restart: the request that makes it a
   voter may still be in flight to etcd, and would then give the vote to an empty replica.
3. Give the slot a new incarnation by compare-and-swap, and let the ordinary cleanup delete the old one. The same
   compare-and-swap settles a vote request in flight. Chosen. It costs the bytes of the failed attempt, as in a move.

Everything that commonly fails (too few voters, no disk space) is checked before the replica changes, so a waiting rebuild
writes nothing to etcd.

**Merging.** Attaching the files of all sources unchanged would leave two copies of every tablet until compaction, which
may be throttled. The rebuild instead merges them before it votes, two tablets at a time for each shard, so only those
two ever take extra space.

**Rejected shortcut.** Copying only unrepaired files from the second source would halve the traffic. A file's epoch is
only an upper bound, so an unrepaired file can hold an old row whose tombstone is in a repaired file, and the first
source may have purged both. It would be safe for repaired files that have nothing purgeable; that is not built.

**Pull, not push.** The destination drives, so every step has a timeout on the side that decides, and the source keeps only
an idle timeout.
