# The backup of a full cluster did not fit on equal disks

Id: full-restore-lacks-margin. **Found by** an existing simulated test, after an unrelated timer had changed its schedule.

**How it showed.** With 1 of 20 seeds, the restore of a source that tombstones had filled was refused. One node lacked 1,683 bytes.

**Cause.** [An empty cluster admits a restore](disk-space-allocator.md#restores-at-the-limit) up to the 96.5% that the source can reach, with no margin.
One empty node used 16 KiB more than the others.

**Fix.** An empty cluster admits 64 KiB more on each node. The restore may write up to 97.95%, as before.

**Test.** `backup_test Sources/FullRestore.FitsOnTheHardwareOfASourceThatRefusesWrites/TombstonesAndUnequalMetadata`, a further seed that fails without the margin.
