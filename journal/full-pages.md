# Every page but the last is full

**Problem.** A page ended at 1 MiB, after a time, or when memory was short. Calls that read only the first page took it for the result: `execute()` of the Node.js driver, Python's `one()`,
gocql's `Query.Scan`. Four patches by driver name and limit each left a case open ([1](java-stops-at-empty-page.md), [2](node-js-stops-at-empty-page.md), [3](paused-node-sends-empty-first-page.md),
[4](node-execute-returns-partial-rows.md)). With the last of them, 100 of 100 reads of 3,000 rows of 1 KB by `execute()` lacked rows.

**Decision.** A page has the requested number of rows, or is the last, or fails. The server no longer asks which driver reads a page. A page can have 128 MiB, and can take 2 minutes unless `USING TIMEOUT` is longer.
The time limit exists because nothing else ends the scan of a client that has given up.

| Option | Why it lost |
|---|---|
| Short pages only for requests that carry a paging state | It keeps little. The first page of a scan of large or sparse rows must be full anyway, so the same programs break. A program that stops at a short page would stay wrong |
| Short pages above the size limit, for drivers that are known to continue | The asynchronous callbacks of the Python driver also get one page. It needs the driver's name again |
| The limit of 64 MiB of an unpaged result | The drivers' default of 5,000 rows fails from 13 KB a row. `test_partition_larger_than_memory` has 16 KiB, and now passes unchanged |
| 256 MiB, the largest frame of the Java driver | With compression a page exists twice, which is all of the default `--shard-memory` |

The first request of a program that iterates is the same frame as that of one that reads a single page. So no server can keep the first working on a page that it cannot fill, and give the second an error.

**Memory.** One statement at a time may overdraw the budget, as before. A statement that has begun waits for its turn for as long as its page may take; only one that cannot begin in 5 s gets `Overloaded`.
One large page does not count against the allowances of other statements. Otherwise a page above 96 MiB would stop every small read of the shard until it was sent.

**Measured** with the Node.js driver against one shard, on three shared cores, one run each; scans are the range of three.

| | Before | After |
|---|---|---|
| 2,000 reads of 200 KB in flight for 6 s: ten partitions; one partition | 11,366; 8,198, none failed | 12,201; 8,131, none failed |
| Iterating over 100,000 rows of 1 KB | 1.11-1.16 s | 0.67-0.75 s |
| Iterating over 10,000 rows of 16 KiB | 0.73-0.74 s | 0.81-0.87 s |
| A small read beside those scans: p99 | 7 ms | 27 ms |
| Peak RSS | 183 MiB | 390 MiB |

That peak came from doubling the buffer of a page of 82 MB. A page now reserves its expected size after its first MiB. A later run, on a less busy machine, then had a peak of 261 MiB and a p99 of 10 ms.

The earlier figure of 71% failures with 2,000 reads in flight did not appear with either binary.

**Cost.** A scan with default settings fails if 5,000 of its rows exceed 128 MiB, or if finding them outlasts the driver's timeout; both worked before with most drivers. A page of over 1 MiB of one partition
reads that MiB twice, because it needs a [snapshot](read-snapshots.md).

**Tests.** `FullPages`, and `Paging.MatchesTheModelWhereverReadsAndPagesEnd`.
