# Making the demo's overlaps reliable

**Problem.** The demo fails unless some move overlapped each of a split compaction, a major compaction, a flush and a
backup pin on the moving replica itself. The balancer picks replicas at random, and a move of 3 MiB lasts a fraction of
a second.

**Options.** Moving a busy replica with `tablet move` would make the counts certain, but would not show the balancer's own
moves. Throttling the streams would lengthen the moves and spoil the time to relief. The demo instead throttles compaction
to 1/256 of the disk a second, so that the split and major compaction slots of every shard stay occupied.

**Flushes.** The first version flushed every 2 s. It passed (36 overlaps), but the moves last only about 2 s, so on a
faster machine they could all fall between two flushes. The demo now flushes every 0.25 s, and only while tablets move:
the first flush then finds most memtables non-empty, and fewer tiny files pile up.

| Overlaps in 9 runs (3 full, 6 small) | Range |
|---|---|
| Split compaction | 8-19 |
| Major compaction | 11-24 |
| Flush | 33-87 |
| Backup pin | 170-195 |

The smallest mean is 12; a Poisson count with that mean is zero once in 160,000 runs.

**What failed.** Lifting both throttles at relief let compactions rewrite files that the backup still held, and the old
nodes went from 69% back to 92% until the uploads caught up. No limit was passed, but the demo now finishes the backup
first. Keeping the upload throttle to the end took 38 s for a backup that the limit would allow in about 20 s: a throttled
shard uploads one file at a time, and most files are small.

**Time to relief** is bounded by the upload throttle, not by the moves: in the fastest run the new nodes were filled after
2.8 s, and relief came after 6.5 s, with 5.0 s of throttled uploads. On 2 busy cores the same 5 s of uploads took about
20 s, probably from the fixed cost of each small file. Concurrent uploads under a limit are the next thing to try.

**No process is left.** `cluster down` cannot stop a node that was started and not yet recorded when Ctrl-C arrived. The
demo makes itself a child subreaper, so every node becomes its child, and it kills children until none is left.
