# The reads of reused objects ignored the throttle

**Found by** an independent test of the [fix of K13](backup-corrupt-reused-object.md).

**How it showed.** At `throttle --upload 1`, a second backup downloaded all its objects at full speed.

**Cause.** A shard read a whole object within one call, whose timeout left no room for a limit.

**Fix.** A call reads for 5 s, and the shard keeps the checksum state for the next. A backup's reads take their bytes from the upload limit in grants of 20 ms, and take none while the shard uploads to a store that works. After lost captures or damage, a backup reads only the objects that it has not verified. The job's message shows the remaining bytes.

**Test.** `backup_test ThrottledReuse.*`. The test of incremental backups expected one to complete at 1 byte/s, which was this bug. It now expects the backup to release every pin and reach its verification at that limit.

**Rejected.** Skipping objects that a recent backup has verified: K13's damage happens between two backups.

**Cost.** Under a limit, an incremental backup takes as long as a full one. A new leader starts the reads again.

**Not covered.** `backup verify`, restores and the scan of late captures have no limit.
