# A node with 675,000 files

## Problem

A node of 30 TB has 7,500 replicas of 90 files on 32 shards. Nothing had run with that many. The targets: it serves 10 s after a start, has under 100 MB of metadata for each TB,
lists nothing periodically, and stalls no shard for over 2 ms. `tools.bench.many_files` restores such a node from tiny files.

## What it showed

These are single runs of 4 shards with 21,000 files each, on a busy machine, with a scrape of the metrics each second. The start and the memory met their targets unchanged.

| | Before | After |
|---|---|---|
| Idle for 10 s: CPU seconds; stalls over 2 ms of CPU | 1.8; 75 | 0.65; 0 |
| Under load for 10 s: stalls; the longest | 155; 25 ms | 4; 4 ms |
| During a backup: stalls over 12 ms; the longest | 460; 98 ms | 79; 33 ms |

The load had 5,000 requests/s before and 3,000 after. `perf` named the tasks that ran longest without a pause:

| Task | Longest | Change |
|---|---|---|
| A manifest checkpoint copied and encoded the whole state | 32 ms | It copies only what the new edits change, and encodes and compresses 256 entries at a time. The format already allowed many edits in a frame |
| Status and load reports summed all files, up to four times | 11 ms | `LiveSet`, the registry and the durable pins keep their totals. The estimate of reclaimable space yields between groups |
| Each scrape looked up every file in the cache of large partitions, and then swept that | 3 ms, and 40% of the idle CPU | The cache is by replica, and is reused while the hash of its files is the same |
| The check for expired values | 1.5 ms | It skips groups by their least expiry time, and yields |

At full size, with 32 shards on 6 busy CPUs, a node with 8,193 replicas and 679,693 files served 3.6 s after its start, and had 34 MB of metadata for each TB. It had no stall over 2 ms of CPU
while idle, but 29 in 20 s under load, of up to 49 ms. The likely cause is that a scrape summed and ranked the load of all replicas in one step, which took 3.75 ms for an eighth of them.
It now keeps the top five of each shard first.

A read of one partition also copied the metadata of all 90 files of its tablet and opened a stream for most, which took a fifth of each core in the `dense` model. It now asks the cached filters first.

## Left

- During a backup, ranking the pins takes up to 16 ms, a progress report 9 ms, and the leader's index 13 ms. Each needs a consistent view of all pins, so a yield is not enough.
- With expiring data, every group is planned each second, which takes 2% of a core, and the estimate of reclaimable space visits all its files for each scrape. Both yield.
- The start was timed on tmpfs. It takes one `statx` for each file, which a cold disk would slow down.

## Small files in the scale model

With disks of 1 GiB, `dense` moves 14,600 files of 35 KB in a floor of 1.2 s, which leaves 80 µs for each. Creating, writing, syncing and renaming one takes the kernel 150 µs, and the clients
already use 80% of the cores. So its 8.3 to 8.6 times the floor says little about files of 45 MB. `--replicas-per-core` makes them larger; with 600 KB it was 9.0, and the
background throttle held the moves back throughout. `small-rows` took 1.48 times its floor. On a separate machine, beside other benchmarks, `dense` took 6.8, 8.3 and 24.7 times its floor, and one local run took 31; the host was overloaded in the last two.
Splits completed in every run, and no request failed. None of these runs read its rows back.

## Where `dense` spends its cores

These are profiles of `dense --nodes 3 --added-nodes 1` on a busy machine, without a read-back. With files of 100 KB it took 6.7 times the floor, and with 2 MB (`--replicas-per-core 24 --no-splits`) 3.0.
The old nodes' cores were full, and the transfer was a small part of that.

| Cost | Share of the core | Change |
|---|---|---|
| Old nodes: a point read checks 90 filters, each through about seven dependent cache misses and a splice of the LRU list | 11.8% with files of 2 MB | Each step is taken for all files, with prefetches, and a flag replaces the splice: 2.3%. That run took 2.1 times the floor, but the machine was also less busy |
| New node, 100 KB: the kernel's write, sync, create and rename | 9%, 9%, 6% and 4% | None |
| The same: closing on another thread; unlinking the name that was just renamed; looking up the entry for its path | About 3%; 1%; 1% | Removed, and not measured again |
| New node, 2 MB: the page cache (write, write-back, eviction) | 23% | None |
| The same: the socket's receive; two checksums; three copies | 7%; 4.5%; 6% | One copy is gone |

A new node spends about 1 ms on a file of 100 KB, which passes between threads five times, and the floor leaves 0.2 ms. Only fewer files would close that gap, which needs files that hold several windows.

With large files a received byte cost 2.5 ns, so 3.1 Gbit/s would take a whole core without its clients. **That misses the target**, and three quarters of it are in the kernel. The copies and checksums that the plan blamed are a quarter.
Direct writes would remove up to half. They were not built, because the disk scheduler paces write-backs and not writes, and a new file would lose its cached index.
The frame's checksum stays, although the file has its own: a wrong file checksum blames the source's disk.
