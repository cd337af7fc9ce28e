# Catch-up and incremental repair

**Problem.** A replica that was away must catch up at a cost that follows what it missed, and the purge horizon needs a
regular repair that does not read 7 TB each time.

| Catch-up option | Verdict |
|---|---|
| Hints that hold the values | Need disk on nodes that have none, and a late hint can bring back purged data (R20, R31). Not built |
| The returning replica pulls the files written since it left | A compaction makes old data look new, so the cost grows with the tablet. Not built |
| Record only the keys, then read-repair them at `ALL` | Chosen. It reads current data under the fences of an ordinary read, so it cannot resurrect anything |

Measured in the simulator: 40 partitions, 1,200 missed rows of 500 bytes, a 60 s outage; totals of all three nodes in
the 5 s after the restart.

| Version | 14 MB stored: read, sent | 123 MB stored: read, sent |
|---|---|---|
| Keys only | 3.03 MB, 1.36 MB | 4.98 MB, 1.57 MB |
| Keys and the lowest missed timestamp | 0, 1.37 MB | 4.18 MB, 1.57 MB |
| The same, with tablet splits turned off in the test | 0, 1.36 MB | 0, 1.36 MB |

The first version read one block and the index of every old file of each missed partition. Skipping files by timestamp
is sound only if older cells are also cut from the answers: otherwise a row from an included file is sent without the
tombstone in a skipped one. What remained in the second line was not catch-up at all. The larger table had split, and the
totals counted the restarted node's split compactions and the longer load reports.

An independent check found the zeros vacuous: the missed rows were still in memtables. With the survivors flushed, the reads
are 2.31 and 2.23 MB, and the test now does that. With a major compaction during the outage they are 1.95 and 4.72 MB, because
blocks then mix old and missed rows; that is the bound of the first line, one block and its index for each missed partition.

This also removed code: the write path used to follow redirects for the slot that had moved. A redirect is now a missed
write like any other.

**Incremental repair** needs "changed since the last repair" without trusting clocks or CQL timestamps. Each repair raises
the fence, so a file is stamped with the replica's fence at its flush (`FileInfo::epoch`), and a compaction keeps the
highest. Digests of those files alone would differ between replicas that compacted differently, so the replicas first
list the changed key ranges, and then digest all their data in the union. A compaction that mixes old with new data makes
the old data count as new once, so repair reads at most what flushes and compactions wrote.

## Hashes and backlogs replace keys

**Problem.** The design above made a quorum read for each missed partition, and after 5 minutes away under load a node had not caught up
10 minutes later. The keys died with their coordinator, so nothing could say whether a replica was behind.

| Question | Options | Choice |
|---|---|---|
| Comparison | A Merkle tree; a hash for each row; bucket hashes, then row hashes of the buckets that differ | The last. Each side scans once. Ten missing rows in a partition of 10 MB cost 46 KB |
| Who keeps the backlog | The coordinator; etcd; the tablet's other replicas | The replicas. etcd is off the data path |
| Who catches up | Each holder pushes; the lagging replica pulls | It pulls, so a tablet has one owner without a lock |
| A coordinator stops | Repair everything; compare the timestamps of its last 10 to 20 s of writes | The second, because every outage is also a stopped coordinator. The window is a heuristic for `status` and `wait`; purging relies only on repair |
| Compacted files | Keep repaired data in separate files; record the least unrepaired timestamp of a file, and the greatest timestamp of a block | The second. After a major compaction a repair reads 4.3 MB, against 135 MB for the whole table |

In the simulator's 60 s outage, catch-up now reads 1.52 and 1.51 MB with 14 and 123 MB stored, and sends 0.73 MB, half as much as before.
The cost is that one write with an old client timestamp widens the scan of its range, though not what is sent.

Three nodes of one core, a million partitions, 60% of their 10 s peak, one node away for 40 s. Each row adds to the previous one and is a
single run; the first two ran on a VM, the others on four cores of a busy machine.

| Version | Partitions that differ 80 s after the restart |
|---|---|
| Ranges with only a least timestamp, pulled from every replica when all are behind | 888,642 |
| One source, and overlapping write calls | 217,531 |
| A larger CPU share for a returning node, and a greatest timestamp | 224,229 |
| At most four write calls in flight | 70,146 |
| That share for every catch-up of reported writes | 254 |

That load is near the limit, so healthy replicas are skipped now and then. Without a greatest timestamp each such catch-up scanned everything written since,
which caused more skips: with no fault at all, a node was 129 s behind. Unbounded overlap queued 32,000 writes at a stalled log, which then
refused live ones. My guess that a skipped replica should catch up at a low priority was wrong; it then never finished.

| Scale model, half of the 10 s peak; single runs | Outage | Missed writes | Restart until `wait` returns | Failed requests |
|---|---|---|---|---|
| 24 nodes on an idle 32-core machine, first version | 60 s | 2.5 million | 13.6 s | 0 |
| 6 nodes on an 8-core VM, CPU weight 15 | 300 s | 14.6 million | 40 s | 2.6 million |
| The same with weight 5 and bounded write calls | 300 s | 14.3 million | 49 s | 0.9 million |

I first blamed the failures on the weight. In the last run, however, `Overloaded` began 90 s *before* the restart: five nodes could not sustain that
rate as their data grew. What a 5-minute catch-up costs clients on 24 nodes is not measured.

The weight is a real trade-off near the limit. The second column is the 40 s outage above. The third has one of six nodes short of CPU, at 60% of the peak.

| CPU weight, against 20 for clients | Differing partitions in each run | Failed requests at healthy nodes in each run |
|---|---|---|
| 15 | 254; 498; 11,397, the last two with `Overloaded` | 21,761 |
| 15 for a node that has restarted, otherwise 5 | 3,297 | 51,898; 9,022, at 10-18% more load |
| 5 (chosen, because clients come first) | Still 1.2 million writes behind, with `Overloaded` | 0 |

The last two rows give a slow node the same weight, so 5 is probably marginal too. Not tried: postponing the catch-up of a replica until it has
stopped missing writes, and writing the pulled rows straight to files. [Catch-up by files](catch-up-by-files.md) later ended this trade-off.

With one of 24 nodes degraded (first version, one run), no request failed. The worst second's read and write p99, over the steady 22 and 25 ms, were
2.4 and 2.1 with no fault, 1.8 and 1.6 paused, 3.4 and 2.9 full, 6.1 and 5.2 short of CPU, 7.7 and 6.7 with a slow disk, 7.4 and 6.5 with a lossy link,
and 9.1 and 7.8 dead. That misses the target of 2. The faults ran in that order against one early baseline, so growing compactions may be part of it.
