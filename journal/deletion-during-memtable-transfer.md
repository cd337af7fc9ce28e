# Deleted rows returned after a damaged file was replaced (N60, L1)

**Found by** an independent test of disk faults. A replica missed a DELETE while it replaced a damaged file. After a repair and a compaction, the rows were back.

**Cause.** The deletion reached the source's memtable between two chunks of the partition. The new file had the tombstone only in its later
blocks. Repair saw the tombstone and found no difference, and compaction purged it without applying it to the earlier blocks.

**Fix.** That of [torn-partition-reads.md](torn-partition-reads.md): all chunks of a partition show one state. The replica now lacks the deletion wholly, and repair copies it.

Ordinary moves and rebuilds read the same stream, so they have the fix too. By the code they could not write such a file: they apply each
chunk to a memtable, where the tombstone covers the whole partition.

**Not covered.** A file that 0.1.0 has already written in this way stays as it is.

**Test.** `MemtableIsolationTest.DeletionDuringTransferLeavesNoFileWithPartialTombstone`.
