# The verification of reused objects could neither end nor be paused

**Found by** an independent test of the fixes to backups.

**How it showed.** Since [reused objects are verified](backup-corrupt-reused-object.md), one flipped bit in MinIO kept every later backup waiting, and a paused backup still downloaded all that it reused.

**Cause.** MinIO lists a corrupt object and fails its reads, which counted as an outage. The reads did not check the pause.

**Fix.** A backup marks an object as damaged after three failed reads, if its own manifest is readable after each. It starts no read while backups are paused.

**Test.** `backup_test ReusedObject.IsReplacedIfItStaysUnreadable` and `ReusedObject.IsNotReadWhileBackupsArePaused`.

A restore does the same for the files of an import that has failed for a minute, or for 30 with an HTTP error, one import at a time (`ReusedObject.EndsARestoreIfItStaysUnreadable`).

**Rejected.** Applying `throttle --upload` to the reads: every incremental backup would take as long as a full one.
