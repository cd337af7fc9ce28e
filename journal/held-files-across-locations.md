# K92: other uploads went ahead of a held file

**Found by** an independent test with a slow store; this cause by reading.

**How it showed.** In simulation, a backup to a second location uploaded live files while the files of a moved tablet waited for the same limit.

**Cause.** Each location has [its own queue](backup-upload-order.md), and the order applied only within one.

**Fix.** An upload of a live file pauses while any queue of the shard uploads a held file, unless that store fails or has taken no chunk for a minute.

**Test.** `backup_test UploadOrder.HeldFilesUploadBeforeTheLiveFilesOfAnotherLocation`.

**Not covered.** Up to three uploads that sent their last chunk before the cleanup can still end first. Cancelling them is unsafe, because MinIO can list such an object and then lose it. The demo's check (K123) cannot tell them from others: the log has no start time.
