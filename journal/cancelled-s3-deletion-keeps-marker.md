# A cancelled deletion on S3 kept its marker

Id: cancelled-s3-deletion-keeps-marker, a remainder of K134. **Found by** an independent test of backups.

**How it showed.** After `backup cancel` of a deletion on a healthy store, the next backup waited for the marker, which expires after 20 minutes.

**Cause.** The cancellation aborted the DELETE requests in flight, which made their outcome unknown.

**Fix.** After a stop, the deletion starts on no further file, and gives the sent requests 3 s.

**Test.** `test_backup_deletion.py::test_cancelled_deletion_waits_for_its_requests_and_removes_its_marker`.

**Cost.** If S3 does not answer, cancelling a deletion or stopping its leader takes 3 s longer.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
