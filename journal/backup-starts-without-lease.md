# A backup did not wait for its lease

**Found by** reading, in an independent test of backups.

**How it showed.** In simulation, a backup ran although every write of its lease failed. A deletion by another cluster does not wait for such a backup, and can remove its uploads.

**Cause.** The leader wrote the [lease](backup-leases.md) beside the captures, and ignored a failure.

**Fix.** The lease is written before the job's record. A backup is refused without it; a restore or verification tries for 5 s.

**Test.** `backup_test SharedLocation.ABackupDoesNotStartWithoutItsLease`.

**Rejected.** Waiting in the driver: an outage of the store would delay the captures past the snapshot time.
