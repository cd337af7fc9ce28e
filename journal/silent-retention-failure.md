# L15: retention failed without a message in the schedule

**Found by** an independent test of backups, which saw it once.

**How it showed.** With one unreadable manifest every retention failed, and `schedule show` said nothing.

**Cause.** The schedule did not follow the deletion that it had started.

**Fix.** `schedule show` reports the failure of the last retention, and its message names the backup to delete. Retention still removes nothing until then, because the unreadable manifest may list any file.

**Test.** `backup_test BackupSchedule.ShowsWhyRetentionFails`.
