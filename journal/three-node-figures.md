# Further figures of release 0.1.0

These supplement the [3-node comparison](earlier-performance-figures.md#release-010-on-three-nodes), and share its setup. They were not measured again after that release.

## Scale-out and faults

The steady p99 is that of the median second before the event. Half of the peak is 201,000 to 205,000 writes/s.

| Event | Writes/s | Duration | Steady p99, ms | Worst one-second p99, ms | Target |
|---|---|---|---|---|---|
| The scale-out above | 17,000 | | 1.7 (1.6-1.7) | 7.7 (7.1-9.8) | |
| The same | Half of the peak | 4.5 s (3.8-4.7) | 6.1 (4.9-7.0) | 20 (19-29): 3.0 times (2.8-5.9) | 1.5 times: **missed** |
| Scale-out with 5 GB on each node | 17,000 | 4.3 s (3.9-5.1): 2.4 times the floor (1.8-2.5) | 1.7 (1.6-1.8) | 30 (23-50) | 1.25 times the floor: **missed** |
| A node is killed | Half of the peak | Longest latency 32 ms (19-39) | 5.2 (4.1-5.7) | 22 (13-31): 3.9 times (2.5-7.7) | 100 ms: met. 3 times: **missed** |
| A node is paused | Half of the peak | Longest latency 39 ms (21-93) | 6.5 (5.1-6.7) | 28 (16-74): 5.5 times (2.5-11) | 100 ms: met. 3 times: **missed** |

With no file of the sources in the page cache, two scale-outs with 5 GB on each node took 5.5-5.8 s, with a worst p99 of 69-78 ms.

## Thirty minutes of writes

One run of `soak` on eight CPUs of a **loaded machine**, whose other work shared the disk. The peak there was 274,000 writes/s, and the run offered 70% of it.
**The nodes did not hold that rate.** The other work is the likely cause: a new cluster's peak was 199,000 just afterwards. There is no run on an idle machine.

| Figure | Result |
|---|---|
| Writes that passed the timeout of 10 s | 4% of about 350 million, all in the last ten minutes. Every acknowledged row was read back |
| Largest resident memory of a node, whose limit is 1,024 MiB | 402 MiB in minutes 5 to 10, and 435 in the last five |
| SSTables for each replica, in the same periods | 6.3 and 8.0 |
| Running compactions, of 24 possible | 6.8 and 4.5 |
| Write amplification: bytes flushed and compacted over those flushed | 2.61, or 26 bytes for each row and replica |

## Other workloads

One run of each on those eight CPUs: `write-variants` and `operations` at `--scale 0.2`, `large-writes` and `queries` at 0.5, and `large-data` at 1. A pair gives
the small size and then the large one, which is ten times as much work. Growth is tabletdb's large cost over its small one. The writes include a final flush of
all 768 replicas, so they cost more than a sustained load. A figure with * is from an earlier run, in which Cassandra lacked jemalloc and its native crypto provider.

| Unit of work | Large size | tabletdb, CPU µs | Growth | Cassandra, CPU µs | tabletdb's rate over Cassandra's |
|---|---|---|---|---|---|
| Reference write | 200,000 | 68 / 27 | 0.39 | 573 / 390 * | |
| Zipf keys | 200,000 | 82 / 30 | 0.36 | 441 / 440 * | |
| One hot key | 100,000 | 26 / 20 | 0.78 | 562 / 498 * | |
| No routing | 200,000 | 78 / 28 | 0.36 | 434 / 365 * | |
| Late data | 200,000 | 67 / 25 | 0.37 | 449 / 335 * | |
| Overwrites | 200,000 | 78 / 32 | 0.42 | 381 / 334 * | |
| Full-precision doubles | 200,000 | 82 / 31 | 0.38 | 411 / 352 * | |
| Batch of 100 rows | 15,000 | 792 / 670 | 0.85 | 5,098 / 3,690 | 5.7 / 6.3 |
| 1 KiB blob | 250,000 | 76 / 63 | 0.83 | 502 / 415 | 11 / 7.9 |
| 1 MiB blob | 500 | 18,000 / 16,200 | 0.90 | 54,300 / 28,200 | 2.1 / 1.9 |
| Scanned row | 1,000,000 | 3.0 / 2.2 | 0.72 | 16.5 / 15.1 * | |
| Map element, written | 5,000 in a map | 14 / 18 | **1.29** | 91 / 141 * | |
| Map element, read | 5,000 in a map | 1.3 / 0.92 | 0.72 | 23 / 3.7 * | |
| 1 KiB write, data larger than memory | 640 MiB | 162 / 160 | 0.99 | 566 / 461 | |
| Its uncached latest-row read | 640 MiB | 200 / 202 | 1.01 | 612 / 379 | |

In the last two rows a tabletdb node has 64 MiB of memory, and Cassandra its 4 GiB heap. The shared disk limits the rate of 1 MiB blobs, which
varies by a factor of two between runs. At the large size a blob of either kind takes 1.2 to 1.3 times as long as at the small one.

| Seconds, with 200,000 / 2,000,000 rows | tabletdb | Cassandra * |
|---|---|---|
| Backup to S3 | 1.1 / 1.4 | Has none |
| Restore | 1.2 / 1.9 | |
| Repair | 2.1 / 2.6 | 5.3 / 7.7 |
| Restart after a kill | 0.29 / 0.53 | 12 / 17 |
| Rebuild after a kill, with its detection | 0.72 / 0.88 | 32 / 31 |

## Rooflines and profiles

| Figure | Roofline | Distance |
|---|---|---|
| CPU for a write | An estimated 4.4 µs for system calls, parsing and three memtable inserts, before flush and compaction | 3.3 times |
| Write p99 | Two syncs of the log, the running one and its own. One takes 0.34 ms, and 0.73 at its p99, when six logs share this disk | 1.2 times two slow syncs |
| Cached latest-position read | An estimated 10 µs | 6.6 times |
| Cached 1,000-row read | An estimated 150 µs | 9.3 times |
| Scale-out with 5 GB | The floor: the bytes that must move over the measured copy bandwidth, 1.7-2.2 s. The sources' deletions use the same disk here, which makes it 1.4 times that | 1.7 times the latter |

The profiles are from `perf record` on the nodes, in one run of these cases on eight CPUs of the loaded machine.

| Missed target | Profile |
|---|---|
| Write rate and CPU | Flat: the kernel has 25%, flushes, compactions and other storage code 12%, memtables 11%, CQL 10% and allocation 8%. On the idle machine all six cores are busy |
| Write p99 | At this rate the batches are small, and the kernel has 63%, a third of it in task switches (measured during the scale-out). A write waits for syncs and for sleeping shards. `--idle-polling` gave a p99 of 1.2-1.3 ms in runs of 5 s, but uses whole cores |
| Uncached latest position | The kernel has 46% and SSTable code 23%. Over half of that decodes a whole block for one row |
| Time to relief | The kernel has 69% of the destination; copies and checksums in user space have 6% each. No node uses all of its CPUs: the files share one disk queue with the deletions and eight logs |
| p99 during a scale-out | No function of a move stands out on any node. Syncs of the log wait behind moved data, and [pacing](stream-pacing.md) follows the queues of the links, not the latency of requests. Even without an event, the worst of eight seconds is 1.1 to 1.8 times the median |
| p99 with a dead or paused node | Recording the missed writes takes 5%. With two replicas left, each write waits for the slower one |
