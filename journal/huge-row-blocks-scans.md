# A row of over 128 MiB stopped all scans of its table (N38)

**Found by** an independent test of limits. After 140 map entries of 1 MiB were added to one row, a scan of only the keys returned 50 of 200.

**Cause.** A replica sends whole rows, whatever the statement selects, and a message has at most 128 MiB.

**Fix.** If a replica refuses a result of 32 MiB or more, the statement repeats that read without the values of the columns that it does not use. Their cells
stay, because they can be all that keeps a row alive. Read repair leaves those cells out.

**Rejected.** Refusing the writes would need a read before each one.

**Cost.** That one read does not repair the omitted columns.

**Still open.** A statement that uses the large column fails, also if it selects one element, and so does any read of a row with 128 MiB of set elements or map keys.
The replica still holds the row in memory. Those need reads that resume within a row.

**Test.** `tests/integration/test_huge_row.py`.
