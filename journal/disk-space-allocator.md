# One allocator for disk space

**Problem.** Eleven levels ([disk-budget-levels.md](disk-budget-levels.md), [reclaim-and-backpressure.md](reclaim-and-backpressure.md)) all
applied to one number, the used bytes, which mixed data that stays with space that is about to return. Each level needed an
exception, and the ways out of a full disk fell between them: `DELETE` reserved like an insert, a major compaction stopped at 96.5% while it
needed up to 1.4% above the 96% of client writes, and a replacement had to fit below 92%. Four loops polled for space.

**Options.**

| Option | Verdict |
|---|---|
| Another level for deletions and major compactions | Fixes two cases, and keeps the cause |
| One priority and one reserve for all work that frees space | Tombstones stay on disk, so they can fill the reserve that the compaction needs to apply them |
| Limits on the data that stays; the rest is revocable or from a reserve above all limits | Chosen |

| Number | Reason |
|---|---|
| 93%: moves, rewrites of a backup's files, start of reclaiming | The former 92%, 92%, 93% and 93% |
| 96%: client writes, catch-up, repair | Unchanged. Catch-up was above client writes, and took freed space first. At 93% it would never end in a cluster that still takes writes |
| 96.25%: rebuilds, restores, forwards, read repair. 96.5%: deletions | Each needs room that the one before cannot take |
| 97.9%: everything | Leaves 1.4%, the working space of one compaction on each shard, and 0.1% for block rounding |
| Borrow to 94%, revoke from compactions at 95% | The gap keeps a job from being cancelled as it starts |
| Revoke from backups at 96% | It was 95% at first. With 92% unexpired data and one-second windows, each window that expired was revoked at once and captured again, and the backup never ended |

**Details that mattered.**

- A deleted input returns its bytes to its job in the same step. Reserving them again afterwards would let client writes take the reserve
  piece by piece; reserving before would count them twice and refuse writes.
- The only user of the reserve starts even if its estimate does not fit. A deleted partition of 6% of the disk has an estimate of 6% and no output.
- A flush used to count twice, in its memtable's reservation and in its output. On a small disk that is more than the room for deletions,
  so the output now takes the reservation.
- Sizes cannot tell what a tombstone hides. From 95%, a group with new tombstones is flushed and merged whole. A workload that writes nulls
  pays for that with continuous compaction, but only within a point of being refused.

**Major compaction of many windows.** One pass takes 32 runs, and merging different windows does not reduce their number, so with more it did
nothing. Carrying the run with the tombstones through all passes needs a quadratic number of rewrites when every window has some. Now a pass rewrites the
oldest windows and only reads the later ones. Of 40 windows with 90% deleted, 13% of the bytes stay, against all before. The tombstones
themselves stay while older windows overlap them.

**What the tests of progress found.** The reserve is safe only if no job keeps a part of it, and the first version assumed that a compaction never grows.

| Seen | Cause | Change |
|---|---|---|
| A simulated disk at 98.5% | Splits and multi-window jobs multiply small files, each with a partly used block | Fragments grow with the number of windows, and growth must fit below the limit of `recovery` |
| Deletions refused for ever at 97.8%, in 4 of about 250 seeds | An incremental job ran out of space halfway, and left copies of rows in the reserve | A step whose growth does not fit stays unpublished, so a failure deletes it |
| After a catch-up on real processes, use was up to 12 points above the unexpired data | Catch-up writes all 90 windows into each memtable, so files expire only in part | Such files are cut when their first values expire |
| With that, 94.3% of unexpired data instead of 86.8%, and still 10 points | Cutting into 90 windows at once gave thousands of small files | Cutting in stages: 88.7% and 3.3 points |
| A simulated disk of 16 MiB had 111% reserved | Admitted catch-up writes queued for the log, and each was then flushed alone, into more blocks than it had reserved. The first guess, the uncounted first block of each memtable, was a real but smaller gap | Both: that block is admitted, and a write that has waited is admitted again |

## Bytes that were charged but never admitted

Simulator seed 496 took a 16 MiB disk to 98.3%. I first suspected the partial output of a compaction that had just failed. A trace of every charge showed two
steps of exactly 256 KiB instead: the two files of saved records doubled on a disk at 96%. They were charged, but nothing could refuse them. The manifest
and the last blocks of a flush were of the same kind.

| Writer | Now |
|---|---|
| Spare space in the saved records and the manifest | Admitted like a rebuild, and otherwise left out. Each change is then a checkpoint |
| The space that a manifest checkpoint needs; a flush beyond its reservation | Admitted up to 97.95% of used bytes, so they wait for a compaction that has the whole reserve |
| The space that the saved records need | Still unconditional: a few blocks, and recovery from a lost etcd depends on them |

A manifest now also shrinks to twice its checkpoint. Halving its entries forces a checkpoint, so that this happens on an idle node too.

## Restores at the limit

I filled 16 MiB sources until they refused writes, and restored each on equal disks.

| Source | Fullest source node | Fullest restored node, before the change |
|---|---|---|
| 512 partitions | 95.9% | 92.8% |
| 5 partitions | 95.9% | 95.8% |
| Every flush mixes 89 windows | 96.1% | 92.2% |
| Tombstones that hide nothing, up to their own limit | About 96.5% | Refused: 69 KB short on three nodes |

| Option | Verdict |
|---|---|
| A true bound on the merge of the captures | Their sum is one, but refuses every source above half full. Anything better must read the data |
| Copy one capture's files, and add the rows that it lacks | Exact, but a capture can span several tablets, and a second restore would reuse file ids. Not built |
| Let every restore use the reserves | A cluster that serves could be left unable to delete or compact |
| Admit one priority below the one that writes; an empty cluster admits 96.5% and writes up to 97.95% | Chosen. Nothing on it needs the reserves yet |

A restore can still fail late if the union of its captures is much larger than each of them. That data never fitted on one replica.

## A `compact` that cannot finish

A partition is one file, so its rewrite needs the space of what remains of it. `compact` reported an error after nine failures, but every other job of the tablet reset
that count, and so did the major compaction's own merges of new small runs. Under writes it therefore waited for ever. Failures now count by kind, until a pass moves on
to the next window. Cutting files inside a partition would remove the limit, but runs, splits and moves all assume that a token is in one file of a run.
