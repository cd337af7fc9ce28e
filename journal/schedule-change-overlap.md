# N57: a changed schedule overlapped its backups

**Found by** an independent test of backups.

**How it showed.** `backup schedule set` during a scheduled backup started a second one.

**Cause.** The new record of the schedule did not know the running backup.

**Fix.** A due backup waits while any scheduled one is unfinished, and `schedule show` names that one. The creation of the job checks the same, for the case of two leaders.

**Test.** `backup_test BackupSchedule.WaitsForTheBackupOfTheScheduleThatItReplaced`.

**Cost.** After a change away from a dead store, the operator must cancel the backup that waits for it.
