# A table that was created during the captures left parts of logged batches in a backup

**Found by** an independent test of [the check for a successor](truncate-in-log-read-tears-batches.md). The backup had only the older table's half of 50 batches.

**Cause.** That check covered only the names of the backup's tables.

**Fix.** It covers every name that the backup selects.

**Test.** `BatchToANewTable.FailsTheBackup`.

**Cost.** A backup fails if a logged batch writes to such a table while it is `preparing`.

**Open.** An independent check showed that this is needless if the batch writes only to new tables (new-table-fails-backup, an expected failure). During the wait for spare captures,
such a batch costs the missing spares instead (new-table-discards-spares). The fix stays, because the old bug was a wrong answer. Not tried: checking each batch as a whole.
