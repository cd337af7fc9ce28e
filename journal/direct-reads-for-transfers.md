# The CPU time of moving small files

**Problem.** `dense --nodes 3 --added-nodes 1 --shard-mib 2048` moves 8,800 files of 100 KB, and took 4.6 to 5.6 times its floor of 2.3 s ([earlier work](many-files.md)). The source's core was full, and the new node's 90% busy.

## The limit

CPU time of the kernel in µs, from one thread that calls it directly, on ext4 over a loop device:

| For each file | 100 KB | 1 MB |
|---|---|---|
| Source: open, `mincore`, `WILLNEED`, read, close, unlink | 146 | 735 |
| The same with a direct read | 60 | 81 |
| Destination: create, write, sync, evict, close, rename, stat | 206 | 637 |
| The same with write-backs first, and 50 syncs afterwards | 136 | 526 |
| The same with a direct write and a truncation | 220 | 273 |

The floor leaves 260 µs for each file of 100 KB, and twice the floor, less the boot, 480. The clients take about half of the source's core and a quarter of the new node's, and splits another 12% of each.

## Where the time went

Shares of a core over the 10 s of one run:

| Source | | New node | |
|---|---|---|---|
| Sends, including the clients' | 15% | Sync | 8% |
| Unlink, a third of it to drop the pages that the transfer had read | 8% | Write | 6.5% |
| Read-ahead on a kernel worker | 5.5% | Create | 5% |
| `mincore`, twice for each request | 4% | Rename and stat | 5% |
| Copy from the page cache | 2.5% | Eviction of 36 KB and close, over the helper thread | 4% |

The rest is flat: no function of the server has over 2%.

## Changes

1. **The source reads with direct I/O.** Requests are 16 to 100 KB, to suit the link, so `ExtentReader` loads a block of 256 KiB and buffers its rest. A block that is cached is still read from the cache.
2. **A received file of under 256 KiB is not evicted, and a file with a name is closed on its shard.** Each of those took two switches of thread or more.

| Option | Verdict |
|---|---|
| Sync many files together | Not built. Sixteen concurrent syncs already share their commits: only 1.8% of the core was in a sync and not in its write-back |
| Write small files under their final name | Not built. It saves 5%, but a restart would lose them, and it gains nothing at the real 45 MB |
| Direct writes | Not built. They gain nothing at 100 KB, and 14% of a core with large files. But ext4 serializes extending writes, which would slow a volume with a high latency |
| Many SSTables in one file | Not built. It changes the format, deletions and hard links, for a file size that real nodes do not have |
| A weight of 15 instead of 5 for `streaming` | One run: 2.83 instead of 3.34, but 4 instead of 10 splits, and a median p99 of 22 instead of 16 ms. Rejected |

## Tests

`FileSystemContractTest.DirectReadsReturnTheContentsAndCacheNothing` and `Transfer.ReadsEachBlockOnceFromTheDiskOfTheSource`.

## Gain

Alternately, on a machine with a load average of 40, without a read-back. No request failed.

| | Before | Direct reads | And change 2 |
|---|---|---|---|
| `dense`: time over the floor | 5.31, 4.48, 5.79 | 4.38, 4.46, 4.47 | 4.29, 5.03, 4.24 |
| Its write p99 in the median second, ms | 32, 22, 27 | 24, 24, 22 | 25, 29, 28 |
| The transfer alone: time over the floor | 2.49, 2.31, 2.54 | 2.58, 2.64, 2.54 | 2.04, 2.31, 2.26 |
| Its CPU seconds at the source | 2.1, 1.9, 2.1 | 1.7, 1.7, 1.8 | 1.6, 1.6, 1.6 |
| At the new node | 2.3, 2.1, 2.3 | 2.4, 2.4, 2.4 | 1.8, 2.0, 1.9 |

"The transfer alone" is `--shard-mib 1024 --replicas-per-core 117 --load-fraction 0.1 --no-splits`, which moves 4,400 files. So each change shows at the node that it is for, and the second is within the noise of `dense` itself.
In a quieter hour, single runs of `dense` took 4.56 times the floor before, 4.32 and 3.97 with direct reads, and 3.34 with both.

The cost is up to 8 MiB of buffers on each source shard, outside its memory budget. A later run of `dense`, beside a full CI run, read back all 211 million rows.

With large files, `relief --nodes 3 --added-nodes 1 --shard-mib 1024` took 1.13 times the floor on the shared disk. With `--disk cloud` it took 1.24 and 1.32 before, and 1.20 and 1.85 after; in that last run the new node waited
for its own disk. Two more pairs, on an overloaded machine, took 6.6 and 3.0 before, and 5.5 and 8.9 after. **So the cost on a slow volume is not established.**

## What stands in the way

**The target of 2 is missed.** The new node still spends 430 µs on a file, of which the kernel's create, write, sync and rename are about 280. That is 3.8 s for `dense`, on a core of which clients and splits
take over a third, which bounds this design at about 2.7 times the floor. The source's core is full too, because its clients use any spare time for smaller batches.
