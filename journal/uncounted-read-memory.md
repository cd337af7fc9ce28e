# Small reads took GiBs of memory (N32)

**Found by** an independent test of limits. One SELECT with a static value of 200 KiB and 5,000 clustering keys took 1 GiB on every replica. 16 scans
with `LIMIT 1` of 90 time windows, each with a row of 1 MiB, took 1.9 GiB.

**Causes.** The result kept each chunk's copy of the static cells until the partition ended. And a merge holds at least one row of every source, while the replica's read
permit counted only the result.

**Fix.** The result merges each chunk's static cells at once. A merge that holds over 4 MiB of large chunks goes on only with its shard's one slot for such merges. It measures
the decoded chunks, because a file's size says little about compressible rows.

**Cost.** Such reads run one at a time on a shard. A single one still holds a row of each window.

**Tests.** `tests/integration/test_read_memory.py`. Without the fix its peaks were 1,035 and 1,989 MiB.
