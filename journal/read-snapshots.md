# A request that read over 1 MiB of a partition saw half of a batch (N18, N19)

**Found by** an independent test of queries. [limit-read-misses-row.md](limit-read-misses-row.md) fixed it only up to 1 MiB: `count(*)` of 2,000 rows of 1 KB was still wrong
beside batches, and `LIMIT 1` missed a row behind 2 MiB of tombstones.

**Cause.** Each round read the replicas' current state. So did an unpaged read whose output, such as a repeated static column, outgrew its reservation.

**Fix.** When `PageBuilder` needs a second round of a partition, it starts that partition again under a `QuorumSnapshot`. The replicas that answer pin their files and keep
the memtable's row versions. Later rounds go to exactly those replicas, because another quorum can have other unacknowledged batches, and use one time for expiry.
After a loss the builder returns to the partition's start, with a copy of its aggregates, so a long scan repeats only one partition. Data of a snapshot is never
written as a repair under a newer tablet version, since a purge may lie between.

**Rejected.** A change marker with a restart starves a long read beside steady writes. An open stream at the replica cannot resume where the shortest response ended.

**Cost.** The first MiB of such a partition is read once more for each page. Its rounds cannot be hedged: a stalled replica costs 500 ms and a restart. The internode protocol changed.

**Later.** [A read repair](read-repair-leaves-snapshot.md) could take a round out of its snapshot.

**Tests.** `test_large_partition_isolation.py`, `ReadSnapshotTest`, and `PageIsolation` with 100,000 dead rows and a lost snapshot.
