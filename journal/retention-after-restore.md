# N64: retention deleted the only backup of restored tables

**Found by** an independent test of backups.

**How it showed.** After a dropped table was restored, no stored backup had it.

**Cause.** A scheduled backup that starts during a restore lacks the restoring tables. If it ends after the restore, the source of the restore no longer counted as in use.

**Fix.** Retention keeps the source of every restore that ended after the newest backup of the series started. Finished records are evicted in the order of their end, so that of a long restore is still there.

**Test.** `backup_test Retention.KeepsARestoredBackupUntilALaterOneHasTheRestoredTables`.

**Rejected.** Delaying the schedule during a restore, which would leave the other tables without backups for hours.

**Cost.** One more backup is kept for one interval.
