# A large static value cut reads to one row each (N40)

**Found by** an independent test of limits. With a static value of 1.1 MB and 100,000 rows, neither `count(*)` nor `repair` ended.

**Cause.** The static cells counted first against the byte limit of every read, which so stopped after one row.

**Fix.** A partition's header counts when the partition ends.

**Cost.** A result can exceed its byte limit by one header. Storage still copies the static cells for every 128 rows.

**Test.** `LargeStaticCellTest.PageEndsAfterThePartitionAndNotAfterItsFirstRow`.
