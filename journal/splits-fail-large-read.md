# Splits failed the read of a large partition (splits-fail-large-read)

**Found by** an independent check of [read snapshots](read-snapshots.md). A partition of 40 MB made its tablet split ten times in a row, and 6 of 118 counts got `Unavailable`.

**Cause.** Each split dropped the snapshot, and a statement fails at its sixth loss.

**Fix.** A snapshot holds its own files and memtables, so it now passes to the child that has its partition.

**Cost.** The parent's files stay on disk until the read ends, as the inputs of a compaction do.

**Test.** `ReadSnapshotTest.OutlastsSplits`.
