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
