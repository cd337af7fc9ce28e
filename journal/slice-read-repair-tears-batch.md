# A one-row read made later reads see half of a batch

**Found by** an independent test of the fix in [limit-read-misses-row.md](limit-read-misses-row.md). A batch that replaced a partition's 10 rows had reached one replica of three. After a read of one
row, QUORUM reads of the partition returned one row until the batch arrived.

**Cause.** The read repair copied the partition tombstone with only the selected row. The earlier fix covered reads that stop at a limit, but not clustering restrictions.

**Fix.** If the repair of a slice of one partition would delete rows, the coordinator first reads and repairs the whole partition, and then reads the slice again.

**Cost.** A slice read that meets a deletion which a replica lacks reads up to 1 MiB more, at most three times. An independent test of a queue of 50,000 rows, with three
slice reads beside each row deletion, measured 5 to 6 times the CPU time, and a median of 9.5 ms instead of 2.2 ms. Reading the slice again before widening it should avoid most of that, and was not tried.

**Later.** [partial-read-repair.md](partial-read-repair.md) replaces this fix.

**Test.** `CoordinatorTest.SliceReadDoesNotRepairADeletionWithoutTheRowsOfItsBatch`.
