# Throttled downloads marked intact objects as damaged

**Found by** a second independent test of the fixes to backups.

**How it showed.** 20 s of 503 SlowDown on the reads of files marked 16 intact objects, and failed the backup.

**Cause.** [The previous fix](backup-unreadable-reused-object.md) took three failed reads, about 4 s, for damage.

**Fix.** Those three reads count only after the object has been failing for 30 s, or for an hour with an HTTP error status.

**Test.** `backup_test ReusedObject.IsKeptThroughTransientReadErrors`.

**Rejected.** Never counting an error status: a store that reports corruption that way would stop every later backup.

**Not covered.** A longer fault that affects only the reads of files still replaces captures, and can fail the backup.
