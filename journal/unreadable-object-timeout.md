# An unreadable object stalled `backup verify`, and an outage marked intact ones

**Found by** two independent tests of backups.

**How it showed.** `backup verify` never ended on an object that the store lists but cannot read. In a backup, an outage of 40 s followed by 6 s of throttling marked an intact object as damaged, and the backup failed.

**Cause.** Only backups had [the timeout](backup-transient-read-errors.md). It ran from the first failed call, whatever had failed.

**Fix.** A shard reports a failed read apart from an outage, in which the manifest is unreadable too. Both kinds of job add up only the time of such reads, separately for HTTP errors and others.

**Test.** `backup_test ReusedObject.FailsAVerificationIfItStaysUnreadable` and `ReusedObject.IsKeptThroughBriefReadErrorsAfterAnOutage`.

**Not covered.** A store that reports damage by an HTTP status still takes an hour. A restore waits and names the object, because a failure would drop all that it has imported.
