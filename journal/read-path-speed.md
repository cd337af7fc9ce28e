# The CPU cost of a read

**Problem.** The target is three times Cassandra's reads for each CPU-second. A 1,000-row read took 3.1 ms, a latest-position read 78 µs, and one
of uncached data with little memory 416 µs.

## Result

docs/reference/performance.md has the table. Three of the four ratios meet the target; **the uncached latest position misses it, at 2.1**. That run is of `990c890`,
without the last two changes below. The baseline `276bb43` was measured on another day beside other cases, so it is only a rough comparison:

| Reads for each CPU-second | Baseline | `990c890` |
|---|---|---|
| Latest position, cached | 12,749 | 14,245 |
| uncached | 4,960 (2,794-4,961) | 3,472 |
| 1,000 rows, cached | 321 | 911 |
| uncached | 277 | 639 |

## Roofline

Estimates. A latest-position read is two lookups of 1.4 µs, four messages that share their system calls with a few others, and 2 µs of CQL: about 10 µs.
A 1,000-row read makes three passes over 7,000 values at 5 ns each, and moves 85 KB through two sockets: about 150 µs.

## Profiles

A 1,000-row read built its rows as objects four times, twice on the replicas and twice on the coordinator. A copy has 680 KB, and the samples lay on the
loops that first touch one. A cached latest-position read has no hot function: a third is the kernel, 9% the allocator, and the rest is spread thinly.
With little memory, copying and checksumming file contents led, because a read loaded a block of every file that has the partition.

## Changes

Server CPU in µs for each request. The old and the new binary ran alternately, unpinned, **at a load average of 100 to 200**, where a request
costs up to twice as much as on an idle machine. Only the ratios mean something.

| Change, alone | Workload | Before | After |
|---|---|---|---|
| Rows stay encoded from the replica to the page; answers are compared as bytes | 1,000 rows | 3,577, 5,271, 5,533 | 2,214, 2,009, 2,446 |
| | Latest position | 166, 169, 143 | 170, 144, 136 |
| A file's clustering bounds defer its first block | Latest of 1 KiB rows, uncached, 64 MiB of memory | 1,373, 1,368, 1,382 | 333, 469, 462 |
| | Latest position | 170, 144, 136 | 180, 122, 143 |
| A row is encoded through a stack buffer | 1,000 rows | 2,072, 2,224, 2,454 | 1,844, 2,064, 1,902 |
| After 32 rows, a forward read encodes straight from the columns | 1,000 rows | 2,325, 2,073, 1,790, 2,496 | 1,762, 1,851, 2,019, 1,702 |
| A block is cached on its second miss | Latest position, uncached | 297, 281, 273, 237 | 217, 276, 238, 212 |
| A large section becomes the writer's output without a copy | 1 MiB blob write, with its flush | 33,005, 18,166, 19,445, 17,642 | 22,071, 15,562, 20,041, 13,962 |

**Encoded rows.** Comparing bytes is exact, and unlike a digest it needs no second round when the answers differ. It still sends every row twice.
Repair wants decoded rows, so it now pays one more encoding and decoding; that cost was not measured. Reversed reads, and tables with a dropped column, do not use the columns.

**Clustering bounds** are in the root of the index and not in the manifest, which is small on small disks. So the first read of a file still loads its root.
The keys before the bounds are an empty chunk, and the merge already asks a source for more only when it needs to. A file with a partition tombstone or a static cell gains nothing.

**The second miss.** A decoded block has six times the bytes of its section, and filling new memory with it costs page faults, 8% of an uncached read.
A block that is dropped at once reuses warm memory. The cost is that a block that is read again is read and decoded twice.

**Blobs.** The profile puts the removed copy at 2%, so most of that row's difference is probably noise. A blob costs about 20 copies in different places, 31% of the time
together and none above 4%, and the kernel's buffered writes take another 20 to 30%. A real gain needs shared buffers from the socket to the file; that was not tried.

## What failed

- **Inlining all of the row codec and of the block's row builder:** 2,628, 2,504, 2,270 and 2,542 µs against 2,285, 2,567, 2,187 and 1,614.
- **With that, chunks of 32 rows instead of 128,** to fit the first-level cache: 2,944, 2,645, 2,447 and 2,012.
- **Skipping zstd for a blob whose sample does not compress** would save 3 to 5%, but would miss repeats at a distance. It was not built.

## What remains

Of an uncached latest-position read, decoding the whole block is 14% and the file read 10%; the rest is spread as thinly as in a cached read.
Reads are not batched for each shard as writes are, which halved the cost of a write.
