# A read saw half of a batch (N18)

**Found by** an independent test of queries. While an unlogged batch replaced a partition, 4-9% of its reads lacked rows that existed before and after.

**Cause.** A memtable stream kept only a key between its chunks of up to 128 rows, so each chunk showed a later state. A later chunk's
partition tombstone then hid the rows of the earlier ones. A second cause appeared while reading the code: small writes wait in a queue that
others bypass, so a stream could show a deletion without an insertion that preceded it.

**Fix.** A stream applies the queue and copies the header when it enters a partition. If the partition needs a second chunk, the stream registers itself,
and each write to that partition leaves it the row's previous version, which the arena never frees. Range tombstones are copied on write.

**Rejected.** A sequence number and a link in every record would cost memory for all rows. Copying the row pointers would make `LIMIT 1` linear in the partition.

**Cost.** 64 bytes for each row that is written to a partition while a stream is inside it. A range deletion that meets a stream copies the
partition's unflushed range tombstones, at most once for each stream.

**Test.** `MemtableIsolationTest` in `tests/sstable`.
