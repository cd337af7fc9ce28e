# Reads of a large deleted partition timed out (N39)

**Found by** an independent test of limits. After the DELETE of a partition of millions of rows, its reads and the table's scans timed out in every attempt.

**Cause.** The merge dropped hidden rows before the result counted them, so one read passed the whole partition.

**Fix.** Each chunk reports the bytes that its merge dropped, and a read stops after 16 MiB of them beyond its byte limit. The statement goes on with the next read, which has its own timeout.
Counting chunks would have been simpler, but a chunk can hold 128 small rows or one of many MiB.

**Cost.** Two more passes over the sizes of merged rows. Until compaction, the statement still reads all hidden rows, and returns an empty page every 5 s.

**Test.** `HiddenRowsTest.PagesAreBoundedAndReachTheLiveRow`, with a partition tombstone, a range tombstone and row tombstones.
