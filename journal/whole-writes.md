# A replica holds each write whole or not at all

**Problem.** [Read repair](partial-read-repair.md) and [catch-up](catch-up-splits-batch.md) copied a batch atomically only within limits on size, time and the distance of its timestamps, and wrote a part beyond them.
A pull also took each page from another state of its source.

**Decision.** There is one way to copy a partition that was not read whole: the lagging replica pulls it. The coordinator's own comparison, its five limits and its fallback to a partial write are deleted.

1. A partition that differs and is not within one page is pulled again from a read snapshot. Equal replicas take no snapshot and read nothing twice.
2. A difference above 4 MiB or half of the largest write is written as files, and added by one manifest edit under the same admission as a copied file. That also ends
   [large-static-row-blocks-repair](large-static-row-blocks-repair.md); static cells are now compared one by one, like those of a large row.
3. A pull is limited to a range of timestamps, which keeps a catch-up and the repair of a latest-position read cheap. The source widens the range so that it cuts no write that the destination may lack (`UnconfirmedWrites`).
4. Time windows can divide a batch between files. The source offers no file that overlaps a write which a third replica may lack too, unless that write is in the last window. A part of a write that a quorum holds does no harm.

| Option for the timestamps | Why it lost |
|---|---|
| Compare all unrepaired data of each differing partition | It is exact, but a catch-up of seconds would cost an hour's repair, and a latest-position read would be linear in its partition |
| Record the widest write in each file and memtable | It changes the format and the write path, and one application with such batches would slow every catch-up |
| A hidden marker in each batch with distant timestamps | Old data has none, and every reader must skip it |

**Wrong guesses.** The first design used only backlogs and unfinished writes. But a coordinator that is also the only holder forgets both in a crash, and that is how such batches arise. So what a replica holds when it starts or arrives
counts as unconfirmed until a repair. The first design also kept the upper bound. But if a later write has overwritten one row of a batch, the source no longer has that row, and the rest alone is half of a batch.

**Cost.** Under load a catch-up also scans what was written after the missed writes. The part of a differing partition that ends a page is fetched twice. A source that has restarted or arrived since a missed write compares all
unrepaired data of those tokens. While a replica is in the last round of a move or is damaged, a difference that needs files waits, and a read that depends on it can time out. Late rows that reach into an earlier time window make a catch-up pull rows instead of the overlapping files. None of these was measured.

**Found by review.** The tracking has gaps, so removing the coordinator's old margins was a regression: a pull from timestamp T copied a replaced collection without its tombstone at T-1.
A read repair again compares up to 128 KiB whole, and otherwise starts a second earlier. One gap was an ordinary crash: the destination drew the third replica as its source, and then released the backlog of the only holder.
The source now keeps the timestamps of stopped coordinators; marking them as minority writes would have doubled the catch-up of every restarted node. A move's source refused files for the whole move, though only its last
round cannot carry them. A failed pull kept its snapshot for a minute, abandoned pulls of reads queued for 5 s, and a backfill with descending timestamps made a source read one page for ever.

**The last three gaps** were sources that held a write without a quorum and did not know it. The simulator reproduced each.

| The source | Now |
|---|---|
| Did not respond when the coordinator reported the write, and was later told that it had finished | The coordinator repeats the report to that shard, and until then does not advance the progress that it sends to that node. Holding it for all nodes would widen every catch-up while one node is dead |
| Applied the write after the catch-up that ended its backlog | The timestamps of such a report stay, like those of a stopped coordinator. A shard keeps 16 ranges, and joins the closest two |
| Got the write by a pull, at RF 4 or 5 | It keeps the timestamps of each pulled partition in the same way |

Remembering every write with several timestamps at the replica would need no report. But an application that always sends such batches would make every pull compare all unrepaired data.

**Memory.** With this design `test_write_overload.py` had [exceeded its 512 MiB](unmerged-designs.md), and the catch-up was suspected. A temporary `operator new` that recorded a backtrace for each large allocation refuted that:
no allocation of a pull's pages or snapshots was among the largest on any node, and copied files had 3 MiB. The two fullest nodes are those that coordinate the writes, and their peak comes with the large reads. In MiB, at a peak of 451:

| Use | Allocated |
|---|---|
| Rows of results, including unused capacity; their budget is 32 | 102; 98 to 162 in the other profiles of these nodes |
| Client requests, their expanded mutations, and the copies for RPC and the commit log | about 140 |
| Memtables and block cache | 62 |
| Smaller uses | about 50 |
| Resident but not allocated by `new`: the binary 28, glibc 14, and the rest in the allocator | about 95 |

A first round reserves as little as 128 KiB, but returns a row of 1 MiB. Charging it the recent row size of its table was a wrong guess: results still had 102 to 132 MiB, and the peaks were 489 on two cores and 472 on three, against 462 on three without it.
Each of those is one run. So the margin is still thin. Not tried: charging the capacity of a result's buffer, which doubles, and fewer copies of a write.

**Tests.** `WholeBatch` and `ReplicaPull.NeverShowsAPartOfABatch`. Sixteen of their cases failed before.
