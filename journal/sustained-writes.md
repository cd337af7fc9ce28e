# Sustained writes

**Problem.** Short runs gave 307,000 to 401,000 writes/s, but one long run gave 226,000, and a soak on a loaded machine had 11,556
failed writes and growing memory. "Loaded" below is a load average of 100 to 250 on 32 cores; only ratios mean something there.
"Idle" is a 32-core EPYC virtual machine that ran nothing else, where one binary still varies by 10%. "Before" is `16d1aea`.

## Result

On the idle machine, 22 million writes ran at 439,000 and 440,000 a second, with 13.3 and 13.0 µs for each. The targets, 560,000 and
10 µs, are **missed**. The old binary ran before each of them, but printed nothing within its 150 s, for an unknown reason, and no time was
left for a third pair. So there is no alternating comparison of the whole. In a run of 60 s, before the longer time slices and with huge
pages, the rate fell from 505,000 to 341,000 once compactions ran, under `perf record`.

The soak ran on the loaded machine at 174,000 writes/s, with no failure. Its memory rose in steps during the first
compactions of each tier, and by 5 MiB in the last 18 minutes. The SSTables for each replica rose and fell between 2.8 and 9.9.
Compaction was last seen idle in the 22nd minute, before the second round of merges of the second tier; at the end, 2 of its
24 slots were in use. In the fourth minute the nodes used only 4.2 of their 6 cores and fell behind; other load on the disk is the suspected cause.

On an idle 8-core virtual machine, `8ef184b` later ran the soak at 196,000 writes/s with no failure. The CPU time for a write stayed between 26.8 and 27.9 µs.
Memory rose from 335 to 377 MiB, by 5 MiB of that in the last ten minutes, and the worst second's p99 was 352 ms.

On another such machine `f72cd63` had a higher peak, and **failed** the soak at 300,000 writes/s: 612,292 writes, or 0.11%, failed, the first with "Too many requests are in
flight". The machine was 90% busy, and the running compactions rose from 9 to 18. The run does not record when the failures came, and it was not repeated, so it is not known
whether the higher rate or a change between the two commits is the cause.

## The stalls

At 50,000 writes/s on the loaded machine, nothing was flushed for 70 s. Then the CPU time for a write rose from 47 to 106 µs for
30 s, the worst p99 from 0.4 to 4.2 s, and a node's memory from 405 to 720 MiB. 768 replicas left 944 files.

- Every memtable has its first record in the same log segment, so all became due at once, and no segment was free until the last
  had been flushed.
- 16 flushes share a third of a core, so each ran into its time limit, gave up its slot to a further flush, and could be raced by a
  second attempt, although none was stuck.
- Writes that found the log full were repeated one by one, at a higher cost.

Flushes are now paced along the log, and only a flush without progress is overdue. With both binaries at full load at the same time,
the worst 10 s cost 57 µs for a write instead of 91, and the memory levelled off at 313 MiB instead of 484, because the memtables are
half full on average. Pacing does not raise the mean rate: it wrote 7.3 million rows against 8.1, which includes the smaller files
of its first log cycle. A period of 11 segments gave 954 flushes where a test allows 900, so it is 12.

**The failed writes were not reproduced** in three runs of the old binary, of 130 to 300 s. A stall 20% longer than the one above
would pass the 5 s timeout, and the soak's p99 (5.2 s) and memory (500 to 802 MiB) match it, so it is the likely cause. Plain overload
gave a p99 of 8 to 10 s with either binary, and no failure.

## Changes

| Change | Without | With | Measured as |
|---|---|---|---|
| Row slices, compaction | 387, 606, 645 | 312 (under `perf`), 304, 332 | ns for a row in `sstable_benchmark`, loaded |
| Row slices, flush | 584, 926, 924 | 714 (under `perf`), 561, 405 | The same |
| Integer encoder: width from the sample, median of medians, -O3 | 321, 359, 344 | 287, 309, 266 | The same, compaction; files grow by 0.05% |
| Those, queued memtable inserts, a hash index of replicas, one space reservation for a batch | 52.3 | 45.9 | µs for a write, loaded, one simultaneous run |
| Then the admission cache, one buffer for a batch, and one frame for a prepared write | 45.9 | 41.3 | The same |
| Foreground time slices of 1 ms, not 250 µs | 15.0, 14.0, 13.4 | 13.6, 12.9, 11.2 | µs for a write, idle, 3 million writes |

The changes within one row were not measured apart.

**Row slices.** Building and destroying a `Row` cost as much as compressing it. Rows as an `INSERT` wrote them now pass from memtables
and blocks to the writer as columns. A chunk with a deletion, a null, a collection, an expired row or interleaved sources takes the
old path, after a wasted attempt. Copying whole blocks would also skip the encoder, but needs blocks that no other input overlaps.

**One frame.** A prepared write of one partition is evaluated and sent in one step, and waits in the frame of its request. A retry
decodes the mutation from the bytes that were sent.

**Longer slices** let a busy shard delay a timer or a background task by up to 1 ms.

## Latency

A durable write of 500 bytes takes 144 µs on the idle machine, and 338 µs (p99 733) when six processes share the disk, as the six
logs do. A write waits for the running sync and then its own. With O_DIRECT it was 150 and 330 µs (p99 574).

| At 17,000 writes/s, idle, 5 s | Median, ms | p99, ms | Cores used, of 6 |
|---|---|---|---|
| Sleep at once (default) | 1.08, 1.10, 1.15 | 1.75, 1.75, 1.88 | 3.9 |
| Poll for 300 µs first (`--idle-polling`) | 0.81, 0.79, 0.73 | 1.31, 1.26, 1.16 | 6.0 |

Those are the last second's median and the median second's p99. Polling is off by default, because nodes often share cores.

## What failed, or was left

All on the idle machine, in µs for a write.

- **Huge pages:** 14.2, 13.7, 14.4 and 13.2 against 14.5 and 13.3, with 60 MiB more memory. The earlier 15% came from a loaded machine.
- **A last-in, first-out cache for small allocations**, again: 14.7, 14.3 and 13.6 against 15.0, 14.0 and 13.4.
- **Yielding three times before a log write**, for larger batches: 13.6, 13.6 and 12.4 against the same. Within the variation.
- **PGO:** 11.2, 11.2 and 13.6 against 13.7, 14.4 and 13.2. It is the largest gain left, but needs two builds and a cluster run, and
  the tested binary would not be the measured one. It is not in the build.
- 16,384 writes in flight instead of 4,096 gave 11.3, and data in memory 10.7, in one run each. The benchmark was not changed.

With compaction running, the kernel has 26% of the profile, the replicas 19%, CQL and the coordinator 24%, and flushes and
compactions 15%. Allocation, which those include, is 9%.
