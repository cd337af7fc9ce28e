# A read repair copied half of a batch (K35)

**Found by** the fault harness (K35: half of an unlogged batch outlived its only replica's disk) and an independent test of read repair (reads saw half of an update).
Reading the code showed a third case: a read that omits a huge value repaired none of the omitted cells, so a later read could miss the row that it had returned.

**Cause.** A read repaired only what it had selected. [The earlier fix](slice-read-repair-tears-batch.md) covered only deletions in partitions of up to 1 MiB.

**Fix.** `PartitionRepair` completes each difference in a partition that was read in part: a slice, a page boundary, a snapshot or omitted values. Most differences are writes in flight,
so it first polls the lagging replica for 6 ms, and then writes nothing. Otherwise it compares the replicas again and sends one write. A large partition is compared under a
[snapshot](read-snapshots.md), from a second before the difference's timestamp, which skips older files.

**Rejected.** Comparing all of every partition makes `LIMIT 1` linear in its size whenever a replica lags. Failing at the limits would stop reads of a large partition while one replica is down and another is behind.

**Cost.** A partial read that meets a missed write takes up to 6 ms and a few small reads more. If the third replica has the write, the read ends on that, and leaves the repair to the catch-up.

**Still open.** In a partition above 128 KiB, the rows of a batch whose `USING TIMESTAMP` is over a second lower than that of the selected rows. Comparisons above 500 ms or 4 MiB.
A row above 16 MiB keeps its omitted cells unrepaired. [Catch-up and repair](catch-up-splits-batch.md) have similar limits. An exact fix needs a write id in every row.

**Tests.** `CoordinatorTest.ReadOfOneRowRepairsItsWholeBatch` and `ReadRepairStoresTheValuesThatTheReadOmitted`.

**Later.** [whole-writes.md](whole-writes.md) replaces this.
