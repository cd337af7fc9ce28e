# Catch-up by files

**Problem.** Near saturation, [catch-up by rows](catch-up-and-incremental-repair.md) was either slow or pushed healthy nodes into `Overloaded`, and no CPU share
passed both of two checks:

- *Outage:* three nodes of one core at 60% of their peak, a million partitions, one node away for 40 s. At most 10,000 partitions may differ 80 s after its restart.
- *Slow node:* one of six nodes runs for 8 ms of every 50, at 60% of the peak, with batches that carry old client timestamps. No request may fail.

I expected one cause, the cost of a pulled row. There were six. All runs below are on an 8-core VM, and each row adds to the previous one.

| Change | Outage: differing partitions | Slow node: failed requests |
|---|---|---|
| Before | 49,592 | |
| 1. Whole files are copied | 14,270; 94,341 | 0; 173,544; 0 |
| 2. Only a stopped coordinator's unfinished writes are compared | 0 | 0; 12,760; 0 |
| 3. Catch-up gives way while requests queue up | 0; 0 | 0; 0, the second with a median write latency of 190 ms |
| [A guaranteed credit](write-flow-control.md#a-guaranteed-credit-and-quick-refusals) for each shard | 0 | 9,841, and five times 0 |
| 4. A redirected write is not missed. 5. No moves on false request rates | 31,257; 2 | Five times 0 |

On 24 nodes of an idle 32-core machine at half of their peak, a node that had missed 11.2 million writes in 300 s caught up in **4.2 s** from its restart, and
no request failed (one run). By rows, 2.5 million had taken 13.6 s. Four simultaneous slow-node runs on that machine had no failure, and a worst read p99 of 25 to 42 ms.

## 1. Files

| Option | Verdict |
|---|---|
| Write the pulled rows straight to a file | Not built. It saves the log and the memtable, but both replicas still scan and hash, and the source is the one that serves clients |
| Adopt a whole snapshot, as a rebuild does | Not built. Its cost follows the tablet and not the outage, and it needs the space of a second copy |
| Copy single files, and compare the rest | Chosen. The source only reads bytes, and pins nothing |

A file also has rows that the replica does not lack, which stay duplicated until a compaction. So it is copied only if a quarter of its rows are estimated
to be missing, or nine tenths on a disk that is over half full. Those fractions are reasoned, not tuned.

A part of a replica can hold a value without its tombstone. Four rules keep deleted data from returning and reads from going back; `tests/repair` has a test for each.

- The source offers a file only if all of it is newer than the source's purgeable data. A table that steadily purges recent data therefore catches up by rows.
- The destination attaches it only while its fence admits the record version of the offer.
- The later comparison skips a copied file only while that has no purgeable tombstone.
- The source of a move takes no file, and a move that starts during the manifest edit has the file in its snapshot.

## 2. A stopped coordinator

Files did not fix the outage. `wait` showed the *survivors* as 124 s and no writes behind: they were comparing the dead coordinator's last 10 to 20 s of writes, at the priority
of a compaction, and that held all their slots for catch-ups. Each batch now says up to which interval its sender has finished and reported its writes. The range is
then known instead of guessed, and without a slow replica it is under a second.

## 3. The CPU share

The fixed share is unchanged, but it shrinks to a fifth while the foreground queue has not drained for 5 ms. Otherwise a catch-up made healthy nodes miss writes,
which started more catch-ups. Alone it turned one collapse into high latency.

## 4 and 5. Writes that nobody had missed

In every bad slow-node run, *healthy* nodes first missed between 6 and 3,500 writes. With old timestamps each such write makes two replicas compare a whole tablet.
My guess was that the slow node had exhausted the shared credit. That can happen, and was fixed, but the misses stayed. The list of moves explained them:

- Request rates leave out a replica that split during their window. When evenly loaded tablets split at slightly different times, most shards seemed idle, and
  the balancer exchanged three pairs of tablets. It also chose the slow node, which coordinators skip, as the idlest.
- Each handoff redirected some writes, and those counted as missed, even if their retry reached every replica.

The two were fixed together. A shard with such a window now takes no part, a slow shard is no destination, only the last round of a write records misses, and an acknowledged
write follows a redirect once, if the purge horizon is unchanged.

## 6. The source's memtable

The run with 31,257 had measured a higher peak, and so offered 81,000 writes/s, against 56,000 to 69,000 in the others. The cluster refused some writes throughout, also
before the restart. The likely reason why the catch-up did not end is that the missed rows in the source's memtable are compared one by one, for which the destination scans
every copied file once it has compacted them. After a long outage the source now flushes first. That cause was not confirmed by a profile.
The two completed runs with it left no differing partition, at 55,000 and 58,000 writes/s; a third was ended before its result. The run on 24 nodes preceded this change.
