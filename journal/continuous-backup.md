# Continuous backup: who copies a write, and when the copies are complete

## Problem

A lost site lost every write since the last backup, and a wrong `DELETE` could be undone only to that backup. The target: every write that was acknowledged over a minute ago is in the
store, across moves, splits, schema changes and the loss of a node, for under 10% of the peak. [The protocol](../docs/internals/continuous-backup.md) describes what was built.

## Who copies a write

| Option | Bytes | Why or why not |
|---|---|---|
| The coordinator | 1 copy | Its crash loses seconds of acknowledged writes that every replica still has. Not built |
| One replica of each tablet | 1 copy | It misses the writes that the other two acknowledged, so it needs the catch-up's bookkeeping, and a handover in each move. Not built |
| The commit log's files | 3 copies | They have no arrival times, and hold the writes of moves and repairs. A stalled store would pin them and fill the disk. Not built |
| **Every replica, from memory** | 3 copies | No state moves with a tablet, and a quorum's overlap gives the tolerance. Chosen |

The price is three times the bytes, and a replay that applies each write three times. A crash of a quorum of nodes is a gap although their disks have the writes.

## When an interval is complete

The first idea was "no quorum of nodes has a hole at the same time". That is wrong: a write can reach one replica in the last instant of its hole, and the other in the first instant of a later one.
So a hole counts for 10 s longer, twice the default request timeout. Counting a stopped node as a hole would then make most rolling restarts a gap, so a shard stores its report at a shutdown
and its next process continues it. The same object lets two nodes be decommissioned together.

The rule uses the smallest quorum and the racks, not the replicas of each tablet, because the placement during a past interval is gone once the lost nodes' replicas are rebuilt.

A checkpoint lists its segments, so an idle shard writes nothing, and no reader lists the segments, of which 1,280 shards write a million in an hour. The checkpoints are not in the location's catalog:
a change of that takes several requests, and they need no agreement, because each is true by itself.

A review found that a new leader could publish an older schema than its predecessor, if it had learned of a change late. A standby would then have dropped a table. A checkpoint now has the sum of the
records' versions, and the leader skips what is older.

The independent check found three more, on real processes. The history of the schema was only in memory, so after a restart of all nodes a `TRUNCATE` of the last seconds had the time of the restart,
and a restore into the cluster caused no gap. Reports now say when each node has seen each sum of versions, and which tables were being restored. And a damaged base backup was not replaced.

## Not built

- A verification of segments, and a replay that uses the other replicas' copies of a damaged one.
- Closing a hole from the crashed node's own disk, which would make a power loss of all nodes no gap.
- A watermark that advances without etcd, and gaps of single tables.

## Measurements

Three nodes with one shard each, pinned to a core, RF 3, MinIO, and the reference profile at full load for 25 s. The other cores of the machine were busy. Off and on alternate.

| Compression level | Writes/s, off | On | CPU µs for each write, off | On |
|---|---|---|---|---|
| 1 | 124,600; 136,300; 132,600 | 108,000; 122,500; 126,300 | 23.6; 21.5; 22.0 | 27.1; 23.2; 23.3 |

That is 5 to 13% of the peak. A profile gave Zstandard up to 5.8% of a node, MD5 for S3 1%, the HTTP thread 1%, and the copy into the block 0.4%. A record of about 95 bytes shrinks to 48.

| Level | Ratio | MB/s, blocks of 64 KiB |
|---|---|---|
| 1 | 1.99 | 295 |
| -1 | 1.89 | 362 |
| **-3** | 1.76 | 453 |
| -8 | 1.34 | 750 |

Level -3 is used. Its own series is inconclusive, because builds and tests ran beside it and the last pair overlapped the start of CI: off 126,800; 138,300; 166,900, and on 110,100; 99,600; 65,100.
**So the target of under 10% is not shown.** The profile adds up to about 8%, but four of the six pairs lost more than 10%. MinIO shared the nodes' disk and the load generator's cores, which may explain the rest.
The next step is the same comparison on an idle machine, with the store on another disk.

The lag was at most 16 s at the peak. At 20,000 writes/s it was 6 to 12 s while a node joined, and 19 s while one was killed. A pause of MinIO for 33 s raised it to 45 s, and neither that, nor a restart of MinIO,
nor one of all nodes failed a request or left a gap.
