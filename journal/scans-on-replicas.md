# Aggregates and filters run on the replicas

**Problem.** `avg(speed)` over 20 million rows took 13 s. One coordinator read the tablets one after the other, and two replicas sent it every cell of every row.
The target is 100 million rows/s for each core, counting the CPU time of all nodes, without a weaker promise than other reads have. [scans.md](../docs/internals/scans.md) has the design.

## Decisions

| Question | Choice | What lost, and why |
|---|---|---|
| What a replica gets | The statement's text, values and schema. It runs the row path's filters and accumulators | A small plan language would need a second implementation of types, overflow and collections |
| When a scan starts | After the row path has passed 2,000 rows for few results | From the first row: small statements would wait at background priority, and sums of a few floats would no longer equal Cassandra's bit for bit |
| What replicas compare | Digests of the data, with timestamps and tombstones | Results: replicas that lack different rows have equal counts. Live values alone: they give the merged result, but a third replica could contradict it later |
| Where segments end | After a token whose hash is below its row count | Every N rows: one missing row shifts all later bounds. A fixed grid of tokens needs the density in advance |
| The cheap agreement | The digest of exactly the files and memtable chunks that one replica scanned, against the stored digests of the others | `compare_replicas()` and then a scan: the scan can include a later write that no quorum holds |
| The merge | Its own, which decodes a block when it reaches its first token | Offered blocks of `merge_streams()`: with 5% late rows every block overlaps another file, so none is offered |
| Failures | The row path reads that range, and reports the error | A second set of errors and repairs |

## What each step gained

The machine ran other work on all cores, and equal runs differed by up to two times. The rows are 20 million of `positions` on three one-core nodes; the figures are CPU seconds of all nodes for `avg(speed)`.

| Step | CPU seconds |
|---|---|
| Two replicas evaluate, with segment digests | 2.1 to 3.2 |
| Blocks stay encoded until they are needed, and share their buffers | 2.1 to 2.9: no gain above the noise. `count(*)` went from 1.8-2.4 to 0.9-1.7 |
| Stored digests, so one replica evaluates and decodes no timestamps; a binary search for common keys; prefetching | 0.46 to 0.64 |

In `scan_benchmark`, one replica went from 35 to 47 million rows/s without segment digests. Prefetching a block's cache lines then took 14% and 38% off the median time in two alternating rounds.
Compiling `decode_integers()` for AVX-512 gained nothing. Reading ahead only while the first tablet will not fill the page took a paged `GROUP BY` of 50,000 partitions from 4.5-4.9 to 2.3-3.2 CPU seconds.

The [manual](../docs/reference/performance.md#aggregates) has the current figures. This change gave 80 times the previous speed on `positions`, and 7 times on the untuned schema, which was not profiled.

## What went wrong

- The estimate was 7 ns for each row and replica. The first version took 40 to 50, spread evenly over decoding, hashing and allocation, so no single fix could close the gap, and the second replica had to go.
- The first version did not hedge. A paused node that had stalled before counts as responsive for up to 4 s, and statements waited that long.
- The property test found an underflow in the memory count of `min`, and a digest that depended on the timestamp of a decimal key's original form.

## What stands in the way

- Keys are decoded wherever two files have a partition, only to find that they have no common row. Each block takes about 25 allocations, and skipping a column parses its exceptions.
- The kernel takes about a fifth of the time, for reads of 64 KiB from 120 files for each tablet.
- Each request opens all files of its tablet, and a stored digest decodes two blocks of each. That dominates paged statements.
- Rows with maps have many shapes, and are classified one at a time. With overwrites the stored digests differ, so two replicas evaluate.
- A partition is never divided between requests, so one that takes over 3 s is read by rows. So is a partition with more than about 2 MiB of results.
- The coordinator reads unresolved ranges one at a time. With one replica down and another far behind, a scan is about as slow as before.
- A slow or paused replica delays a statement by 600 ms; the row path hedges after 50 ms at most.
- A replica finishes the requests that it has queued, also if their statement has ended.
- A later profile of the untuned schema found no single cause: classifying rows one at a time is 31% of the samples, outlines with their many shapes 16%, and building overwritten rows 17%. Nothing was changed.
