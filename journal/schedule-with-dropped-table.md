# A `--table` schedule stopped once one table was dropped

**Found by** reading, in an independent test of backups.

**How it showed.** In simulation, the remaining tables got no further backup.

**Cause.** A scheduled backup was refused for a missing table, like a manual one.

**Fix.** It takes the tables that exist, and the job and the schedule name the others. Retention keeps the newest backup of each named table, which the stopped schedule also did.

**Test.** `backup_test BackupSchedule.ContinuesWithoutADroppedTable`.
