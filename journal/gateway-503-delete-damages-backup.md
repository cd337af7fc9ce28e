# A DELETE that a gateway had failed removed a file of a later backup

Id: gateway-503-delete-damages-backup. **Found by** an independent test of backups.

**How it showed.** A proxy answered a DELETE with HTTP 503, and forwarded it seconds later. By then the next backup had uploaded that file again. It was `complete`, and could not be restored.

**Cause.** Only 502 and 504 counted as an unknown outcome. So the request was repeated, and the deletion removed its marker.

**Fix.** Status 408 and every 5xx status also have an unknown outcome, unless the body is S3's error document. That covers the PUT of a manifest too.

**Test.** `backup_test S3StoreScripted.ReportsADeletionThatMayStillBeApplied`.

**Cost.** After such an error, a backup that needs one of the deletion's files waits 20 minutes.

**Not covered.** A store that answers with its own error document, and still applies the request later.

**Since replaced** by [the catalog](backup-catalog.md), which has its own tests.
