# N63, L6: a scan of a dropped column returned a partial result

**Found by** an independent test of schema changes.

**How it showed.** `sum(v)` of 5,000 ones was 3,270 while `v` was dropped. A filter on `v` likewise lost rows.

**Cause.** Only the first round of reads checked the schema, and replicas omit the cells of a dropped column.

**Fix.** Every round checks it. After the first, only a dropped column or a changed type restarts the request, so that other
changes do not restart a long scan. Each page is its own request, and fails if it names a dropped column.

**Test.** `RunningScan.ReturnsNoPartialSumOfADroppedColumn`, `RunningScan.DoesNotFilterOnADroppedColumn`.
