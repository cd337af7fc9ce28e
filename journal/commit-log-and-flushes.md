# Commit log, manifest and flushes

**Problem.** One log serves 100 or more replicas in 2% of the disk. In the demo that is 2 MiB, which is reused about twice a
second, so anything that holds the log for a second stops the shard.

## Segments are reused in any order

A ring needs only one position for each memtable. It was rejected on paper: a write that is held during a handoff would stop the
ring. Each memtable and unapplied write instead has a 16-bit mask of the segments that it holds.

## A stuck flush is raced

A memtable touches most segments by the time it is flushed (R28), so a stuck flush holds most of the log whatever the order of
reuse. Options: copy its records forward (a second write path), cancel and restart it (a livelock on a slow disk), or start a second
attempt and let the first to publish win. The last was chosen. For the same reason a removal that cannot drain within a second
commits its manifest edit early.

## A split hands over the memtables

If the parent flushed its own memtable, a child could flush first and move the start of replay past records that were still only in the
parent's memory. The children share the parent's memtables instead, each clipped to its half. The split then waits for no flush.

## Frames carry a random salt

A sequence number as the checksum seed is not enough: a header that a power loss dropped lets the number be used again, over
frames that did reach the disk. The header is synced before the first frame, at one more sync for each segment. That makes an
invalid frame followed by a valid one proof of damage, so recovery can refuse it instead of dropping acknowledged writes.

## What the randomized test found

The first version only synced each file at boot. The test then failed: a log sync failed, the process was killed, replay
found the frame in the page cache, and a later power loss removed it, because pages count as clean after a failed sync. For the manifest
the same sequence would have deleted the inputs of a compaction whose edit then vanished. Recovery now rewrites the header and
the last frame before it syncs.

The test itself once split tablets deeper than it asked for: GCC 15.3 evaluates the `co_await` in
`co_return c ? co_await f() : x;` when `c` is false.
