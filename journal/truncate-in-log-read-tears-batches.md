# A TRUNCATE just after the captures left parts of logged batches in a backup

**Found by** an independent test of backups, without any fault. After the restore, 16 batches were in one table and not in the other. The window has tens of milliseconds.

**Cause.** The batch log is read after the last check of the tables. Mutations for the successor of a truncated table were skipped like those of an unselected table.

**Fix.** Such a mutation fails the backup.

**Test.** `BatchToANewTable.FailsTheBackup`.

**Cost.** That backup must be repeated, as after a `TRUNCATE` a moment earlier.
