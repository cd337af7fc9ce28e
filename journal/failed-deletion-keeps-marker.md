# K134: a backup waited for the marker of a failed deletion

**Found by** a review of the documented limits.

**How it showed.** After a deletion had failed on a read-only directory and was cancelled, the next backup waited 10 minutes.

**Cause.** Every error counted as a request that the store may still apply, so each retry left a marker. A cancelled deletion left its marker too.

**Fix.** In a directory, closing the [fence](paused-deletion.md) ends all requests. On S3, only a request without an answer keeps the marker. A deletion removes its marker when it fails or is stopped.

**Test.** `backup_test BackupMaintenance.ADeletionThatFailsAndIsCancelledLeavesNoMarker`.

**Not covered.** After a crash, or an unanswered request to S3, the marker must still expire.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
