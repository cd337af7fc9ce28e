# `LIMIT 1` found a partition empty that always had a row (N19)

**Found by** an independent test of queries. Each batch deleted the only row and inserted another, and 2-7% of the reads returned nothing.

**Cause.** Dead rows count against a read's row limit. The first read returned the tombstone of row 0, a batch moved the live row there, and the second read resumed
after it. With several replicas there was a second cause: read repair copied that tombstone without the insertion behind it, so a replica held half of the batch.

**Fix.** If a page needs more of a partition than a read returned, `PageBuilder` discards that partition's rows and reads it again with eight times the limit, up to 1 MiB.
If a read repair would delete rows of a partition that was read in part, the coordinator first reads on in the same way.

**Rejected.** Counting only live rows at the replica does not cover filters, groups, or the small byte limits of a busy shard.

**Cost.** A partition's discarded reads add about a third to its first MiB, and at worst double it. Such a statement reserves up to 4 MiB also when memory is short.

**Later.** A page that passes more than 1 MiB of one partition now uses a [snapshot](read-snapshots.md). For the repair of slices, see [slice-read-repair-tears-batch.md](slice-read-repair-tears-batch.md).

**Tests.** `PageIsolation.PartitionThatAlwaysHasOneRowReturnsOneRow` and `CoordinatorTest.LimitedReadDoesNotRepairADeletionWithoutTheRowsOfItsBatch`.
